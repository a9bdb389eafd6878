#!/usr/bin/env python3
"""Compares the predictions of `slotdb doctor` with `slotdb bench onsale` on the emulator's storage profiles."""

import argparse
import json
import os
import subprocess
from typing import Any

PROFILES = ["brief", "tail", "s3", "degraded", "express", "correlated", "slow", "gcs", "zonal", "zonal-tail", "none"]
ZONAL_BUCKETS = ",".join(f"s3://doctor--az{index}--x-s3/db" for index in (1, 2, 3))
ENVIRONMENT = {"PATH": os.environ["PATH"], "AWS_ACCESS_KEY_ID": "dummy", "AWS_SECRET_ACCESS_KEY": "dummy"}
HOURS_PER_MONTH = 730


def run_json_command(arguments: list[str]) -> Any:
    result = subprocess.run([*arguments, "--json"], env=ENVIRONMENT, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        raise SystemExit(result.stderr)
    return json.loads(result.stdout.splitlines()[-1])


def run_doctor(binary: str, profile: str, flags: list[str]) -> Any:
    command = [binary, "emulator", "--listen", "127.0.0.1:0", "--storage-profile", profile]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as emulator:
        try:
            assert emulator.stdout
            endpoint = emulator.stdout.readline().split()[-1]
            zonal_flags = ["--zonal-buckets", ZONAL_BUCKETS] if profile.startswith("zonal") else []
            bucket_flags = ["--bucket", "s3://doctor/db", "--endpoint", endpoint, *zonal_flags]
            return run_json_command([binary, "doctor", *bucket_flags, *flags])
        finally:
            emulator.kill()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("profiles", nargs="*", default=PROFILES)
    parser.add_argument("--binary", default="target/release/slotdb")
    parser.add_argument("--duration", default="20", help="seconds of each measurement")
    parser.add_argument("--rates", default="500,15000")
    args = parser.parse_args()
    print("profile, rate: predicted | measured hold p50, p99, and dollars of requests for a million writes")
    for profile in args.profiles:
        report = run_doctor(args.binary, profile, ["--duration", args.duration, "--rate", args.rates])
        for prediction in report["predictions"]:
            rate = prediction["writes_per_second"]
            load_flags = ["--workers", "12", "--rate", str(rate), "--duration", args.duration]
            result = run_json_command([args.binary, "bench", "onsale", "--storage-profile", profile, *load_flags])
            dollars = prediction["dollars_per_month"]["requests"] / (HOURS_PER_MONTH * 3600 * rate / 1e6)
            print(
                f"{profile}, {rate}: {prediction['hold_p50_ms']:.1f} {prediction['hold_p99_ms']:.1f} {dollars:.3f}"
                f" | {result['hold_p50_ms']:.1f} {result['hold_p99_ms']:.1f} {result['dollars_per_million_writes']:.3f}"
                f"  (correlation {report['correlation']:.2f})",
                flush=True,
            )


if __name__ == "__main__":
    main()
