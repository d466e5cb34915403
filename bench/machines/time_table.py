#!/usr/bin/env python3
"""Prints where the time of an open-loop run went, as Markdown."""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
from collections import Counter
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

from processors import PROCESSOR_STATES, ROLES, USES

HERE = Path(__file__).resolve().parent
Json = dict[str, Any]
RESULT = ("reads", "failures", "wrong", "late", "p50_ms", "p99_ms", "put_p50_ms", "put_failures")


def show(columns: Sequence[str], rows: Iterable[Iterable[object]]) -> None:
    def cell(value: object) -> str:
        return f"{float(f'{value:.3g}'):g}" if isinstance(value, float) else str(value)

    for row in (columns, ["---"] * len(columns), *rows):
        print("|", " | ".join(map(cell, row)), "|")
    print()


def show_rows(rows: list[Json]) -> None:
    show(list(rows[0]), (row.values() for row in rows))


class Machine:
    """What watch.py saw during the measured part of a run."""

    def __init__(self, log: Path, report: Json) -> None:
        start, end = report["measured_from"], report["measured_from"] + report["seconds"]
        lines = [json.loads(line) for line in log.read_text().splitlines()]
        inside = [line for line in lines if start <= line.get("time", 0) <= end]
        if len(inside) < 2:
            sys.exit(f"{log} has under two lines from the run: watch more often, or run for longer")
        seconds = inside[-1]["time"] - inside[0]["time"]
        ticks = {state: inside[-1][state] - inside[0][state] for state in PROCESSOR_STATES}
        self.percent = {state: 100 * count / sum(ticks.values()) for state, count in ticks.items()}
        self.rates: Counter[tuple[str, int]] = Counter()  # Of each role's figures in Threads.take.
        for line in inside[1:]:
            for role, figures in line["threads"].items():
                self.rates.update({(role, i): figure / seconds for i, figure in enumerate(figures)})
        self.samples: Counter[str] = Counter()
        for second, counts in lines[-1].get("profile", {}).items():
            if start <= int(second) < end:
                self.samples.update(counts)


def show_roles(machines: list[Machine], reads_per_s: float) -> None:
    rates = sum((machine.rates for machine in machines), Counter[tuple[str, int]]())
    samples = sum((machine.samples for machine in machines), Counter[str]())
    uses = ["computing", *USES, "kernel"]
    rows = []
    for role in dict.fromkeys([*ROLES.values(), "other"]):
        running, waiting, turns = (rates[role, i] for i in range(3))
        counts = [samples[f"{role} {use}"] for use in uses]
        shares = [round(100 * count / sum(counts)) if sum(counts) else "" for count in counts]
        if turns:
            rows.append([role, running / 1e6, running / reads_per_s, waiting / turns / 1000, *shares])
    show(["role", "cores", "µs a read", "ms queued a turn", *(f"{use} %" for use in uses)], rows)


def show_steal(hosts: list[Machine], clients: list[Json]) -> None:
    rows = []
    for least, most in ((0, 2), (2, 5), (5, 10), (10, 20), (20, 100)):
        among = [row for row in clients if least <= hosts[row["client"] % len(hosts)].percent["steal"] < most]
        if among:
            waits = (statistics.median(row[field] for row in among) for field in ("p50_ms", "p99_ms"))
            rows.append([f"{least}-{most}", len(among), *waits, sum(row["failures"] for row in among)])
    show(["steal %", "clients", "median p50_ms", "median p99_ms", "failures"], rows)


def show_messages(seconds: list[Json]) -> None:
    rows = []
    for name, choose in (("median", statistics.median_low), ("most", max)):
        count = choose([row["messages"] for row in seconds])
        row = next(row for row in seconds if row["messages"] == count)
        kinds = sum(
            (Counter({k: n[0] for k, n in row[way].items()}) for way in ("sent", "received")), Counter[str]()
        )
        commonest = ", ".join(f"{kind} {number}" for kind, number in kinds.most_common(4))
        rows.append([f"{name}, second {row['second']}", count, row["bytes"] / 1e6, commonest])
    show(["meta servers' messages", "a second", "MB", "commonest"], rows)


def show_all(report: Json, host_logs: list[Path], server_logs: list[Path]) -> None:
    show([*RESULT, "warnings"], [[*(report[field] for field in RESULT), len(report["warnings"])]])
    for name in ("read_phases", "read_groups", "run_phases"):
        show_rows(report[name])
    hosts, servers = ([Machine(log, report) for log in logs] for logs in (host_logs, server_logs))
    show_roles(hosts + servers, report["reads_per_s"])
    states = ("user", "system", "softirq", "iowait", "steal", "idle")
    show(
        ["median machine", *(f"{state} %" for state in states)],
        (
            [name, *(round(statistics.median(m.percent[state] for m in group), 1) for state in states)]
            for name, group in (("host", hosts), ("server", servers))
            if group
        ),
    )
    if len(hosts) > 1:
        show_steal(hosts, report["by_client"])
    if report.get("control_by_second"):
        show_messages(report["control_by_second"])


def run(arguments: list[str], folder: Path, watching: list[str]) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    bench = HERE.parents[1] / "build/bin/rangewell-bench"
    with (folder / "watch.log").open("w") as log, (folder / "report.json").open("w") as report:
        watch = subprocess.Popen([sys.executable, HERE / "watch.py", *watching], stdout=log)
        try:
            subprocess.run([str(bench), *arguments, "--phases", "--json"], stdout=report)
        finally:
            watch.terminate()
            watch.wait()
    text = (folder / "report.json").read_text()
    if not text:
        sys.exit("the benchmark gave no report")
    show_all(json.loads(text), [folder / "watch.log"], [])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    here = commands.add_parser("run", help="run a scenario on this machine")
    here.add_argument("--keep", type=Path, help="a folder for the report and the watcher's log")
    here.add_argument("--every", default="5", help="as for watch.py")
    here.add_argument("--profile", default="49", help="as for watch.py; 0 for none")
    here.add_argument("arguments", nargs=argparse.REMAINDER, help="for rangewell-bench")
    merged = commands.add_parser("show", help="show a run that was made with --phases")
    merged.add_argument("report", type=Path, help="the benchmark's JSON")
    merged.add_argument("--hosts", type=Path, nargs="+", required=True, help="watch.py's logs, by share")
    merged.add_argument("--servers", type=Path, nargs="*", default=[], help="those of the other machines")
    args = parser.parse_args()

    if args.command == "show":
        show_all(json.loads(args.report.read_text()), args.hosts, args.servers)
    else:
        with tempfile.TemporaryDirectory() as scratch:
            run(
                args.arguments, args.keep or Path(scratch), ["--every", args.every, "--profile", args.profile]
            )


if __name__ == "__main__":
    main()
