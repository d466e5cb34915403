"""Backups of etcd that never end."""

import contextlib
import time

import rangewell
from cluster.full_etcd import QUOTA, filled_by_snapshots
from known.harm import known_issue, promise
from local_pool import NATIVE_ENVIRONMENT, TRANSIENT

CLEARING_AND_MORE = 15


@known_issue(certain=False)  # One member may raise the alarm while another still has a little room.
def test_writes_resume_though_no_guard_ends_the_stalled_snapshots(start_pool, monkeypatch):
    monkeypatch.setitem(NATIVE_ENVIRONMENT, "ETCD_QUOTA_BACKEND_BYTES", str(QUOTA))
    cluster = start_pool(ledger="etcd", metas=1)
    cluster.kill("meta:0")
    with filled_by_snapshots(cluster, *cluster.names("etcd")):
        cluster.restart("meta:0")
        until, stored = time.monotonic() + CLEARING_AND_MORE, False
        while not stored and time.monotonic() < until:
            with contextlib.suppress(*TRANSIENT), rangewell.connect(cluster.address, timeout=1) as pool:
                pool.put("new", b"x", timeout=1)
                stored = True
    promise(stored, "no put succeeds while the snapshots last")
