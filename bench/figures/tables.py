"""Writes the documents' tables from the results that bench/figures/figures.yaml names.

A document marks each table's place with the lines `<!-- table NAME -->` and `<!-- end -->`.
"""

import json
import operator
import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import yaml

ROOT = Path(__file__).resolve().parents[2]
COMPARISONS = {"<": operator.lt, "≤": operator.le, "≥": operator.ge, "=": operator.eq}
ENOUGH_RUNS = 3
SHORTENED = re.compile(r"--seconds|--rounds")

Fields = dict[str, Any]


def read_layout(root: Path) -> Fields:
    return dict(yaml.safe_load((root / "bench/figures/figures.yaml").read_text("utf-8")))


def read_runs(root: Path, entry: Fields) -> list[Fields]:
    """A .json file is one run, and a .jsonl file has one a line. An entry that names no file has none."""
    if "results" not in entry:
        return []
    path = root / "bench/results" / entry["results"]
    text = path.read_text("utf-8")
    return [json.loads(run) for run in (text.splitlines() if path.suffix == ".jsonl" else [text])]


def commit_of(entry: Fields) -> str:
    return f"`{Path(entry['results']).stem.rpartition('-')[2]}`" if "results" in entry else ""


def field(run: Fields, path: str) -> Any:
    """Follows a path such as `against.floor.p99_ms` or `by_load.0.put_share`. None if the run lacks it."""
    value: Any = run
    for name in path.split("."):
        value = value[int(name)] if isinstance(value, list) else value.get(name)
        if value is None:
            break
    return value


def figure(run: Fields, formula: str) -> float | None:
    """A formula is a path, or `PATH / PATH`."""
    values = [field(run, path) for path in formula.split(" / ")]
    if None in values:
        return None
    return float(values[0] if len(values) == 1 else values[0] / values[1])


def meets(value: float, target: str) -> bool:
    sign, bound = target.split()
    return bool(COMPARISONS[sign](value, float(bound.replace(",", ""))))


def shown(value: float | None, target: str = "") -> str:
    """Three digits, or more where rounding would carry the value across its target."""
    if value is None:
        return "no result"
    digits = max(3, len(str(int(value))))
    while target and meets(float(f"{value:.{digits}g}"), target) != meets(value, target):
        digits += 1
    return f"{float(f'{value:.{digits}g}'):,.10f}".rstrip("0").rstrip(".")


def verdict(values: list[float | None], target: str, command: str) -> str:
    if not values:
        return "**not measured**"
    if any(value is not None and not meets(value, target) for value in values):
        return "**missed**"
    if None in values:
        return "**not shown**"
    length = "short " if SHORTENED.search(command) else ""
    if len(values) >= ENOUGH_RUNS and not length:
        return "met"
    return f"met in {len(values)} {length}run{'s' * (len(values) > 1)}"


def target_rows(root: Path, entries: list[Fields]) -> Iterator[list[str]]:
    yield ["Command", "Commit", "Figure", "Target", "Each run", "Verdict"]
    for entry in entries:
        runs = read_runs(root, entry)
        heading = [entry["name"], commit_of(entry)]
        for label, formula, target in entry["figures"]:
            values = [figure(run, formula) for run in runs]
            each = "; ".join(shown(value, target) for value in values)
            outcome = target and verdict(values, target, entry["name"])
            yield [*heading, label, target.removeprefix("= "), each, outcome]
            heading = ["", ""]


def compared(root: Path, row: Fields, formula: str) -> list[float | None]:
    """A figure of each of a row's runs: Rangewell's, or that of the system that the row names."""
    prefix = f"against.{row['system']}." if "system" in row else ""
    formula = " / ".join(prefix + path for path in formula.split(" / "))
    return [figure(run, formula) for run in read_runs(root, row)]


def comparison_rows(root: Path, table: Fields) -> Iterator[list[str]]:
    yield [table["title"], "Commit", *table["columns"]]
    for row in table["rows"]:
        cells = ("; ".join(map(shown, compared(root, row, formula))) for formula in table["columns"].values())
        yield [row["name"], commit_of(row), *cells]


def markdown(root: Path, table: Fields) -> str:
    header, *rows = (
        target_rows(root, table["targets"]) if "targets" in table else comparison_rows(root, table)
    )
    return "".join(f"| {' | '.join(row)} |\n" for row in [header, ["---"] * len(header), *rows])


def documents(root: Path) -> dict[Path, str]:
    """Each document, with its tables up to date."""
    layout = read_layout(root)
    place = re.compile(r"(<!-- table (\S+) -->\n).*?(<!-- end -->)", re.DOTALL)

    def fill(found: re.Match[str]) -> str:
        return f"{found[1]}\n{markdown(root, layout['tables'][found[2]])}\n{found[3]}"

    return {root / name: place.sub(fill, (root / name).read_text("utf-8")) for name in layout["documents"]}


if __name__ == "__main__":
    for document, contents in documents(ROOT).items():
        document.write_text(contents, "utf-8")
