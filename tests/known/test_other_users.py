"""What another user of the host can still do to a pool without a secret."""

import os
from collections.abc import Callable

import pytest

from known.harm import known_issue, promise
from local_pool import LocalPool, run_python

pytestmark = [
    pytest.mark.skipif(os.geteuid() != 0, reason="only root can become another user"),
    known_issue(),
]

LISTENER = """
import encodings.idna, os, socket, sys
os.setuid(65534)
server = socket.create_server(("127.0.0.1", int(sys.argv[1].split(":")[1])))
server.settimeout(60)
print(len(server.accept()[0].recv(100)))
"""

VISITOR = """
import encodings.idna, http.client, os, sys
os.setuid(65534)
etcd = http.client.HTTPConnection(sys.argv[1])
etcd.request("POST", "/v3/kv/range", '{"key": "AA==", "range_end": "AA=="}')
print(etcd.getresponse().status)
"""


def test_nothing_is_sent_to_another_user_at_a_stopped_servers_port(
    start_pool: Callable[..., LocalPool],
) -> None:
    cluster = start_pool(nodes=1, replicas=1, metas=1)
    cluster.kill("meta:0")
    promise(run_python(LISTENER, cluster.address) == "0\n", "the node spoke to it")


def test_another_user_cannot_read_a_local_etcd(start_pool: Callable[..., LocalPool]) -> None:
    cluster = start_pool(nodes=1, replicas=1, metas=1, ledger="etcd")
    promise(run_python(VISITOR, cluster.processes["etcd:0"]["listen"]) != "200\n", "etcd answered")
