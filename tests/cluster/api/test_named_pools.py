"""A client whose address has a pool's id uses that pool and no other."""

from collections.abc import Callable

import pytest

import rangewell
from cluster.workload import fill
from local_pool import PATIENCE, LocalPool

StartPool = Callable[..., LocalPool]
SMALL = {"nodes": 1, "replicas": 1, "metas": 1}


def id_of(cluster: LocalPool) -> str:
    with cluster.connect() as pool:
        return str(pool.status(PATIENCE)["pool_id"])


def test_another_pools_answer_is_refused_with_both_ids(start_pool: StartPool) -> None:
    ours, theirs = start_pool(**SMALL), start_pool(**SMALL)
    with pytest.raises(ValueError, match=f"of the pool {id_of(theirs)}, not {id_of(ours)}"):
        rangewell.connect(f"{id_of(ours)}@{theirs.address}", timeout=PATIENCE)
    assert theirs.run("status", "--pool", f"{id_of(ours)}@{theirs.address}").returncode == 2


def test_another_pools_server_is_not_used_even_while_its_own_is_silent(start_pool: StartPool) -> None:
    ours, theirs = start_pool(**SMALL), start_pool(**SMALL)
    fill(theirs, count=1)
    address = f"{id_of(ours)}@{theirs.address},{ours.address}"
    ours.pause("meta:0")
    with pytest.raises(rangewell.Unavailable, match=f"of the pool {id_of(theirs)}"):
        rangewell.connect(address, timeout=2)
    ours.resume("meta:0")
    ours.await_ready()
    with rangewell.connect(address, timeout=PATIENCE) as pool:
        assert pool.put("k0", b"ours", timeout=PATIENCE)
        assert pool.read("k0", timeout=PATIENCE) == b"ours"


@pytest.mark.parametrize("prefix", ["@", "12@", "0" * 16 + "@", "g" * 16 + "@", ("1" * 16 + "@") * 2])
def test_a_malformed_id_is_refused(shared_pool: LocalPool, prefix: str) -> None:
    with pytest.raises(ValueError, match="pool's id"):
        rangewell.connect(prefix + shared_pool.address)


@pytest.mark.parametrize("form", ['"{id}@{address}"', " {id} @ {address} ", "{ID}@{address}"])
def test_quotes_blanks_and_capitals_do_no_harm(shared_pool: LocalPool, form: str) -> None:
    pool_id = id_of(shared_pool)
    address = form.format(id=pool_id, ID=pool_id.upper(), address=shared_pool.address)
    with rangewell.connect(address, timeout=PATIENCE) as pool:
        assert pool.status(PATIENCE)["pool_id"] == pool_id
