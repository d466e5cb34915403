"""rangewell-bench on real processes: workload files, capped links, shares, chaos, and the checker."""

import json
import os
import signal
import socket
import subprocess
import time
from pathlib import Path

import pytest

from local_pool import BUILD

BENCH = BUILD / "bin" / "rangewell-bench"
# A test machine may stall any process, so here only a call that hangs counts as late.
PATIENT = ("--late-ms", 5000)
IDLE_FIELDS = ["alone_read_ratio", "alone_put_ratio", "first_read_ratio", "light_reads"]

NAMESPACES = subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode == 0
needs_namespaces = pytest.mark.skipif(
    not NAMESPACES, reason="capped links and cuts need network namespaces, which need root"
)


def start(*arguments: object) -> subprocess.Popen[str]:
    command = [str(BENCH), *map(str, arguments), "--json"]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def finish(process: subprocess.Popen[str], status: int = 0) -> dict:
    out, errors = process.communicate()
    assert out, errors
    report = json.loads(out.splitlines()[-1])
    assert process.returncode == status, report.get("violations")
    return report


def write(path: Path, lines: list[dict]) -> Path:
    path.write_text("".join(json.dumps(line) + "\n" for line in lines))
    return path


def load(path: Path) -> list[dict]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def header(**fields: object) -> dict:
    return {
        "name": "test",
        "nodes": 3,
        "node_bytes": 64 << 20,
        "replicas": 2,
        "clients": 3,
        "etcds": 0,
    } | fields


def put(key: str, size: int, **fields: object) -> dict:
    return {"op": "put", "key": key, "size": size} | fields


def read(key: str, ranges: list[list[int]], **fields: object) -> dict:
    return {"op": "read", "key": key, "ranges": ranges, "deadline_ms": 30_000} | fields


def fault(t: float, action: str, target: str, **fields: object) -> dict:
    return {"t": t, "op": "fault", "action": action, "target": target} | fields


def test_a_file_is_replayed_and_a_doctored_record_of_it_is_refused(tmp_path):
    ranges = [[90_000, 7], [0, 0], [13, 100, 1024, 80], [50, 5000]]
    workload = [
        header(),
        put("rewritten", 100_000),
        {"op": "remove", "key": "rewritten", "client": 1},
        put("rewritten", 200_000, client=2),
        put("empty", 0),
        *(read("rewritten", ranges, t=i / 100, client=i % 3) for i in range(100)),
        read("empty", [], t=1),
        read("never stored", [[0, 10]], t=1),
        read("rewritten", [[199_999, 2]], t=1),
        fault(0.5, "kill", "node:0"),
    ]
    record = tmp_path / "record.jsonl"
    report = finish(start("run", write(tmp_path / "workload.jsonl", workload), "--record", record, *PATIENT))
    counts = {field: report[field] for field in ("reads", "hits", "misses", "failures", "wrong", "late")}
    assert counts == {"reads": 103, "hits": 101, "misses": 1, "failures": 1, "wrong": 0, "late": 0}
    assert finish(start("check", record, *PATIENT))["hits"] == 101

    for change, promise in [
        ({"source": 0}, "not_retired"),
        ({"source": 3}, "right_bytes"),
        ({"code": "miss"}, "kept"),
        ({"end": 100}, "on_time"),
    ]:
        lines = load(record)
        next(line for line in lines if line.get("verdict") == "hit").update(change)
        report = finish(start("check", write(tmp_path / "doctored.jsonl", lines), *PATIENT), status=1)
        assert [row["promise"] for row in report["promises"] if row["broken"]] == [promise]


def test_a_read_of_several_objects_is_one_call_and_each_object_is_checked(tmp_path):
    def several(*keys: str, **fields: object) -> dict:
        objects = [{"key": key, "ranges": [[100 * i, 50, 1000, 8]]} for i, key in enumerate(keys)]
        return {"op": "read", "objects": objects, "deadline_ms": 30_000} | fields

    workload = [header(), put("a", 10_000), put("b", 20_000, client=1), several("a", "b", "a", client=2)]
    workload += [several("b", "a", t=0, client=1), several("a", "never stored", "b", t=0)]
    record = tmp_path / "record.jsonl"
    report = finish(start("run", write(tmp_path / "workload.jsonl", workload), "--record", record, *PATIENT))
    for checked in (report, finish(start("check", record, *PATIENT))):
        assert [checked[field] for field in ("reads", "hits", "misses", "broken_promises")] == [2, 1, 1, {}]
        assert checked["byte_hit_rate"] == 2 / 5
        assert checked["set_up_failures"] == 0

    for doctor, promise in [
        (lambda line: line["objects"][1].update(source=1), "right_bytes"),
        (lambda line: line.update(code="miss"), "kept"),
    ]:
        lines = load(record)
        doctor(next(line for line in lines if line.get("verdict") == "hit" and "t" in line))
        report = finish(start("check", write(tmp_path / "doctored.jsonl", lines), *PATIENT), status=1)
        assert {row["promise"]: row["broken"] for row in report["promises"] if row["broken"]} == {promise: 1}


