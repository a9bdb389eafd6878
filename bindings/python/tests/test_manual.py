"""Runs the Python examples of README.md and docs/reference/python.md."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import BINARY, run_server

ROOT = Path(__file__).parents[3]
MANUAL, TESTING_SECTION = (ROOT / "docs/reference/python.md").read_text(encoding="utf-8").split("\n## Testing\n")


def extract_program(page: str) -> str:
    examples = re.findall(r"```python\n(.*?)```", page, re.DOTALL)
    assert examples
    return "\n".join(examples)


def test_examples_of_the_manual_run(addresses: str, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("SLOTDB_NODES", addresses)
    exec(extract_program(MANUAL), {})


def test_the_readme_example_runs_on_an_empty_database(tmp_path: Path, capsys: pytest.CaptureFixture[str]) -> None:
    program = extract_program((ROOT / "README.md").read_text(encoding="utf-8"))
    with run_server("dev", "--port", "0", "--data-directory", tmp_path) as (_, addresses):
        assert "127.0.0.1:7400" in program
        for expected in ["ordered: {'total_cents': 9800}\n", "taken: (42, 'A', 11)\n"]:
            exec(program.replace("127.0.0.1:7400", addresses.split(",")[0]), {})
            assert capsys.readouterr().out == expected


def test_the_fixture_of_the_manual_gives_each_test_an_empty_database(tmp_path: Path) -> None:
    (tmp_path / "test_application.py").write_text(extract_program(TESTING_SECTION), encoding="utf-8")
    search_path = f"{Path(shutil.which(BINARY) or BINARY).resolve().parent}{os.pathsep}{os.environ['PATH']}"
    subprocess.run([sys.executable, "-m", "pytest"], cwd=tmp_path, env=os.environ | {"PATH": search_path}, check=True)
