#!/usr/bin/env python3
"""Runs named cases of `slotdb bench onsale` and prints one line for each.

A line has the case name, answered writes per second, and then, with latencies in milliseconds:
h (hold p50/p99/p99.9/max), o (order p50/p99/max), put (PUT and LIST per second/MB per second/
dollars per million writes), lag (generator lag p99), f (failed writes), v (violations) and the case's own fields.
The peer adds failover (time from a crash after the load to its successor's first durable write).
The exit status is 1 if a case has a violation, fails or times out.
"""

import argparse
import csv
import json
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

# Time for start-up, a neighbour's rows, recovery and the checker, in addition to twice the measured duration.
TIMEOUT_MARGIN_S = 300
FAILOVER = "slowest recovery leaders"
HIGH_LOAD = "--request-timeout-ms 3000 --idle-scheduling --timer-resolution-ms"
ZONAL = "--storage-profile zonal"
NEIGHBOUR = "leaders memory neighbour"
SMALL_CACHE = "-- --cache-mib 64"
HOLD_CHECKS = ("event-row", "uncached-row", "ttl-range")
NATIONAL = "--preset national --warmup 5"
PEER_NATIONAL = "--storage-profile s3-bucket --warmup 5 --national"
NATIONAL_FIELDS = "offered confirmation reads watch refused bucket cpu us memory harness"
NATIONAL_SCALES = (0.1, 0.2, 0.3, 0.4, 0.55, 1)
FEW_WORKERS = "--workers 24 --request-timeout-ms 3000 --timer-resolution-ms 1"
CAPACITY_FIELDS = "offered refused bucket cpu us memory harness"
WRITES_ONLY = (
    f"{NATIONAL} --scale 0.1 --workers 16 --connections 4000 --read-rate 0 --watch-count 0 --timer-resolution-ms 1"
)
# Bottleneck -> (its flags, the writes per second at which it is full).
BOTTLENECKS: dict[str, tuple[str, int]] = {
    "cores": ("--node-cores 1 --worker-cores 5", 28_000),
    "links": ("--link-mbit 200", 17_000),
    "store": ("--storage-profile gcs", 35_000),
}
OVERLOAD_FIELDS = "offered warmup confirmation cooldown refused leaders cpu memory"
# Case name -> (flags of `bench onsale`, names of the extra fields to print).
CASES: dict[str, tuple[str, str]] = {
    "brief": ("", "granted rejected cpu"),
    **{f"national-{scale}": (f"{NATIONAL} --scale {scale}", NATIONAL_FIELDS) for scale in NATIONAL_SCALES},
    "national-burst": (NATIONAL, NATIONAL_FIELDS),
    # Holds and confirmations without orders, and beside orders of one size at a rate in MB/s.
    "holds-alone": (f"{NATIONAL} --scale 0.1 --rate 3000 --hold-share 1", NATIONAL_FIELDS),
    **{
        f"holds-beside-{size}-{megabytes}": (
            f"{NATIONAL} --scale 0.1 --order-bytes {size} --rate {rate} --hold-share {3000 / rate}",
            NATIONAL_FIELDS,
        )
        for size in (4000, 100_000)
        for megabytes in (50, 100, 200, 400, 800)
        for rate in [3000 + megabytes * 1_000_000 // size]
    },
    "orders-4kb": ("--storage-profile s3 --order-bytes 4000 --request-timeout-ms 10000", CAPACITY_FIELDS),
    "orders-2kb-300000": (f"--storage-profile s3 --order-bytes 2000 --rate 300000 {FEW_WORKERS}", CAPACITY_FIELDS),
    **{
        f"links-{count}": (
            f"--storage-profile s3 --nodes {count} --link-mbit 200 --order-bytes 2400 --rate {8000 * count}"
            " --workers 96 --request-timeout-ms 3000",
            CAPACITY_FIELDS,
        )
        for count in (3, 6, 12)
    },
    **{f"small-{rate}": (f"--rate {rate} {FEW_WORKERS}", CAPACITY_FIELDS) for rate in (600_000, 800_000, 1_000_000)},
    **{
        f"small-indexed-{rate}": (
            f"--rate {rate} --order-indexes 2 --order-idempotency-keys --idempotency-keys {FEW_WORKERS}",
            CAPACITY_FIELDS,
        )
        for rate in (100_000, 200_000, 400_000)
    },
    "watches": (f"{NATIONAL} --watch-count 80000 --http-watch-count 20000", f"{NATIONAL_FIELDS} http_watch"),
    "uncached-reads": (
        "--nodes 6 --order-bytes 2400 --rate 1000 --stored-rows 900000 --scraper-rate 5000"
        " -- --cache-mib 512 --disk-cache-mib 1",
        "scraper bucket",
    ),
    # 0.7 of the capacity with 2,000 holds/s, and further orders during the measurement.
    **{
        f"overload-{name}-{factor}x": (
            f"{WRITES_ONLY} {flags} --rate {rate} --hold-share {2000 / rate}"
            f" --extra-order-rate {capacity * factor - rate} --cooldown 20",
            OVERLOAD_FIELDS,
        )
        for name, (flags, capacity) in BOTTLENECKS.items()
        for factor in (2, 4)
        for rate in [capacity * 7 // 10]
    },
    # With --duration 6, the fault ends 2 s after the measurement.
    "throttled-leader": (
        f"{WRITES_ONLY} {BOTTLENECKS['cores'][0]} --rate 17000 --hold-share 0.25 --fault throttle-leader --cooldown 12",
        OVERLOAD_FIELDS,
    ),
    "national-throttled-leader": (f"{NATIONAL} --fault throttle-leader --cooldown 15", OVERLOAD_FIELDS),
    **{
        name: (
            f"{NATIONAL} --scale 0.1 --workers 32 --node-cores 2 --worker-cores 26 --request-timeout-ms 4000"
            f" --stored-rows 5000 --scraper-rate {scraper_rate}",
            f"{NATIONAL_FIELDS} scraper",
        )
        for name, scraper_rate in (("scrapers-beyond-cpu", 600_000), ("scrapers-beyond-cpu-control", 0))
    },
    "scrapers": (f"{NATIONAL} --scale 0.1 --stored-rows 10000000 --scraper-rate 11000", f"{NATIONAL_FIELDS} scraper"),
    **{
        f"national-{fault}": (f"{NATIONAL} --fault {fault}", f"{FAILOVER} refused")
        for fault in (
            "kill-leader",
            "kill-follower",
            "pause-leader",
            "drain-leader",
            "partial-store-failure",
            "kill-all",
        )
    },
    # Run it with --duration 600 --fault-count 20.
    "national-random-faults": (f"{NATIONAL} --scale 0.55 --fault random", f"{FAILOVER} refused memory"),
    **{
        f"peak-{fault}": (f"{NATIONAL} --scale 0.4 --fault {fault} --fault-count 7", f"{FAILOVER} refused")
        for fault in ("kill-leader", "kill-follower", "pause-leader")
    },
    **{
        f"peak-kill-all-{count}": (f"{NATIONAL} --scale 0.4 --fault kill-all --nodes {count}", f"{FAILOVER} refused")
        for count in (3, 12)
    },
    "tail": ("--storage-profile tail", ""),
    "s3": ("--storage-profile s3", ""),
    "degraded": ("--storage-profile degraded", "leaders"),
    "express": ("--storage-profile express", ""),
    "correlated": ("--storage-profile correlated", ""),
    "slow": ("--storage-profile slow", "leaders failed_reads"),
    "gcs": ("--storage-profile gcs", "leaders throttled"),
    "zonal": (ZONAL, "cpu"),
    "zonal-tail": ("--storage-profile zonal-tail", ""),
    "zonal-blocking": (f"{ZONAL} --blocking --rate 100000", ""),
    "zonal-strong-reads": (f"{ZONAL} --read-rate 40000 --read-consistency strong", "read"),
    "zonal-bucket-loss": (f"{ZONAL} --fault zonal-bucket-loss", FAILOVER),
    "zone-loss": (f"{ZONAL} --fault zone-loss", FAILOVER),
    "none": ("--storage-profile none", ""),
    "kill-leader": ("--fault kill-leader", FAILOVER),
    "pause-leader": ("--fault pause-leader", FAILOVER),
    "drain-leader": ("--fault drain-leader", FAILOVER),
    "stop-leader": ("--fault stop-leader", FAILOVER),
    "leader-receives-nothing": ("--fault leader-receives-nothing", FAILOVER),
    "cut-off-leader": ("--fault cut-off-leader", FAILOVER),
    "leader-loses-storage": ("--fault leader-loses-storage", FAILOVER),
    "kill-all": ("--fault kill-all", "gap"),
    "counter": ("--transactions counter --hold-share 1 --rate 50000", "cpu"),
    "local-reads": ("--read-rate 40000", "read cpu"),
    "strong-reads": ("--read-rate 40000 --read-consistency strong", "read cpu"),
    "direct": ("--route direct", "visibility cpu"),
    "log": ("--route log", "visibility cpu"),
    "kill-after-direct-ack": ("--fault kill-after-direct-ack", "visibility"),
    "rate-500": ("--rate 500", ""),
    "single": ("--idle 4 --workers 1 --rate 4", "idle count"),
    "best-available": ("--transactions best-available", "granted rejected cpu"),
    "lifecycle": ("--transactions lifecycle", "follow_up"),
    "large-orders": ("--order-bytes 1500", ""),
    "mostly-checked": ("--hold-share 0.9", ""),
    "import": ("--import-rate 50", "import"),
    "direct-import": ("--import-rate 50 --import-route direct", "import"),
    "blocking": ("--blocking --rate 100000", ""),
    "sold-out": ("--seat-supply 0", ""),
    "step": ("--idle 5 --warmup 0 --hold-share 1 --rate 8000", "idle"),
    **{f"rate-{rate}": (f"--rate {rate} --request-timeout-ms 3000", "cpu") for rate in (30_000, 60_000, 100_000)},
    **{
        f"rate-{rate}": (f"--rate {rate} {HIGH_LOAD} 5", "cpu memory failed leaders")
        for rate in (150_000, 200_000, 250_000, 300_000, 350_000, 400_000, 500_000, 800_000)
    },
    **{
        f"4000-workers-{rate}": (f"--workers 4000 --rate {rate} {HIGH_LOAD} {resolution_ms}", "cpu leaders")
        for rate, resolution_ms in {15_000: 0, 75_000: 0, 100_000: 10, 150_000: 10, 200_000: 10, 300_000: 10}.items()
    },
    **{
        f"capacity-{rate}": (
            f"--workers 12 --rate {rate} --request-timeout-ms 3000 --timer-resolution-ms 1",
            "cpu us memory failed leaders",
        )
        for rate in range(200_000, 1_200_001, 100_000)
    },
    **{
        kind: (f"--neighbour {kind}", NEIGHBOUR)
        for kind in [
            "field-updates",
            "field-checks",
            "increments",
            "rejected-creates",
            "large-inserts",
            "large-reads",
            "reports",
            "flood",
            "random",
        ]
    },
    **{kind: (f"--neighbour {kind} {SMALL_CACHE}", NEIGHBOUR) for kind in ("exists-checks", "bulk-replacement")},
    **{f"random-{rows}": (f"--neighbour random --hold-check {rows} {SMALL_CACHE}", NEIGHBOUR) for rows in HOLD_CHECKS},
    "backfill": ("--neighbour backfill", "leaders memory build"),
    "expiry": ("--neighbour expiry", "leaders memory scan"),
    "uncached-writes": (f"--neighbour uncached-writes --rate 0 --workers 1 {SMALL_CACHE}", "memory neighbour gets"),
    "reclamation": ("--neighbour reclamation --rate 1 --workers 1", "ratios"),
    "queue": ("--neighbour queue --neighbour-rows 10000000 --rate 0 --workers 1", "head"),
}
MIN_DURATIONS_S: dict[str, int] = {
    "national-burst": 60,
    "degraded": 20,
    "single": 12,
    "backfill": 15,
    "expiry": 15,
    "reclamation": 120,
    **dict.fromkeys(("peak-kill-leader", "peak-kill-follower", "peak-pause-leader"), 35),
    **dict.fromkeys(("peak-kill-all-3", "peak-kill-all-12"), 30),
    **dict.fromkeys(("pause-leader", "cut-off-leader", "leader-loses-storage", "kill-all"), 11),
}
# Slot policy name -> flags of `slotdb serve`. Select one with CASE:POLICY.
POLICIES: dict[str, str] = {
    "": "",
    "serial": "--window 1",
    "no-segments": "--segments none",
    **{f"interval-{interval_ms}": f"--slot-interval-ms {interval_ms}" for interval_ms in (2, 4.15, 10, 20)},
}
# Field name -> keys of the JSON report.
FIELDS: dict[str, list[str]] = {
    "h": ["hold_p50_ms", "hold_p99_ms", "hold_p999_ms", "hold_max_ms"],
    "o": ["order_p50_ms", "order_p99_ms", "order_max_ms"],
    "put": ["put_requests_per_second", "put_megabytes_per_second", "dollars_per_million_writes"],
    "lag": ["generator_lag_p99_ms"],
    "f": ["failed_write_count"],
    "v": ["violation_count"],
    "granted": ["granted_hold_count", "granted_hold_p50_ms", "granted_hold_p99_ms"],
    "rejected": ["rejected_hold_count", "rejected_hold_p50_ms", "rejected_hold_p99_ms"],
    "gap": ["max_verdict_gap_ms"],
    "failover": ["failover_gap_ms"],
    "slowest": ["fault_slowest_hold_ms"],
    "recovery": ["fault_recovery_ms"],
    "failed_reads": ["failed_read_count"],
    "throttled": ["throttled_request_count"],
    "leaders": ["leader_change_count"],
    "read": [
        "read_count",
        "read_p50_ms",
        "read_p99_ms",
        "contended_read_p99_ms",
        "uncontended_read_p99_ms",
        "failed_read_count",
    ],
    "visibility": ["visibility_p50_ms", "visibility_p99_ms", "visibility_max_ms"],
    "follow_up": ["follow_up_p50_ms", "follow_up_p99_ms"],
    "import": ["import_count", "import_p50_ms", "import_p99_ms"],
    "idle": ["idle_put_requests_per_second"],
    "count": ["hold_count", "order_count"],
    "cpu": ["node_cpu_cores"],
    "us": ["node_cpu_us_per_write", "worker_cpu_us_per_write"],
    "neighbour": ["neighbour_answered_per_second", "neighbour_p50_ms", "neighbour_p99_ms", "neighbour_refused_count"],
    "build": ["neighbour_index_build_s"],
    "scan": ["neighbour_scan_page_count", "neighbour_scan_ms"],
    "gets": ["neighbour_table_gets_per_write", "neighbour_table_kib_per_write"],
    "ratios": ["neighbour_table_to_live_ratios"],
    "head": ["neighbour_first_head_page_count", "neighbour_first_head_ms", "neighbour_last_head_ms"],
    "offered": ["offered_per_second", "order_megabytes_per_second"],
    "confirmation": ["confirmation_p50_ms", "confirmation_p99_ms"],
    "reads": ["seat_map_read_p50_ms", "seat_map_read_p99_ms", "fresh_order_read_p99_ms", "old_order_read_p99_ms"],
    "scraper": ["scraper_read_count", "scraper_read_p50_ms", "scraper_read_p99_ms", "failed_scraper_read_count"],
    "watch": ["watch_count", "watch_p50_ms", "watch_p99_ms", "undelivered_watch_count", "watch_error_count"],
    "http_watch": ["http_watch_count", "http_watch_p50_ms", "http_watch_p99_ms"],
    "refused": ["refused_count", "unknown_count", "failed_transaction_count", "failed_read_count"],
    "bucket": ["bucket_writes_per_second", "get_requests_per_second", "throttled_request_count", "bucket_megabytes"],
    "harness": [
        "worker_cpu_cores",
        "emulator_cpu_cores",
        "parent_cpu_cores",
        "emulator_lag_p99_ms",
        "recovery_and_check_s",
    ],
    "memory": ["node_max_rss_mib"],
    "warmup": ["warmup_hold_p50_ms", "warmup_hold_p99_ms"],
    "cooldown": ["hold_recovery_ms", "order_recovery_ms"],
    "failed": ["unknown_count", "failed_write_p50_ms", "failed_write_p99_ms"],
}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument(
        "cases",
        nargs="+",
        metavar="CASE[:POLICY]",
        help=f"CASE: {', '.join(CASES)}; POLICY: {', '.join(filter(None, POLICIES))}, or slatedb to run the peer",
    )
    parser.add_argument("--binary", default="target/release/slotdb")
    parser.add_argument("--node-binary", help="another build for the nodes alone")
    parser.add_argument("--fault-count", default="1", help="number of faults in a case that has one")
    parser.add_argument("--peer-binary", default="benchmarks/peer-slatedb/target/release/peer-slatedb")
    parser.add_argument("--duration", type=int, default=8, help="measured seconds; some cases have a higher minimum")
    parser.add_argument("--seed", default="1")
    parser.add_argument("--jobs", type=int, default=1, help="number of cases that run concurrently")
    parser.add_argument("--timeline", metavar="CASE", help="also print this case's latencies around its fault")
    arguments = parser.parse_args()
    for name in arguments.cases:
        case, _, policy = name.partition(":")
        if case not in CASES or policy not in [*POLICIES, "slatedb"]:
            parser.error(f"unknown case or policy in {name!r}")
    exit_status = 0
    with ThreadPoolExecutor(arguments.jobs) as executor:
        for line, is_success in executor.map(lambda name: run_case(name, arguments), arguments.cases):
            print(line, flush=True)
            exit_status |= not is_success
    return exit_status


def run_case(name: str, arguments: argparse.Namespace) -> tuple[str, bool]:
    case, _, policy = name.partition(":")
    flags, extra_fields = CASES[case]
    duration_s = max(arguments.duration, MIN_DURATIONS_S.get(case, 0))
    flags, _, node_flags = flags.partition(" -- ")
    common_flags = [*flags.split(), "--duration", str(duration_s), "--seed", arguments.seed]
    if "--warmup" not in common_flags:
        common_flags += ["--warmup", "1"]
    with tempfile.NamedTemporaryFile(suffix=".csv") as timeline:
        if policy == "slatedb":
            peer_flags = " ".join(common_flags).replace(f"{NATIONAL} --scale", PEER_NATIONAL)
            command = [arguments.peer_binary, *peer_flags.split()]
        else:
            command = [arguments.binary, "bench", "onsale", "--json", "--timeline", timeline.name]
            command += ["--fault-count", arguments.fault_count]
            if arguments.node_binary:
                # On route auto, the previous release's nodes acknowledge without a verdict, which fails the run.
                command += ["--node-binary", arguments.node_binary, *([] if "--route" in flags else ["--route", "log"])]
            command += [*common_flags, "--", *node_flags.split(), *POLICIES[policy].split()]
        # SIGINT lets the benchmark stop its child processes and delete its temporary directory.
        timeout_command = ["timeout", "--signal=INT", "--kill-after=5", str(2 * duration_s + TIMEOUT_MARGIN_S)]
        process = subprocess.run(timeout_command + command, capture_output=True, text=True, check=False)
        try:
            report = json.loads(process.stdout.splitlines()[-1])
        except (IndexError, ValueError):
            return f"{name} failed with status {process.returncode}: {process.stderr.strip()[-300:]!r}", False
        line = f"{name} {format_report(report, extra_fields)}"
        if name == arguments.timeline:
            line += format_timeline(Path(timeline.name))
    return line, process.returncode == 0


def format_report(report: dict[str, Any], extra_fields: str) -> str:
    parts = [f"{report['acknowledged_per_second']:.0f}"]
    for field in f"h o put lag f v failover {extra_fields}".split():
        if FIELDS[field][0] in report:
            parts.append(f"{field}={format_value([report.get(key) for key in FIELDS[field]])}")
    return " ".join(parts + list(report.get("violations", {})))


def format_value(value: Any) -> str:
    if isinstance(value, list):
        return "/".join(map(format_value, value))
    if value is None:
        return "-"
    return f"{value:.0f}" if value >= 100 else f"{value:.3g}" if value >= 1 else f"{round(value, 3):g}"


def format_timeline(path: Path) -> str:
    """Formats the maximum latency of each 100 ms, from 1 s before the fault to 2.5 s after it."""
    rows = list(csv.DictReader(path.read_text().splitlines()))
    fault_index = next((index for index, row in enumerate(rows) if row["fault"]), len(rows) // 2)
    window = rows[max(fault_index - 10, 0) : fault_index + 25]
    return "".join(
        f"\n{column}=" + ",".join(f"{float(row[column]):.0f}" for row in window)
        for column in ("hold_max_ms", "order_max_ms")
    )


if __name__ == "__main__":
    sys.exit(main())
