"""The closed-loop scenarios, shrunk: they run, and count what was moved. No speed is asserted."""

import json
import subprocess
from typing import Any

import pytest

from local_pool import BUILD

SMALL = ["--scale", "0.02", "--seconds", "0.3", "--rounds", "1", "--node-threads", "1", "--json"]
NAMESPACES = subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode == 0


@pytest.mark.parametrize("other", ["floor", "whole"])
def test_storm_checks_every_system(other: str) -> None:
    command = [BUILD / "bin" / "rangewell-bench", "storm", "--against", other, *SMALL]
    report = json.loads(subprocess.check_output(command).splitlines()[-1])
    for fields in report, report["against"][other]:
        assert fields["hits"] == fields["reads"] > 0
        assert fields["wrong"] == 0
        assert fields["wire_ratio"] >= 1
    if other == "whole":
        assert report["against"][other]["wire_ratio"] > 3.3


def run(*arguments: str) -> dict[str, Any]:
    output = subprocess.check_output([BUILD / "bin" / "rangewell-bench", *arguments, "--json"])
    return dict(json.loads(output.splitlines()[-1]))


def test_cold_moves_two_copies_of_what_it_reads_once() -> None:
    report = run("cold", "--against", "floor", "--readers", "1", "--seconds", "0.2", "--rounds", "1")
    for fields in report, report["against"]["floor"]:
        assert fields["hits"] == fields["reads"] > 0
        assert fields["wire_ratio"] >= 1


def test_disk_reads_from_the_disk_beside_fio() -> None:
    report = run("disk", "--scale", "0.001", "--layer", "64KiB", "--seconds", "0.3", "--rounds", "1")
    assert report["hits"] > 0 and report["wrong"] == 0
    assert report["disk_over_fio"] > 0 and report["memory_p99_ratio"] > 0


def test_local_checks_both_sides() -> None:
    report = run("local", "--scale", "0.02", "--seconds", "0.2", "--rounds", "1")
    for fields in report, report["against"]["sockets"]:
        assert fields["hits"] == fields["reads"] > 0
        assert fields["wrong"] == 0
        assert fields["put_gb_per_s"] > 0


@pytest.mark.skipif(not NAMESPACES, reason="hosts need network namespaces, which need root")
def test_slice_gives_the_floor_the_same_schedule() -> None:
    report = run("slice", "--against", "floor", "--scale", "0.005", "--seconds", "1", "--processes", "1")
    floor = report["against"]["floor"]
    assert (report["reads"], report["puts"]) == (floor["reads"], floor["puts"])
    for fields in report, floor:
        assert fields["hits"] > 0
        assert fields["wrong"] == 0
