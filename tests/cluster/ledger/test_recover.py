"""A ledger that cannot be trusted halts the pool, and `rangewell recover` brings it back."""

import contextlib
import json
import os
import pty
import re
import shlex
import shutil
import sqlite3
import subprocess
from pathlib import Path

import pytest

from cluster.ledger.mishaps import (
    BAD_INPUT,
    DONE,
    FAILURE,
    META,
    NODE,
    ONE_OF_EACH,
    StartPool,
    assert_no_puts,
    await_puts,
    set_option,
    volume,
    wipe,
)
from cluster.ledger_cells import sqlite_file
from cluster.proxy import Proxy
from cluster.workload import Objects, assert_readable, assert_readable_again, await_miss, fill, reading
from local_pool import (
    DEFAULTS,
    NATIVE_ENVIRONMENT,
    PATIENCE,
    PROGRAM,
    LocalPool,
    eventually,
    free_address,
    run_program,
)


def test_recover_changes_nothing_in_a_sound_pool(start_pool: StartPool) -> None:
    cluster = start_pool()
    with reading(cluster, fill(cluster)):
        result = run_program("recover", "--drop-unproved", *cluster.ledger_flags())
        assert result.returncode == DONE and b"is sound" in result.stdout, result


@pytest.mark.parametrize("access", [{}, {"secure": True, "tls": True}], ids=["open", "secure"])
def test_reads_go_on_in_a_halt_and_recover_keeps_objects_and_quotas(
    start_pool: StartPool, ledger: str, access: dict[str, bool]
) -> None:
    cluster = start_pool(ledger=ledger, **access)
    objects = fill(cluster)
    assert cluster.run("quota", "tenant", "8MiB").returncode == DONE
    with reading(cluster, objects):
        cluster.kill(*cluster.names("etcd"))
        wipe(cluster)
        cluster.restart(*cluster.names("etcd"))
        assert "rangewell recover" in cluster.await_halt()
        assert_no_puts(cluster)
    assert b": halted" in cluster.run("status").stdout
    assert cluster.get(META, "/readyz")[0] == 503 and cluster.get(META, "/healthz")[0] == 200
    assert "rangewell_meta_halted 1" in cluster.get(META, "/metrics")[1]

    result = cluster.recover()
    assert result.returncode == DONE and b"tenant" in result.stdout, result
    assert_readable(cluster, objects)
    await_puts(cluster)
    with cluster.connect() as pool:
        assert pool.status(PATIENCE)["pool_id"] == cluster.id
        assert pool.quota("tenant", timeout=PATIENCE) == 8 << 20
    assert b"is sound" in cluster.recover().stdout


def test_recover_says_at_once_if_the_ledger_is_lost_again(start_pool: StartPool) -> None:
    cluster = start_pool(**ONE_OF_EACH)
    objects = fill(cluster)
    wipe(cluster)
    cluster.await_halt()
    argv = [PROGRAM, "recover", "--yes", f"--timeout={10 * PATIENCE}", *cluster.ledger_flags()]
    with subprocess.Popen(argv, stderr=subprocess.PIPE, env=NATIVE_ENVIRONMENT) as first:
        try:
            eventually(lambda: "rangewell_meta_halted 0" in cluster.get(META, "/metrics")[1])
            wipe(cluster)
            assert b"the pool is halted" in first.communicate(timeout=PATIENCE)[1]
        finally:
            first.kill()
    assert cluster.recover("--keep-unproved").returncode == DONE
    assert_readable_again(cluster, objects)


def test_nothing_is_made_until_the_operator_agrees(start_pool: StartPool) -> None:
    cluster = start_pool(**ONE_OF_EACH)
    wipe(cluster)
    cluster.await_halt()
    result = run_program(
        "recover", *cluster.ledger_flags(), stdin=subprocess.DEVNULL
    )  # It finds cluster.json.
    assert result.returncode == BAD_INPUT and b"is halted" in result.stdout and b"--yes" in result.stderr, (
        result
    )
    assert not list(volume(cluster).iterdir())


