"""A record that its checksum cannot mend is rebuilt from the nodes."""

import itertools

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
    "all of its value": lambda key, value: (key, bytes(len(value))),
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


@pytest.mark.parametrize("offset", [0, len(b"rangewell/records/"), len(b"rangewell/records/000")])
def test_damage_that_moves_a_record_out_of_its_shard_does_not_cost_its_object(start_pool, offset):
    cluster = start_pool(metas=1)
    objects = fill(cluster, count=1)
    damage_record(cluster, "k0", lambda key, value: (flipped(key, offset, 1), value))
    with cluster.connect() as pool:
        assert eventually(lambda: pool.read("k0"), despite=TRANSIENT) == objects["k0"]
        assert not pool.put("k0", b"other", timeout=PATIENCE)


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


@pytest.mark.parametrize("where", ["its shard", "its name", "its name, which becomes another's"])
def test_a_key_that_is_damaged_in_the_file_costs_no_object(start_pool, where):
    """Unlike an UPDATE, that leaves the row out of order in SQLite's tree. Both tables are hit."""
    cluster = start_pool(metas=1)
    objects = {f"item{i:04}": b"%d" % i for i in range(2000)}
    with cluster.connect() as pool:
        eventually(lambda: all(isinstance(o, bool) for o in pool.put_many(objects, PATIENCE)))
    cluster.kill("meta:0")
    records = dict(cells(cluster))  # Closing the last connection moves them all into the file.
    path = cluster.directory / "rangewell-ledger/ledger.db"
    data = path.read_bytes()
    shards = itertools.groupby(sorted(key for key in records if b"item" in key), lambda key: key[:-8])
    keys = next(
        keys
        for keys in (list(group) for _, group in shards)
        if len(keys) > 6 and data.count(keys[1] + records[keys[1]]) == 2
    )
    damaged = {
        "its shard": flipped(keys[1], len(b"rangewell/records/"), 1),
        "its name": flipped(keys[1], -4, 0x40),
    }.get(where, keys[-1])
    path.write_bytes(data.replace(keys[1] + records[keys[1]], damaged + records[keys[1]]))
    neighbours = [key[-8:].decode() for key in keys if key != keys[1]]

    cluster.restart("meta:0")
    assert_readable_again(cluster, {name: objects[name] for name in [*neighbours, keys[1][-8:].decode()]})
    with cluster.connect() as pool:
        for name in neighbours:
            eventually(lambda name=name: [pool.remove(name, timeout=PATIENCE)], despite=TRANSIENT)
    assert not {key for key, _ in cells(cluster)} & (set(keys) - {keys[1]})
