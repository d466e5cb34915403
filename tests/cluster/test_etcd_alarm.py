"""etcd goes over its quota, and raises the alarm that stops all writes."""

import base64
import json
import urllib.error

from cluster.workload import assert_readable_again, fill
from local_pool import DIRECT, TRANSIENT, LocalPool, eventually


def overfill(cluster: LocalPool) -> bool:
    """Adds a MiB to etcd's history, and says whether that was refused for want of space."""
    cell = {"key": base64.b64encode(b"junk").decode(), "value": base64.b64encode(bytes(2**20)).decode()}
    try:
        DIRECT.open(
            f"http://{cluster.processes['etcd:0']['listen']}/v3/kv/put", json.dumps(cell).encode()
        ).close()
    except urllib.error.HTTPError as refusal:
        return b"space exceeded" in refusal.read()
    return False


def test_several_meta_servers_clear_the_alarm_and_lose_nothing(start_pool):
    cluster = start_pool(ledger="etcd", metas=3)
    objects = fill(cluster)
    metas, members = cluster.names("meta"), cluster.names("etcd")
    cluster.kill(*metas)  # Or they would compact the history in time.
    for member in members:
        cluster.terminate(member)
        cluster.processes[member]["argv"].append(f"--quota-backend-bytes={32 * 2**20}")
        cluster.restart(member)
    eventually(lambda: overfill(cluster), despite=(OSError,))

    cluster.restart(*metas)
    with eventually(cluster.connect, despite=TRANSIENT) as pool:
        eventually(lambda: [pool.put("new", b"x")], despite=TRANSIENT)
    assert_readable_again(cluster, objects)
