"""A process that runs out of file descriptors says so, lives, and serves again once it has some."""

import os
import resource

import pytest

import rangewell
from cluster.workload import assert_readable
from local_pool import BUILD, PATIENCE, TRANSIENT, contents, eventually, run_python

# UBSan opens a pipe to check an object's type, and if it cannot, reports that a sound object is invalid.
pytestmark = pytest.mark.skipif(BUILD.name == "build-asan", reason="`make test-asan-starved` runs these")

DATA = contents(100_000, "k")

STARVED_CLIENT = """
import os, resource, sys, rangewell

def attempt(call):
    try:
        call()
        print("it worked")
    except rangewell.Error as error:
        print(error)

pool = rangewell.connect(sys.argv[1], sys.argv[2], timeout=60, threads=1)
pool.stat_many(["k", "new"], timeout=60)
resource.setrlimit(resource.RLIMIT_NOFILE, (128, 128))
hoard = []
try:
    while True:
        hoard.append(os.dup(1))
except OSError:
    pass
attempt(lambda: pool.read("k", timeout=60))
attempt(lambda: pool.put("new", b"x", timeout=60))
for _ in range(8):  # Connecting takes several descriptors, and any of them may be the one too many.
    attempt(lambda: rangewell.connect(sys.argv[1].split(",")[0], timeout=5, threads=2).close())
    os.close(hoard.pop())
for descriptor in hoard:
    os.close(descriptor)
print(len(pool.read("k", timeout=60)))
"""


def test_a_client_without_descriptors_says_so_and_recovers(shared_pool, pool, namespace):
    assert pool.put("k", DATA, timeout=PATIENCE)
    read, put, *connects, length = run_python(STARVED_CLIENT, shared_pool.address, namespace).splitlines()
    for message in read, put, connects[0]:
        assert "ulimit -n" in message
    assert all("ulimit -n" in message or message == "it worked" for message in connects), connects
    assert int(length) == len(DATA)


@pytest.mark.parametrize("name", ["node:0", "meta:0"])
def test_a_server_without_descriptors_says_so_and_recovers(start_pool, name):
    cluster = start_pool(nodes=1, metas=1, replicas=1)
    with cluster.connect() as writer:
        assert writer.put("k", DATA, timeout=PATIENCE)

    def read_anew(timeout: float) -> bytes:
        with rangewell.connect(cluster.address, timeout=timeout) as reader:
            return reader.read("k", timeout=timeout)

    pid = cluster.processes[name]["pid"]
    soft, hard = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, hard))
    with pytest.raises(TRANSIENT):
        read_anew(timeout=1)
    log = cluster.directory / f"{name.replace(':', '-')}.log"
    eventually(lambda: "ulimit -n" in log.read_text())

    resource.prlimit(pid, resource.RLIMIT_NOFILE, (soft, hard))
    assert eventually(lambda: read_anew(timeout=5), despite=TRANSIENT) == DATA
    assert cluster.alive(name)


def test_a_node_that_has_used_every_descriptor_keeps_its_objects_through_a_restart(start_pool):
    cluster = start_pool(nodes=1, metas=1, replicas=1, memory="32MiB")
    objects = {f"k{i}": contents(500_000, i) for i in range(40)}
    with cluster.connect() as pool:
        for key, data in objects.items():
            eventually(lambda key=key, data=data: [pool.put(key, data)], despite=TRANSIENT)
        pid = cluster.processes["node:0"]["pid"]
        used = set(map(int, os.listdir(f"/proc/{pid}/fd")))
        first_free = min(set(range(len(used) + 1)) - used)
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (first_free, first_free))
        cluster.terminate("node:0")
    cluster.restart("node:0")
    cluster.await_page("node:0", "/readyz")
    assert_readable(cluster, objects)
