"""Meta servers and the ledger fail, come back, join and leave."""

import contextlib
import shutil
import signal
import socket
import sqlite3
import time

import pytest

import rangewell
from cluster.program.test_serving import status_with
from cluster.proxy import put_behind_proxy
from cluster.secured import make_token
from cluster.workload import (
    assert_readable,
    assert_readable_again,
    await_miss,
    fill,
    holders,
    outlast_confirmations,
    reading,
)
from local_pool import PATIENCE, TRANSIENT, LocalPool, eventually, run_program


def shards_owned(cluster: LocalPool, name: str) -> int:
    with cluster.connect() as pool:
        metas = pool.status(PATIENCE)["metas"]
    return sum(meta["shards"] for meta in metas if meta["address"] == cluster.processes[name]["listen"])


def test_either_meta_server_can_be_killed(start_pool, ledger):
    cluster = start_pool(ledger=ledger)
    objects = fill(cluster)
    with reading(cluster, objects.copy()):
        for meta in cluster.names("meta"):
            cluster.kill(meta)
            assert_readable(cluster, objects)
            objects |= fill(cluster, prefix=f"without {meta}")
            cluster.restart(meta)
            eventually(lambda meta=meta: shards_owned(cluster, meta))
            cluster.await_ready()
    assert_readable(cluster, objects)


def test_a_paused_meta_server_wakes_up_to_a_changed_pool(start_pool):
    cluster = start_pool(ledger="etcd")  # Paused during a write, it would keep a SQLite file locked.
    objects, doomed = fill(cluster), fill(cluster, prefix="doomed")
    with reading(cluster, objects), cluster.connect() as pool:
        cluster.pause("meta:0")
        assert_readable(cluster, objects)
        newer = fill(cluster, prefix="newer")
        for key in doomed:
            assert pool.remove(key, timeout=PATIENCE)
        cluster.resume("meta:0")
        with rangewell.connect(cluster.processes["meta:0"]["listen"], timeout=PATIENCE) as through_sleeper:
            assert not any(through_sleeper.stat_many(doomed, timeout=PATIENCE))
            assert all(through_sleeper.stat_many(newer, timeout=PATIENCE))


def test_killing_every_meta_server_loses_nothing(start_pool, ledger):
    cluster = start_pool(ledger=ledger)
    objects = fill(cluster)
    with cluster.connect() as pool:
        pool.put("removed", b"old")
        pool.put("noted", b"x", attributes=b"a note")
        assert pool.remove("removed")
        cluster.kill(*cluster.names("meta"))
        cluster.restart(*cluster.names("meta"))
        assert_readable_again(cluster, objects)
        await_miss(pool, "removed")
        assert pool.stat("noted", timeout=PATIENCE).attributes == b"a note"
        assert pool.put("k0", b"other", timeout=PATIENCE) is False


def test_calls_that_fail_fast_do_not_wait_for_a_meta_server(start_pool):
    cluster = start_pool(metas=1)
    with cluster.connect() as pool:
        cluster.pause("meta:0")
        options = {"fail_fast": True, "timeout": 2 * PATIENCE}
        began = time.monotonic()
        for call in [
            lambda: pool.stat("k", **options),
            lambda: pool.stat_many(["k", "l"], **options),
            lambda: pool.read("k", **options),
            lambda: pool.read("k", [(0, 1)], **options),
            lambda: pool.read_many([rangewell.ObjectRead("k", [(0, 1)], bytearray(1))], **options),
        ]:
            with pytest.raises(rangewell.Unavailable):
                call()
        assert time.monotonic() - began < PATIENCE
        cluster.resume("meta:0")


def test_a_paused_node_keeps_its_objects_across_a_failover(start_pool, ledger):
    cluster = start_pool(ledger=ledger, nodes=1, replicas=1)
    objects = fill(cluster)
    cluster.pause("node:0")
    cluster.kill("meta:0")
    status_with(cluster, nodes_up=0)
    cluster.resume("node:0")
    cluster.await_ready()
    assert_readable(cluster, objects)


def test_meta_servers_join_and_leave(start_pool, ledger):
    cluster = start_pool(ledger=ledger, metas=1)
    objects = fill(cluster)
    first = cluster.processes["meta:0"]
    with socket.socket() as reservation, reading(cluster, objects):
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{reservation.getsockname()[1]}"
        argv = [
            first["argv"][0],
            "meta",
            "--listen",
            address,
            "--pool-id",
            cluster.id,
            *cluster.ledger_flags(),
        ]
        cluster.processes["meta:1"] = {"listen": address, "argv": argv}
        cluster.restart("meta:1")
        eventually(lambda: shards_owned(cluster, "meta:1"))

        cluster.address = address
        cluster.send(signal.SIGTERM, "meta:0")
        eventually(lambda: not cluster.alive("meta:0"))
        assert_readable(cluster, objects | fill(cluster, prefix="newer"))


