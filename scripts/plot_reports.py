"""Plot the JSON reports of `jonquil load`."""

import argparse
import json
import math
from pathlib import Path
from typing import Any

from matplotlib.figure import Figure

Report = dict[str, Any]


def get_confirm_latency(section: Report, percentile: str) -> float:
    """Return NaN, which leaves a gap in the line, where the latency is infinite."""
    latency: float | None = section["confirm_latency_ms"][percentile]
    return math.nan if latency is None else latency


def plot_time_series(figure: Figure, reports: dict[str, Report]) -> None:
    """Draw one panel per report: the confirm latency of each second."""
    panels = figure.subplots(1, len(reports), squeeze=False)[0]
    for axes, (name, report) in zip(panels, reports.items(), strict=True):
        for percentile in ("p99", "p50"):
            latencies = [get_confirm_latency(second, percentile) for second in report["per_second"]]
            axes.plot(latencies, label=percentile)
        axes.set(title=name, xlabel="Seconds", ylabel="Confirm latency, ms", ylim=(0, None))
        axes.legend()


def plot_scale_curve(figure: Figure, reports: dict[str, Report]) -> None:
    """Draw latency, CPU and upload against the number of validators."""
    runs = sorted(reports.values(), key=lambda report: int(report["validators"]))
    counts = [run["validators"] for run in runs]
    latency_axes, cpu_axes, upload_axes = figure.subplots(1, 3, squeeze=False)[0]
    for percentile in ("p99", "p50"):
        latency_axes.plot(
            counts,
            [get_confirm_latency(run, percentile) for run in runs],
            "o-",
            label=percentile,
        )
    latency_axes.legend()
    cpu_axes.plot(counts, [run["cores_per_validator"] for run in runs], "o-")
    uploads = [
        run["counters"]["network_sent_bytes"] / run["validators"] / run["duration_s"] / 1e6 for run in runs
    ]
    upload_axes.plot(counts, uploads, "o-")
    titles = (
        "Confirm latency, ms",
        "Cores per validator",
        "Upload per validator, MB/s",
    )
    for axes, title in zip((latency_axes, cpu_axes, upload_axes), titles, strict=True):
        axes.set(
            title=title,
            xlabel="Validators",
            xticks=counts,
            ylim=(0, 1.15 * axes.get_ylim()[1]),
        )


def main() -> None:
    plotters = {"time": plot_time_series, "scale": plot_scale_curve}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=plotters)
    parser.add_argument("output", type=Path, help="image file; its extension selects the format")
    parser.add_argument("reports", type=Path, nargs="+", help="report files; each name becomes a title")
    arguments = parser.parse_args()
    figure = Figure(figsize=(11, 3), layout="constrained")
    plotters[arguments.kind](figure, {path.stem: json.loads(path.read_bytes()) for path in arguments.reports})
    figure.savefig(arguments.output)


if __name__ == "__main__":
    main()
