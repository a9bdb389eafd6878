"""Runs the on-sale alternately alone and beside the five reports, and prints its latencies.

Run `python -m harness.beside_onsale` in `sql/`, with release builds. Unknown flags go to `slotdb bench worker`.
Every report must give PostgreSQL's result, and every on-sale must pass the checker.
"""

import argparse
import itertools
import json
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

from .reports import REPORTS, load_orders
from .servers import Cluster, Connection, run_cluster, run_postgres, run_sql_server

WORKER_START_SECONDS = 4
PRINTED_KEYS = ["hold_p50_ms", "hold_p99_ms", "seat_map_read_p99_ms", "generator_lag_p99_ms", "failed_write_count"]

Results = dict[str, list[tuple[object, ...]]]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--orders", type=int, default=2_000_000)
    parser.add_argument("--repeats", type=int, default=3)
    arguments, worker_flags = parser.parse_known_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        run_cluster(Path(directory), storage_profile="s3-bucket") as cluster,
        run_sql_server(*cluster.flags) as connection_string,
        psycopg.connect(connection_string, autocommit=True) as slotdb,
    ):
        with run_postgres(locale="C") as postgres:
            load_orders(cluster, postgres, arguments.orders)
            expected = {report.slotdb: postgres.execute(report.postgres).fetchall() for report in REPORTS.values()}
        report_counts = {
            f"{arm}{index}": run_onsale(cluster, f"{arm}{index}", worker_flags, slotdb, statements)
            for index in range(arguments.repeats)
            for arm, statements in (("alone", {}), ("beside", expected))
        }
        print(f"| Run | Reports | {' | '.join(PRINTED_KEYS)} |\n{'|---' * (2 + len(PRINTED_KEYS))}|", flush=True)
        for name, report_count in report_counts.items():
            flags = [*cluster.bucket_flags, "--allow-other-writers", "--json"]
            figures = json.loads(cluster.run_command("bench", "check", cluster.directory / name, *flags))
            print(f"| {name} | {report_count} | {' | '.join(str(figures[key]) for key in PRINTED_KEYS)} |", flush=True)


def run_onsale(cluster: Cluster, name: str, worker_flags: list[str], slotdb: Connection, expected: Results) -> int:
    """Runs the statements of `expected` back to back until the load ends, and returns how many have finished."""
    flags = [f"--start-at={int(time.time()) + WORKER_START_SECONDS}", f"--table-prefix={name}", *worker_flags]
    with ThreadPoolExecutor() as executor:
        output_flag = f"--output-directory={cluster.directory / name}"
        workers = executor.submit(cluster.run_command, "bench", "worker", output_flag, *flags)
        report_count = 0
        for text, rows in itertools.takewhile(lambda _: not workers.done(), itertools.cycle(expected.items())):
            if slotdb.execute(text, prepare=False).fetchall() != rows:
                raise SystemExit(f"the result of {text!r} differs from PostgreSQL's")
            report_count += 1
        workers.result()
    return report_count


if __name__ == "__main__":
    main()