def test_recover_with_a_mistyped_ledger_stops_no_read(start_pool: StartPool, tmp_path: Path) -> None:
    cluster = start_pool(**ONE_OF_EACH)
    objects = fill(cluster)
    wipe(cluster)
    cluster.await_halt()
    result = run_program(
        "recover", "--yes", f"--ledger=sqlite:{tmp_path}/typo.db", f"--pool={cluster.address}"
    )
    assert result.returncode == BAD_INPUT and b"no meta server reads this ledger" in result.stderr, result
    assert "has begun" not in cluster.await_halt()
    assert "leases have run out" not in cluster.await_recovery()
    assert_readable_again(cluster, objects)


def test_recover_does_not_call_a_pool_sound_whose_servers_have_another_ledger(
    start_pool: StartPool, tmp_path: Path
) -> None:
    cluster = start_pool(**ONE_OF_EACH)
    own = cluster.ledger_flags()
    cluster.kill(META)
    set_option(cluster, META, "--ledger", f"sqlite:{tmp_path}/typo.db")
    cluster.restart(META)
    cluster.await_halt()
    result = run_program("recover", "--yes", *own, f"--pool={cluster.address}")
    assert result.returncode != DONE and b"give them this ledger" in result.stderr, result


def test_servers_go_on_by_themselves_when_their_volume_comes(start_pool: StartPool, tmp_path: Path) -> None:
    cluster = start_pool()
    objects = fill(cluster)
    cluster.kill(*cluster.names("meta"))
    volume(cluster).rename(tmp_path / "unmounted")
    cluster.restart(*cluster.names("meta"))
    assert "is missing" in cluster.await_halt()
    (tmp_path / "unmounted").rename(volume(cluster))
    await_puts(cluster)
    assert_readable_again(cluster, objects)


@pytest.mark.parametrize("kind", ["bind", "overlay"])
def test_a_containers_restart_halts_nothing(start_pool: StartPool, tmp_path: Path, kind: str) -> None:
    """Each run has mounts of its own, and sees the ledger's folder at another path."""
    if subprocess.run(["unshare", "--mount", "true"]).returncode != 0:
        pytest.skip("it takes root to mount a folder")
    cluster = start_pool(**ONE_OF_EACH)
    objects, argv = fill(cluster), cluster.processes[META]["argv"]
    for run in range(2):
        cluster.kill(META)
        lower, work, seen = (tmp_path / f"{name}{run}" for name in ("lower", "work", "seen"))
        for folder in lower, work, seen:
            folder.mkdir()
        overlay = f"-t overlay overlay -o lowerdir={lower},upperdir={volume(cluster)},workdir={work}"
        mount = f"--bind {volume(cluster)}" if kind == "bind" else overlay
        if subprocess.run(["unshare", "--mount", "sh", "-c", f"mount {mount} {seen}"]).returncode != 0:
            pytest.skip("this file system can't be mounted so")
        cluster.processes[META]["argv"] = [
            "unshare",
            "--mount",
            "sh",
            "-c",
            f'mount {mount} {seen} && exec "$@"',
            "-",
            *argv,
        ]
        set_option(cluster, META, "--ledger", f"sqlite:{seen}/ledger.db")
        cluster.restart(META)
        await_puts(cluster, f"run{run}")
    assert_readable(cluster, objects)


def test_a_copy_of_the_ledger_serves_only_after_recover(start_pool: StartPool, tmp_path: Path) -> None:
    cluster = start_pool()
    objects = fill(cluster)
    cluster.terminate(*cluster.names("meta"))
    shutil.copytree(volume(cluster), tmp_path / "moved")
    for name in cluster.names("meta"):
        set_option(cluster, name, "--ledger", f"sqlite:{tmp_path}/moved/ledger.db")
        cluster.restart(name)
    assert "a copy" in cluster.await_halt()
    assert_no_puts(cluster)
    cluster.await_recovery()
    assert_readable(cluster, objects)


