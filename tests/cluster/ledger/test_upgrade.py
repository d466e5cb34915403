"""Today's servers start on a ledger in the format of release 0.1.

That pool was founded with `init --shards 24`, and its two meta servers had `--replicas 3 --shedding off`.
They were stopped after the keys k0 to k199 had been put.
"""

import base64
import gzip
import shutil
from collections.abc import Callable
from pathlib import Path

from cluster.full_etcd import call
from cluster.ledger_cells import cells, cells_in, sqlite_file
from cluster.secured import output_of
from cluster.workload import assert_readable, fill, holders
from local_pool import PATIENCE, TRANSIENT, LocalPool, eventually

OLD_LEDGER = Path(__file__).with_name("ledger-0.1.db.gz")
OLD_CELLS = (b"rangewell/records/", b"rangewell/registry/")


def restart_on_the_old_ledger(cluster: LocalPool) -> None:
    """The meta servers leave the settings to the pool."""
    servers = cluster.names("meta") + cluster.names("node")
    cluster.kill(*servers)
    file = sqlite_file(cluster)
    if not cluster.names("etcd"):
        shutil.rmtree(file.parent)
        file.parent.mkdir()
    file.write_bytes(gzip.decompress(OLD_LEDGER.read_bytes()))
    if cluster.names("etcd"):
        call(cluster, "etcd:0", "kv/deleterange", key="AA==", range_end="AA==")
        for cell in cells_in(file):
            key, value = (base64.b64encode(part).decode() for part in cell)
            call(cluster, "etcd:0", "kv/put", key=key, value=value)
    assert len(cells(cluster, OLD_CELLS)) > 200
    for meta in cluster.names("meta"):
        argv = cluster.processes[meta]["argv"]
        del argv[argv.index("--ledger") + 2 :]
    cluster.set_id(output_of("pool-id", *cluster.ledger_flags("--tls")))
    cluster.restart(*servers)


def test_an_old_ledger_keeps_its_settings_and_loses_its_records(
    start_pool: Callable[..., LocalPool], ledger: str
) -> None:
    cluster = start_pool(ledger=ledger, nodes=4, memory="16MiB")
    restart_on_the_old_ledger(cluster)
    cluster.await_ready()
    with cluster.connect() as pool:
        status = pool.status(PATIENCE)
        assert (status["pool_id"], status["shards"], status["replicas"]) == ("e45bd64b9a1dd999", 24, 3)
        assert not any(pool.stat_many([f"k{i}" for i in range(200)], timeout=PATIENCE))

        for i in range(200):
            eventually(lambda i=i: [pool.put(f"filler{i}", bytes(400_000))], despite=TRANSIENT)
        eventually(lambda: all(node["evictions"] for node in pool.status(PATIENCE)["nodes"]))
        assert not any(node["sheds"] for node in pool.status(PATIENCE)["nodes"])

    objects = fill(cluster, count=4)
    assert set(map(len, holders(cluster, objects).values())) == {3}
    eventually(lambda: not cells(cluster, OLD_CELLS))
    assert_readable(cluster, objects)
    for log in cluster.directory.glob("meta-*.log"):
        assert "damaged" not in log.read_text()