def test_one_etcd_member_is_never_missed(start_pool):
    cluster = start_pool(ledger="etcd")
    objects = fill(cluster)
    with reading(cluster, objects):
        for member in cluster.names("etcd"):
            cluster.kill(member)
            outlast_confirmations()
            fill(cluster, count=4, prefix=f"without {member}")
            cluster.restart(member)


@pytest.mark.parametrize("polls", [True, False], ids=["with polls", "without polls"])
def test_without_a_quorum_calls_fail_and_then_all_resumes(start_pool, polls):
    cluster = start_pool(ledger="etcd")
    if not polls:
        for meta in cluster.names("meta"):
            restart_with(cluster, meta, "--outage-limit=0")
    objects = fill(cluster)
    with cluster.connect() as pool:
        assert pool.read("k0") == objects["k0"]
        cluster.kill("etcd:0", "etcd:1")
        outlast_confirmations()

        def lease_ran_out() -> bool:
            assert pool.read("k0", accept_expired=True, timeout=PATIENCE) == objects["k0"]
            try:
                assert pool.read("k0", timeout=2) == objects["k0"]
            except TRANSIENT:
                return True
            return False

        if not polls:
            eventually(lease_ran_out)
        assert pool.read("k0", accept_expired=True, timeout=PATIENCE) == objects["k0"]
        # Unavailable, not Timeout: the answer does not wait for the deadline.
        for call in [
            lambda: pool.put("new", b"x", timeout=PATIENCE),
            lambda: pool.remove("k1", timeout=PATIENCE),
        ]:
            with pytest.raises(rangewell.Unavailable):
                call()
        assert lease_ran_out() is not polls

        cluster.restart("etcd:0")
        assert eventually(lambda: pool.put("newer", b"x"), despite=TRANSIENT)
    del objects["k1"]  # A remove that failed may still have taken effect.
    assert_readable_again(cluster, objects)


def test_a_move_to_a_stale_copy_of_the_ledger_costs_nothing_and_can_be_made_again(start_pool):
    cluster = start_pool(metas=1)
    old, new = cluster.directory / "rangewell-ledger/ledger.db", cluster.directory / "moved.db"

    def copy() -> None:
        cluster.terminate("meta:0")
        with (
            contextlib.closing(sqlite3.connect(old)) as source,
            contextlib.closing(sqlite3.connect(new)) as to,
        ):
            source.backup(to)

    def start_on(path) -> None:
        argv = cluster.processes["meta:0"]["argv"]
        argv[argv.index("--ledger") + 1] = f"sqlite:{path}"
        cluster.restart("meta:0")

    copy()
    start_on(old)
    cluster.await_ready()
    objects = fill(cluster, count=40)
    cluster.terminate("meta:0")
    cluster.restart("meta:0")
    cluster.await_ready()
    cluster.terminate("meta:0")
    start_on(new)
    assert "a copy" in cluster.await_recovery()
    assert_readable_again(cluster, objects)

    copy()
    start_on(new)
    cluster.await_recovery()
    assert_readable_again(cluster, objects)


def test_clients_stay_with_their_pool_through_a_wipe_of_its_ledger(start_pool, ledger):
    cluster = start_pool(ledger=ledger)
    with cluster.connect() as writer, cluster.connect() as reader:
        writer.put("k", b"old")
        assert reader.read("k") == b"old"
        old_pool = reader.status(PATIENCE)["pool_id"]

        stopped = cluster.names("etcd") or cluster.names("meta")
        cluster.kill(*stopped)
        shutil.rmtree(cluster.directory / "rangewell-ledger")
        (cluster.directory / "rangewell-ledger").mkdir()
        cluster.restart(*stopped)
        cluster.await_recovery()

        assert eventually(lambda: writer.put("other", b"x"), despite=TRANSIENT)
        assert not writer.put("k", b"new", timeout=PATIENCE)
        assert reader.read("k", timeout=PATIENCE) == b"old"
        assert writer.remove("k", timeout=PATIENCE)
        assert writer.put("k", b"new", timeout=PATIENCE)
        assert reader.read("k", timeout=PATIENCE) == b"new"
        assert reader.status(PATIENCE)["pool_id"] == old_pool
        eventually(lambda: sum(node["replicas"] for node in reader.status(PATIENCE)["nodes"]) == 4)


