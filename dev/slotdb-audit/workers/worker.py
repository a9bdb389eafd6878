"""Calls the Python client from threads, forked children, an event loop and under signals, and prints each call.

src/record/external.rs defines the output. All of them share one client, apart from the event loop.
"""

import asyncio
import itertools
import json
import os
import random
import signal
import sys
import threading
import time
import traceback
from collections.abc import Callable
from typing import Any

import slotdb

TIMEOUT_S = 2.0
THREAD_COUNT = 6
TASK_COUNT = 6
# Above the counters that have bounds.
COUNTER = 100


class InterruptError(Exception):
    """Raised by the handler of SIGALRM."""


class CallLog:
    """The calls of one client instance in one process."""

    def __init__(self) -> None:
        self.client_index = random.SystemRandom().randrange(1 << 20, 1 << 30)
        self.tags = itertools.count(self.client_index << 22)

    def write_call(self, start_us: int, **request: Any) -> None:
        call = {"client_index": self.client_index, "start_us": start_us, "end_us": get_time_us(), **request}
        os.write(1, json.dumps(call).encode() + b"\n")

    def write_increment(self, start_us: int, tag: int, result: Any) -> None:
        self.write_call(start_us, increment={"counter": COUNTER, "tag": tag, "result": result})

    def write_scan(self, start_us: int, table: str, prefix: tuple[int, ...], is_local: bool, page: slotdb.Page) -> None:
        rows = [(row.key, row.value, row.version) for row in page.rows]
        scan = {"table": table, "prefix": prefix, "is_local": is_local, "position": page.position, "rows": rows}
        self.write_call(start_us, scan=scan)


def main() -> None:
    threading.excepthook = lambda arguments: exit_with_error(arguments.exc_value)
    stop, log = threading.Event(), CallLog()
    database = slotdb.Database(sys.argv[1], timeout=TIMEOUT_S)
    threads = [threading.Thread(target=run_calls, args=(database, log, stop.is_set)) for _ in range(THREAD_COUNT)]
    threads.append(threading.Thread(target=lambda: asyncio.run(run_event_loop(stop))))
    threads.append(threading.Thread(target=lambda: (os.read(0, 1), stop.set())))
    for thread in threads:
        thread.start()
    while not stop.is_set():
        child_id = start_child(database)
        for _ in range(3):
            run_interrupted_increment(database, log)
        if (status := os.waitpid(child_id, 0)[1]) != 0:
            raise RuntimeError(f"the child {child_id} ended with wait status {status}")
    for thread in threads:
        thread.join()


def start_child(database: slotdb.Database) -> int:
    """Forks while other threads have requests in flight. The child uses the inherited client briefly."""
    if child_id := os.fork():
        return child_id
    deadline = time.monotonic() + 0.3
    run_calls(database, CallLog(), lambda: time.monotonic() > deadline)
    if random.random() < 0.5:
        database.close()
    os._exit(0)


def run_calls(database: slotdb.Database, log: CallLog, is_finished: Callable[[], bool]) -> None:
    while not is_finished():
        tag, start_us = next(log.tags), get_time_us()
        if random.random() < 0.5:
            log.write_increment(start_us, tag, get_write_result(create_increment(database, tag).commit))
            scan_rows(database, log, "counters", ())
            continue
        # Few orders share a period, and no other reader scans it.
        period, route = -(tag >> 3), random.choice(("auto", "direct", "log"))
        result = get_write_result(insert_order, database.with_options(route=route), period, tag)
        if result == "stored" and route != "direct":
            raise RuntimeError(f"an insert on route {route} got no verdict")
        log.write_call(start_us, insert={"period": period, "tag": tag, "result": result})
        scan_rows(database, log, "orders", (period,))


def run_interrupted_increment(database: slotdb.Database, log: CallLog) -> None:
    """Interrupts the first attempt, and repeats its idempotency key until there is a verdict."""
    tag, start_us, is_armed = next(log.tags), get_time_us(), True

    def raise_interrupt(*_: object) -> None:
        if is_armed:
            raise InterruptError

    signal.signal(signal.SIGALRM, raise_interrupt)
    try:
        signal.setitimer(signal.ITIMER_REAL, random.uniform(0.0001, 0.08))
        get_write_result(create_increment(database, tag, f"python-{tag}").commit)
        is_armed = False
    except InterruptError:
        pass
    while "committed" not in (result := get_write_result(create_increment(database, tag, f"python-{tag}").commit)):
        time.sleep(0.02)
    log.write_increment(start_us, tag, result)


async def run_event_loop(stop: threading.Event) -> None:
    """Each task cancels some attempts of a keyed increment, and then reads."""
    database, log = slotdb.AsyncDatabase(sys.argv[1], timeout=TIMEOUT_S), CallLog()

    async def run_task() -> None:
        while not stop.is_set():
            tag, start_us, verdict = next(log.tags), get_time_us(), None
            while verdict is None:
                try:
                    async with asyncio.timeout(random.choice([0.001, 0.04, 60])):
                        verdict = await create_increment(database, tag, f"python-{tag}").commit()
                except (TimeoutError, slotdb.RefusedError, slotdb.OutcomeUnknownError):
                    await asyncio.sleep(0.005)
            log.write_increment(start_us, tag, convert_verdict(verdict))
            start_us = get_time_us()
            try:
                log.write_scan(start_us, "counters", (), False, await database.scan("counters"))
            except slotdb.RefusedError:
                continue

    await asyncio.gather(*(run_task() for _ in range(TASK_COUNT)))


def scan_rows(database: slotdb.Database, log: CallLog, table: str, prefix: tuple[int, ...]) -> None:
    start_us, is_local = get_time_us(), random.random() < 0.5
    handle = database.with_options(consistency="local" if is_local else "strong")
    try:
        log.write_scan(start_us, table, prefix, is_local, handle.scan(table, prefix=prefix or None))
    except slotdb.RefusedError:
        time.sleep(0.02)


def insert_order(database: slotdb.Database, period: int, tag: int) -> slotdb.Verdict | None:
    return database.insert("orders", (period, tag), {"tag": tag, "reference": period}).verdict


def create_increment(database: Any, tag: int, idempotency_key: str | None = None) -> Any:
    transaction = database.transaction(idempotency_key=idempotency_key)
    return transaction.increment("counters", COUNTER, "count", 1).update("counters", COUNTER, {"tag": tag})


def get_write_result(write: Callable[..., slotdb.Verdict | None], *arguments: Any) -> Any:
    start_us = get_time_us()
    try:
        return convert_verdict(write(*arguments))
    except slotdb.RefusedError as error:
        return {"refused": str(error)}
    except slotdb.OutcomeUnknownError as error:
        return {"unknown": error.intent_id}
    finally:
        if (duration_s := (get_time_us() - start_us) / 1e6) > 2 * TIMEOUT_S:
            raise RuntimeError(f"a write took {duration_s} s with a timeout of {TIMEOUT_S} s")


def convert_verdict(verdict: slotdb.Verdict | None) -> Any:
    if verdict is not None and not verdict.committed:
        raise RuntimeError(f"a write without checks got {verdict}")
    return "stored" if verdict is None else {"committed": verdict.position}


def get_time_us() -> int:
    return time.clock_gettime_ns(time.CLOCK_MONOTONIC) // 1000


def exit_with_error(error: BaseException | None) -> None:
    traceback.print_exception(error)
    os._exit(1)


if __name__ == "__main__":
    try:
        main()
    except Exception as error:
        exit_with_error(error)
