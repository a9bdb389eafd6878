"""An error, a signal or a misuse never skips rows, commits nothing, and is reported as what it is."""

import _thread
import asyncio
import functools
import itertools
import operator
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Generator, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from datetime import datetime, timedelta, tzinfo
from decimal import Decimal
from types import FrameType
from typing import Any

import pytest
import slotdb
from conftest import TIMEOUT_SECONDS, run_server

LONG_FRACTION = Decimal("0.12345678901234567890123")


@contextmanager
def interrupt_function(name: str, error: BaseException) -> Iterator[None]:
    """Raises `error` in the first call of a Python function, as a signal handler would, and expects it."""

    def trace_call(frame: FrameType, event: str, argument: object) -> None:
        if frame.f_code.co_name == name:
            raise error

    sys.settrace(trace_call)
    try:
        with pytest.raises(type(error)) as raised:
            yield
    finally:
        sys.settrace(None)
    assert raised.value is error


@pytest.mark.parametrize("error", [KeyboardInterrupt(), SystemExit(), TimeoutError(), ValueError()], ids=repr)
def test_a_signal_during_encoding_is_not_invalid_input(database: slotdb.Database, error: BaseException) -> None:
    class Zone(tzinfo):
        def utcoffset(self, _: datetime | None) -> timedelta:
            return timedelta()

        dst = tzname = utcoffset  # type: ignore[assignment]

    now = datetime(2027, 1, 2, tzinfo=Zone())
    calls: list[Callable[[], object]] = [
        lambda: database.transaction().put("rows", now, 1),
        lambda: database.transaction().put("rows", 1, {"times": [now]}),
        lambda: database.scan("rows", start=now),
    ]
    for call in calls:
        with interrupt_function("utcoffset", error):
            call()


def test_an_interrupted_conversion_skips_no_page_or_change_set(database: slotdb.Database, table: str) -> None:
    start = database.last_position
    for key in range(2):
        assert database.transaction().put(table, key, LONG_FRACTION).commit()
    pages, watch = database.scan_pages(table, page_rows=1), database.watch(table, after=start)
    change_sets = iter(watch)
    for iterator in (pages, change_sets):
        with interrupt_function("raw_decode", KeyboardInterrupt()):
            next(iterator)
    assert watch.resume_position == start
    assert [row.key for page in pages for row in page.rows] == [(0,), (1,)]
    assert [next(change_sets).changes[0].key for _ in range(2)] == [(0,), (1,)]


def test_a_signal_that_is_pending_during_a_read_skips_no_change_set(database: slotdb.Database, table: str) -> None:
    watch = database.watch(table, after=database.last_position)
    positions = [database.transaction().put(table, key, key).commit().position for key in range(2)]
    change_sets = iter(watch)
    assert next(change_sets).position == positions[0]
    # No Python code, which would handle the signal, runs between these calls.
    calls: list[Callable[[], object]] = [_thread.interrupt_main, watch._native.read_change_set(None).wait]
    handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt):
            list(map(operator.call, calls))
    finally:
        signal.signal(signal.SIGINT, handler)
    assert watch.resume_position == positions[0]
    assert next(change_sets).position == positions[1]


@contextmanager
def interrupt_client(check_index: int) -> Iterator[list[str]]:
    """Raises and suppresses `InterruptedError` at signal check number `check_index` of the client's Python code.

    The interpreter checks at the start of a function and after a native call. The list gets the interrupted function.
    """
    check_indexes = itertools.count()
    function_names: list[str] = []

    def profile_event(frame: FrameType, event: str, argument: object) -> None:
        is_check = event in ("call", "c_return") and frame.f_globals.get("__name__", "").startswith("slotdb.")
        if is_check and next(check_indexes) == check_index:
            function_names.append(frame.f_code.co_name)
            raise InterruptedError

    sys.setprofile(profile_event)
    try:
        with suppress(InterruptedError):
            yield function_names
    finally:
        sys.setprofile(None)


