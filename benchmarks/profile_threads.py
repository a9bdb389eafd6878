#!/usr/bin/env python3
"""Runs `slotdb bench onsale` and samples all CPUs with `perf` during the load. It needs Linux and root.

It prints the run's figures, then the cores that each group of threads used, with the share in the kernel and
the busiest thread of the group, then the largest symbols of the groups that --symbols selects.
"""

import argparse
import json
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from dataclasses import dataclass

from run_cases import format_report

SAMPLES_PER_SECOND = 499
MIN_PRINTED_CORES = 0.05
MAX_SYMBOL_LENGTH = 44
SAMPLE_PATTERN = re.compile(r"\s*(.+?)\s+(\d+)/(\d+)\s+([0-9a-f]+) (.*)")


@dataclass(frozen=True)
class Sample:
    thread_name: str
    process_id: int
    thread_id: int
    is_kernel: bool
    symbol: str


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", default="target/release/slotdb")
    parser.add_argument("--delay", type=float, default=8, help="seconds from the start of the workers to sampling")
    parser.add_argument("--seconds", type=float, default=4, help="length of the sampling")
    parser.add_argument("--symbols", action="append", default=[], metavar="REGEX", help="such as leader/sequence")
    parser.add_argument("--symbol-count", type=int, default=20)
    parser.add_argument("flags", nargs="+", help="flags of `bench onsale`, after --")
    arguments = parser.parse_args()
    command = [arguments.binary, "bench", "onsale", "--json", *arguments.flags]
    with tempfile.NamedTemporaryFile() as data, subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as bench:
        while bench.poll() is None and "worker-process" not in find_child_roles(bench.pid).values():
            time.sleep(0.1)
        time.sleep(arguments.delay)
        roles = {**find_child_roles(bench.pid), bench.pid: "bench"}
        perf = ["perf", "record", "-q", "-a", "-F", str(SAMPLES_PER_SECOND), "-o", data.name]
        subprocess.run([*perf, "sleep", str(arguments.seconds)], check=True)
        lines = bench.communicate()[0].splitlines()
        samples = read_samples(data.name)
    if lines:
        report = json.loads(lines[-1])
        print(format_report(report, "us memory leaders"), f"check={report['recovery_and_check_s']:.0f}")
    print_profile(group_samples(samples, roles), arguments)
    return bench.returncode


def find_child_roles(process_id: int) -> dict[int, str]:
    children = subprocess.run(["pgrep", "-a", "-P", str(process_id)], capture_output=True, text=True, check=False)
    commands = [line.split() for line in children.stdout.splitlines()]
    names = ["node", "worker-process", "emulator"]
    return {int(words[0]): next((name for name in names if name in words), "bench") for words in commands}


def read_samples(path: str) -> list[Sample]:
    command = ["perf", "script", "-f", "-i", path, "-F", "comm,pid,tid,ip,sym"]
    lines = subprocess.run(command, capture_output=True, text=True, check=True).stdout.splitlines()
    fields = [match.groups() for match in map(SAMPLE_PATTERN.fullmatch, lines) if match]
    return [Sample(name, int(pid), int(tid), ip.startswith("ffff"), symbol) for name, pid, tid, ip, symbol in fields]


def group_samples(samples: list[Sample], roles: dict[int, str]) -> dict[str, list[Sample]]:
    """Groups the samples of the benchmark's processes. Those of the nodes are also divided by thread name."""
    leader_ids = {sample.process_id for sample in samples if sample.thread_name == "slotdb-sequence"}
    groups: dict[str, list[Sample]] = {}
    for sample in samples:
        name = roles.get(sample.process_id)
        if name == "node":
            role = "leader" if sample.process_id in leader_ids else "followers"
            name = f"{role}/{sample.thread_name.removeprefix('slotdb-')}"
        if name is not None:
            groups.setdefault(name, []).append(sample)
    return dict(sorted(groups.items()))


def print_profile(groups: dict[str, list[Sample]], arguments: argparse.Namespace) -> None:
    samples_per_core = SAMPLES_PER_SECOND * arguments.seconds
    for name, samples in groups.items():
        if len(samples) >= MIN_PRINTED_CORES * samples_per_core:
            kernel_share = sum(sample.is_kernel for sample in samples) / len(samples)
            busiest_cores = max(Counter(sample.thread_id for sample in samples).values()) / samples_per_core
            print(f"{name} {len(samples) / samples_per_core:.2f} k={kernel_share:.0%} max={busiest_cores:.2f}")
    for pattern in arguments.symbols:
        samples = [sample for name, group in groups.items() if re.search(pattern, name) for sample in group]
        print(f"{pattern}:")
        for symbol, count in Counter(sample.symbol for sample in samples).most_common(arguments.symbol_count):
            print(f"{count / samples_per_core:.3f} {shorten_symbol(symbol)}")


def shorten_symbol(symbol: str) -> str:
    """Removes the module paths of types, and the start of a long name."""
    return re.sub(r"\b(?:[a-z_0-9]+::)+(?=[A-Z])", "", symbol)[-MAX_SYMBOL_LENGTH:]


if __name__ == "__main__":
    sys.exit(main())
