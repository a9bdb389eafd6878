"""Times range deletion and the restore of a dropped table through the CLI, and checks the rows that each leaves."""

import json
import random
import statistics
import sys
import time
from collections import defaultdict
from collections.abc import Iterator

from cluster import Cluster

ROUND_COUNT = 3
MAX_DELETED_ROWS = 10_000


def measure_recovery(storage_profile: str, generator: random.Random, row_counts: list[int]) -> None:
    """Prints a Markdown table of milliseconds: the median and the range of runs on new clusters."""
    print("| Rows | Index | Command | Time |\n|--:|---|---|--:|")
    for row_count in row_counts:
        lines = (
            f'{{"id":{key},"cart":{key % 997},"note":"{generator.randbytes(130).hex()}"}}\n' for key in range(row_count)
        )
        text = "".join(lines).encode()
        for has_index in (False, True):
            durations: dict[str, list[float]] = defaultdict(list)
            for _ in range(ROUND_COUNT):
                with Cluster(storage_profile) as cluster:
                    (cluster.directory / "rows.jsonl").write_bytes(text)
                    for name, seconds in time_commands(cluster, row_count, has_index):
                        durations[name].append(seconds * 1000)
            for name, runs in durations.items():
                cell = f"{statistics.median(runs):,.0f} ({min(runs):,.0f}-{max(runs):,.0f})"
                print(f"| {row_count:,} | {'One' if has_index else 'None'} | {name} | {cell} |", flush=True)


def time_commands(cluster: Cluster, row_count: int, has_index: bool) -> Iterator[tuple[str, float]]:
    def time_command(*arguments: str) -> tuple[dict[str, int], float]:
        start = time.perf_counter()
        return json.loads(cluster.run_command(*arguments, "--json")), time.perf_counter() - start

    cluster.run_command("create-table", "rows")
    if has_index:
        cluster.run_command("create-index", "rows", "by_cart", "cart")
    yield "Import", time_command("import", "rows", "rows.jsonl", "--key", "id")[1]
    expected = cluster.run_command("export", "rows")
    position = time_command("drop-table", "rows")[0]["position"] - 1
    yield "Restore the table", time_command("restore-table", "rows", "--as", "copy", "--at-position", str(position))[1]
    if cluster.run_command("export", "copy") != expected:
        sys.exit("the restored table does not have the rows of the dropped one")
    yield "Delete one key", time_command("delete", "copy", "0")[1]
    first_key = 1
    for expected_count in (100, MAX_DELETED_ROWS, row_count - 101 - MAX_DELETED_ROWS):
        is_batched = first_key > MAX_DELETED_ROWS
        flags = ["--batch-size", str(MAX_DELETED_ROWS)] if is_batched else ["--end", str(first_key + expected_count)]
        result, seconds = time_command("delete-range", "copy", "--start", str(first_key), *flags)
        if result["deleted"] != expected_count:
            sys.exit(f"{result['deleted']} rows were deleted instead of {expected_count}")
        yield "Delete the rest in batches" if is_batched else f"Delete {expected_count:,} rows", seconds
        first_key += expected_count
    if cluster.run_command("scan", "copy", *(["--index", "by_cart"] if has_index else [])):
        sys.exit("rows remain after the deletion of all of them")
