"""Starts servers from the binary that SLOTDB_BINARY names, on free loopback ports."""

import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
import slotdb

BINARY = os.environ.get("SLOTDB_BINARY", "slotdb")
TIMEOUT_SECONDS = 60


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
