"""What is specific to the blocking API: threads, signals, errors and TLS settings."""

import gc
import json
import os
import pickle
import random
import signal
import subprocess
import time
from collections import OrderedDict
from concurrent.futures import ThreadPoolExecutor
from http import HTTPStatus
from pathlib import Path
from typing import Any

import pytest
import slotdb
from conftest import BINARY, TIMEOUT_SECONDS, run_server


def test_threads_share_one_client(database: slotdb.Database, table: str) -> None:
    def add_one(transaction: slotdb.ReadWriteTransaction) -> None:
        row = transaction.get(table, "closure")
        transaction.put(table, "closure", row.value + 1 if row else 1)

    with ThreadPoolExecutor(8) as pool:
        assert all(pool.map(lambda _: database.transaction().increment(table, "builder", "n").commit(), range(200)))
        list(pool.map(lambda _: database.run_transaction(add_one), range(8)))
    assert [row.value for row in database.scan(table).rows] == [{"n": 200}, 8]


def test_closure_keeps_the_expiry(database: slotdb.Database, table: str) -> None:
    def change_holds(transaction: slotdb.ReadWriteTransaction) -> list[object]:
        transaction.update(table, 1, {"owner.id": 8}, remove=["cart"])
        transaction.replace(table, 2, b"\xff")
        return [row.value for row in transaction.scan(table)]

    assert database.transaction().put(table, 1, {"cart": 7}, ttl=600).put(table, 2, 7, ttl=600).commit()
    expiry_times = [row.expires_at_ms for row in database.scan(table).rows]
    own_values = database.run_transaction(change_holds)
    rows = database.scan(table).rows
    assert own_values == [row.value for row in rows] == [{"owner": {"id": 8}}, b"\xff"]
    assert [row.expires_at_ms for row in rows] == expiry_times
    with pytest.raises(slotdb.InvalidInputError, match="is absent"):
        database.run_transaction(lambda transaction: transaction.replace(table, 3, 1))


def test_closure_that_raises_writes_nothing(database: slotdb.Database, table: str) -> None:
    def write_then_raise(transaction: slotdb.ReadWriteTransaction) -> None:
        transaction.put(table, 1, 1)
        raise KeyError

    with pytest.raises(KeyError):
        database.run_transaction(write_then_raise)
    assert database.get(table, 1) is None


def test_expiry_history_and_range_checks(database: slotdb.Database, table: str) -> None:
    page = database.scan(table)
    first = database.transaction().check_range_unchanged(page).put(table, 1, {"a": 1, "b": 2}, ttl=600).commit()
    assert database.transaction().set_expiry(table, 1, None).update(table, 1, remove=["a"]).commit()
    check = database.transaction().check_range_unchanged(page).commit().failed_check
    assert check is not None and check.reason == "range_changed"
    past, present = database.with_options(at_position=first.position).get(table, 1), database.get(table, 1)
    assert past is not None and past.expires_at_ms is not None and past.version == first.position
    assert present is not None and (present.value, present.expires_at_ms) == ({"b": 2}, None)
    assert slotdb.TableInfo(table, True, [], {}) in database.list_tables()


def test_values_decode_as_the_json_module_does(addresses: str, database: slotdb.Database, table: str) -> None:
    texts = ['{"a": 1, "a": [-0.0, 1E2, 0.0e-400, 5e-324, 123456789012345678901234567890]}', r'"\ud83d\ude00\u0000"']
    for key, text in enumerate(texts):
        subprocess.run([BINARY, "put", table, str(key), text, "--nodes", addresses], check=True, capture_output=True)
    assert repr([row.value for row in database.scan(table).rows]) == repr(list(map(json.loads, texts)))
    assert gc.isenabled()


