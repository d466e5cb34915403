"""A record that its checksum cannot mend is rebuilt from the nodes."""

import pytest

import rangewell
from cluster.damaged_records import cells, damage_record, flipped
from cluster.workload import assert_readable_again, fill, holders
from local_pool import PATIENCE, TRANSIENT, eventually

VERSION_ENDS = 29  # In a record's value.

DAMAGE = {
    "two bits": lambda key, value: (key, flipped(value, -1, 3)),
    "a byte of the version": lambda key, value: (key, flipped(value, VERSION_ENDS - 1, 0xFF)),
    "all but the version": lambda key, value: (key, value[:VERSION_ENDS].ljust(len(value), b"\0")),
    "the key": lambda key, value: (flipped(key, -1, 0x40), value),
}


@pytest.mark.parametrize("what", DAMAGE)
def test_a_damaged_record_costs_no_object(start_pool, what):
    cluster = start_pool(metas=1)
    objects = fill(cluster, count=1)
    damaged = damage_record(cluster, "k0", DAMAGE[what])
    assert_readable_again(cluster, objects)
    with cluster.connect() as pool:
        assert not pool.put("k0", b"other", timeout=PATIENCE)

    eventually(lambda: damaged not in cells(cluster))
    damage_record(cluster, "k0", lambda key, value: (key, value))  # It has been written again.
    assert_readable_again(cluster, objects)
    assert (cluster.directory / "meta-0.log").read_text().count("are damaged") == 1


def test_a_damaged_record_waits_for_a_holder_that_is_away(start_pool):
    cluster = start_pool(metas=1)
    objects = fill(cluster, count=1, replicas=1)
    [holder] = holders(cluster, objects)["k0"]
    cluster.pause(holder)
    damage_record(cluster, "k0", DAMAGE["two bits"])
    eventually(lambda: "fit no object" in (cluster.directory / "meta-0.log").read_text())
    cluster.resume(holder)
    with cluster.connect() as pool:
        assert eventually(lambda: pool.read("k0"), despite=(rangewell.Miss, *TRANSIENT)) == objects["k0"]