@pytest.mark.parametrize("method", ["scan_pages", "iter", "read_change_set"])
def test_a_signal_in_any_client_frame_skips_no_item(database: slotdb.Database, table: str, method: str) -> None:
    start = database.last_position
    for key in range(2):
        assert database.transaction().put(table, key, key).commit()

    def read_first_key(pages: Iterator[slotdb.Page], watch: slotdb.Watch) -> object:
        if method == "scan_pages":
            return next(pages).rows[0].key
        change_set = next(iter(watch)) if method == "iter" else watch.read_change_set(TIMEOUT_SECONDS)
        assert change_set is not None
        return change_set.changes[0].key

    for check_index in itertools.count():
        pages, watch = database.scan_pages(table, page_rows=1), database.watch(table, after=start)
        with interrupt_client(check_index) as function_names:
            key_read = read_first_key(pages, watch)
        if function_names:
            key_read = read_first_key(pages, watch)
        assert key_read == (0,), f"after a signal in {function_names}"
        if not function_names:
            break


def test_a_signal_during_the_builtin_next_skips_no_change_set(database: slotdb.Database, table: str) -> None:
    def raise_error(*_: object) -> None:
        raise InterruptedError

    start = database.last_position
    positions = [database.transaction().put(table, key, key).commit().position for key in range(100)]
    handler = signal.signal(signal.SIGALRM, raise_error)
    delays = itertools.cycle(microseconds / 1e6 for microseconds in range(1, 200))
    try:
        for _ in range(20):
            watch = database.watch(table, after=start)
            change_sets, read_positions = iter(watch), []
            while watch.resume_position < positions[-1]:
                change_set = None
                with suppress(InterruptedError):
                    signal.setitimer(signal.ITIMER_REAL, next(delays))
                    change_set = next(change_sets)
                    signal.setitimer(signal.ITIMER_REAL, 0)
                if change_set is not None:
                    read_positions.append(change_set.position)
            assert read_positions == positions
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, handler)


@pytest.mark.parametrize("method", ["scan_pages", "watch"])
def test_an_item_that_a_signal_discards_is_returned_again(database: slotdb.Database, table: str, method: str) -> None:
    watch = database.watch(table, after=database.last_position)
    # The interpreter specializes a call after its first executions.
    positions = [database.transaction().put(table, key, key).commit().position for key in range(30)]
    items: Iterator[Any] = iter(watch) if method == "watch" else database.scan_pages(table, page_rows=1)
    # The signal arrives after the read, and no Python code runs before `next` returns.
    interrupted_items = itertools.compress(items, map(operator.not_, iter(_thread.interrupt_main, True)))
    handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        for key, position in enumerate(positions):
            for _ in range(2):
                with pytest.raises(KeyboardInterrupt):
                    next(interrupted_items)
                assert watch.resume_position < position
            item = next(items)
            assert (item.changes if method == "watch" else item.rows)[0].key == (key,)
            assert method != "watch" or watch.resume_position >= position
    finally:
        signal.signal(signal.SIGINT, handler)


def interrupt_after_read(items: Iterator[object]) -> None:
    """The signal arrives after the read of one of `items`, and no Python code runs before `next` returns."""
    interrupted_items = itertools.compress(items, map(operator.not_, iter(_thread.interrupt_main, True)))
    handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt):
            next(interrupted_items)
    finally:
        signal.signal(signal.SIGINT, handler)


def repeat_call(function: Callable[[], object]) -> Iterator[Any]:
    return map(operator.call, itertools.repeat(function))


