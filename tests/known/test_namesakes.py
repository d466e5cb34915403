"""Two pools with one id."""

from pathlib import Path

from cluster.ledger.test_empty_ledger import META, NODE, ONE_OF_EACH, StartPool, id_once_serving, set_flag
from known.harm import known_issue, promise


@known_issue()
def test_a_new_pool_at_a_stopped_pools_address_has_an_id_of_its_own(
    start_pool: StartPool, tmp_path: Path
) -> None:
    cluster = start_pool(**ONE_OF_EACH)
    own_id = id_once_serving(cluster)
    cluster.terminate(NODE)
    cluster.terminate(META)
    set_flag(cluster, META, "--ledger", f"sqlite:{tmp_path / 'another.db'}")
    cluster.restart(META, NODE)
    promise(id_once_serving(cluster) != own_id, "it has that of a pool whose ledger still exists")
