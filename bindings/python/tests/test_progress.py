"""Real nodes make progress after restarts, beside failing store requests and with large requests."""

import http.client
import json
import os
import secrets
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
import slotdb
from conftest import BINARY, TIMEOUT_SECONDS, StartNode

large_test = pytest.mark.skipif("SLOTDB_LARGE_TESTS" not in os.environ, reason="SLOTDB_LARGE_TESTS is not set")


def run_command(addresses: str, *arguments: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run([BINARY, *arguments, "--nodes", addresses], capture_output=True, text=True, check=False)


def add_fault(**fault: str) -> None:
    connection = http.client.HTTPConnection(os.environ["SLOTDB_ENDPOINT"].removeprefix("http://"))
    connection.request("POST", "/_emulator", json.dumps({"command": "add_fault", "fault": fault}))
    assert connection.getresponse().status == 200


def assert_verdict_or_limit_error(transaction: slotdb.TransactionBuilder) -> None:
    try:
        transaction.commit()
    except slotdb.InvalidInputError as error:
        assert "limit" in str(error)


def test_checkpoint_is_published_under_repeated_restarts(start_node: StartNode) -> None:
    for _ in range(6):
        with start_node() as (_, address), slotdb.Database(address, timeout=TIMEOUT_SECONDS) as database:
            deadline = time.monotonic() + 3
            database.create_table("rows")
            while time.monotonic() < deadline:
                assert database.transaction().put("rows", 1, {}).commit()
            checkpoint_position = database.get_status()["checkpoint_position"]
    assert checkpoint_position > 0, "18 s of writes have no checkpoint"


@large_test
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
    assert result.returncode != 0, "a value is readable 115 s after it was overwritten"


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
        assert database.transaction().put("orders", 1, {}).commit()


@large_test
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
        assert_verdict_or_limit_error(transaction)


@large_test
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
                assert_verdict_or_limit_error(database.transaction().delete_range("queue", prefix=(), limit=100))
            finally:
                is_finished.set()
