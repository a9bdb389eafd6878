"""Times the five reports beside PostgreSQL, and checks that the results are equal.

Run `taskset -c CORES python -m harness.benchmark` in `sql/`, with release builds. All servers inherit the cores.
"""

import argparse
import os
import statistics
import tempfile
import time
from pathlib import Path

import psycopg

from .reports import REPORTS, load_orders
from .servers import run_cluster, run_postgres, run_sql_server


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--orders", type=int, default=2_000_000)
    parser.add_argument("--repeats", type=int, default=3, help="timed runs of each report, after the first")
    arguments = parser.parse_args()
    core_count = len(os.sched_getaffinity(0))
    settings = ("shared_buffers=2GB", "work_mem=256MB", f"max_parallel_workers_per_gather={core_count - 1}")
    with (
        tempfile.TemporaryDirectory() as directory,
        run_cluster(Path(directory)) as cluster,
        # Its text comparisons are fastest in this locale.
        run_postgres(*settings, locale="C") as postgres,
        run_sql_server(*cluster.flags) as connection_string,
        psycopg.connect(connection_string, autocommit=True) as slotdb,
    ):
        load_orders(cluster, postgres, arguments.orders)
        print(f"{arguments.orders} orders, {core_count} cores. Seconds: median (least to most), and the first run\n")
        print("| Report | slotdb-sql | PostgreSQL |\n|---|---|---|")
        for name, report in REPORTS.items():
            durations: tuple[list[float], list[float]] = ([], [])
            for _ in range(1 + arguments.repeats):
                results = []
                for index, (connection, text) in enumerate([(slotdb, report.slotdb), (postgres, report.postgres)]):
                    start = time.perf_counter()
                    results.append(connection.execute(text, prepare=False).fetchall())
                    durations[index].append(time.perf_counter() - start)
                if results[0] != results[1]:
                    raise SystemExit(f"the results of {name!r} differ")
            print(f"| {name} | {' | '.join(map(format_durations, durations))} |", flush=True)


def format_durations(durations: list[float]) -> str:
    first, *others = durations
    return f"{statistics.median(others):.2f} ({min(others):.2f} to {max(others):.2f}), {first:.2f}"


if __name__ == "__main__":
    main()
