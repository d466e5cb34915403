"""What is being read stays while anything else can go, and yet readers cannot keep puts out."""

import rangewell
from cluster.raw_peer import OK
from local_pool import PATIENCE, contents, eventually
from security.attacker import MIB, Attacker
from security.test_readers import ONE_NODE, read, store


def test_readers_who_pin_every_object_cannot_keep_their_own_namespaces_puts_out(start_pool):
    cluster = start_pool(**ONE_NODE, share_memory=False)
    versions = store(cluster, "evil", 4, 15 * MIB)
    with Attacker(cluster, "read") as readers, cluster.connect("evil") as pool:
        for version in versions:
            reader = readers.dial(readers.nodes[0])
            reader.send(read(version, 0, 15 * MIB, 0, 1))
            assert reader.hear_read_header()[0] == OK
        eventually(lambda: pool.put("new", bytes(12 * MIB), timeout=PATIENCE), despite=(rangewell.Busy,))
        left = pool.stat_many([f"k{i}" for i in range(4)], timeout=PATIENCE)
        assert sum(map(bool, left)) == 3


def test_another_namespaces_put_evicts_no_object_for_being_read(start_pool):
    """Its pages lie in most slabs, which cannot be emptied while it is being sent."""
    cluster = start_pool(**ONE_NODE)
    store(cluster, "evil", 240, MIB // 4)
    hot = contents(30 * MIB // 4, "hot")
    with Attacker(cluster, "read") as readers, cluster.connect("evil") as pool, cluster.connect("b") as other:
        for i in range(0, 240, 8):
            pool.remove(f"k{i}", timeout=PATIENCE)
        pool.put("hot", hot, timeout=PATIENCE)
        reader = readers.dial(readers.nodes[0])
        reader.send(read(pool.stat("hot", timeout=PATIENCE).version, 0, len(hot), 0, 1))
        assert reader.hear_read_header()[0] == OK
        eventually(lambda: other.put("new", bytes(6 * MIB), timeout=PATIENCE), despite=(rangewell.Busy,))
        assert pool.read("hot", timeout=PATIENCE) == hot


def test_a_node_serves_under_a_limit_on_the_size_of_files(start_pool):
    """Its shared memory counts as files."""
    cluster = start_pool(nodes=1, replicas=1, metas=1)
    cluster.terminate("node:0")
    cluster.processes["node:0"]["argv"][:0] = ["prlimit", f"--fsize={MIB // 2}"]
    cluster.restart("node:0")
    cluster.await_ready()
    with cluster.connect() as pool:
        assert pool.put("k", contents(2 * MIB, "k"), timeout=PATIENCE)
        assert pool.read("k", timeout=PATIENCE) == contents(2 * MIB, "k")
