"""Plots wait against load from closed-loop runs made with several --readers. Needs matplotlib.

python bench/plot_waits.py waits.png full.json storm.json baseline=old-full.json baseline=old-storm.json
"""

import json
import sys
from pathlib import Path

import matplotlib.pyplot as plt


def main():
    picture, *reports = sys.argv[1:]
    scenarios = {}
    for argument in reports:
        label, _, path = argument.rpartition("=")
        report = json.loads(Path(path).read_text().splitlines()[-1])
        systems = {label or "rangewell": report, **report["against"]}
        curves = scenarios.setdefault(report["scenario"], {})
        curves.update({name: fields["runs"] for name, fields in systems.items() if "runs" in fields})

    figure, axes = plt.subplots(1, len(scenarios), figsize=(5.5 * len(scenarios), 4), squeeze=False)
    for plot, (scenario, curves) in zip(axes[0], scenarios.items(), strict=True):
        for name, runs in curves.items():
            runs.sort(key=lambda run: run["readers"])
            plot.plot([run["reads_per_s"] for run in runs], [run["p99_ms"] for run in runs], "o-", label=name)
        plot.set(title=scenario, xlabel="reads/s", ylabel="p99 wait (ms)", yscale="log", xlim=(0, None))
        plot.yaxis.set_major_formatter("{x:g}")
        plot.grid(alpha=0.3)
    figure.legend(*axes[0][0].get_legend_handles_labels(), loc="upper center", ncols=6, frameon=False)
    figure.tight_layout(rect=(0, 0, 1, 0.94))
    figure.savefig(picture, dpi=90)


if __name__ == "__main__":
    main()
