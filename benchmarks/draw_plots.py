#!/usr/bin/env python3
"""Draws the plots of docs/performance.md from plot_data.json. Requires matplotlib."""

import json
from pathlib import Path
from statistics import median
from typing import Any

from matplotlib.axes import Axes
from matplotlib.figure import Figure

DIRECTORY = Path(__file__).resolve().parent


def main() -> None:
    data = json.loads((DIRECTORY / "plot_data.json").read_text())
    plots = [("load", draw_load, data["load"]), ("failover", draw_failover, data["failover_max_ms"])]
    for name, draw_plot, series in plots:
        figure = Figure(figsize=(7.5, 3.8), layout="constrained")
        axes = figure.subplots()
        draw_plot(axes, series)
        axes.set_ylim(bottom=0)
        axes.grid(alpha=0.3)
        axes.legend(loc="best", ncols=2)
        figure.savefig(DIRECTORY.parent / "docs" / "plots" / f"{name}.png", dpi=110)


def draw_load(axes: Axes, data: dict[str, Any]) -> None:
    for label, runs in data["hold_ms"].items():
        draw_ranges(axes, data["rates"], runs, f"slotdb {label}", "o-")
    for label, values in data["peak_hold_p99_ms"].items():
        draw_ranges(axes, [15_000], [values], label, "s")
    axes.xaxis.set_major_formatter("{x:,.0f}")
    axes.set(title="Hold latency on brief: median and range of 1 to 3 runs", xlabel="Offered writes/s", ylabel="ms")


def draw_ranges(axes: Axes, rates: list[int], runs: list[list[float]], label: str, style: str) -> None:
    errors = [[median(values) - min(values) for values in runs], [max(values) - median(values) for values in runs]]
    axes.errorbar(rates, [median(values) for values in runs], errors, fmt=style, capsize=4, label=label)


def draw_failover(axes: Axes, data: dict[str, list[float]]) -> None:
    for label, values in data.items():
        axes.stairs(values, [index / 10 - 1 for index in range(len(values) + 1)], baseline=None, label=label, lw=1.6)
    axes.axvspan(0, 0.1, color="gray", alpha=0.2, label="SIGKILL")
    axes.set(title="Leader killed at peak load", xlabel="Scheduled start, s", ylabel="Maximum latency per 100 ms, ms")


if __name__ == "__main__":
    main()
