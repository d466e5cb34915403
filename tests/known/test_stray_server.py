"""A meta server with a mistyped ledger passes for a new one after a wipe, if no right one can be heard."""

import contextlib
import time
from pathlib import Path

import rangewell
from cluster.ledger.test_empty_ledger import META, NODE, StartPool, set_flag
from cluster.workload import fill
from known.harm import known_issue, promise
from local_pool import TRANSIENT, eventually, free_address

STRAY = "meta:1"
TAKEOVER_AND_MORE = 45  # It takes changes after 17 s.


def removes(address: str, key: str) -> bool:
    until = time.monotonic() + TAKEOVER_AND_MORE
    while time.monotonic() < until:
        with contextlib.suppress(*TRANSIENT), rangewell.connect(address) as pool:
            pool.remove(key)
            return True
        time.sleep(0.1)
    return False


@known_issue(certain=False)  # On a starved machine the stray may not get that far.
def test_a_server_on_a_wrong_ledger_does_not_serve_one_side_of_a_partition(
    start_pool: StartPool, tmp_path: Path
) -> None:
    cluster = start_pool(metas=1)
    meta, stray = cluster.processes[META], {"listen": free_address(), "http": free_address()}
    both = f"{cluster.address},{stray['listen']}"
    cluster.terminate(NODE)
    set_flag(cluster, NODE, "--pool", both)
    cluster.restart(NODE)
    cluster.await_page(NODE, "/readyz")
    cluster.await_ready()
    fill(cluster, count=1, replicas=3)

    changes = {meta[name]: address for name, address in stray.items()}
    cluster.processes[STRAY] = stray | {"argv": [changes.get(word, word) for word in meta["argv"]]}
    set_flag(cluster, STRAY, "--ledger", f"sqlite:{tmp_path / 'mistyped.db'}")
    near, far = (STRAY, NODE), (META, "node:1", "node:2")  # The sides take turns, so neither hears the other.
    cluster.pause(*far)
    cluster.restart(STRAY)
    cluster.await_page(STRAY, "/healthz")
    removed = removes(both, "k0")
    cluster.pause(*near)
    cluster.resume(*far)
    with cluster.connect() as pool:
        (found,) = eventually(lambda: pool.stat_many(["k0"]), despite=TRANSIENT)
    cluster.resume(*near)
    promise(not removed or found is None, "one side has what the other has removed")