def test_on_a_pool_that_evicts_each_miss_is_held_against_the_nodes_logs(tmp_path):
    keys = [f"k{i}" for i in range(60)]
    workload = [header(node_bytes=4 << 20)]
    # In the set-up, so that every put is acknowledged before its read. Otherwise a miss needs no eviction.
    workload += [put(key, 400_000, client=i % 3) for i, key in enumerate(keys)]
    workload += [read(key, [[0, 100]], t=0) for key in keys]
    record = tmp_path / "record.jsonl"
    options = ("--record", record, "--logs", tmp_path, *PATIENT)
    report = finish(start("run", write(tmp_path / "workload.jsonl", workload), *options))
    assert report["replica_logs"]
    assert report["set_up_failures"] == 0
    assert report["misses"] > 0

    lines = load(record)
    missed = next(line["key"] for line in lines if line.get("verdict") == "miss")
    ends = [line for line in lines if line.get("key") == missed and line.get("event") in ("shed", "evicted")]
    lost = [line for line in lines if line is not ends[0]]
    shed_twice = [line | {"event": "shed"} if line in ends else line for line in lines]
    for doctored, complaint in [(lost, "missed an object"), (shed_twice, "shed the last replica")]:
        report = finish(start("check", write(tmp_path / "doctored.jsonl", doctored), *PATIENT), status=1)
        assert [complaint in violation for violation in report["violations"]] == [True]

    # The same logs, as they would be had the wall clock stepped just after each one's first line.
    logs = [tmp_path / f"node-{node}.replicas" for node in range(3)]
    for log in logs:
        first, *rest = load(log)
        write(log, [first, *(line | {"time": line["time"] + 30} for line in rest)])
    assert finish(start("check", record, "--replica-logs", *logs, *PATIENT))["broken_promises"] == {}


