"""Draws the documents' plots from the results that bench/figures/figures.yaml names."""

from matplotlib.axes import Axes
from matplotlib.figure import Figure
from tables import ROOT, Fields, compared, field, read_layout, read_runs


def draw_bars(axes: Axes, table: Fields, column: str) -> None:
    """One column of a comparison: a dot for each run, and a bar up to the highest."""
    for row in reversed(table["rows"]):
        values = [value for value in compared(ROOT, row, table["columns"][column]) if value is not None]
        axes.barh(row["name"], max(values, default=0), color="lightsteelblue")
        axes.plot(values, [row["name"]] * len(values), "k.")
    axes.set(title=table["title"].strip("`"), xlabel=column)


def draw_curves(axes: Axes, panel: Fields) -> None:
    """A curve joins the points of a list in a run, such as `by_second`."""
    (x_label, x), (y_label, y) = panel["x"], panel["y"]
    for curve in panel["curves"]:
        for run in read_runs(ROOT, curve):
            points = field(run, curve["points"])
            axes.plot([point[x] for point in points], [point[y] for point in points], label=curve["name"])
    axes.set(title=panel["title"], xlabel=x_label, ylabel=y_label, xlim=(0, None), ylim=(0, None))
    axes.grid(alpha=0.3)
    axes.legend()


def main() -> None:
    layout = read_layout(ROOT)
    for picture, panels in layout["plots"].items():
        figure = Figure(figsize=(10, 3.2), layout="constrained")
        for number, panel in enumerate(panels, 1):
            axes = figure.add_subplot(1, len(panels), number)
            if "curves" in panel:
                draw_curves(axes, panel)
            else:
                draw_bars(axes, layout["tables"][panel["table"]], panel["column"])
        figure.savefig(ROOT / picture, dpi=90)


if __name__ == "__main__":
    main()