@pytest.mark.parametrize("wrapper", ["partial", "unpacked_arguments", "return", "yield_from"])
def test_a_signal_skips_no_item_that_a_frame_only_passes_on(
    database: slotdb.Database, table: str, wrapper: str
) -> None:
    def delegate_iteration(items: Iterator[object]) -> Iterator[object]:
        yield from items

    watch = database.watch(table, after=database.last_position)
    change_sets, options = iter(watch), {"timeout": TIMEOUT_SECONDS}
    items: Iterator[Any] = {
        "partial": repeat_call(functools.partial(watch.read_change_set, TIMEOUT_SECONDS)),
        "unpacked_arguments": repeat_call(lambda: watch.read_change_set(**options)),
        "return": repeat_call(lambda: next(change_sets)),
        "yield_from": delegate_iteration(delegate_iteration(change_sets)),
    }[wrapper]
    # The interpreter specializes a call after its first executions.
    for key in range(30):
        position = database.transaction().put(table, key, key).commit().position
        for _ in range(2):
            interrupt_after_read(items)
            assert watch.resume_position < position
        assert next(items).position == position
    assert watch.read_change_set(0.01) is None


def test_a_signal_repeats_no_item_that_an_inner_frame_has_used(database: slotdb.Database, table: str) -> None:
    def record_page(page: slotdb.Page) -> slotdb.Page:
        keys.append(page.rows[0].key)
        return page

    def return_page() -> Generator[slotdb.Page, None, slotdb.Page]:
        yield from ()
        return next(pages)

    def record_returned_page() -> Iterator[slotdb.Page]:
        yield record_page((yield from return_page()))

    for key in range(4):
        assert database.transaction().put(table, key, key).commit()
    keys: list[object] = []
    pages = database.scan_pages(table, page_rows=1)
    interrupt_after_read(repeat_call(lambda: record_page(next(pages))))
    interrupt_after_read(record_returned_page())
    interrupt_after_read(record_page(page) for page in pages)
    assert keys + [page.rows[0].key for page in pages] == [(0,), (1,), (2,), (3,)]


def test_an_exception_repeats_no_delivered_item(database: slotdb.Database, table: str) -> None:
    for key in range(3):
        assert database.transaction().put(table, key, key).commit()

    def fail_in_expression(pages: Iterator[Any]) -> object:
        return [next(pages), int("x")]

    def fail_in_consumer(pages: Iterator[Any]) -> object:
        return next(map(int, pages))

    def fail_in_for_statement(pages: Iterator[Any]) -> None:
        for _, page in zip(map(int, "1x"), pages, strict=False):
            del page

    for read_page in (fail_in_expression, fail_in_consumer, fail_in_for_statement):
        pages = database.scan_pages(table, page_rows=1)
        with pytest.raises((TypeError, ValueError)):
            read_page(pages)
        next(pages)
        assert [page.rows[0].key for page in pages] == [(2,)], read_page


def test_scans_and_watches_continue_after_an_outage() -> None:
    async def read_rows(server: subprocess.Popen[str], address: str) -> None:
        database, async_database = slotdb.Database(address, timeout=1), slotdb.AsyncDatabase(address, timeout=1)
        writer = database.with_options(timeout=TIMEOUT_SECONDS)
        start = writer.create_table("rows")
        assert writer.transaction().put("rows", 0, 0).commit()
        pages, async_pages = database.scan_pages("rows"), async_database.scan_pages("rows")
        change_sets = aiter(async_database.watch("rows", after=start))
        server.send_signal(signal.SIGSTOP)
        await asyncio.to_thread(os.waitpid, server.pid, os.WUNTRACED)
        reads = [asyncio.to_thread(next, pages), anext(async_pages), anext(change_sets)]
        assert [type(error) for error in await asyncio.gather(*reads, return_exceptions=True)] == [
            slotdb.RefusedError
        ] * 3
        server.send_signal(signal.SIGCONT)

        async def retry_read(read: Callable[[], Any]) -> Any:
            while True:
                try:
                    return await read()
                except slotdb.RefusedError:
                    continue

        assert len((await retry_read(lambda: asyncio.to_thread(next, pages, None))).rows) == 1
        assert len((await retry_read(lambda: anext(async_pages))).rows) == 1
        assert len((await retry_read(lambda: anext(change_sets))).changes) == 1

    with run_server("serve", "--bucket", "memory", "--listen", "127.0.0.1:0") as (server, address):
        asyncio.run(asyncio.wait_for(read_rows(server, address), TIMEOUT_SECONDS))


