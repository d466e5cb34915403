"""A node learns its link's speed from readers' acknowledgements, and must not let one reader mislead it."""

import time

from cluster.raw_peer import OK, READ_HEADER_BYTES, RawPeer, field, frame, version_id
from local_pool import PATIENCE
from security.attacker import MIB, READ, TEN_MINUTES_US, Attacker

RECEIPT, WANTS_RECEIPT = 5, 1


def ask(peer: RawPeer, version: str, size: int, time_left_us: int = TEN_MINUTES_US) -> bytes:
    """Returns the header of the answer to a reader that has no other source."""
    pattern = field(2, bytes([0]) + field(1, size)[1:] + bytes([0, 1]))
    peer.send(
        frame(field(READ, field(1, version_id(version)) + pattern + field(3, time_left_us) + field(4, 1)))
    )
    return peer.hear_read_header()


def test_a_late_ack_does_not_get_other_tenants_refused(start_pool):
    cluster = start_pool(secure=True, metas=1, nodes=1, replicas=1)
    versions = {}
    for namespace in ["evil", "victim"]:
        with cluster.connect(namespace) as client:
            client.put("k", bytes(MIB), timeout=PATIENCE)
            versions[namespace] = client.stat("k", timeout=PATIENCE).version
    with Attacker(cluster, "read") as attacker:
        node = attacker.nodes[0]
        liar = attacker.dial(node, source="127.0.0.2")  # So that the node takes it for another host.
        for delay in [0] * 8 + [3]:
            answer, flags = ask(liar, versions["evil"], MIB)
            assert answer == OK and len(liar.receive(MIB)) == MIB
            time.sleep(delay)
            if flags & WANTS_RECEIPT:
                liar.send(frame(field(RECEIPT, field(1, MIB + READ_HEADER_BYTES))))
        idlers = [attacker.dial(node, source="127.0.0.2") for _ in range(32)]
        victim = attacker.dial(
            node, source="127.0.0.3", token=(cluster.directory / "token").read_text().strip()
        )
        for idler in idlers:
            ask(idler, versions["evil"], MIB)
        assert ask(victim, versions["victim"], 65536, time_left_us=10**6)[0] == OK
