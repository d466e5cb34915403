"""What another user of a node's host can still do."""

import os
import socket
from collections.abc import Callable

import pytest

from cluster.access.test_taken_names import NODE, ONE_NODE, start_node, taken
from known.harm import known_issue, promise
from local_pool import PATIENCE, TRANSIENT, LocalPool, eventually

MIB = 1 << 20


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can become another user")
@known_issue()
def test_a_node_shares_memory_though_another_user_has_its_sockets_name(
    start_pool: Callable[..., LocalPool], monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("RANGEWELL_SHARED_MEMORY", "1")
    cluster = start_pool(**ONE_NODE)

    def shares_memory() -> bool:
        with cluster.connect() as pool:
            eventually(lambda: pool.put("k", bytes(MIB)) or pool.read("k"), despite=TRANSIENT)
            assert pool.read("k", timeout=PATIENCE) == bytes(MIB)
            return pool.counters()["shared_bytes_received"] > 0

    assert shares_memory()
    with cluster.connect() as pool:
        assert pool.remove("k", PATIENCE)  # Kept memory would not be shared at first.
    cluster.terminate(NODE)
    with taken(cluster.processes[NODE]["listen"], socket.SOCK_STREAM):
        start_node(cluster)
        promise(shares_memory(), "its host's clients use TCP")
