#!/usr/bin/env python3
"""Draws the plot of docs/design/slot-policy.md from plot_data.json. Requires matplotlib."""

import json
from pathlib import Path
from statistics import median

from matplotlib.axes import Axes
from matplotlib.figure import Figure

DIRECTORY = Path(__file__).resolve().parent
DOLLARS_PER_PUT = 5e-6


def main() -> None:
    data = json.loads((DIRECTORY / "plot_data.json").read_text())
    figure = Figure(figsize=(9, 3.4), layout="constrained")
    for index, (profile, runs) in enumerate(data["latency_cost"].items()):
        axes = figure.add_subplot(1, len(data["latency_cost"]), index + 1)
        draw_latency_cost(axes, runs)
        axes.set(title=profile, xlabel="Dollars per hour", xlim=(0, 20), ylim=(0, 350 if profile == "s3" else 175))
        axes.grid(alpha=0.3)
    figure.axes[0].set_ylabel("Hold latency at peak load, ms")
    figure.axes[0].legend()
    figure.savefig(DIRECTORY.parent / "docs" / "plots" / "latency-cost.png", dpi=110)


def draw_latency_cost(axes: Axes, runs: dict[str, list[list[float]]]) -> None:
    """`runs` maps a slot interval, or "SlateDB", to the hold p50, hold p99 and PUTs per second of each run."""
    costs = {name: median(run[2] for run in rows) * 3600 * DOLLARS_PER_PUT for name, rows in runs.items()}
    intervals = [name for name in runs if name != "SlateDB"]
    for column, percentile in [(1, "p99"), (0, "p50")]:
        for system, names, style in [("slotdb", intervals, "o-"), ("SlateDB", ["SlateDB"], "s")]:
            latencies = [sorted(run[column] for run in runs[name]) for name in names]
            errors = [[median(row) - row[0] for row in latencies], [row[-1] - median(row) for row in latencies]]
            points = [costs[name] for name in names], [median(row) for row in latencies]
            axes.errorbar(*points, errors, fmt=style, markersize=4, label=f"{system} {percentile}")


if __name__ == "__main__":
    main()