def test_a_run_that_breaks_a_promise_names_its_kind_and_keeps_its_record(tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    workload = write(tmp_path / "workload.jsonl", [header(), put("k", 100), read("k", [[0, 100]], t=0)])
    assert "record" not in finish(start("run", workload, *PATIENT))

    impossible = "--late-ms=-100000"
    run = start("run", workload, impossible)
    out, errors = run.communicate()
    assert run.returncode == 1
    report = json.loads(out)
    assert report["broken_promises"] == {"on_time": 2}
    assert "on_time" in errors
    assert report["record"] in errors
    assert finish(start("check", report["record"], impossible), status=1)["broken_promises"] == {"on_time": 2}


@pytest.mark.parametrize(
    ("line", "complaint"),
    [
        ({"op": "read", "objects": []}, "one or more"),
        (read("k", [[1, 2, 3]]), "a range is"),
        (put("k", -1), "size must be"),
        (fault(1, "kill", "node:3"), "from 0 to 2"),
        (fault(1, "throttle", "node:0"), 'needs "mbit"'),
        (fault(1, "lose", "node:0", percent=101), "at most 100"),
        (fault(1, "shake", "node:0"), "not one of kill"),
    ],
)
def test_a_bad_line_is_named(tmp_path, line, complaint):
    process = start("run", write(tmp_path / "workload.jsonl", [header(), line]))
    errors = process.communicate()[1]
    assert process.returncode == 2
    assert "line 2" in errors
    assert complaint in errors


@needs_namespaces
def test_a_capped_link_is_no_faster_than_its_cap(tmp_path):
    # Of three hosts, one has no replica and must fetch 16 Mbit.
    reads = [read("k", [[0, 2_000_000]], t=0, client=client) for client in range(3)]
    workload = write(tmp_path / "workload.jsonl", [header(link_mbit=20), put("k", 2_000_000), *reads])
    report = finish(start("run", workload, *PATIENT))
    assert report["hits"] == 3
    assert report["p99_ms"] >= 800
    assert report["wire_ratio"] >= 1


@needs_namespaces
def test_a_cut_hits_the_node_and_spares_the_clients_on_its_host(tmp_path):
    # Each object has one replica, and all are read from node 0's host.
    keys = [f"k{i}" for i in range(60)]
    workload = [header(replicas=1)]
    for i, key in enumerate(keys):
        workload += [put(key, 1000, client=i % 3), {"op": "stat", "key": key}]
        workload += [read(key, [[0, 1000]], t=2, deadline_ms=5000), read(key, [[0, 1000]], t=16)]
    workload += [fault(0, "cut", "node:0"), fault(8, "heal", "node:0")]
    record = tmp_path / "record.jsonl"
    finish(start("run", write(tmp_path / "workload.jsonl", workload), "--record", record, *PATIENT))

    lines = load(record)
    on_node_0 = {line["key"] for line in lines if line.get("holders") == [0]}
    assert on_node_0
    assert {
        line["key"] for line in lines if line.get("verdict", "hit") != "hit" and line["t"] == 2
    } == on_node_0
    assert all(line["verdict"] == "hit" for line in lines if line.get("t") == 16)


def replay(tmp_path: Path, workload: list[dict]) -> list[dict]:
    """Returns the lines of the record, once the checker has passed it."""
    record = tmp_path / "record.jsonl"
    finish(start("run", write(tmp_path / "workload.jsonl", workload), "--record", record, *PATIENT))
    finish(start("check", record, *PATIENT))
    return load(record)


@needs_namespaces
def test_a_read_from_another_zone_takes_at_least_the_round_trip(tmp_path):
    workload = [header(nodes=2, replicas=1, clients=2, zones=2, zone_rtt_ms=80, jitter=0.2)]
    workload += [put("k", 300_000), {"op": "stat", "key": "k"}]
    workload += [read("k", [[0, 300_000]], client=client) for client in range(2)]
    workload += [read("k", [[0, 100]], t=i / 5, client=i % 2) for i in range(6)]
    lines = replay(tmp_path, workload)

    assert lines[0]["zone_rtt_ms"] == 80
    [holder] = next(line["holders"] for line in lines if "holders" in line)
    far = [line for line in lines if "t" in line and line["client"] != holder]
    assert [line["verdict"] for line in far] == ["hit"] * 3
    assert min(line["end"] - line["start"] for line in far) >= 0.080


@needs_namespaces
def test_zones_can_be_failure_domains(tmp_path):
    workload = [header(nodes=4, zones=2, failure_domain="zone")]
    for i in range(30):
        workload += [put(f"k{i}", 1000, client=i % 3), {"op": "stat", "key": f"k{i}"}]
    placements = [line["holders"] for line in replay(tmp_path, workload) if "holders" in line]
    assert [sorted(node % 2 for node in holders) for holders in placements] == [[0, 1]] * 30


@needs_namespaces
@pytest.mark.parametrize(
    "sickness",
    [
        {"action": "throttle", "mbit": 0.1},
        {"action": "lose", "percent": 100},
        {"action": "starve", "cores": 1e-9},
    ],
    ids=lambda sickness: sickness["action"],
)
def test_a_sick_node_fails_reads_until_it_is_healed(tmp_path, sickness):
    # Each object has one replica, and is read from host 1.
    workload = [header(nodes=2, replicas=1, clients=2)]
    for i in range(8):
        workload += [put(f"k{i}", 8_000_000, client=i % 2), {"op": "stat", "key": f"k{i}"}]
        workload += [read(f"k{i}", [[0, 8_000_000]], t=0.5, client=1, deadline_ms=300)]
        workload += [read(f"k{i}", [[0, 8_000_000]], t=3, client=1)]
    workload += [{"op": "fault", "target": "node:0"} | sickness, fault(1.5, "heal", "node:0")]
    lines = replay(tmp_path, workload)

    assert any(sickness.items() <= line.items() for line in lines)
    on_node_0 = {line["key"] for line in lines if line.get("holders") == [0]}
    assert "failure" in {
        line["verdict"] for line in lines if line.get("t") == 0.5 and line["key"] in on_node_0
    }
    assert {line["verdict"] for line in lines if line.get("t") == 3} == {"hit"}


@needs_namespaces
@pytest.mark.parametrize(
    ("scenario", "fields"),
    [
        ("zones", ["idle_read_ratio", "idle_put_ratio", "cross_zone_ratio", "placements_seen", *IDLE_FIELDS]),
        ("limp", ["affected_p99_ratio", "put_p99_ratio"]),
        ("starved", ["cores_before", "cores_confined", "goodput_share_before", "local_share"]),
    ],
)
def test_a_shrunken_scenario_reports_its_fields(scenario, fields):
    links = ("--link-mbit", 1000) if scenario == "zones" else ()
    shrunken = ("--scale", 0.01, "--seconds", 6, "--warm-up", 1, "--node-bytes", "100MB", *links)
    report = finish(start(scenario, *shrunken, *PATIENT))
    assert report["wrong"] == 0
    assert all(report[field] > 0 for field in fields), report


@pytest.mark.parametrize(("scenario", "kills"), [("outage", 5), ("wide", 3)])
def test_reads_of_objects_that_outlive_the_kills_are_counted_apart(scenario: str, kills: int) -> None:
    shrunken = ("--scale", 0.01, "--hosts", 9, "--node-bytes", "8MB", "--link-mbit", 0, "--rate", 100)
    report = finish(start(scenario, *shrunken, "--seconds", 3, "--warm-up", 0.5, *PATIENT))
    assert report["broken_promises"] == {}
    assert [fault["action"] for fault in report["faults"]].count("kill") == kills
    assert 0 < report["survivor_reads"] - report["survivor_failures"] <= report["hits"]
    assert report["cores_before_faults"]["meta"] > 0
    assert ("put_resume_s" if scenario == "outage" else "cores_per_meta") in report


@needs_namespaces
def test_a_rack_takes_a_quarter_of_the_nodes_with_a_meta_server_and_an_etcd_member() -> None:
    shrunken = ("--scale", 0.01, "--hosts", 8, "--node-bytes", "8MB", "--link-mbit", 0, "--rate", 100)
    report = finish(start("rack", *shrunken, "--seconds", 6, "--warm-up", 0.5, *PATIENT))
    assert report["broken_promises"] == {}
    killed = sorted(fault["target"] for fault in report["faults"] if fault["action"] == "kill")
    assert killed == ["etcd:0", "meta:0", "node:0", "node:4"]
    assert 0 < report["survivor_reads"] - report["survivor_failures"] <= report["hits"]
    assert report["survivor_worst_second_p99_ms"] > 0


def test_tight_keeps_its_meta_servers_and_has_few_cores() -> None:
    shrunken = ("--scale", 0.1, "--hosts", 4, "--metas", 3, "--rate", 100)
    report = finish(start("tight", *shrunken, "--seconds", 3, "--warm-up", 0.5, *PATIENT))
    assert report["broken_promises"] == {}
    assert (report["cores"], report["metas"]) == (1, 3)
    answered = (report["hits"] + report["misses"]) / report["reads"]
    assert report["goodput_share"] == pytest.approx(answered, abs=0.001)
    assert 0 < report["survivor_reads"] - report["survivor_failures"] <= report["hits"]


@needs_namespaces
def test_the_survivors_of_heal_leave_out_the_clients_that_were_cut_off(tmp_path: Path) -> None:
    record = tmp_path / "record.jsonl"
    shrunken = ("--scale", 0.01, "--hosts", 5, "--node-bytes", "8MB", "--seconds", 6, "--warm-up", 0)
    report = finish(start("heal", *shrunken, "--record", record, *PATIENT))
    assert report["broken_promises"] == {}
    assert [fault["action"] for fault in report["faults"]] == ["lose", "heal", "kill", "restart"]
    reads = [line for line in load(record) if line.get("op") == "read"]
    assert any(line["verdict"] == "failure" for line in reads if line["client"] == 0)
    assert 0 < report["survivor_reads"] <= sum(line["client"] != 0 for line in reads)


def test_many_reads_each_object_once_from_another_client(tmp_path: Path) -> None:
    record = tmp_path / "record.jsonl"
    shrunken = ("--scale", 0.001, "--rate", 100, "--seconds", 3, "--warm-up", 0)
    report = finish(start("many", *shrunken, "--record", record, *PATIENT))
    assert report["broken_promises"] == {}
    assert all(report[field] > 0 for field in ("hits", "max_puts_per_s", "objects_held", "bytes_per_object"))
    writers = {line["key"]: line["client"] for line in load(record) if line.get("op") == "put"}
    readers = {line["key"]: line["client"] for line in load(record) if line.get("op") == "read"}
    assert len(readers) == report["reads"] == report["puts"]
    assert all(client != writers[key] for key, client in readers.items())


def test_a_large_read_of_mixed_can_be_a_chain_of_objects(tmp_path):
    record = tmp_path / "record.jsonl"
    shrunken = ("--hosts", 4, "--link-mbit", 0, "--seconds", 2, "--warm-up", 0, "--node-bytes", "400MB")
    report = finish(start("mixed", "--chains", *shrunken, "--record", record, *PATIENT))
    assert report["wrong"] == 0
    reads = [line for line in load(record) if line.get("op") == "read"]
    assert {len(line.get("objects", [line])) for line in reads} == {1, 100}
    assert "hit" in {line["verdict"] for line in reads if "objects" in line}


def test_fresh_reads_each_new_object_once_and_misses_none_that_was_acknowledged():
    shrunken = ("--hosts", 4, "--link-mbit", 0, "--seconds", 2, "--warm-up", 0, "--node-bytes", "32MB")
    report = finish(start("fresh", *shrunken, *PATIENT))
    assert report["wrong"] == report["missed_after_put"] == 0
    assert 0 < report["fresh_reads"] <= report["puts"]


def test_a_run_during_which_everything_stopped_warns_of_a_stall():
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    command = [BENCH, "tcp-server", "127.0.0.1", "--tcp-port", str(port), "--seconds", "3", "--json"]
    process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True, start_new_session=True)
    while process.poll() is None:
        os.killpg(process.pid, signal.SIGSTOP)
        time.sleep(0.2)
        os.killpg(process.pid, signal.SIGCONT)
        time.sleep(0.2)
    assert "the machine stalled" in finish(process)["warnings"][0]


