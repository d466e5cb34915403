"""`rangewell-bench chat` on a small trace that is made here."""

import json
import subprocess

import pytest

from local_pool import BUILD

CHATS, TURNS, FIRST_BLOCKS, BLOCKS_PER_TURN = 30, 6, 25, 3


@pytest.mark.parametrize(("routed", "disk"), [(False, False), (True, False), (True, True)])
def test_later_turns_hit_and_every_answer_is_checked(tmp_path, routed, disk):
    trace = tmp_path / "trace.jsonl"
    requests = [
        {
            "timestamp": 1000 * (chat + 3 * turn),
            "hash_ids": [1000 * chat + block for block in range(FIRST_BLOCKS + BLOCKS_PER_TURN * turn)],
        }
        for chat in range(CHATS)
        for turn in range(TURNS)
    ]
    trace.write_text("".join(json.dumps(request) + "\n" for request in requests))
    command = [BUILD / "bin" / "rangewell-bench", "chat", "--trace", trace, "--json", "--late-ms", "5000"]
    command += ["--hosts", "4", "--link-mbit", "0", "--node-bytes", "4MB", "--memory-share", "0.6"]
    command += ["--seconds", "5", *(["--routed", "--no-faults"] if routed else [])]
    command += ["--disk", "10"] if disk else []
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    report = json.loads(result.stdout.splitlines()[-1])
    assert report["reads"] == CHATS * TURNS
    assert (report["wrong"], report["violations"]) == (0, [])
    if disk:
        assert 0 < report["hit_vs_unbounded"] <= 1 and list(report["at_writes_per_day"]) == ["1", "3"]
        return
    assert 0 < report["byte_hit_rate"] <= 1 - 40 / 195  # What is left is seen for the first time.
    assert 0 < report["memory_use"] <= 1
    assert report["objects_per_hit"] > 1
    assert len(report["faults"]) == (0 if routed else 4)
