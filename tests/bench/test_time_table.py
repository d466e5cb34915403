"""Where the time goes: the phases of reads and of a run, and the script that shows them."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from bench.test_replay import BENCH, PATIENT, finish, header, load, put, start, write
from local_pool import ROOT

PAUSE = 2


def paused_nodes(path: Path) -> Path:
    """One client reads before and after all nodes are paused, and another during the pause."""
    read = {"op": "read", "key": "k", "deadline_ms": 30_000}
    faults = [
        {"t": t, "op": "fault", "action": action, "target": f"node:{node}"}
        for t, action in ((2, "pause"), (2.5 + PAUSE, "resume"))
        for node in range(3)
    ]
    reads = [read | {"t": t, "client": client} for t, client in ((0, 0), (0.5, 1), (2.5, 1), (8, 0))]
    return write(path, [header(), put("k", 20_000), *sorted(reads + faults, key=lambda line: line["t"])])


def test_a_reads_phases_add_up_to_its_wait_and_show_who_was_held_up(tmp_path: Path) -> None:
    record = tmp_path / "record"
    report = finish(start("run", paused_nodes(tmp_path / "work"), "--phases", "--record", record, *PATIENT))
    names = [row["phase"] for row in report["read_phases"]]
    reads = [line for line in load(record) if line.get("op") == "read"]
    for read in reads:
        assert sum(read["phases_us"]) / 1e6 == pytest.approx(read["end"] - read["t"], abs=0.1)
    first = dict(zip(names, reads[0]["phases_us"], strict=True))
    assert all(first[phase] > 0 for phase in ("admission", "thread", "lookup", "sending", "checking"))
    held = dict(zip(names, reads[2]["phases_us"], strict=True))
    assert held["node"] + held["connecting"] + held["turn"] + held["lookup"] > PAUSE / 2 * 1e6

    phases = {row["phase"]: row for row in report["run_phases"]}
    assert 0 < phases["nodes launched"]["last_s"] < phases["nodes up"]["last_s"]
    assert phases["reads well after the fault at 2 s"]["last_s"] == 1
    assert phases["reads well after the fault at 2 s"]["last"] == 1
    assert sum(row["received"].get("lookup", [0])[0] for row in report["control_by_second"]) > 0

    again = finish(start("check", record, *PATIENT))
    assert again["run_phases"] == report["run_phases"]
    for saved, row in zip(again["read_phases"], report["read_phases"], strict=True):
        assert saved["slowest_ms"] == pytest.approx(row["slowest_ms"], rel=0.01, abs=0.01)


@pytest.mark.skipif(BENCH.parents[1] != ROOT / "build", reason="the script runs the optimised build")
def test_the_script_shows_each_roles_time(tmp_path: Path) -> None:
    options = ["--keep", tmp_path, "--every", "0.5", "--profile", "0"]
    command = [ROOT / "bench/machines/time_table.py", "run", *options, "run", paused_nodes(tmp_path / "work")]
    text = subprocess.check_output([sys.executable, *map(str, [*command, *PATIENT])], text=True)
    roles = text[text.index("| role |") :].split("\n\n")[0].splitlines()[2:]
    cores = {cells[1].strip(): float(cells[2]) for cells in (line.split("|") for line in roles)}
    assert all(cores[role] > 0 for role in ("client", "node", "meta", "generator"))
    assert json.loads((tmp_path / "report.json").read_text())["reads"] == 4


def test_the_fill_is_timed_without_the_calls_of_a_lost_share(tmp_path: Path) -> None:
    puts = [put(f"k{i}", 20_000, client=i % 3) for i in range(9)]
    work = write(tmp_path / "work", [header(), *puts, {"t": 0, "op": "read", "key": "k0"}])
    finish(start("run", work, "--phases", "--record", tmp_path / "record", *PATIENT))
    kept = [line for line in load(tmp_path / "record") if line.get("key") not in ("k1", "k4", "k7")]
    made = [line for line in kept if line.get("op") == "put"]
    report = finish(start("check", write(tmp_path / "kept", kept), "--some-lost", *PATIENT))
    (fill,) = (row for row in report["run_phases"] if row["phase"] == "fill")
    took = max(line["end"] for line in made) - min(line["start"] for line in made)
    assert fill["last_s"] == pytest.approx(took, rel=0.01)