def test_a_restore_by_etcds_own_tool_halts_the_pool(start_pool: StartPool, tmp_path: Path) -> None:
    cluster = start_pool(ledger="etcd", insecure=True)
    objects, members = fill(cluster), cluster.names("etcd")

    def etcdctl(*arguments: object) -> None:
        subprocess.run(
            ["etcdctl", *map(str, arguments)], check=True, env=NATIVE_ENVIRONMENT | {"ETCDCTL_API": "3"}
        )

    cluster.kill(*cluster.names("meta"))  # So the snapshot lacks nothing.
    etcdctl(f"--endpoints={cluster.processes['etcd:0']['listen']}", "snapshot", "save", tmp_path / "snapshot")
    cluster.kill(*members)
    wipe(cluster)
    for name in members:
        flags = [
            w for w in cluster.processes[name]["argv"] if w.startswith(("--name", "--data-dir", "--initial"))
        ]
        etcdctl("snapshot", "restore", tmp_path / "snapshot", *flags)
    cluster.restart(*members, *cluster.names("meta"))
    assert "restored" in cluster.await_halt()
    cluster.await_recovery()
    assert_readable(cluster, objects)


def test_a_damaged_file_is_kept_aside_and_costs_no_object(start_pool: StartPool) -> None:
    cluster = start_pool(**ONE_OF_EACH)
    objects = fill(cluster)
    cluster.kill(META)
    with contextlib.closing(sqlite3.connect(sqlite_file(cluster))) as database, database:
        damage = "UPDATE cells SET value = zeroblob(length(value)) WHERE CAST(key AS TEXT) LIKE '%/map'"
        assert database.execute(damage).rowcount == 1
    damaged = sqlite_file(cluster).read_bytes()
    cluster.restart(META)
    assert "is damaged" in cluster.await_halt()
    cluster.await_recovery()
    assert_readable(cluster, objects)
    assert damaged in [file.read_bytes() for file in volume(cluster).glob("ledger.db.damaged-*")]


def lose_the_ledger_and_a_node(cluster: LocalPool) -> Objects:
    """Each of the other two has every object, and no lease."""
    objects = fill(cluster, count=4, replicas=3)
    cluster.kill(META, "node:2")
    cluster.terminate(NODE, "node:1")
    wipe(cluster)
    cluster.restart(META, NODE, "node:1")
    return objects


def await_unproved(cluster: LocalPool, *names: str) -> None:
    def listed() -> bool:
        result = cluster.recover()
        assert result.returncode == FAILURE, result
        return all(
            f"{cluster.processes[name]['listen']}: 4 replicas".encode() in result.stdout for name in names
        )

    eventually(listed)


def test_unproved_replicas_are_neither_served_nor_dropped_without_an_order(start_pool: StartPool) -> None:
    cluster = start_pool(metas=1)
    objects = lose_the_ledger_and_a_node(cluster)
    cluster.await_halt()
    await_unproved(cluster, NODE, "node:1")
    assert not list(volume(cluster).iterdir())

    assert (
        cluster.recover("--drop-unproved", f"--only={cluster.processes[NODE]['listen']}").returncode == DONE
    )
    with cluster.connect() as pool:
        await_miss(pool, "k0")
    await_unproved(cluster, "node:1")
    assert "rangewell_meta_unproved_nodes 1" in cluster.get(META, "/metrics")[1]
    left_out = cluster.processes["node:1"]["listen"]
    assert re.search(f"{left_out} +unproved", cluster.run("status").stdout.decode())
    assert b"rangewell recover" in cluster.run("drain", left_out).stderr
    assert "rangewell recover" in cluster.get("node:1", "/readyz")[1]
    assert cluster.recover("--keep-unproved").returncode == DONE
    cluster.await_ready(nodes=2)
    assert_readable_again(cluster, objects)


def test_a_roll_call_counts_only_on_the_operators_word(start_pool: StartPool) -> None:
    cluster = start_pool(**ONE_OF_EACH)
    objects = fill(cluster)
    cluster.kill(META)
    cluster.terminate(NODE)
    wipe(cluster)
    cluster.restart(META, NODE)
    eventually(lambda: b"24 replicas" in cluster.recover("--leases-only").stdout)
    plan = cluster.await_recovery()
    assert "no other nodes have served" in plan and "even been up for a moment" in plan
    assert_readable(cluster, objects)


