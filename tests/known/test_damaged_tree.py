"""Damage to the first page of a SQLite ledger's file, of which there is no second copy."""

from cluster.damaged_records import cells, flipped
from cluster.workload import fill
from known.harm import known_issue, promise
from local_pool import eventually

SCHEMA = 100  # The type of its page, just after the file's header.


@known_issue()
def test_a_meta_server_starts_though_its_ledgers_first_page_is_damaged(start_pool):
    cluster = start_pool(metas=1)
    fill(cluster, count=1)
    cluster.kill("meta:0")
    assert cells(cluster)  # Closing the last connection moves them all into the file.
    path = cluster.directory / "rangewell-ledger/ledger.db"
    path.write_bytes(flipped(path.read_bytes(), SCHEMA, 1))

    cluster.restart("meta:0")
    eventually(
        lambda: not cluster.alive("meta:0") or cluster.get("meta:0", "/readyz")[0] == 200, despite=(OSError,)
    )
    promise(cluster.alive("meta:0"), "the pool is down, though the nodes have every object")