def test_values_encode_as_the_json_module_does(addresses: str, database: slotdb.Database, table: str) -> None:
    generator = random.Random(1)
    values: list[Any] = [
        [generator.uniform(-10, 10) * 10.0 ** generator.randrange(-2, 13) + 1e13 * (n % 2) for n in range(2000)],
        [0.0, -0.0, 1e-4, 1e14, 2.0**49 + 0.25, -(2**63), 2**63 - 1, True, False, None, (), {}],
        {"".join(map(chr, range(0x300))): ("\u2028🎟", [[{"a": 1}]])},
        *([value] for value in [1e-5, 1e15, 1e16, 2**63, {1: 2, None: 3}, OrderedDict(a=1), HTTPStatus.OK]),
    ]
    for key, value in enumerate(values):
        assert database.with_options(route="log").insert(table, key, value)
    output = subprocess.run([BINARY, "export", table, "--format=jsonl", "--nodes", addresses], capture_output=True)
    rows = ({"key": [key], "value": value} for key, value in enumerate(values))
    assert output.stdout.decode() == "".join(
        json.dumps(row, ensure_ascii=False, separators=(",", ":")) + "\n" for row in rows
    )


def test_scan_of_several_pages_is_one_result(database: slotdb.Database, table: str) -> None:
    # A page ends after 4 MiB.
    expected = [((key,), str(key) * 500_000) for key in range(1, 16)]
    for key, value in expected:
        assert database.transaction().put(table, key, value).commit()
    assert [(row.key, row.value) for row in database.scan(table, reverse=True).rows] == expected[::-1]
    page = database.scan(table)
    assert [(row.key, row.value) for row in page.rows] == expected and gc.isenabled()
    assert database.transaction().check_range_unchanged(page).put(table, 0, 0).commit()
    assert not database.transaction().check_range_unchanged(page).commit()


def test_unconvertible_arguments_are_invalid_input(database: slotdb.Database, table: str) -> None:
    cases: list[tuple[Any, Any]] = [([1], 1), (None, 1), ("\ud800", 1), (1, "\ud800"), (1, float("nan")), (1, {2})]
    cycle: list[Any] = []
    cycle.append(cycle)
    for key, value in [*cases, (1, cycle)]:
        with pytest.raises(slotdb.InvalidInputError):
            database.insert(table, key, value)
    with pytest.raises(slotdb.InvalidInputError, match="ttl"):
        database.transaction().put(table, 1, 1, ttl=-1)
    with pytest.raises(slotdb.InvalidInputError, match="prefx"):
        database.scan(table, prefx=1)  # type: ignore[call-arg]
    assert database.scan(table).rows == []


def test_signal_interrupts_a_watch_without_losing_a_change(database: slotdb.Database, table: str) -> None:
    watch = database.watch(table, after=database.last_position)
    assert watch.read_change_set(timeout=0.05) is None
    previous_handler = signal.signal(signal.SIGALRM, signal.default_int_handler)
    with pytest.raises(KeyboardInterrupt):
        signal.setitimer(signal.ITIMER_REAL, 0.2)
        watch.read_change_set()
    signal.signal(signal.SIGALRM, previous_handler)
    position = database.transaction().put(table, 1, 1).commit().position
    assert next(iter(watch)).position == position <= watch.resume_position


def test_watch_starts_with_a_snapshot_and_coalesces_fields(database: slotdb.Database, table: str) -> None:
    database.transaction().put(table, 1, {"a": 0, "b": 0}).commit()
    watch = database.watch(table, snapshot=True, fields=["a"], coalesce=0.05)
    change_sets = iter(watch)
    assert watch.resume_position == 0
    assert [change.value for change in next(change_sets).changes] == [{"a": 0}]
    positions = [database.transaction().put(table, 1, {"a": number, "b": 0}).commit().position for number in (1, 2)]
    change_set = next(change_sets)
    assert (change_set.position, [change.value for change in change_set.changes]) == (positions[1], [{"a": 2}])
    with pytest.raises(slotdb.InvalidInputError, match="either after or snapshot"):
        database.watch(table)


