"""Readers who keep a node's memory."""

import contextlib
import fcntl
import os
from collections.abc import Callable

import rangewell
from cluster.raw_peer import OK
from cluster.secured import make_token
from known.harm import known_issue, promise
from local_pool import PATIENCE, LocalPool, eventually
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


@known_issue()
def test_nor_can_it_keep_their_pages_in_pipes(start_pool: Callable[..., LocalPool]) -> None:
    """It then has no descriptor or mapping of them, by which a node could count them."""
    cluster = start_pool(**{**ONE_NODE, "memory": "8MiB"}, secure=True, share_memory=True)
    node, token = cluster.processes["node:0"]["listen"], make_token(cluster, "read", "ours")
    with (
        cluster.connect("ours") as ours,
        cluster.connect("theirs") as theirs,
        contextlib.ExitStack() as stack,
    ):
        pipes = []
        for key in "abc":
            eventually(lambda key=key: ours.put(key, b"A" * 6 * MIB, PATIENCE), despite=(rangewell.Busy,))
            with LocalPeer(node, token) as peer:
                assert peer.ask(ours.stat(key, PATIENCE).version, 6 * MIB) == OK
                for slab in peer.descriptors:
                    out_of_pipe, into_pipe = os.pipe()
                    pipes.append(stack.enter_context(open(out_of_pipe, "rb")))
                    with open(into_pipe, "wb"):
                        size = fcntl.fcntl(into_pipe, fcntl.F_SETPIPE_SZ, os.fstat(slab).st_size)
                        os.splice(slab, into_pipe, size, offset_src=0)
            eventually(lambda key=key: theirs.put(key, bytes(7 * MIB), PATIENCE), despite=(rangewell.Busy,))
        kept = sum(pipe.read().count(b"A") for pipe in pipes)
    promise(kept <= 8 * MIB, f"it holds {kept // MIB} MiB of a node of 8")
