"""The script that writes the documents' tables from the benchmarks' results. It needs no pool."""

import json
import runpy
from pathlib import Path
from typing import Any

import pytest

ROOT = Path(__file__).resolve().parents[2]
documents = runpy.run_path(str(ROOT / "bench/figures/tables.py"))["documents"]


def last_row(root: Path, table: dict[str, Any], runs: list[dict[str, Any]]) -> list[str]:
    """Fills a page that has an outdated table, and returns the cells of the new one's last row."""
    files = {
        "bench/figures/figures.yaml": json.dumps({"documents": ["page.md"], "tables": {"waits": table}}),
        "bench/results/slice-tls-abc1234.jsonl": "".join(json.dumps(run) + "\n" for run in runs),
        "page.md": "Before\n<!-- table waits -->\n| outdated |\n<!-- end -->\nAfter\n",
    }
    for name, text in files.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_text(text)
    page = documents(root)[root / "page.md"]
    assert page.startswith("Before\n<!-- table waits -->\n") and page.endswith("\n<!-- end -->\nAfter\n")
    assert "outdated" not in page
    row = [line for line in page.splitlines() if line.startswith("|")][-1]
    return [cell.strip() for cell in row.split("|")[1:-1]]


@pytest.mark.parametrize(
    ("values", "target", "each", "verdict"),
    [
        ([15.04, 17, 16], "≤ 17", "15; 17; 16", "met"),
        ([15, 17, 16], "< 17", "15; 17; 16", "**missed**"),
        ([15, 17.004, 16], "≤ 17", "15; 17.004; 16", "**missed**"),
        ([123456, 99999.7], "≥ 100,000", "123,456; 99,999.7", "**missed**"),
        ([0.00001234], "< 0.0001", "0.0000123", "met in 1 run"),
        ([0, None, 0], "= 0", "0; no result; 0", "**not shown**"),
        ([None, 1], "= 0", "no result; 1", "**missed**"),
        ([], "≤ 17", "", "**not measured**"),
        ([20], "", "20", ""),
    ],
)
def test_a_target_is_met_only_if_every_run_meets_it(
    tmp_path: Path, values: list[float | None], target: str, each: str, verdict: str
) -> None:
    entry = {"name": "slice", "results": "slice-tls-abc1234.jsonl", "figures": [["p99", "p99_ms", target]]}
    runs = [{"error": "timed out"} if value is None else {"p99_ms": value} for value in values]
    assert last_row(tmp_path, {"targets": [entry]}, runs)[-2:] == [each, verdict]


def test_shortened_runs_do_not_claim_the_target(tmp_path: Path) -> None:
    figures = [["p99", "p99_ms", "≤ 17"]]
    entry = {"name": "slice --seconds 5", "results": "slice-tls-abc1234.jsonl", "figures": figures}
    assert last_row(tmp_path, {"targets": [entry]}, [{"p99_ms": 9}] * 3)[-1] == "met in 3 short runs"


def test_a_ratio_is_taken_within_each_run(tmp_path: Path) -> None:
    figures = [["p99", "p99_ms / against.floor.p99_ms", "≤ 0.5"]]
    entry = {"name": "slice", "results": "slice-tls-abc1234.jsonl", "figures": figures}
    runs = [{"p99_ms": ours, "against": {"floor": {"p99_ms": floor}}} for ours, floor in [(6, 10), (8, 40)]]
    row = last_row(tmp_path, {"targets": [entry]}, runs)
    assert row == ["slice", "`abc1234`", "p99", "≤ 0.5", "0.6; 0.2", "**missed**"]


def test_another_systems_row_never_has_rangewells_figures(tmp_path: Path) -> None:
    rows = [{"name": "Redis", "results": "slice-tls-abc1234.jsonl", "system": "redis"}]
    table = {"title": "slice", "columns": {"p99": "p99_ms"}, "rows": rows}
    runs = [{"p99_ms": 6, "against": {"redis": fields}} for fields in [{"p99_ms": 9}, {"not_run": "absent"}]]
    assert last_row(tmp_path, table, runs) == ["Redis", "`abc1234`", "9; no result"]


def test_the_documents_agree_with_the_results() -> None:
    for document, contents in documents(ROOT).items():
        assert document.read_text("utf-8") == contents, "run `make figures`"
