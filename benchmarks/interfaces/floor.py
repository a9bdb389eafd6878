"""Times what the interpreters need to create the objects of a large read, with no database involved."""

import gc
import json
import marshal
import random
import statistics
import subprocess
import time
from collections.abc import Callable

from callers import encode_json
from features import format_duration
from tables import create_order

ROW_COUNT = 50_000
RUN_COUNT = 7
NODE_PROGRAM = f"""
const bytes = require("node:fs").readFileSync(0);
for (let run = 0; run < {RUN_COUNT}; run++) {{
  gc();
  const start = performance.now();
  const rows = JSON.parse(bytes.toString());
  console.log((performance.now() - start) / 1000);
  if (rows.length !== {ROW_COUNT}) process.exit(1);
}}
"""


def measure_floor(generator: random.Random) -> None:
    """`marshal` copies objects without parsing text, so it shows the cost of allocating them."""
    rows = [
        {"key": [0, f"section-{number % 40}", number], "value": create_order(generator) | {"group": 0}, "version": 1}
        for number in range(ROW_COUNT)
    ]
    text = encode_json(rows)
    marshalled = marshal.dumps(json.loads(text))
    del rows
    node = subprocess.run(["node", "--expose-gc", "--eval", NODE_PROGRAM], input=text, capture_output=True, check=True)
    durations = {
        "Node.js, `JSON.parse`": list(map(float, node.stdout.split())),
        "Python, `json.loads`": time_decoding(json.loads, text),
    }
    gc.disable()
    durations["Python, `json.loads` without the cycle collector"] = time_decoding(json.loads, text)
    durations["Python, `marshal.loads` without the cycle collector"] = time_decoding(marshal.loads, marshalled)
    print(f"| {ROW_COUNT:,} rows, {len(text) / 1e6:.0f} MB | Median |\n|---|--:|")
    for name, seconds in durations.items():
        print(f"| {name} | {format_duration(statistics.median(seconds))} |")


def time_decoding(decode: Callable[[bytes], list[object]], data: bytes) -> list[float]:
    durations = []
    for _ in range(RUN_COUNT):
        start = time.perf_counter()
        rows = decode(data)
        durations.append(time.perf_counter() - start)
        assert len(rows) == ROW_COUNT
        del rows
    return durations
