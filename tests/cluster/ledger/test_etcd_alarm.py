"""etcd goes over its quota, and raises the alarm that stops all writes."""

import re
import signal

from cluster.full_etcd import QUOTA, filled_by_snapshots, overfill, signal_snapshot_watches
from cluster.workload import assert_readable_again, fill
from local_pool import NATIVE_ENVIRONMENT, TRANSIENT, eventually


def test_several_meta_servers_clear_the_alarm_and_lose_nothing(start_pool):
    cluster = start_pool(ledger="etcd", metas=3)
    objects = fill(cluster)
    metas, members = cluster.names("meta"), cluster.names("etcd")
    cluster.kill(*metas)  # Or they would compact the history in time.
    for member in members:
        cluster.terminate(member)
        cluster.processes[member]["argv"].append(f"--quota-backend-bytes={32 * 2**20}")
        cluster.restart(member)
    eventually(lambda: overfill(cluster), despite=(OSError,))

    cluster.restart(*metas)
    with eventually(cluster.connect, despite=TRANSIENT) as pool:
        eventually(lambda: [pool.put("new", b"x")], despite=TRANSIENT)
    assert_readable_again(cluster, objects)


def test_writes_resume_though_a_stalled_snapshot_keeps_one_member_full(start_pool, monkeypatch):
    monkeypatch.setitem(NATIVE_ENVIRONMENT, "ETCD_QUOTA_BACKEND_BYTES", str(QUOTA))
    cluster = start_pool(ledger="etcd", metas=1)
    objects = fill(cluster, count=2)
    cluster.kill("meta:0")  # So that the alarm stands until it is seen.
    with filled_by_snapshots(cluster, "etcd:1"):
        cluster.restart("meta:0")
        with eventually(cluster.connect, despite=TRANSIENT) as pool:
            eventually(lambda: [pool.put("new", b"x")], despite=TRANSIENT)
        assert_readable_again(cluster, objects)


def test_writes_resume_though_snapshots_of_all_members_have_stalled(start_pool, monkeypatch):
    monkeypatch.setitem(NATIVE_ENVIRONMENT, "ETCD_QUOTA_BACKEND_BYTES", str(QUOTA))
    cluster = start_pool(ledger="etcd", metas=1)
    objects, members = fill(cluster, count=2), cluster.names("etcd")

    def snapshot_has_ended(member: str) -> bool:
        metrics = cluster.get(member, "/metrics")[1]
        return bool(re.search('^grpc_server_handled_total.*"Snapshot".* 1$', metrics, re.M))

    cluster.kill("meta:0")
    with filled_by_snapshots(cluster, *members):
        cluster.restart("meta:0")
        signal_snapshot_watches(cluster, signal.SIGCONT)
        with eventually(cluster.connect, despite=TRANSIENT) as pool:
            eventually(lambda: [pool.put("new", b"x")], despite=TRANSIENT)
        eventually(lambda: any(map(snapshot_has_ended, members)), despite=(OSError,))
        assert_readable_again(cluster, objects)
