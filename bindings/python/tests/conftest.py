"""Starts servers from the binary that SLOTDB_BINARY names, on free loopback ports."""

import os
import subprocess
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path

import pytest
import slotdb

BINARY = os.environ.get("SLOTDB_BINARY", "slotdb")
TIMEOUT_SECONDS = 60

StartNode = Callable[..., AbstractContextManager[tuple[subprocess.Popen[str], str]]]


@contextmanager
def run_server(*arguments: str | Path, binary: str = BINARY) -> Iterator[tuple[subprocess.Popen[str], str]]:
    """Yields the process and the addresses that it listens on."""
    with subprocess.Popen([binary, *arguments], stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout is not None
            line = next(line for line in process.stdout if line.startswith("listening on "))
            yield process, line.split()[-1]
        finally:
            process.kill()


@pytest.fixture(scope="session")
def addresses(tmp_path_factory: pytest.TempPathFactory) -> Iterator[str]:
    with run_server("dev", "--port", "0", "--data-directory", tmp_path_factory.mktemp("data")) as (_, addresses):
        yield addresses


@pytest.fixture
def database(addresses: str) -> Iterator[slotdb.Database]:
    with slotdb.Database(addresses, timeout=TIMEOUT_SECONDS) as database:
        yield database


@pytest.fixture
def table(database: slotdb.Database, request: pytest.FixtureRequest) -> str:
    """A new direct table named after the test."""
    name: str = request.node.name.replace("[", "_").rstrip("]")
    database.create_table(name, direct=True)
    return name


@pytest.fixture
def start_node(monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> Iterator[StartNode]:
    """Starts nodes on an emulator that keeps its objects under `tmp_path`."""
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "dummy")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "dummy")
    monkeypatch.setenv("SLOTDB_STATE_DIRECTORY", str(tmp_path / "state"))
    emulator = (
        "emulator",
        "--listen",
        "127.0.0.1:0",
        "--storage-profile",
        "s3",
        "--data-directory",
        tmp_path / "bucket",
    )
    with run_server(*emulator) as (_, address):
        monkeypatch.setenv("SLOTDB_ENDPOINT", address)
        store = ("--bucket", "s3://test/db", "--listen", "127.0.0.1:0", "--no-http")
        yield lambda *arguments, **options: run_server("serve", *store, *arguments, **options)
