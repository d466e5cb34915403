"""Meta servers whose flags disagree, and that then fail."""

from cluster.test_meta_faults import restart_with
from known.harm import known_issue, promise
from local_pool import TRANSIENT, LocalPool, eventually


def replicas_with(cluster: LocalPool, metas: int) -> int:
    """The pool's number, once it has that many meta servers."""

    def replicas() -> int:
        with cluster.connect() as pool:
            status = pool.status()
        return status["serving"] and len(status["metas"]) == metas and status["replicas"]

    return eventually(replicas, despite=TRANSIENT)


@known_issue()
def test_an_overruled_flag_stays_overruled_when_its_server_is_the_first_back(start_pool):
    cluster = start_pool(replicas=2)
    restart_with(cluster, "meta:0", "--replicas=1")
    assert replicas_with(cluster, metas=2) == 2
    cluster.terminate("meta:0")
    cluster.terminate("meta:1")
    cluster.restart("meta:0")
    cluster.await_page("meta:0", "/readyz")
    cluster.restart("meta:1")
    promise(replicas_with(cluster, metas=2) == 2, "puts now have one replica")


@known_issue(certain=False)  # A stall of the machine is such an absence too, and could come first.
def test_an_overruled_flag_stays_overruled_when_the_other_server_is_away_for_a_while(start_pool):
    cluster = start_pool(nodes=2, metas=3, replicas=2)
    restart_with(cluster, "meta:0", "--replicas=3")
    restart_with(cluster, "meta:1", "--replicas=3")
    cluster.kill("meta:2")
    replicas_with(cluster, metas=2)
    cluster.restart("meta:2")
    promise(replicas_with(cluster, metas=3) == 2, "puts now need three replicas, of two nodes")
