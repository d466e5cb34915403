"""No running server remembers the pool's map, and the ledger's copy is beyond repair."""

import sqlite3
import time
from contextlib import closing, suppress
from pathlib import Path

import rangewell
from cluster.ledger.test_empty_ledger import META, ONE_OF_EACH, StartPool, await_words, id_once_serving
from cluster.workload import assert_readable, fill
from known.harm import known_issue, promise
from local_pool import LocalPool

AS_LONG_AS_A_WIPE_TAKES = 20


def serves_soon(cluster: LocalPool) -> bool:
    until = time.monotonic() + AS_LONG_AS_A_WIPE_TAKES
    while time.monotonic() < until:
        with suppress(rangewell.Error), cluster.connect() as pool:
            pool.put("probe", b"probe", timeout=1)
            return True
        time.sleep(0.1)
    return False


@known_issue()
def test_a_map_that_is_beyond_repair_costs_no_more_than_a_wipe(start_pool: StartPool) -> None:
    cluster = start_pool(**ONE_OF_EACH)
    objects, own_id = fill(cluster), id_once_serving(cluster)
    argv = cluster.processes[META]["argv"]
    ledger = Path(argv[argv.index("--ledger") + 1].removeprefix("sqlite:"))
    cluster.kill(META)
    with closing(sqlite3.connect(ledger)) as database, database:
        damage = "UPDATE cells SET value = zeroblob(length(value)) WHERE CAST(key AS TEXT) LIKE '%/map'"
        assert database.execute(damage).rowcount == 1
    cluster.restart(META)
    await_words(cluster, META, "start them on an empty ledger")
    served = serves_soon(cluster)

    cluster.kill(META)
    for file in ledger.parent.glob(f"{ledger.name}*"):
        file.unlink()
    cluster.restart(META)
    assert id_once_serving(cluster) == own_id
    assert_readable(cluster, objects)
    promise(served, "it served only once the ledger was emptied")
