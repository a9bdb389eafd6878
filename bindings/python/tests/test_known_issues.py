"""The README's known issues. Each test asserts the right behaviour, and is expected to fail.

A test whose trigger depends on timing is not strict.
Those that need gigabytes or minutes run only with SLOTDB_LARGE_TESTS set.
"""

import http.client
import json
import os
import secrets
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack
from pathlib import Path

import pytest
import slotdb
from conftest import BINARY, TIMEOUT_SECONDS, run_server

StartNode = Callable[..., AbstractContextManager[tuple[subprocess.Popen[str], str]]]


class KnownIssueError(Exception):
    """Unlike a failed assertion, which is an error of the setup, this is the expected failure."""


known_issue = pytest.mark.xfail(raises=KnownIssueError, strict=True)
timing_dependent_issue = pytest.mark.xfail(raises=KnownIssueError, strict=False)
large_test = pytest.mark.skipif("SLOTDB_LARGE_TESTS" not in os.environ, reason="SLOTDB_LARGE_TESTS is not set")


def require_promise(is_kept: object, message: str) -> None:
    if not is_kept:
        raise KnownIssueError(message)


def run_command(addresses: str, *arguments: str | Path, text: str = "") -> subprocess.CompletedProcess[str]:
    command = [BINARY, *arguments, "--nodes", addresses]
    return subprocess.run(command, input=text, capture_output=True, text=True, check=False)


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


@known_issue
@pytest.mark.parametrize("kind", ["direct_row", "idempotency_key"])
def test_purge_erases_keys(start_node: StartNode, tmp_path: Path, kind: str) -> None:
    # It has no repetition, so compression leaves it readable.
    name = "QZJXWKVBYFMPGHDC"
    with start_node() as (_, address), slotdb.Database(address, timeout=TIMEOUT_SECONDS) as database:
        database.create_table("users", direct=True)
        key, idempotency_key = (name, None) if kind == "direct_row" else ("1", name)
        assert database.transaction(idempotency_key=idempotency_key).put("users", key, {}).commit()
        assert database.transaction().delete("users", key).commit()
        assert run_command(address, "purge").returncode == 0
    paths = [path for path in (tmp_path / "bucket").rglob("*") if path.is_file() and name.encode() in path.read_bytes()]
    require_promise(not paths, f"{paths} keep the key")


@timing_dependent_issue
def test_checkpoint_is_published_under_repeated_restarts(start_node: StartNode) -> None:
    for _ in range(6):
        with start_node() as (_, address), slotdb.Database(address, timeout=TIMEOUT_SECONDS) as database:
            deadline = time.monotonic() + 3
            database.create_table("rows")
            while time.monotonic() < deadline:
                assert database.transaction().put("rows", 1, {}).commit()
            checkpoint_position = database.get_status()["checkpoint_position"]
    require_promise(checkpoint_position > 0, "18 s of writes have no checkpoint")


@large_test
@timing_dependent_issue
def test_outage_does_not_extend_the_history(start_node: StartNode) -> None:
    with start_node() as (_, address), slotdb.Database(address, timeout=TIMEOUT_SECONDS) as database:
        database.create_table("rows")
        assert run_command(address, "set-retention", "--history-seconds", "80").returncode == 0
        time.sleep(7)
        position = database.transaction().put("rows", 1, 1).commit().position
        assert database.transaction().put("rows", 1, 2).commit()
    time.sleep(70)
    with start_node() as (_, address), slotdb.Database(address, timeout=TIMEOUT_SECONDS) as database:
        for _ in range(45):
            assert database.transaction().put("rows", 2, 0).commit()
            time.sleep(1)
        result = run_command(address, "get", "rows", "1", "--at-position", str(position))
    require_promise(result.returncode != 0, "a value is readable 115 s after it was overwritten")


def add_fault(**fault: str) -> None:
    connection = http.client.HTTPConnection(os.environ["SLOTDB_ENDPOINT"].removeprefix("http://"))
    connection.request("POST", "/_emulator", json.dumps({"command": "add_fault", "fault": fault}))
    assert connection.getresponse().status == 200


@timing_dependent_issue
def test_leader_without_listings_is_replaced_while_deletes_fail(
    start_node: StartNode, monkeypatch: pytest.MonkeyPatch
) -> None:
    with start_node() as (_, leader_address), ExitStack() as stack:
        leader = stack.enter_context(slotdb.Database(leader_address, timeout=TIMEOUT_SECONDS))
        leader.create_table("orders", direct=True)
        monkeypatch.setenv("AWS_ACCESS_KEY_ID", "follower")
        _, address = stack.enter_context(start_node())
        database = stack.enter_context(slotdb.Database(address, timeout=10))
        add_fault(kind="slow_down", operation="delete", key_substring="/inbox")
        add_fault(kind="slow_down", operation="list", client="dummy")
        time.sleep(3)
        require_verdict(database.transaction().put("orders", 1, {}))


def require_verdict(transaction: slotdb.TransactionBuilder) -> None:
    try:
        transaction.commit()
    except (slotdb.OutcomeUnknownError, slotdb.RefusedError) as error:
        raise KnownIssueError("the transaction got no verdict") from error
    except slotdb.InvalidInputError as error:
        assert "limit" in str(error)


@large_test
@timing_dependent_issue
def test_allocations_past_the_index_memory_get_a_verdict(start_node: StartNode) -> None:
    held_count, padding = 45_000, "k" * 2000
    with start_node() as (_, address), slotdb.Database(address, timeout=40) as database:
        for table, count, ttl in (("venue", held_count + 1, None), ("seats", held_count, 3600)):
            database.create_table(table)
            for event, first in ((event, first) for event in range(3) for first in range(0, count, 1000)):
                transaction = database.transaction()
                for number in range(first, min(first + 1000, count)):
                    transaction.put(table, (event, padding, number), 1, ttl=ttl)
                assert transaction.commit()
        transaction = database.transaction()
        for event in range(3):
            transaction.allocate("seats", 1, pool="venue", prefix=event)
        require_verdict(transaction)


@large_test
@timing_dependent_issue
def test_slow_range_deletion_beside_other_writes_gets_a_verdict(start_node: StartNode) -> None:
    with start_node("--cache-mib", "16") as (_, address), slotdb.Database(address, timeout=40) as database:
        database.create_table("queue", direct=True)
        database.create_table("bulk")
        is_finished = threading.Event()

        def create_tombstones(first: int) -> None:
            transaction = database.transaction()
            for number in range(first, first + 999):
                transaction.put("queue", (number, secrets.token_hex(250)), 1)
            assert transaction.delete_range("queue", start=first, end=first + 999).commit()

        def write_bulk_rows(key: int) -> None:
            while not is_finished.wait(0.1):
                assert database.transaction().put("bulk", key, bytes(1 << 20)).commit()

        with ThreadPoolExecutor(16) as executor:
            list(executor.map(create_tombstones, range(0, 1_000_000, 1000)))
            time.sleep(12)
            executor.map(write_bulk_rows, range(8))
            try:
                time.sleep(4)
                require_verdict(database.transaction().delete_range("queue", prefix=(), limit=100))
            finally:
                is_finished.set()
