"""The closed-loop scenarios, shrunk: they run, and count what was moved. No speed is asserted."""

import json
import subprocess

import pytest

from local_pool import BUILD

SMALL = ["--scale", "0.02", "--seconds", "0.3", "--rounds", "1", "--node-threads", "1", "--json"]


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