def test_an_idle_pool_is_timed_beside_bare_tcp(start_pool):
    pool = start_pool()
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    server = start("tcp-server", "127.0.0.1", "--tcp-port", port)
    try:
        sizes = ("--put-bytes", "2MB", "--read-bytes", "600KB", "--puts", 2)
        report = finish(start("idle", "--pool", pool.address, "--tcp-port", port, *sizes))
    finally:
        server.terminate()
        server.communicate()
    for beside_reader in (False, True):
        assert sum(row["objects"] for row in report["idle"] if row["light_reader"] == beside_reader) == 2
    assert report["idle_failures"] == report["light_failures"] == report["idle_wrong"] == 0
    assert all(report[field] > 0 for field in ["idle_read_ratio", *IDLE_FIELDS]), report


def test_two_generators_load_a_running_pool_and_their_records_merge(start_pool, tmp_path):
    pool = start_pool()
    workload = [header(clients=2), put("a", 50_000, client=0), put("b", 50_000, client=1)]
    workload += [read(key, [[5, 40_000]], t=0.1, client=client) for key in "ab" for client in range(2)]
    file = write(tmp_path / "workload.jsonl", workload)
    common = ["run", file, "--pool", pool.address, "--start-at", int(time.time()) + 12, "--set-up-seconds", 7]
    records = [tmp_path / f"share-{i}.jsonl" for i in range(2)]
    for process in [start(*common, "--share", f"{i}/2", "--record", records[i]) for i in range(2)]:
        finish(process)

    assert finish(start("merge", *records, *PATIENT))["hits"] == 4
    for i, record in enumerate(records):
        first, *rest = load(record)
        first["usage"]["warnings"] = [f"machine {i} stalled"]
        write(record, [first, *rest])
    warnings = finish(start("merge", *records, *PATIENT))["warnings"]
    assert warnings[:2] == ["machine 0 stalled", "machine 1 stalled"]
    assert "missing" in start("merge", records[0]).communicate()[1]
    assert finish(start("merge", records[0], "--some-lost", *PATIENT))["hits"] == 2


def test_chaos_keeps_every_promise(tmp_path):
    """One round, on a full pool. Without namespaces, links are not capped and nothing is cut off."""
    record = tmp_path / "record.jsonl"
    links = ("--link-mbit", 100 if NAMESPACES else 0)
    options = ("--seconds", 45, "--scale", 0.5, "--record", record, "--logs", tmp_path / "logs")
    report = finish(start("chaos", *links, *options, *PATIENT))
    assert all(row["cases"] > 0 for row in report["promises"])
    assert {"kill", "restart", "pause", "restore", "replace"} <= {row["action"] for row in report["faults"]}
    assert finish(start("check", record, *PATIENT))["promises"] == report["promises"]
