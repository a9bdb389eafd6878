#!/usr/bin/env python3
"""Runs the national on-sale on a bulk-loaded database while an empty node starts periodically.

With --kill-leader the leader is killed each time, and the empty node replaces it.

Prints samples of memory and bucket size, then the history checker's report as one line of JSON.
"""

import argparse
import contextlib
import json
import os
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path
from typing import Any

TABLE = "bench_orders"
CHECKPOINT_WAIT_SECONDS = 10
SAMPLE_INTERVAL_SECONDS = 5
RESTART_DELAY_SECONDS = 2
DEFAULT_LOAD = "--preset national --scale 0.3 --workers 16 --connections 160 --watch-count 0"


class Processes(contextlib.ExitStack):
    """Kills the processes that it started when it exits."""

    def start_process(self, command: list[str]) -> subprocess.Popen[str]:
        process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        self.callback(process.wait)
        self.callback(process.kill)
        return process

    def start_server(self, command: list[str], address: str = "127.0.0.1:0") -> tuple[subprocess.Popen[str], str]:
        process = self.start_process([*command, "--listen", address])
        for line in process.stdout:
            if line.startswith("listening on "):
                return process, line.split()[-1]
        raise RuntimeError(f"{command} exited before it listened")


def run_command(command: list[str]) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def read_memory_mib(process: subprocess.Popen[str], field: str) -> int:
    lines = Path(f"/proc/{process.pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) >> 10 for line in lines if line.startswith(field))


def control_emulator(endpoint: str, **command: str) -> Any:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"{endpoint}/_emulator", json.dumps(command).encode()) as response:
        return json.load(response)


def load_database(arguments: argparse.Namespace, bucket: list[str]) -> None:
    with Processes() as processes:
        _, address = processes.start_server([arguments.slotdb, "serve", *bucket])
        for command in (
            ["create-table", TABLE],
            ["create-index", TABLE, "customer_id", "customer_id"],
            ["create-index", TABLE, "reference", "reference", "--unique"],
        ):
            run_command([arguments.slotdb, *command, "--nodes", address])
        time.sleep(CHECKPOINT_WAIT_SECONDS)
    load = [arguments.loader, "load", *bucket, "--table", TABLE, "--keys", str(arguments.keys)]
    print(run_command(load), end="", flush=True)


class Cluster:
    def __init__(self, arguments: argparse.Namespace, bucket: list[str], processes: Processes) -> None:
        self.slotdb = arguments.slotdb
        self.serve = [arguments.slotdb, "bench", "node", *bucket, "--no-http", *arguments.node_arguments]
        self.processes = processes
        self.nodes = {address: node for node, address in (processes.start_server(self.serve) for _ in range(3))}
        self.flags = ["--nodes", ",".join(self.nodes)]
        self.peak_mib = 0
        self.empty_node_ms: list[int] = []

    def sample_memory_mib(self) -> list[int]:
        self.peak_mib = max(self.peak_mib, *(read_memory_mib(node, "VmHWM") for node in self.nodes.values()))
        return [read_memory_mib(node, "VmRSS") for node in self.nodes.values()]

    def add_temporary_node(self) -> None:
        self.start_empty_node("127.0.0.1:0").kill()

    def replace_leader(self) -> None:
        address = json.loads(run_command([self.slotdb, "status", "--json", *self.flags]))["leader_address"]
        self.nodes[address].kill()
        self.nodes[address].wait()
        time.sleep(RESTART_DELAY_SECONDS)
        self.nodes[address] = self.start_empty_node(address)

    def start_empty_node(self, address: str) -> subprocess.Popen[str]:
        """Records the time from the start of the process to a strong read of a loaded row."""
        started_at = time.monotonic()
        node, address = self.processes.start_server(self.serve, address)
        run_command([self.slotdb, "scan", TABLE, "--limit", "1", "--nodes", address])
        self.empty_node_ms.append(round((time.monotonic() - started_at) * 1000))
        return node


def run_onsale(arguments: argparse.Namespace, bucket: list[str], endpoint: str, directory: str) -> dict[str, object]:
    slotdb, histories = arguments.slotdb, f"{directory}/histories"
    with Processes() as processes:
        control_emulator(endpoint, command="set_profile", profile="s3_bucket")
        cluster = Cluster(arguments, bucket, processes)
        time.sleep(arguments.idle)
        load = ["--duration", str(arguments.duration), "--output-directory", histories, *arguments.load.split()]
        workers = processes.start_process([slotdb, "bench", "worker", *cluster.flags, *load])
        started_at, start_count = time.monotonic(), 0
        print("time_s,node_0_mib,node_1_mib,node_2_mib,get_count,bucket_mib")
        while workers.poll() is None:
            time.sleep(SAMPLE_INTERVAL_SECONDS)
            elapsed_seconds = round(time.monotonic() - started_at)
            counters = control_emulator(endpoint, command="get_counters")
            totals = [counters["operations"]["get"]["request_count"], counters["object_bytes"] >> 20]
            print(elapsed_seconds, *cluster.sample_memory_mib(), *totals, sep=",", flush=True)
            if (start_count + 1) * arguments.interval <= elapsed_seconds < arguments.duration:
                start_count += 1
                cluster.replace_leader() if arguments.kill_leader else cluster.add_temporary_node()
        if workers.returncode != 0:
            raise RuntimeError(f"the workers exited with status {workers.returncode}")
    control_emulator(endpoint, command="set_profile", profile="none")
    # The tables were created outside the recorded history.
    check = [slotdb, "bench", "check", histories, *bucket, "--allow-other-writers"]
    timeline = ["--timeline", arguments.timeline] if arguments.timeline else []
    output = subprocess.run([*check, *timeline, "--json"], stdout=subprocess.PIPE, text=True).stdout
    report = json.loads(output.splitlines()[-1])
    return {"keys": arguments.keys, "node_peak_mib": cluster.peak_mib, "empty_node_ms": cluster.empty_node_ms, **report}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--slotdb", required=True, help="path of the slotdb binary")
    parser.add_argument("--loader", required=True, help="path of the storage-benchmark binary")
    parser.add_argument("--keys", type=int, required=True, help="orders and index entries to load")
    parser.add_argument("--load", default=DEFAULT_LOAD, help="flags of `slotdb bench worker`")
    parser.add_argument("--idle", type=int, default=30, help="seconds before the load, in which nodes load filters")
    parser.add_argument("--duration", type=int, default=60, help="seconds of peak load")
    parser.add_argument("--interval", type=int, default=15, help="seconds between starts of an empty node")
    parser.add_argument("--kill-leader", action="store_true")
    parser.add_argument("--timeline", help="path of a CSV file for the latencies over time")
    parser.add_argument("node_arguments", nargs="*", help="passed to every node, such as --machine-memory-mib 4096")
    arguments = parser.parse_args()
    os.environ.update(AWS_ACCESS_KEY_ID="storage", AWS_SECRET_ACCESS_KEY="emulator", SLOTDB_LOG="warn")
    with tempfile.TemporaryDirectory() as directory, Processes() as processes:
        _, endpoint = processes.start_server([arguments.slotdb, "emulator", "--storage-profile", "none"])
        bucket = ["--bucket", "s3://storage/database", "--endpoint", endpoint]
        load_database(arguments, bucket)
        report = run_onsale(arguments, bucket, endpoint, directory)
        print(json.dumps(report))
    raise SystemExit(report["violation_count"] != 0)


if __name__ == "__main__":
    main()
