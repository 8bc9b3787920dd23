"""Plots a run of scenarios/link_grid.toml, and prints its figures as a Markdown table.

uv run --with matplotlib tools/plot_link_grid.py OUTPUT_DIRECTORY docs/images/link-grid.png
"""

import sys
from collections import Counter
from pathlib import Path

import matplotlib.pyplot as plt
import msgspec

from cellcascade.lab.report.fields import Report
from cellcascade.lab.scenario.plan import load_plan

MISS_SHARE_LABELS = {1e-5: "no miss", 1e-4: "99.99%", 1e-3: "99.9%", 1e-2: "99%", 1e-1: "90%", 1: "0%"}


def plot_link_grid(output_directory: Path, image_path: Path) -> None:
    plan = load_plan(output_directory / "plan")
    report = msgspec.json.decode((output_directory / "report.json").read_bytes(), type=Report)
    totals, on_time_counts = Counter(), Counter()
    for tower in report.towers:
        link = plan.tower_links[tower.tower_id]
        cell = link.loss, link.loss_burst_ms, link.round_trip_ms
        totals[cell] += tower.low_confidence_count
        on_time_counts[cell] += tower.on_time_count
    round_trips_ms = sorted({cell[2] for cell in totals})
    print("| Loss | " + " | ".join(f"{round_trip_ms:g} ms" for round_trip_ms in round_trips_ms) + " |")
    print("| --- " * (len(round_trips_ms) + 1) + "|")
    figure, axes = plt.subplots(figsize=(7.5, 4), layout="constrained")
    for (loss, burst_ms), marker in zip(sorted({cell[:2] for cell in totals}), "osD^v", strict=False):
        label = f"{100 * loss:g}%" + (f" in bursts of {burst_ms:g} ms" if burst_ms else "")
        shares = [on_time_counts[loss, burst_ms, value] / totals[loss, burst_ms, value] for value in round_trips_ms]
        print(f"| {label} | " + " | ".join(f"{100 * share:.3f}" for share in shares) + " |")
        miss_shares = [max(1 - share, min(MISS_SHARE_LABELS)) for share in shares]
        axes.semilogy(round_trips_ms, miss_shares, marker=marker, fillstyle="none", label=label)
    axes.set(xlabel="Round trip, ms", ylabel="Escalations on time", ylim=(1.5, 6e-6), xticks=round_trips_ms)
    axes.set_yticks(list(MISS_SHARE_LABELS), MISS_SHARE_LABELS.values())
    axes.minorticks_off()
    axes.grid(alpha=0.3)
    axes.legend(title="Packet loss in each direction", loc="lower left")
    figure.savefig(image_path, dpi=110)


if __name__ == "__main__":
    plot_link_grid(*map(Path, sys.argv[1:]))
