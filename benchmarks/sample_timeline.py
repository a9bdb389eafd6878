#!/usr/bin/env python3
"""Runs `slotdb bench onsale`, and prints how its costs change with time. It needs Linux.

Each line is an interval. It has the cores of all nodes by thread, the memory of the largest node, and the bucket's
requests and megabytes a second by directory. Work that grows with the database shows as a rising column.
"""

import argparse
import contextlib
import json
import subprocess
import sys
import time
import urllib.request
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from profile_threads import find_child_roles
from run_cases import format_report

HEADER = (
    "s | cores: flush compaction storage others | node MiB, bucket MB | GETs: segments tables failed "
    "| GET MB: segments tables | PUT MB: log segments tables archive | PUTs: failed checkpoints"
)
THREAD_GROUPS = {"flush": 0, "checkpoint": 0, "compaction": 1, "storage": 2}
OTHER_THREAD_GROUP = 3


@dataclass(frozen=True)
class Sample:
    time_s: float
    thread_cpu_s: dict[tuple[int, str], float]
    """By group and thread id."""
    resident_mib: list[int]
    counters: Counter[tuple[str, str, str]]
    """By directory, operation and name."""
    bucket_mb: int


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", default="target/release/slotdb")
    parser.add_argument("--interval", type=float, default=10, help="seconds between samples")
    parser.add_argument("flags", nargs="+", help="flags of `bench onsale`, after --")
    arguments = parser.parse_args()
    command = [arguments.binary, "bench", "onsale", "--json", *arguments.flags]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as bench:
        while bench.poll() is None and "worker-process" not in find_child_roles(bench.pid).values():
            time.sleep(0.1)
        if bench.poll() is None:
            print_timeline(find_child_roles(bench.pid), arguments.interval)
        lines = bench.communicate()[0].splitlines()
    if lines:
        print(format_report(json.loads(lines[-1]), "reads us memory refused"))
    return bench.returncode


def print_timeline(roles: dict[int, str], interval_s: float) -> None:
    """Returns once a node has exited."""
    node_ids = [process_id for process_id, role in roles.items() if role == "node"]
    first = previous = take_sample(node_ids)
    print(HEADER)
    while True:
        time.sleep(interval_s)
        try:
            sample = take_sample(node_ids)
        except (OSError, StopIteration):
            return
        print(f"{sample.time_s - first.time_s:.0f} | {format_interval(previous, sample)}", flush=True)
        previous = sample


def take_sample(node_ids: list[int]) -> Sample:
    thread_cpu_s, resident_mib, endpoint = {}, [], ""
    for directory in (Path(f"/proc/{process_id}") for process_id in node_ids):
        for task in (directory / "task").iterdir():
            with contextlib.suppress(OSError):
                name = (task / "comm").read_text().strip().removeprefix("slotdb-")
                cpu_ns = int((task / "schedstat").read_text().split()[0])
                thread_cpu_s[THREAD_GROUPS.get(name, OTHER_THREAD_GROUP), task.name] = cpu_ns / 1e9
        status = (directory / "status").read_text().splitlines()
        resident_mib.append(next(int(line.split()[1]) >> 10 for line in status if line.startswith("VmRSS")))
        words = (directory / "cmdline").read_text().split("\0")
        endpoint = words[words.index("--endpoint") + 1]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"{endpoint}/_emulator", b'{"command": "get_counters"}') as response:
        report = json.load(response)
    counters: Counter[tuple[str, str, str]] = Counter()
    for path, operations in report["directories"].items():
        for operation, values in operations.items():
            counters.update({(path.rpartition("/")[2], operation, name): value for name, value in values.items()})
    return Sample(time.monotonic(), thread_cpu_s, resident_mib, counters, report["object_bytes"] // 10**6)


def format_interval(start: Sample, end: Sample) -> str:
    seconds, counters = end.time_s - start.time_s, end.counters - start.counters
    cores = [0.0] * (OTHER_THREAD_GROUP + 1)
    for key, cpu_s in end.thread_cpu_s.items():
        cores[key[0]] += (cpu_s - start.thread_cpu_s.get(key, 0)) / seconds

    def format_rates(operation: str, name: str, directories: str, unit: float = 1) -> str:
        return " ".join(f"{counters[part, operation, name] / seconds / unit:.0f}" for part in directories.split())

    def format_failures(operation: str) -> str:
        return f"{sum(counters[part, operation, 'error_count'] for part in ('segments', 'tables')) / seconds:.0f}"

    groups = [
        " ".join(f"{value:.2f}" for value in cores),
        f"{max(end.resident_mib)} {end.bucket_mb}",
        f"{format_rates('get', 'request_count', 'segments tables')} {format_failures('get')}",
        format_rates("get", "sent_bytes", "segments tables", 1e6),
        format_rates("put", "received_bytes", "log segments tables archive", 1e6),
        f"{format_failures('put')} {counters['checkpoints', 'put', 'request_count'] / seconds:.1f}",
    ]
    return " | ".join(groups)


if __name__ == "__main__":
    sys.exit(main())
