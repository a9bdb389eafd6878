"""Runs and times calls on the Python client. `benchmarks/interfaces/callers.py` describes the line protocol.

Concurrent inserts use the asyncio client, and every other call the blocking one.
"""

import asyncio
import itertools
import json
import sys
import time
from typing import Any

import slotdb

database, async_database = slotdb.Database(sys.argv[1]), slotdb.AsyncDatabase(sys.argv[1])
local_database = database.with_options(consistency="local")
event_loop = asyncio.Runner()


def execute_call(table: str, call: dict[str, Any]) -> object:
    match call["call"]:
        case "get":
            return [(local_database if call["local"] else database).get(table, tuple(call["key"]))]
        case "get_many":
            return database.get_many((table, tuple(key)) for key in call["keys"])
        case "scan":
            return database.scan(table, prefix=tuple(call["prefix"]), index=call["index"]).rows
        case "scan_by_cursor":
            pages = [database.scan_page(table, prefix=tuple(call["prefix"]), limit=call["limit"])]
            while cursor := pages[-1].cursor:
                pages.append(
                    database.scan_page(table, prefix=tuple(call["prefix"]), limit=call["limit"], cursor=cursor)
                )
            return [row for page in pages for row in page.rows]
        case "scan_as_json":
            options: slotdb.ScanOptions = {"prefix": tuple(call["prefix"]), "limit": call["limit"]}
            json_pages = [database.scan_page_json(table, **options)]
            while cursor := json_pages[-1].cursor:
                json_pages.append(database.scan_page_json(table, cursor=cursor, **options))
            return {"bodies": [page.body for page in json_pages]}
        case "watch_previous":
            watch = database.watch([table, call["other_table"]], after=call["after"], previous=True)
            return [
                change.previous
                for change_set in itertools.islice(watch, call["count"])
                for change in change_set.changes
            ]
        case "insert":
            return database.insert(table, tuple(call["key"]), call["value"]).accepted
        case "insert_concurrently":
            return event_loop.run(insert_concurrently(table, call["rows"]))
        case "closure":
            return database.run_transaction(lambda attempt: add_one(attempt, table, call["keys"], call["path"]))
        case "create_index":
            database.create_index(table, call["index"], [call["path"]])
            return None
        case "watch":
            change_sets = itertools.islice(database.watch(table, after=call["after"]), call["count"])
            return [change for change_set in change_sets for change in change_set.changes]
        case "resolve":
            return database.resolve_key(call["idempotency_key"]).outcome
        case "lookup":
            return convert_verdict(database.lookup_key(call["idempotency_key"]))
        case "increment_once":
            run = database.run_transaction_once(
                call["idempotency_key"], lambda attempt: add_increments(attempt, table, call)
            )
            return convert_verdict(run.verdict)
        case _:
            return convert_verdict(build_transaction(table, call).commit())


def convert_verdict(verdict: slotdb.Verdict | slotdb.KeyVerdict | None) -> object:
    assert verdict is not None
    return {"results": verdict.results} if verdict.results else verdict.outcome


def add_increments(
    transaction: slotdb.TransactionBuilder | slotdb.ReadWriteTransaction, table: str, call: dict[str, Any]
) -> None:
    for key in call.get("keys", []):
        transaction.increment(table, tuple(key), call["path"])


def build_transaction(table: str, call: dict[str, Any]) -> slotdb.TransactionBuilder:
    builder = database.transaction()
    if call["call"] == "update":
        return builder.update(table, tuple(call["key"]), {call["path"]: call["value"]})
    if call["call"] == "allocate":
        return builder.allocate(table, call["value"], pool=call["pool"], prefix=(), count=call["count"])
    for key, value in call.get("rows", []):
        builder.create(table, tuple(key), value)
    add_increments(builder, table, call)
    return builder


async def insert_concurrently(table: str, rows: list[Any]) -> bool:
    return all(await asyncio.gather(*(async_database.insert(table, tuple(key), value) for key, value in rows)))


def add_one(attempt: slotdb.ReadWriteTransaction, table: str, keys: list[Any], path: str) -> int:
    rows = [row for row in attempt.get_many((table, tuple(key)) for key in keys) if row is not None]
    for row in rows:
        row.value[path] += 1
        attempt.put(table, row.key, row.value)
    return sum(row.value[path] for row in rows)


def time_call(call: dict[str, Any]) -> tuple[float, object]:
    start = time.perf_counter()
    result = execute_call(call["table"], call)
    return time.perf_counter() - start, result


def convert_result(result: bytes | slotdb.Row | slotdb.Change) -> object:
    return result.decode() if isinstance(result, bytes) else [result.key, result.value]


if __name__ == "__main__":
    database.get_status()
    event_loop.run(async_database.get_status())
    for line in sys.stdin:
        print(json.dumps(list(map(time_call, json.loads(line))), default=convert_result), flush=True)
