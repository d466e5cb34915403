"""Draws docs/crowd.png from the table in journal/crowds.md. Needs `pip install matplotlib`."""

import re
from pathlib import Path

from matplotlib import pyplot

ROOT = Path(__file__).parent.parent
IDLE_READ_SECONDS = 0.34
TARGET_RATIO = 4


def main() -> None:
    journal = (ROOT / "journal/crowds.md").read_text()
    table = journal[journal.index("| Readers |") :].split("\n\n")[0]
    header, _, *rows = (line.strip("| ").split(" | ") for line in table.splitlines())

    figure, axes = pyplot.subplots(figsize=(7, 4), layout="constrained")
    for column, name in enumerate(header[1:], 1):
        ratios = {int(row[0]): found[0] for row in rows if (found := re.match(r"[\d.]+", row[column]))}
        seconds = [float(ratio) * IDLE_READ_SECONDS for ratio in ratios.values()]
        axes.loglog(list(ratios), seconds, marker="o", label=name)
    axes.axhline(TARGET_RATIO * IDLE_READ_SECONDS, color="gray", linestyle="--", label="Target: 4 idle reads")
    axes.axhline(IDLE_READ_SECONDS, color="gray", linestyle=":", label="One idle read")
    axes.set_xticks([int(row[0]) for row in rows], [row[0] for row in rows])
    axes.set_yticks([0.3, 1, 3, 10, 30, 100], ["0.3", "1", "3", "10", "30", "100"])
    axes.minorticks_off()
    axes.set(xlabel="Hosts that read the same cold 4 MB at once", ylabel="Seconds until the last has it")
    axes.legend(loc="upper left", ncols=2, frameon=False)
    figure.savefig(ROOT / "docs/crowd.png", dpi=110)


if __name__ == "__main__":
    main()
