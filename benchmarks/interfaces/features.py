"""Times each feature through each interface, and checks every result and the final content of each table."""

import copy
import gc
import random
import statistics
import sys
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any

from callers import Call, create_transaction, start_interfaces
from cluster import Cluster
from tables import Table

# Prepares a table, then yields any number of calls, each with its expected result.
Calls = Iterator[tuple[Call, Any]]
ROUND_COUNT = 3
LARGE_VALUE_BYTES = 500_000
MAX_INDEX_COUNT = 16


def generate_gets(table: Table, row_count: int, size_bytes: int = 300, is_local: bool = False) -> Calls:
    table.write_groups(row_count, 1, size_bytes)
    while keys := table.choose_group():
        yield {"call": "get", "key": keys[0], "local": is_local}, table.get_rows(keys)


def generate_multi_gets(table: Table, key_count: int) -> Calls:
    table.write_groups(1, 20_000)
    while keys := table.generator.sample(table.groups[0], key_count):
        yield {"call": "get_many", "keys": keys}, table.get_rows(keys)


def generate_scans(table: Table, group_count: int, row_count: int, index: str | None = None, **fields: object) -> Calls:
    if index:
        table.http.execute_calls([{"call": "create_index", "table": table.name, "index": index, "path": "group"}])
    table.write_groups(group_count, row_count)
    while keys := table.choose_group():
        yield {"call": "scan", "prefix": keys[0][:1], "index": index} | fields, table.get_rows(keys)


def generate_inserts(table: Table, size_bytes: int) -> Calls:
    while rows := table.add_group(1, size_bytes):
        yield {"call": "insert", "key": rows[0][0], "value": rows[0][1]}, True


def generate_concurrent_inserts(table: Table, row_count: int) -> Calls:
    while rows := table.add_group(row_count):
        yield {"call": "insert_concurrently", "rows": rows}, True


def generate_transactions(table: Table, row_count: int) -> Calls:
    while rows := table.add_group(row_count):
        yield {"call": "create", "rows": rows}, "committed"


def generate_increments(table: Table, row_count: int, call: str = "increment") -> Calls:
    table.write_groups(10, row_count)
    while keys := table.choose_group():
        for key in keys:
            table.rows[key]["count"] += 1
        counts = [table.rows[key]["count"] for key in keys]
        fields = {"keys": keys, "path": "count", "idempotency_key": table.generator.randbytes(16).hex()}
        yield {"call": call} | fields, sum(counts) if call == "closure" else {"results": counts}


def generate_allocations(table: Table, count: int) -> Calls:
    pool = Table(table.cluster, table.generator)
    pool.write_groups(6, 10_000)
    for keys in zip(*[iter(sorted(pool.rows))] * count, strict=False):
        value = {"cart": table.generator.randbytes(8).hex()}
        table.rows |= dict.fromkeys(keys, value)
        call = {"call": "allocate", "pool": pool.name, "count": count, "value": value}
        yield call, {"results": [list(map(list, keys))]}


def generate_lookups(table: Table, row_count: int) -> Calls:
    for call, expected in generate_increments(table, row_count):
        transaction = create_transaction(table.name, call) | {"idempotency_key": call["idempotency_key"]}
        table.http.connection.close()
        table.http.send_request("POST", "transactions", transaction)
        yield {"call": "lookup", "idempotency_key": call["idempotency_key"]}, expected


def generate_updates(table: Table, size_bytes: int) -> Calls:
    table.write_groups(10, 1, size_bytes)
    while keys := table.choose_group():
        name = table.rows[keys[0]]["customer"]["name"] = table.generator.randbytes(8).hex()
        yield {"call": "update", "key": keys[0], "path": "customer.name", "value": name}, "committed"


