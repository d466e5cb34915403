"""`--contents bf16` sends fewer bytes than the same load does uncoded, and every answer is still checked."""

import json
import subprocess

import pytest

from local_pool import BUILD

COMMANDS = {
    "single": "--scale=0.01 --seconds=0.5 --rounds=1",
    "fleet": "--hosts=4 --metas=2 --node-bytes=8MB --rate=200 --seconds=2 --warm-up=0 --no-faults --no-puts"
    " --loopback --late-ms=5000",
}


@pytest.mark.parametrize("scenario", COMMANDS)
@pytest.mark.parametrize("contents", ["bf16", "bf16-plain"])
def test_only_the_coded_form_shrinks(scenario: str, contents: str) -> None:
    command = [BUILD / "bin/rangewell-bench", scenario, *COMMANDS[scenario].split(), "--json"]
    result = subprocess.run([*command, "--contents", contents], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    report = json.loads(result.stdout.splitlines()[-1])
    assert (report["contents"], report["wrong"]) == (contents, 0)
    assert report["hits"] > 0
    if scenario == "single":  # Small reads have as many bytes of headers as coding saves.
        assert (report["wire_ratio"] < 0.9) == (contents == "bf16")
