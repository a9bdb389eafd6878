"""Forked children that shared a writer id would have their writes dropped as duplicates."""

import asyncio
import gc
import http.client
import os
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from multiprocessing import get_context
from pathlib import Path

import pytest
import slotdb
from conftest import TIMEOUT_SECONDS

REQUEST_COUNT = 120


def test_gunicorn_preload_loses_no_write(addresses: str, database: slotdb.Database, table: str, tmp_path: Path) -> None:
    listener = socket.create_server(("127.0.0.1", 0))

    def send_request(index: int) -> list[str]:
        connection = http.client.HTTPConnection("127.0.0.1", listener.getsockname()[1], timeout=TIMEOUT_SECONDS)
        connection.request("POST", f"/{index}")
        return connection.getresponse().read().decode().split()

    # Recycled workers are forked from a master that has been idle meanwhile.
    options = ["--preload", "--workers=4", "--max-requests=20", f"--bind=fd://{listener.fileno()}"]
    command = [sys.executable, "-m", "gunicorn", *options, "prefork_app:application"]
    environment = {**os.environ, "SLOTDB_NODES": addresses, "TABLE": table, "XDG_RUNTIME_DIR": str(tmp_path)}
    directory = Path(__file__).parent
    with listener, subprocess.Popen(command, cwd=directory, env=environment, pass_fds=[listener.fileno()]) as server:
        try:
            with ThreadPoolExecutor(8) as pool:
                responses = list(pool.map(send_request, range(REQUEST_COUNT)))
        finally:
            server.terminate()

    writer_ids = {process_id: intent_id.split("-")[0] for process_id, intent_id in responses}
    assert len(set(writer_ids.values())) == len(writer_ids) >= REQUEST_COUNT // 20
    assert len(database.scan(table, prefix="order").rows) == REQUEST_COUNT
    assert database.scan(table, prefix="requests").rows[0].value == {"count": REQUEST_COUNT}


def test_fork_during_requests_and_fork_of_a_fork(addresses: str, database: slotdb.Database, table: str) -> None:
    async_database = slotdb.AsyncDatabase(addresses, timeout=TIMEOUT_SECONDS)
    asyncio.run(async_database.get_status())

    def write_and_fork(depth: int) -> None:
        assert database.transaction().increment(table, 1, "count").commit()
        assert asyncio.run(async_database.transaction().increment(table, 1, "count").commit())
        if depth > 0:
            run_child(depth - 1)
        database.close()

    def run_child(depth: int) -> None:
        child = get_context("fork").Process(target=write_and_fork, args=(depth,))
        child.start()
        child.join(TIMEOUT_SECONDS)
        child.kill()
        assert child.exitcode == 0

    with ThreadPoolExecutor(2) as pool:
        verdicts = pool.map(lambda _: database.transaction().increment(table, 1, "count").commit(), range(100))
        for _ in range(5):
            run_child(depth=1)
        assert all(verdicts)
    assert database.scan(table).rows[0].value == {"count": 120}


def test_child_continues_a_scan_that_was_reading_ahead(database: slotdb.Database, table: str) -> None:
    for key in range(4):
        assert database.transaction().put(table, key, key).commit()
    pages = database.scan_pages(table, page_rows=1)
    assert [next(pages).rows[0].value for _ in range(2)] == [0, 1]

    def read_remaining_pages() -> None:
        assert [row.value for page in pages for row in page.rows] == [2, 3]

    child = get_context("fork").Process(target=read_remaining_pages)
    child.start()
    child.join(TIMEOUT_SECONDS)
    child.kill()
    assert child.exitcode == 0
    read_remaining_pages()


def test_no_call_initializes_an_import_that_a_fork_could_interrupt(addresses: str, table: str) -> None:
    program = """
import asyncio, builtins, collections, contextlib, decimal, sys, uuid, encodings.idna
import slotdb

loop, names, import_module = asyncio.new_event_loop(), [], builtins.__import__
builtins.__import__ = lambda name, *arguments: names.append(name) or import_module(name, *arguments)
database, table = slotdb.AsyncDatabase(sys.argv[1], timeout=60), sys.argv[2]
value = collections.OrderedDict(amount=decimal.Decimal(1) / 3)
loop.run_until_complete(database.transaction().put(table, uuid.uuid4(), value).update(table, 1, remove=("a",)).commit())
loop.run_until_complete(database.insert(table, 1, value))
for fractions in ("float", "decimal"):
    loop.run_until_complete(database.with_options(fractions=fractions).get_many(iter([(table, 1)])))
with contextlib.suppress(slotdb.InvalidInputError):
    database.transaction().put(table, 1, {1})
print(names)
"""
    output = subprocess.check_output([sys.executable, "-c", program, addresses, table], timeout=TIMEOUT_SECONDS)
    assert output == b"[]\n"


def test_child_gets_errors_for_an_inherited_event_loop_and_its_requests(addresses: str, table: str) -> None:
    database, loop = slotdb.AsyncDatabase(addresses, timeout=TIMEOUT_SECONDS), asyncio.new_event_loop()
    watch = database.watch(table, after=loop.run_until_complete(database.create_table(table, direct=True)))
    pending_read = loop.create_task(watch.read_change_set())
    loop.run_until_complete(database.list_tables())

    def use_inherited_objects() -> None:
        with pytest.raises(RuntimeError, match="create a new event loop"):
            loop.run_until_complete(database.list_tables())
        with pytest.raises(RuntimeError, match="started before a fork"):
            loop.run_until_complete(pending_read)
        with pytest.raises(RuntimeError, match="start a new one"):
            asyncio.run(watch.read_change_set())
        assert asyncio.run(database.insert(table, 1, 1))

    child = get_context("fork").Process(target=use_inherited_objects)
    child.start()
    child.join(TIMEOUT_SECONDS)
    child.kill()
    assert child.exitcode == 0
    assert loop.run_until_complete(pending_read) is not None
    loop.close()


def test_native_module_has_no_table_of_parked_threads() -> None:
    """`parking_lot` has one for the process, whose entries crash a child that was forked beside other threads."""
    assert b"parking_lot" not in Path(slotdb._native.__file__).read_bytes()


def test_a_large_read_never_disables_the_garbage_collector(database: slotdb.Database, table: str) -> None:
    """Another thread can fork whenever Python code runs, as the decoder of a long fraction does."""
    transaction = database.transaction()
    for key in range(1000):
        transaction.put(table, key, Decimal("1234567890123.123456789"))
    assert transaction.commit()
    states: list[bool] = []
    sys.setprofile(lambda *_: states.append(gc.isenabled()))
    try:
        database.scan(table)
    finally:
        sys.setprofile(None)
    assert len(states) > 1000 and all(states)