def generate_index_builds(table: Table, row_count: int) -> Calls:
    table.write_groups(row_count // 10, 10)
    for number in range(MAX_INDEX_COUNT):
        table.indexes.append(f"index_{number}")
        yield {"call": "create_index", "index": table.indexes[-1], "path": "group"}, None


def generate_watches(table: Table, transaction_count: int, row_count: int) -> Calls:
    """Each call reads transactions that were written just before its block of calls."""
    while groups := [table.add_group(row_count) for _ in range(transaction_count)]:
        first_position = min(table.write_rows(rows) for rows in groups)
        expected = [row for rows in groups for row in rows]
        yield {"call": "watch", "after": first_position - 1, "count": transaction_count}, expected


def generate_previous_watches(table: Table, transaction_count: int, row_count: int) -> Calls:
    """As `generate_watches`, for transactions that increment existing rows."""
    other_table = f"{table.name}_other"
    table.http.send_request("PUT", f"tables/{other_table}")
    table.write_groups(transaction_count, row_count)
    while expected := copy.deepcopy([row for keys in table.groups for row in table.get_rows(keys)]):
        after = min(table.increment_rows(keys) for keys in table.groups) - 1
        yield (
            {"call": "watch_previous", "after": after, "count": transaction_count, "other_table": other_table},
            expected,
        )


def generate_resolves(table: Table) -> Calls:
    while idempotency_key := table.generator.randbytes(16).hex():
        table.write_rows(table.add_group(1), idempotency_key)
        yield {"call": "resolve", "idempotency_key": idempotency_key}, "committed"


# Name -> (the call, calls in one block, the generator).
CASES: dict[str, tuple[str, int, Callable[[Table], Calls]]] = {
    "Get, local, 300 B": ("get", 100, partial(generate_gets, row_count=20_000, is_local=True)),
    "Get, 300 B": ("get", 100, partial(generate_gets, row_count=20_000)),
    "Get, 500 kB": ("get", 8, partial(generate_gets, row_count=10, size_bytes=LARGE_VALUE_BYTES)),
    "Multi-get, 10 keys": ("get_many", 50, partial(generate_multi_gets, key_count=10)),
    "Multi-get, 5,000 keys": ("get_many", 3, partial(generate_multi_gets, key_count=5000)),
    "Scan, 20 rows": ("scan", 50, partial(generate_scans, group_count=1000, row_count=20)),
    "Scan, 50,000 rows": ("scan", 1, partial(generate_scans, group_count=1, row_count=50_000)),
    "Cursor, 2 x 20 rows": (
        "scan_by_cursor",
        25,
        partial(generate_scans, group_count=500, row_count=39, call="scan_by_cursor", limit=20),
    ),
    "Cursor, 5 x 10,000 rows": (
        "scan_by_cursor",
        1,
        partial(generate_scans, group_count=1, row_count=49_999, call="scan_by_cursor", limit=10_000),
    ),
    "JSON pages, 2 x 20 rows": (
        "scan_as_json",
        25,
        partial(generate_scans, group_count=500, row_count=39, call="scan_as_json", limit=20),
    ),
    "JSON pages, 5 x 10,000 rows": (
        "scan_as_json",
        2,
        partial(generate_scans, group_count=1, row_count=49_999, call="scan_as_json", limit=10_000),
    ),
    "Scan, 5,000 rows": ("scan", 5, partial(generate_scans, group_count=1, row_count=5000)),
    "Scan with gzip, 20 rows": (
        "scan_compressed",
        50,
        partial(generate_scans, group_count=1000, row_count=20, call="scan_compressed"),
    ),
    "Scan with gzip, 5,000 rows": (
        "scan_compressed",
        5,
        partial(generate_scans, group_count=1, row_count=5000, call="scan_compressed"),
    ),
    "Unchanged poll, 20 rows": ("poll", 50, partial(generate_scans, group_count=1000, row_count=20, call="poll")),
    "Unchanged poll, 5,000 rows": ("poll", 5, partial(generate_scans, group_count=1, row_count=5000, call="poll")),
    "Index query, 20 rows": ("scan", 50, partial(generate_scans, group_count=1000, row_count=20, index="groups")),
    "Index query, 50,000 rows": ("scan", 1, partial(generate_scans, group_count=1, row_count=50_000, index="groups")),
    "Insert, 300 B": ("insert", 15, partial(generate_inserts, size_bytes=300)),
    "Insert, 500 kB": ("insert", 3, partial(generate_inserts, size_bytes=LARGE_VALUE_BYTES)),
    "Insert, 5,000 at once": ("insert_concurrently", 2, partial(generate_concurrent_inserts, row_count=5000)),
    "Transaction, 4 rows": ("create", 15, partial(generate_transactions, row_count=4)),
    "Transaction, 1,000 rows": ("create", 3, partial(generate_transactions, row_count=1000)),
    "Counter, 1 row": ("increment", 15, partial(generate_increments, row_count=1)),
    "Counter, 1,000 rows": ("increment", 5, partial(generate_increments, row_count=1000)),
    "Allocation, 4 keys": ("allocate", 15, partial(generate_allocations, count=4)),
    "Allocation, 1,000 keys": ("allocate", 3, partial(generate_allocations, count=1000)),
    "Key lookup, 1 result": ("lookup", 15, partial(generate_lookups, row_count=1)),
    "Key lookup, 1,000 results": ("lookup", 3, partial(generate_lookups, row_count=1000)),
    "Keyed closure, 2 counters": (
        "increment_once",
        15,
        partial(generate_increments, row_count=2, call="increment_once"),
    ),
    "Keyed closure, 1,000 counters": (
        "increment_once",
        3,
        partial(generate_increments, row_count=1000, call="increment_once"),
    ),
    "Patch, 300 B row": ("update", 15, partial(generate_updates, size_bytes=300)),
    "Patch, 500 kB row": ("update", 5, partial(generate_updates, size_bytes=LARGE_VALUE_BYTES)),
    "Closure, 2 rows": ("closure", 15, partial(generate_increments, row_count=2, call="closure")),
    "Closure, 1,000 rows": ("closure", 3, partial(generate_increments, row_count=1000, call="closure")),
    "Watch, 1 row": ("watch", 15, partial(generate_watches, transaction_count=1, row_count=1)),
    "Watch, 100 x 100 rows": ("watch", 1, partial(generate_watches, transaction_count=100, row_count=100)),
    "Watch previous, 1 row": (
        "watch_previous",
        15,
        partial(generate_previous_watches, transaction_count=1, row_count=1),
    ),
    "Watch previous, 100 x 100 rows": (
        "watch_previous",
        1,
        partial(generate_previous_watches, transaction_count=100, row_count=100),
    ),
    "Resolve": ("resolve", 10, generate_resolves),
    "Index build, 100 rows": ("create_index", 1, partial(generate_index_builds, row_count=100)),
    "Index build, 30,000 rows": ("create_index", 1, partial(generate_index_builds, row_count=30_000)),
}


def measure_features(cluster: Cluster, generator: random.Random, name_prefixes: list[str]) -> None:
    """Prints a Markdown table of median milliseconds. The interfaces take turns, a block of calls at a time."""
    # A collection would traverse the expected rows in the middle of a timed HTTP request.
    gc.disable()
    interfaces = start_interfaces(cluster)
    print(f"| Case | {' | '.join(interfaces)} |\n|---|{'--:|' * len(interfaces)}")
    for name, (call_name, block_size, generate_calls) in CASES.items():
        if not name.lower().startswith(tuple(name_prefixes) or ""):
            continue
        table = Table(cluster, generator)
        calls = generate_calls(table)
        durations = {label: [] for label, value in interfaces.items() if call_name not in value.unsupported_calls}
        for _ in range(ROUND_COUNT):
            for label in generator.sample(list(durations), len(durations)):
                block = [next(calls) for _ in range(block_size)]
                results = interfaces[label].execute_calls([call | {"table": table.name} for call, _ in block])
                for (_, expected), (seconds, result) in zip(block, results, strict=True):
                    if result != expected:
                        sys.exit(f"{name} through {label}: expected {expected!r:.300}, got {result!r:.300}")
                    durations[label].append(seconds)
        for index in [None, *table.indexes]:
            table.check_content(index)
        cells = [format_duration(statistics.median(durations[key])) if key in durations else "" for key in interfaces]
        print(f"| {name} | {' | '.join(cells)} |", flush=True)


def format_duration(seconds: float) -> str:
    milliseconds = seconds * 1000
    return f"{milliseconds:,.{0 if milliseconds >= 10 else 1 if milliseconds >= 1 else 2}f}"