def test_view_has_own_writes_in_threads_and_after_a_fork(database: slotdb.Database, table: str) -> None:
    view = database.view(table, prefix=1, fields=["a"])

    def write_and_read(key: int) -> bool:
        database.transaction().put(table, (1, key), {"a": key, "b": 0}).put(table, (2, key), {}).commit()
        rows = view.read_rows().rows
        return {"a": key} in [row.value for row in rows] and all(row.key[0] == 1 for row in rows)

    with ThreadPoolExecutor(4) as executor:
        assert all(executor.map(write_and_read, range(40)))
    if (process_id := os.fork()) == 0:
        os._exit(0 if write_and_read(40) and write_and_read(41) else 1)
    assert os.waitpid(process_id, 0)[1] == 0
    assert write_and_read(42) and len(view.read_rows().rows) == 43


def test_resume_position_of_a_waiting_watch_follows_other_writes(database: slotdb.Database, table: str) -> None:
    watch = database.watch(table, prefix=1, after=database.last_position)
    with ThreadPoolExecutor() as executor:
        pending_read = executor.submit(watch.read_change_set, TIMEOUT_SECONDS)
        unwatched_position = database.transaction().put(table, 2, 0).commit().position
        while watch.resume_position < unwatched_position and not pending_read.done():
            time.sleep(0.01)
        position = database.transaction().put(table, 1, 0).commit().position
        change_set = pending_read.result()
    assert change_set is not None and change_set.position == position


def test_write_to_a_paused_node_is_unknown_and_resolvable() -> None:
    with run_server("serve", "--bucket", "memory", "--listen", "127.0.0.1:0") as (node, address):
        database = slotdb.Database(address, timeout=TIMEOUT_SECONDS)
        database.create_table("rows")
        node.send_signal(signal.SIGSTOP)
        os.waitpid(node.pid, os.WUNTRACED)
        with pytest.raises(slotdb.OutcomeUnknownError) as raised:
            database.with_options(timeout=1).transaction().put("rows", 1, 1).commit()
        node.send_signal(signal.SIGCONT)
        verdict = database.resolve_intent(pickle.loads(pickle.dumps(raised.value)).intent_id)
        assert verdict.committed == (database.get("rows", 1) is not None)


def test_verdict_of_an_invalid_write_has_its_message(database: slotdb.Database, table: str) -> None:
    with pytest.raises(slotdb.InvalidInputError) as raised:
        database.transaction(idempotency_key=table).put("absent", 1, 1).commit()
    for verdict in (database.lookup_key(table), database.resolve_key(table)):
        assert verdict is not None and (verdict.outcome, verdict.message) == ("invalid", str(raised.value))
    assert database.transaction().put(table, 1, 1).commit().message is None


def test_strong_snapshot_covers_other_rows(database: slotdb.Database, table: str) -> None:
    assert database.with_options(route="direct").insert(table, 2, "stored")
    position = database.with_options(consistency="strong_snapshot").scan(table, prefix=1).position
    assert database.with_options(at_position=position).get(table, 2) is not None


def test_tls_and_tokens(tmp_path: Path) -> None:
    subprocess.run([BINARY, "security", "init", tmp_path], check=True, capture_output=True)
    arguments = ["serve", "--bucket", "memory", "--listen", "127.0.0.1:0", "--security-directory", str(tmp_path)]
    with run_server(*arguments) as (_, address):

        def create_table(token: str) -> int:
            database = slotdb.Database(
                address, token=token, ca_certificate=tmp_path / "ca.pem", timeout=TIMEOUT_SECONDS
            )
            return database.create_table("rows")

        assert create_table((tmp_path / "admin.token").read_text().strip()) > 0
        for token in ["unknown", (tmp_path / "read-only.token").read_text().strip()]:
            with pytest.raises(slotdb.RefusedError) as raised:
                create_table(token)
            assert raised.value.reason == "permission_denied"
