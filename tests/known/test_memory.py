"""Readers who keep a node's memory."""

import contextlib
import os

import rangewell
from cluster.raw_peer import OK
from cluster.secured import make_token
from known.harm import known_issue, promise
from local_pool import PATIENCE, eventually
from security.local_peer import LocalPeer

MIB = 1 << 20
ONE_NODE = {"nodes": 1, "metas": 1, "replicas": 1, "memory": "32MiB"}


@known_issue()
def test_a_client_cannot_keep_the_slabs_that_a_node_has_given_up(start_pool):
    cluster = start_pool(**ONE_NODE, secure=True, share_memory=True)
    node, token = cluster.processes["node:0"]["listen"], make_token(cluster, "read", "ours")
    with (
        cluster.connect("ours") as ours,
        cluster.connect("theirs") as theirs,
        contextlib.ExitStack() as peers,
    ):
        slabs = []
        for key in "abc":
            eventually(lambda key=key: ours.put(key, bytes(28 * MIB), PATIENCE), despite=(rangewell.Busy,))
            peer = peers.enter_context(LocalPeer(node, token))
            assert peer.ask(ours.stat(key, PATIENCE).version, 28 * MIB) == OK
            slabs += peer.descriptors
            eventually(lambda key=key: theirs.put(key, bytes(28 * MIB), PATIENCE), despite=(rangewell.Busy,))
        kept = 512 * sum({os.fstat(slab).st_ino: os.fstat(slab).st_blocks for slab in slabs}.values())
    promise(kept <= 32 * MIB, f"it holds {kept // MIB} MiB of a node of 32")
