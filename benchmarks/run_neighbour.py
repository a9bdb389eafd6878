#!/usr/bin/env python3
"""Runs one neighbour beside peak load on the nodes of any release, and prints one line of JSON.

The nodes, the workers and the checker are those of --binary, since they share a wire protocol. The emulator and
the neighbour, which speaks HTTP, are those of --neighbour-binary. So two releases get the same requests.
The exit status is 1 if an answer is wrong or a process fails.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

NODE_COUNT = 3
WARMUP_S = 2
WORKER_START_S = 3
ENVIRONMENT = {name: value for name, value in os.environ.items() if not name.startswith(("AWS_", "SLOTDB_"))}
ENVIRONMENT |= {"AWS_ACCESS_KEY_ID": "bench", "AWS_SECRET_ACCESS_KEY": "emulator"}
REPORTED_KEYS = [
    *("acknowledged_per_second", "hold_p50_ms", "hold_p99_ms", "hold_max_ms", "failed_write_count"),
    *("max_verdict_gap_ms", "leader_change_count", "violations"),
]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("kind", help="a value of `slotdb bench onsale --neighbour`")
    parser.add_argument("--binary", default="target/release/slotdb")
    parser.add_argument("--neighbour-binary", default="target/release/slotdb")
    parser.add_argument("--duration", type=int, default=10, help="measured seconds")
    parser.add_argument("--alone", action="store_true", help="run the neighbour without the on-sale")
    parser.add_argument("--rows", help="number of rows that the neighbour loads")
    parser.add_argument("--node-flags", default="", help="passed to every node, as --node-flags='...'")
    parser.add_argument("--max-rss-mib", type=int, default=6144, help="a node with more memory is killed")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="slotdb-bench-") as directory, ExitStack() as processes:
        report = run_case(arguments, Path(directory), processes)
    print(json.dumps({"kind": arguments.kind, "binary": arguments.binary, **report}))
    return int(any(report.get(key) for key in ("wrong_answers", "violations", "errors")))


def run_case(arguments: argparse.Namespace, directory: Path, processes: ExitStack) -> dict[str, Any]:
    def start_process(name: str, command: list[str]) -> subprocess.Popen[str]:
        log = processes.enter_context((directory / f"{name}.log").open("w"))
        pipe = subprocess.PIPE
        process = subprocess.Popen(command, env=ENVIRONMENT, stdin=pipe, stdout=pipe, stderr=log, text=True)
        processes.callback(process.wait)
        processes.callback(process.kill)
        return process

    def read_line(name: str, process: subprocess.Popen[str], prefix: str) -> str:
        for line in process.stdout or []:
            if line.startswith(prefix):
                return line.removeprefix(prefix).strip()
        raise ChildProcessError(f"{name} ended: {(directory / f'{name}.log').read_text()[-300:]}")

    emulator = start_process("emulator", [arguments.neighbour_binary, "emulator", "--listen", "127.0.0.1:0"])
    endpoint = read_line("emulator", emulator, "listening on ")
    bucket_flags = ["--bucket", "s3://bench/database", "--endpoint", endpoint]
    # Before version 0.3.0, `serve` took the flags of `bench node`.
    probe = subprocess.run([arguments.binary, "bench", "node", "--help"], capture_output=True, check=False)
    serve = [arguments.binary, *(["bench", "node"] if probe.returncode == 0 else ["serve"]), *bucket_flags]
    serve += ["--listen", "127.0.0.1:0", "--http-listen", "127.0.0.1:0"]
    # The checker reads the whole log from the bucket.
    serve += ([] if arguments.alone else ["--history-retention-ms", "3600000"]) + arguments.node_flags.split()
    nodes = {f"node{index}": start_process(f"node{index}", serve) for index in range(NODE_COUNT)}
    announcements = [dict(read_line(name, node, "").split(" on ") for _ in range(2)) for name, node in nodes.items()]
    node_flags = ["--nodes", ",".join(announcement["listening"] for announcement in announcements)]
    report: dict[str, Any] = {"node_max_rss_mib": [0] * NODE_COUNT, "errors": []}
    monitor_arguments = (list(nodes.values()), arguments.max_rss_mib, report)
    threading.Thread(target=monitor_memory, args=monitor_arguments, daemon=True).start()

    command = [arguments.neighbour_binary, "bench", "neighbour", arguments.kind, "--endpoint", endpoint]
    command += ["--url", announcements[0]["http"], *(["--rows", arguments.rows] if arguments.rows else [])]
    neighbour = start_process("neighbour", command)
    read_line("neighbour", neighbour, "ready")
    start_s = int(time.time()) + 1 + (0 if arguments.alone else WORKER_START_S)
    end_s = WARMUP_S + arguments.duration
    offsets_s = {"load_start": 0, "measure_start": WARMUP_S, "measure_end": end_s, "end": end_s}
    schedule = {name: (start_s + offset_s) * 1_000_000 for name, offset_s in offsets_s.items()}
    print(json.dumps(schedule), file=neighbour.stdin, flush=True)
    histories, bench = str(directory / "histories"), [arguments.binary, "bench"]
    try:
        if not arguments.alone:
            load_flags = f"--start-at {start_s} --warmup {WARMUP_S} --duration {arguments.duration}".split()
            workers = start_process(
                "workers", [*bench, "worker", *node_flags, *load_flags, "--output-directory", histories]
            )
            read_line("workers", workers, "histories written")
            checker = start_process(
                "checker", [*bench, "check", histories, *bucket_flags, *node_flags, "--final-state", "--json"]
            )
            figures = json.loads(read_line("checker", checker, ""))
            report |= {key: figures[key] for key in REPORTED_KEYS}
        result = json.loads(read_line("neighbour", neighbour, "done "))
        report |= result["figures"] | {"wrong_answers": result["wrong_answers"][:5]}
    except ChildProcessError as error:
        report["errors"].append(str(error))
    return report


def monitor_memory(nodes: list[subprocess.Popen[str]], max_rss_mib: int, report: dict[str, Any]) -> None:
    while True:
        for index, node in enumerate(nodes):
            try:
                page_count = int(Path(f"/proc/{node.pid}/statm").read_text().split()[1])
            except OSError:
                continue
            rss_mib = page_count * os.sysconf("SC_PAGE_SIZE") >> 20
            report["node_max_rss_mib"][index] = max(report["node_max_rss_mib"][index], rss_mib)
            if rss_mib > max_rss_mib:
                report["errors"].append(f"node{index} was killed at {rss_mib} MiB")
                node.kill()
                node.wait()
        time.sleep(0.1)


if __name__ == "__main__":
    sys.exit(main())