def test_a_closure_that_has_not_run_commits_nothing(addresses: str, database: slotdb.Database, table: str) -> None:
    async def write_later(transaction: Any) -> None:
        transaction.put(table, 1, 1)

    def write_on_iteration(transaction: Any) -> Iterator[None]:
        yield transaction.put(table, 1, 1)

    async def omit_await(transaction: Any) -> Any:
        return write_later(transaction)

    async_database = slotdb.AsyncDatabase(addresses, timeout=TIMEOUT_SECONDS)
    calls: list[Callable[[], object]] = [
        lambda: database.run_transaction(write_later),
        lambda: database.run_transaction_once(table, write_later),
        lambda: database.run_transaction_once(table, write_on_iteration),
        lambda: asyncio.run(async_database.run_transaction(omit_await)),
        lambda: asyncio.run(async_database.run_transaction_once(table, omit_await)),
    ]
    for call in calls:
        with pytest.raises(slotdb.InvalidInputError, match="body returned"):
            call()
    assert database.lookup_key(table) is None


def test_a_prefix_of_none_is_refused(database: slotdb.Database, table: str) -> None:
    with pytest.raises(slotdb.InvalidInputError, match="prefix is None"):
        database.scan(table, prefix=None)  # type: ignore[arg-type]
    assert database.scan(table, start=None, end=None).rows == []


def test_the_timeout_of_a_watch_covers_the_wait_for_another_reader(database: slotdb.Database, table: str) -> None:
    watch = database.watch(table, after=database.last_position)
    with ThreadPoolExecutor(2) as pool:
        first_read = pool.submit(watch.read_change_set, 2 * TIMEOUT_SECONDS)
        time.sleep(0.2)
        try:
            assert pool.submit(watch.read_change_set, 0.01).result(TIMEOUT_SECONDS / 4) is None
        finally:
            assert database.transaction().put(table, 1, 1).commit()
        assert first_read.result() is not None


def test_event_loops_of_an_exit_handler_get_their_responses(addresses: str) -> None:
    program = """
import asyncio, atexit, gc, sys
import slotdb

def read_repeatedly():
    for _ in range(30):
        asyncio.run(database.list_tables())
        gc.collect()
    print("done")

atexit.register(read_repeatedly)
database = slotdb.AsyncDatabase(sys.argv[1], timeout=60)
asyncio.run(database.list_tables())
"""
    assert subprocess.check_output([sys.executable, "-c", program, addresses], timeout=TIMEOUT_SECONDS) == b"done\n"


@pytest.mark.parametrize(
    "call",
    [
        "asyncio.run(read_tables())",
        "database.insert('rows', 1, datetime.now(Zone()))",
        "database.insert('rows', 1, SlowList())",
        "database.insert('rows', 1, SlowDict())",
        "database.get_many(iter(run_until_exit, None))",
    ],
)
def test_a_process_exits_normally_while_a_daemon_thread_is_in_a_call(addresses: str, call: str) -> None:
    program = f"""
import asyncio, sys, threading, time
from datetime import datetime, timedelta, tzinfo
import slotdb

def run_until_exit():
    is_running.set()
    while True:
        time.sleep(0.001)

async def read_tables():
    await database.list_tables()
    run_until_exit()

class Zone(tzinfo):
    def fromutc(self, time): return time
    def utcoffset(self, time): run_until_exit()

class SlowList(list):
    def __iter__(self): run_until_exit()

class SlowDict(dict):
    def items(self): run_until_exit()

class SlowFinalizer:
    def __del__(self, sleep=time.sleep): sleep(0.2)

sys.slow_finalizer, is_running = SlowFinalizer(), threading.Event()
database = slotdb.{"Async" * ("asyncio" in call)}Database(sys.argv[1], timeout=60)
threading.Thread(target=lambda: {call}, daemon=True).start()
is_running.wait()
"""
    assert subprocess.run([sys.executable, "-c", program, addresses], timeout=TIMEOUT_SECONDS).returncode == 0
