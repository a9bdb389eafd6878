"""Runs bindings/conformance/cases.json, whose format the README beside it describes."""

import base64
import itertools
import json
from pathlib import Path
from typing import Any

import pytest
import slotdb

CASES = json.loads(
    (Path(__file__).parents[2] / "conformance/cases.json").read_text(encoding="utf-8"),
    object_hook=lambda fields: base64.b64decode(fields["base64"]) if "base64" in fields else fields,
)


@pytest.mark.parametrize("table", CASES)
def test_case(database: slotdb.Database, table: str) -> None:
    start = database.create_table(table, direct=True)
    cursors: list[str | None] = []
    for call in CASES[table]:
        try:
            result = execute_call(database.with_options(route="direct"), table, start, cursors, call)
        except slotdb.InvalidInputError:
            result = "invalid_input"
        # As text, because True == 1 and 2.0**53 == 2**53.
        assert format_result(result) == format_result(call["expect"]), call


def format_result(result: object) -> str:
    return json.dumps(result, sort_keys=True, default=lambda value: {"hex": value.hex()})


def execute_call(
    database: slotdb.Database, table: str, start: int, cursors: list[str | None], call: dict[str, Any]
) -> object:
    def move_row(transaction: slotdb.ReadWriteTransaction) -> list[slotdb.Row]:
        row = transaction.get(table, tuple(call["key"]))
        assert row is not None
        transaction.put(table, tuple(call["target"]), row.value)
        transaction.delete(table, row.key)
        return transaction.scan(table)

    def increment_row(transaction: slotdb.ReadWriteTransaction) -> list[object]:
        transaction.increment(table, tuple(call["key"]), "count", call["delta"], ceiling=call["ceiling"])
        return [row.value for row in transaction.get_many([(table, tuple(call["key"]))]) if row]

    options = parse_options(call.get("options", {}))
    match call["call"]:
        case "commit":
            return format_verdict(commit_steps(database, table, call))
        case "resolve_key":
            return format_verdict(database.resolve_key(call["idempotency_key"]))
        case "lookup_key":
            verdict = database.lookup_key(call["idempotency_key"])
            return None if verdict is None else format_verdict(verdict)
        case "allocate":
            database.create_table(f"{table}_claims")
            builder = database.transaction(idempotency_key=call.get("idempotency_key"))
            ttl = call["ttl_ms"] / 1000 if "ttl_ms" in call else None
            return format_verdict(builder.allocate(f"{table}_claims", {}, pool=table, ttl=ttl, **options).commit())
        case "delete_range":
            return format_verdict(database.transaction().delete_range(table, **options).commit())
        case "watch_claims":
            list(itertools.islice(database.watch(f"{table}_claims", after=start), call["count"]))
            return None
        case "increment_once":
            run = database.run_transaction_once(call["idempotency_key"], increment_row)
            return [format_verdict(run.verdict), [] if run.repeated else run.value]
        case "insert":
            return database.insert(table, tuple(call["key"]), call["value"]).accepted
        case "insert_with_schema":
            database.create_table(f"{table}_typed")
            database.set_schema(f"{table}_typed", call["fields"])
            writer = database.with_options(route="log")
            return writer.insert(f"{table}_typed", tuple(call["key"]), call["value"]).accepted
        case "list_conflicts":
            return [[conflict.key, conflict.value] for conflict in database.list_conflicts(after=start)]
        case "get":
            return [row.value] if (row := database.get(table, tuple(call["key"]))) else []
        case "scan":
            return [row.key for page in database.scan_pages(table, page_rows=2, **options) for row in page.rows]
        case "scan_values":
            return [row.value for row in database.scan(table, **options).rows]
        case "count":
            return database.count(table, **options)
        case "split_ranges":
            parts = database.split_ranges(table, call["parts"], **options)
            return [[row.key for row in database.scan(table, **part).rows] for part in parts]
        case "scan_page":
            if "at_version_of" in call:
                [row] = database.scan(table, prefix=tuple(call["at_version_of"])).rows
                database = database.with_options(at_position=row.version)
            page = database.scan_page(table, cursor=cursors[-1] if call.get("continues") else None, **options)
            cursors.append(page.cursor)
            return [[row.key for row in page.rows], page.cursor is not None]
        case "copy_row":
            database.create_table(f"{table}_copy")
            [row] = database.scan(table, prefix=tuple(call["key"])).rows
            builder = database.transaction().put(f"{table}_copy", row.key, row.value, ttl=call["ttl_ms"] / 1000)
            return format_verdict(builder.commit())
        case "watch_tables":
            prefix = tuple(call["prefix"])
            watch = database.watch([(table, prefix), f"{table}_copy"], after=start, previous=call["previous"])
            change_sets = itertools.islice(watch, call["count"])
            return [format_change(table, change) for change_set in change_sets for change in change_set.changes]
        case "create_index":
            database.create_index(table, call["path"], [call["path"]])
            return None
        case "move_row":
            return [row.key for row in database.run_transaction(move_row)]
        case "watch":
            watch = database.watch(table, after=start, prefix=tuple(call["prefix"]))
            return [
                [[change.key] if change.deleted else [change.key, change.value] for change in change_set.changes]
                for change_set in itertools.islice(watch, call["count"])
            ]
    raise AssertionError(f"unknown call {call}")


def parse_options(options: dict[str, Any]) -> Any:
    parsed = {name: tuple(value) if isinstance(value, list) else value for name, value in options.items()}
    if "where" in options:
        parsed["where"] = list(map(tuple, options["where"]))
    return parsed | ({"ranges": list(map(parse_options, options["ranges"]))} if "ranges" in options else {})


def format_change(table: str, change: slotdb.Change) -> object:
    kind = "expire" if change.expired else "delete" if change.deleted else "put"
    values = [] if change.deleted else [change.value]
    previous = [change.previous.value] if change.previous else []
    return ["own" if change.table == table else "copy", kind, change.key, values, previous]


def commit_steps(database: slotdb.Database, table: str, call: dict[str, Any]) -> slotdb.Verdict:
    builder = database.transaction(idempotency_key=call.get("idempotency_key"))
    for method, parts, *arguments in call["steps"]:
        key = tuple(parts)
        if method == "check_unchanged":
            builder.check_unchanged(table, key, database.get(table, key))
        elif method == "check_stale_range":
            builder.check_range_unchanged(database.scan(table, prefix=key))
            assert database.transaction().put(table, key, arguments[0]).commit()
        elif method == "update":
            builder.update(table, key, {arguments[0]: arguments[1]})
        elif method == "update_fields":
            builder.update(table, key, dict(arguments[0]))
        elif method == "increment":
            builder.increment(table, key, arguments[0], arguments[1], floor=arguments[2], ceiling=arguments[3])
        else:
            getattr(builder, method)(table, key, *arguments)
    return builder.commit()


def format_verdict(verdict: slotdb.Verdict | slotdb.KeyVerdict) -> object:
    if check := verdict.failed_check:
        return {"reason": check.reason, "key": check.key, "value": check.row.value if check.row else None}
    if verdict.results:
        assert verdict.results[0] in (verdict.counter, verdict.allocated_keys)
        return {"results": verdict.results}
    return verdict.outcome
