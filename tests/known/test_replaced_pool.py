"""`rangewell init --replace` only writes to the ledger, and awaits no node."""

import contextlib

import rangewell
from cluster.ledger.test_empty_ledger import ONE_OF_EACH, StartPool
from cluster.workload import fill
from known.harm import known_issue, promise
from local_pool import PATIENCE, TRANSIENT, eventually


@known_issue(certain=False)  # On a starved machine the node's lease may end first.
def test_no_old_object_is_read_once_init_has_replaced_the_pool(start_pool: StartPool) -> None:
    cluster = start_pool(**ONE_OF_EACH)
    objects = fill(cluster, count=1)
    with cluster.connect() as pool:
        eventually(
            lambda: pool.read("k0") == objects["k0"], despite=TRANSIENT
        )  # Its placement is now cached.
        result = cluster.run("init", "--replace", f"--timeout={PATIENCE}", *cluster.ledger_flags())
        assert result.returncode == 0, result.stderr
        with contextlib.suppress(rangewell.Miss, *TRANSIENT):
            promise(pool.read("k0") != objects["k0"], "it is still read")