@pytest.mark.parametrize("declared", [True, False], ids=["declared", "undeclared"])
def test_a_restored_ledger_brings_back_no_old_data(start_pool, tmp_path, declared):
    cluster = start_pool()
    metas, folder = cluster.names("meta"), cluster.directory / "rangewell-ledger"
    with cluster.connect() as pool:
        pool.put("k", b"old")
        cluster.pause(*metas)
        shutil.copytree(folder, tmp_path / "backup")
        cluster.resume(*metas)
        assert pool.remove("k", timeout=PATIENCE)
        assert pool.put("k", b"new", timeout=PATIENCE)

    cluster.kill(*metas)
    shutil.rmtree(folder)
    shutil.copytree(tmp_path / "backup", folder)
    cluster.restart(*metas)
    cluster.await_recovery()
    if declared:
        assert run_program("init", "--replace", *cluster.ledger_flags("--tls")).returncode == 0
    with cluster.connect() as pool:
        if not declared:  # It is then a ledger that has lost writes, and the nodes know better.
            assert eventually(lambda: pool.read("k"), despite=TRANSIENT) == b"new"
            assert eventually(lambda: [pool.remove("k", timeout=PATIENCE)], despite=TRANSIENT)
        await_miss(pool, "k")
        assert eventually(lambda: pool.put("k", b"newest", timeout=PATIENCE), despite=TRANSIENT)
        assert pool.read("k") == b"newest"


def restart_with(cluster: LocalPool, name: str, *flags: str) -> None:
    """In place of its --replicas and --shedding."""
    argv = cluster.processes[name]["argv"]
    cluster.terminate(name)
    argv[argv.index("--ledger") + 2 :] = flags
    cluster.restart(name)
    cluster.await_page(name, "/readyz")
    cluster.await_ready()


def test_the_number_of_replicas_changes_only_when_the_meta_servers_agree(start_pool):
    cluster = start_pool(nodes=4, replicas=3)

    def counts(prefix: str) -> set[int]:
        return set(map(len, holders(cluster, fill(cluster, prefix=prefix)).values()))

    restart_with(cluster, "meta:0")
    assert counts("forgotten") == {3}
    restart_with(cluster, "meta:0", "--replicas=1")
    assert counts("mistaken") == {3}
    assert "--replicas" in (cluster.directory / "meta-0.log").read_text()
    restart_with(cluster, "meta:1", "--replicas=1")
    assert counts("meant") == {1}


def test_a_writer_that_never_pauses_gets_the_new_number_of_replicas(start_pool):
    cluster = start_pool(nodes=3, metas=3, replicas=1)
    restart_with(cluster, "meta:0", "--replicas=2")
    restart_with(cluster, "meta:1", "--replicas=2")
    with contextlib.ExitStack() as stack:
        writers = {f"k{index}": stack.enter_context(cluster.connect()) for index in range(8)}

        def counts() -> set[int]:
            found = set()
            for key, pool in writers.items():
                assert pool.put(key, b"x", timeout=PATIENCE)
                found.add(len(pool.stat(key, timeout=PATIENCE).holders))
                assert pool.remove(key, timeout=PATIENCE)
            return found

        assert counts() == {1}
        cluster.send(signal.SIGTERM, "meta:2")
        eventually(lambda: counts() == {2})


def test_one_meta_server_does_not_change_a_setting_that_the_others_leave_to_the_pool(start_pool):
    cluster = start_pool(nodes=3, replicas=3)
    restart_with(cluster, "meta:0")
    restart_with(cluster, "meta:1", "--replicas=1")
    assert set(map(len, holders(cluster, fill(cluster)).values())) == {3}
    assert "--replicas 1 is ignored" in (cluster.directory / "meta-1.log").read_text()


def test_a_setting_changes_when_the_last_meta_server_that_differs_has_left(start_pool):
    cluster = start_pool(nodes=3, metas=3, replicas=2)
    restart_with(cluster, "meta:0", "--replicas=3")
    restart_with(cluster, "meta:1", "--replicas=3")
    cluster.terminate("meta:2")
    with cluster.connect() as pool:
        eventually(lambda: pool.status()["replicas"] == 3, despite=TRANSIENT)


def test_the_only_meta_server_that_is_left_gets_the_replicas_that_it_asks_for(start_pool):
    cluster = start_pool(nodes=3, replicas=2)
    restart_with(cluster, "meta:0", "--replicas=3")
    cluster.terminate("meta:1")
    eventually(lambda: replicas_with(cluster, metas=1) == 3)


