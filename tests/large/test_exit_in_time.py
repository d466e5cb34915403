"""For `make test-large`, since it measures time."""

import time


def test_a_meta_server_exits_within_five_seconds_though_its_handover_fails(start_pool):
    cluster = start_pool(ledger="etcd")
    cluster.pause(*cluster.names("etcd"))
    began = time.monotonic()
    cluster.terminate("meta:0")
    took = time.monotonic() - began
    cluster.resume(*cluster.names("etcd"))
    assert took < 5
