#!/usr/bin/env python3
"""Draws the failover plot of docs/performance.md from plot_data.json. Requires matplotlib."""

import json
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure

DIRECTORY = Path(__file__).resolve().parent


def main() -> None:
    data = json.loads((DIRECTORY / "plot_data.json").read_text())
    figure = Figure(figsize=(7.5, 3.8), layout="constrained")
    axes = figure.subplots()
    draw_failover(axes, data["failover_max_ms"])
    axes.set_ylim(bottom=0)
    axes.grid(alpha=0.3)
    axes.legend(loc="best", ncols=2)
    figure.savefig(DIRECTORY.parent / "docs" / "plots" / "failover.png", dpi=110)


def draw_failover(axes: Axes, data: dict[str, list[float]]) -> None:
    for label, values in data.items():
        axes.stairs(values, [index / 10 - 1 for index in range(len(values) + 1)], baseline=None, label=label, lw=1.6)
    axes.axvspan(0, 0.1, color="gray", alpha=0.2, label="SIGKILL")
    axes.set(title="Leader killed at peak load", xlabel="Scheduled start, s", ylabel="Maximum latency per 100 ms, ms")


if __name__ == "__main__":
    main()