def test_a_mistaken_higher_number_lasts_only_while_the_other_server_is_away(start_pool):
    cluster = start_pool(nodes=3, replicas=2)
    restart_with(cluster, "meta:0", "--replicas=3")
    cluster.terminate("meta:1")
    eventually(lambda: replicas_with(cluster, metas=1) == 3)
    cluster.restart("meta:1")
    assert replicas_with(cluster, metas=2) == 2


def test_an_overruled_flag_stays_overruled_when_its_server_is_the_first_into_a_wiped_ledger(start_pool):
    cluster = start_pool(nodes=2, replicas=2, ledger="etcd")
    restart_with(cluster, "meta:0", "--replicas=3")
    members = cluster.names("etcd")
    cluster.kill(*members, "meta:1")
    shutil.rmtree(cluster.directory / "rangewell-ledger")
    cluster.restart(*members)
    cluster.await_recovery()
    assert replicas_with(cluster, metas=1) == 2


def test_no_meta_servers_absence_lowers_the_number_of_replicas(start_pool):
    cluster = start_pool(nodes=3, metas=3, replicas=2)
    restart_with(cluster, "meta:0", "--replicas=1")
    restart_with(cluster, "meta:1", "--replicas=1")
    cluster.terminate("meta:2")
    with cluster.connect() as pool:
        eventually(lambda: len(pool.status()["metas"]) == 2, despite=TRANSIENT)
        assert pool.status(PATIENCE)["replicas"] == 2


def replicas_with(cluster: LocalPool, metas: int) -> int:
    """The pool's number, once it has that many meta servers."""

    def replicas() -> int:
        with cluster.connect() as pool:
            status = pool.status(PATIENCE)
        return status["serving"] and len(status["metas"]) == metas and status["replicas"]

    return eventually(replicas, despite=TRANSIENT)


def test_an_overruled_flag_stays_overruled_when_its_server_is_the_first_back(start_pool):
    cluster = start_pool(replicas=2)
    restart_with(cluster, "meta:0", "--replicas=1")
    assert replicas_with(cluster, metas=2) == 2
    cluster.terminate("meta:0")
    cluster.terminate("meta:1")
    cluster.restart("meta:0")
    cluster.await_page("meta:0", "/readyz")
    cluster.restart("meta:1")
    assert replicas_with(cluster, metas=2) == 2


def test_an_overruled_flag_stays_overruled_when_the_other_server_is_away_for_a_while(start_pool):
    cluster = start_pool(nodes=2, metas=3, replicas=2)
    restart_with(cluster, "meta:0", "--replicas=3")
    restart_with(cluster, "meta:1", "--replicas=3")
    cluster.kill("meta:2")
    replicas_with(cluster, metas=2)
    cluster.restart("meta:2")
    assert replicas_with(cluster, metas=3) == 2


def test_shedding_stays_off_when_meta_servers_are_restarted_without_the_flag(start_pool):
    cluster = start_pool(shedding="off", memory="16MiB")
    for name in cluster.names("meta"):
        restart_with(cluster, name)
    with cluster.connect() as pool:
        for i in range(200):
            eventually(lambda i=i: [pool.put(f"k{i}", bytes(400_000))], despite=TRANSIENT)
        eventually(lambda: all(node["evictions"] for node in pool.status(PATIENCE)["nodes"]))
        assert not any(node["sheds"] for node in pool.status(PATIENCE)["nodes"])


def test_a_client_that_cannot_reach_one_meta_server_is_served_through_the_other(start_pool):
    cluster, cut = start_pool(secure=True), []

    def keep_the_client_out(data: bytes) -> bytes:
        if b"the-client" in data:  # Its token's name, in its handshake.
            cut.append(True)
            raise OSError
        return data

    with put_behind_proxy(cluster, "meta:0") as proxy:
        eventually(lambda: all(shards_owned(cluster, m) for m in cluster.names("meta")), despite=TRANSIENT)
        proxy.up, token = keep_the_client_out, make_token(cluster, "write", "default", name="the-client")
        objects = {f"k{i}": b"data" for i in range(64)}
        with rangewell.connect(cluster.address, token=token, timeout=PATIENCE) as pool:
            assert pool.put_many(objects, timeout=PATIENCE) == [True] * len(objects)
            for key in objects:
                pool.remove(key, timeout=PATIENCE)
                await_miss(pool, key)
    assert cut
