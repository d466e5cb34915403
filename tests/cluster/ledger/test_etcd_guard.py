"""An etcd member with an old or empty disk does not vote until that can do no harm."""

import shutil
import urllib.error

import pytest

from cluster.workload import assert_readable_again, fill, outlast_confirmations
from local_pool import PATIENCE, TRANSIENT, LocalPool, eventually


def disk(cluster: LocalPool, member: str):
    return cluster.directory / "rangewell-ledger" / member.replace(":", "-")


def note(cluster: LocalPool, member: str):
    return cluster.directory / f"{member.replace(':', '-')}.note"


def reboot(cluster: LocalPool, member: str) -> None:
    """Starts a member that is down, as after a power cut: /run is empty."""
    note(cluster, member).unlink(missing_ok=True)
    cluster.restart(member)


def is_etcd(cluster: LocalPool, member: str) -> bool:
    with open(f"/proc/{cluster.processes[member]['pid']}/comm") as name:
        return name.read() == "etcd\n"


def await_decision(cluster: LocalPool, member: str) -> None:
    log = cluster.directory / f"{member.replace(':', '-')}.log"
    eventually(lambda: is_etcd(cluster, member) or "Not heard from" in log.read_text())


def remove_log(cluster: LocalPool, member: str) -> None:
    (cluster.directory / f"{member.replace(':', '-')}.log").unlink()


def put_once_it_serves(cluster: LocalPool, key: str) -> dict[str, bytes]:
    outlast_confirmations()
    with cluster.connect() as pool:
        eventually(lambda: [pool.put(key, key.encode())], despite=TRANSIENT)
    return {key: key.encode()}


def pool_id(cluster: LocalPool) -> int:
    with cluster.connect() as pool:
        return pool.status(PATIENCE)["pool_id"]


@pytest.mark.parametrize("rebooted", [False, True])
def test_a_member_with_an_old_disk_waits_for_the_one_that_has_the_latest_writes(
    start_pool, tmp_path, rebooted
):
    cluster = start_pool(ledger="etcd", metas=1, tls=rebooted)
    lagging, forgetful, latest = cluster.names("etcd")
    objects, first_pool = fill(cluster, count=2), pool_id(cluster)
    eventually((disk(cluster, forgetful) / "member" / "wal").exists)
    cluster.kill(forgetful)
    shutil.copytree(disk(cluster, forgetful), tmp_path / "old")
    cluster.restart(forgetful)
    eventually(lambda: is_etcd(cluster, forgetful))
    cluster.kill(lagging)
    objects |= put_once_it_serves(cluster, "later")
    with cluster.connect() as pool:
        eventually(lambda: [pool.remove("k0", timeout=PATIENCE)], despite=TRANSIENT)
    del objects["k0"]

    cluster.kill("meta:0", latest, forgetful)
    shutil.rmtree(disk(cluster, forgetful))
    shutil.move(tmp_path / "old", disk(cluster, forgetful))
    remove_log(cluster, forgetful)
    start = (lambda member: reboot(cluster, member)) if rebooted else cluster.restart
    start(lagging)
    start(forgetful)
    cluster.restart("meta:0")
    await_decision(cluster, forgetful)
    assert not is_etcd(cluster, forgetful)

    start(latest)
    cluster.await_ready()
    assert_readable_again(cluster, objects)
    assert pool_id(cluster) == first_pool
    with cluster.connect() as pool:
        assert pool.stat_many(["k0"], timeout=PATIENCE) == [None]
    eventually(lambda: all(is_etcd(cluster, member) for member in cluster.names("etcd")))


def test_files_that_were_put_back_while_etcd_ran_are_not_trusted(start_pool, tmp_path):
    cluster = start_pool(ledger="etcd", metas=1)
    log = disk(cluster, "etcd:1") / "member" / "wal"
    eventually(log.exists)
    cluster.pause("etcd:1")
    [segment] = log.glob("*.wal")
    shutil.copy(segment, tmp_path / "old")
    cluster.resume("etcd:1")
    cluster.kill("etcd:0")
    put_once_it_serves(cluster, "later")
    for _ in range(2):  # Until the guard has seen more than the copy has.
        seen = note(cluster, "etcd:1").read_text()
        eventually(lambda seen=seen: note(cluster, "etcd:1").read_text() != seen)

    cluster.pause("etcd:1")
    shutil.copyfile(tmp_path / "old", segment)
    cluster.kill("etcd:1")
    remove_log(cluster, "etcd:1")
    cluster.restart("etcd:1")
    await_decision(cluster, "etcd:1")
    assert not is_etcd(cluster, "etcd:1")


def test_a_disk_that_is_replaced_while_the_guard_waits_is_judged_afresh(start_pool):
    cluster = start_pool(ledger="etcd", metas=1)
    eventually((disk(cluster, "etcd:1") / "member" / "wal").exists)
    cluster.kill("etcd:0", "etcd:1")
    reboot(cluster, "etcd:1")
    [peer] = [word.split("//")[1] for word in cluster.processes["etcd:1"]["argv"] if "listen-peer" in word]

    def claim() -> bytes:
        with pytest.raises(urllib.error.HTTPError) as refusal:
            cluster.ask_etcd(peer, "/members")
        return refusal.value.read()

    assert eventually(claim, despite=(OSError,)).startswith(b"held-back")
    shutil.rmtree(disk(cluster, "etcd:1"))
    eventually(lambda: claim() == b"held-back 0 0\n", despite=(OSError,))


def test_a_copy_that_was_renamed_over_the_log_while_etcd_ran_is_not_trusted(start_pool):
    cluster = start_pool(ledger="etcd", metas=1)
    eventually(lambda: note(cluster, "etcd:1").read_text().startswith("running"))
    cluster.pause("etcd:1")
    [segment] = (disk(cluster, "etcd:1") / "member" / "wal").glob("*.wal")
    shutil.copy(segment, segment.with_suffix(".new"))
    segment.with_suffix(".new").rename(segment)
    cluster.resume("etcd:1")  # It writes on to a file that has no name.
    cluster.kill("etcd:0")
    put_once_it_serves(cluster, "later")

    cluster.kill("etcd:1")
    remove_log(cluster, "etcd:1")
    cluster.restart("etcd:1")
    await_decision(cluster, "etcd:1")
    assert not is_etcd(cluster, "etcd:1")


def test_an_operator_can_let_a_member_vote_when_another_is_gone_for_good(start_pool):
    cluster = start_pool(ledger="etcd", metas=1)
    objects = fill(cluster, count=2)
    cluster.kill("etcd:0", "etcd:1")
    remove_log(cluster, "etcd:1")
    reboot(cluster, "etcd:1")
    await_decision(cluster, "etcd:1")
    assert not is_etcd(cluster, "etcd:1")

    note(cluster, "etcd:1").write_text("vote\n")
    objects |= put_once_it_serves(cluster, "later")
    assert_readable_again(cluster, objects)