def test_leases_that_end_while_the_operator_reads_the_plan_cost_no_proof(start_pool: StartPool) -> None:
    cluster = start_pool(**ONE_OF_EACH)
    objects = fill(cluster)
    wipe(cluster)
    cluster.await_halt()
    keyboard, terminal = pty.openpty()
    argv = [PROGRAM, "recover", *cluster.ledger_flags()]
    with subprocess.Popen(
        argv, stdin=terminal, stdout=subprocess.PIPE, stderr=terminal, env=NATIVE_ENVIRONMENT
    ) as run:
        assert run.stdout is not None and any(b"1 of those nodes are proved" in line for line in run.stdout)
        cluster.terminate(NODE)  # It keeps its memory, and gives its leases up.
        cluster.restart(NODE)
        eventually(lambda: b"leases have run out" in run_program(*argv[1:], stdin=subprocess.DEVNULL).stdout)
        os.write(keyboard, b"yes\n")
        assert run.wait(PATIENCE) != DONE
    os.close(keyboard)
    os.close(terminal)
    cluster.await_recovery()
    assert_readable(cluster, objects)


def test_a_pool_that_nobody_remembers_gets_the_shards_that_are_given(start_pool: StartPool) -> None:
    cluster = start_pool(**ONE_OF_EACH)
    cluster.kill(META, NODE)
    wipe(cluster)
    cluster.restart(META, NODE)
    cluster.await_recovery("--shards=8")
    with cluster.connect() as pool:
        assert pool.status(PATIENCE)["shards"] == 8


def up_again(cluster: LocalPool, *flags: str) -> subprocess.CompletedProcess[bytes]:
    defaults = [f"--{name.replace('_', '-')}={value}" for name, value in DEFAULTS.items()]
    return run_program("up", "--detach", f"--dir={cluster.directory}", "--metas=1", *defaults, *flags)


def test_up_learns_the_id_of_an_earlier_releases_folder(start_pool: StartPool, ledger: str) -> None:
    cluster = start_pool(metas=1, detach=True, ledger=ledger)
    objects, file = fill(cluster), cluster.directory / "cluster.json"
    cluster.terminate(*cluster.names("node"))
    cluster.kill(META, *cluster.names("etcd"))
    description = json.loads(file.read_text().replace('"--pool-id",', ""))
    del description["pool_id"]
    for process in description["processes"]:
        process["argv"] = [word for word in process["argv"] if word != cluster.id]
    file.write_text(json.dumps(description))
    assert up_again(cluster, f"--ledger={ledger}").returncode == DONE
    assert json.loads(file.read_text())["pool_id"] == cluster.id
    assert_readable_again(cluster, objects)


def test_up_recovers_a_pool_that_needs_no_order(start_pool: StartPool) -> None:
    cluster = start_pool(metas=1, detach=True)
    objects = fill(cluster)
    cluster.kill(META)
    cluster.terminate(*cluster.names("node"))
    wipe(cluster)
    result = up_again(cluster)
    assert result.returncode == DONE, result
    assert_readable(cluster, objects)


def test_up_leaves_any_other_running_and_says_what_to_run(start_pool: StartPool) -> None:
    cluster = start_pool(metas=1, detach=True)
    objects = fill(cluster, replicas=3)
    cluster.kill(META, NODE)
    cluster.terminate("node:1", "node:2")
    wipe(cluster)
    result = up_again(cluster)
    assert result.returncode == FAILURE, result
    command = shlex.split(result.stderr.decode().splitlines()[-1])
    assert run_program(*command[1:], "--keep-unproved", "--yes").returncode == DONE
    assert_readable_again(cluster, objects)


def test_only_a_refused_connection_passes_for_a_dead_meta_server(start_pool: StartPool) -> None:
    cluster = start_pool(**ONE_OF_EACH)
    fill(cluster, count=1)
    wipe(cluster)
    cluster.await_halt()
    with Proxy(free_address()) as unreachable:  # It hangs up, as its far side may be beyond a partition.
        servers = f"--pool={cluster.address},{unreachable.address}"
        results = []
        eventually(lambda: results.append(cluster.recover(servers)) or b"--dead" in results[-1].stderr)
        assert {result.returncode for result in results} == {FAILURE}
        assert cluster.recover(servers, f"--dead={unreachable.address}").returncode == DONE
