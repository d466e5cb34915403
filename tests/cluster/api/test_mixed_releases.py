"""Long reads between this build and `217af9ec`, which has the same protocol but no EndRead."""

import re
import struct

import google_crc32c
import pytest

from cluster.proxy import put_behind_proxy
from cluster.raw_peer import OK, field, frame, version_id
from local_pool import PATIENCE, eventually
from security.attacker import READ, TEN_MINUTES_US, Attacker

AWAITS_END, END_READ = 4, 43


def header(flags: int) -> bytes:
    return bytes([OK, flags]) + struct.pack("<I", google_crc32c.value(bytes([OK, flags])))


@pytest.mark.parametrize("asks", [True, False])
def test_only_a_node_that_asks_is_told_of_a_reads_end(start_pool, asks: bool) -> None:
    cluster, sent = start_pool(metas=1, nodes=1, replicas=1), bytearray()
    asking = re.compile(b"|".join(re.escape(header(flags)) for flags in range(256) if flags & AWAITS_END))
    with put_behind_proxy(cluster, "node:0") as proxy, cluster.connect() as pool:
        pool.put("k", bytes(24 << 20), timeout=PATIENCE)
        version = version_id(pool.stat("k", timeout=PATIENCE).version)
        end = field(END_READ, field(1, version) + bytes(9))[:-9]  # Without the read's id.
        proxy.up = lambda data: sent.extend(data) or data
        if not asks:
            proxy.down = lambda data: asking.sub(lambda found: header(found[0][1] & ~AWAITS_END), data)
        for _ in range(2):
            assert pool.read("k", timeout=PATIENCE) == bytes(24 << 20)
        eventually(lambda: (end in sent) == asks)


def test_requests_with_one_id_count_as_one_read(start_pool) -> None:
    cluster = start_pool(secure=True, metas=1, nodes=1, replicas=1)
    with cluster.connect("evil") as pool, Attacker(cluster, "read") as reader:
        pool.put("k", b"x", timeout=PATIENCE)
        version = version_id(pool.stat("k", timeout=PATIENCE).version)
        for read_id in 1, 1, 1, 2:
            read = field(1, version) + field(2, bytes([0, 1, 0, 1])) + field(3, TEN_MINUTES_US)
            peer = reader.dial(reader.nodes[0])
            peer.send(frame(field(READ, read + struct.pack("<BQ", 9 << 3 | 1, read_id))))
            assert peer.hear_read_header()[0] == OK
        pool.put("later", b"x", timeout=PATIENCE)

        def hits() -> list[int]:
            return [each["hits"] for each in pool.status(PATIENCE)["namespaces"] if each["replicas"] == 2]

        eventually(lambda: hits() >= [2])
        assert hits() == [2]
