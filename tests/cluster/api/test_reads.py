"""The main job on a healthy pool: exactly the bytes asked for, at no needless cost."""

import contextlib
import itertools
import random
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import rangewell
from local_pool import PATIENCE, TRANSIENT, contents, eventually

SIZES = [0, 1, 4095, 4096, 4097, 65536, 300_001, 1 << 20, 5_000_011, 20_000_000]


def random_range(rng: random.Random, size: int) -> rangewell.Strided:
    def position(limit: int) -> int:
        """Half are on or beside a power of two's multiple, where parts and pages end."""
        anywhere = rng.randint(0, limit)
        edge = (anywhere >> (bits := rng.randint(12, 21)) << bits) + rng.randint(-1, 1)
        return rng.choice([anywhere, min(max(edge, 0), limit)])

    offset = position(size)
    length = min(position(size - offset), rng.choice([0, 1, 100, 5000, 70_000, 600_000]))
    count = rng.choice([1, 1, 1, 0, 2, 7])
    stride = position((size - offset - length) // (count - 1)) if count > 1 else 0
    return rangewell.strided(offset, length, stride, count)


def model_read(data: bytes, patterns: list[rangewell.Strided]) -> bytes:
    return b"".join(data[offset : offset + length] for pattern in patterns for offset, length in pattern)


def cut(rng: random.Random, buffer) -> list[memoryview]:
    edges = [0, *sorted(rng.randint(0, len(buffer)) for _ in range(rng.randint(0, 20))), len(buffer)]
    return [memoryview(buffer)[start:end] for start, end in itertools.pairwise(edges)]


def test_random_ranges_match_a_model(start_pool, ledger):
    rng = random.Random(1)
    objects = {f"size-{size}": contents(size, size) for size in SIZES}
    cluster = start_pool(ledger=ledger, memory="128MiB")
    with cluster.connect() as writer, cluster.connect() as reader:
        for key, data in objects.items():
            assert writer.put(key, cut(rng, data), timeout=PATIENCE)
            assert reader.read(key, timeout=PATIENCE) == data
        for _ in range(400):
            key, data = rng.choice(list(objects.items()))
            patterns = [random_range(rng, len(data)) for _ in range(rng.choice([0, 1, 2, 5, 40]))]
            patterns += rng.sample(patterns, len(patterns) // 4)
            out = bytearray(b"?" * len(expected := model_read(data, patterns)))
            reader.read(key, patterns, into=cut(rng, out), timeout=PATIENCE)
            assert out == expected, (key, patterns)
        assert reader.counters()["failed_checks"] == 0


def test_one_read_covers_several_objects(pool):
    rng = random.Random(2)
    objects = {f"k{i}": contents(200_000 + i, i) for i in range(12)}
    for key, data in objects.items():
        pool.put(key, data)
    wanted = [(key, [random_range(rng, 200_000) for _ in range(10)]) for key in [*objects, "k0"]]
    expected = [model_read(objects[key], patterns) for key, patterns in wanted]
    reads = [
        rangewell.ObjectRead(key, patterns, bytearray(len(data)))
        for (key, patterns), data in zip(wanted, expected, strict=True)
    ]
    assert pool.read_many(reads, timeout=PATIENCE) == expected
    with pytest.raises(rangewell.Miss):
        pool.read_many([*reads, rangewell.ObjectRead("absent", [(0, 1)], bytearray(1))], timeout=PATIENCE)


def test_a_hundred_thousand_ranges(pool, stored):
    offsets = np.random.default_rng(3).integers(0, len(stored), 100_000)
    out = pool.read("k", np.column_stack([offsets, np.ones_like(offsets)]), timeout=PATIENCE)
    assert out == np.frombuffer(stored, np.uint8)[offsets].tobytes()


def test_400_mb(start_pool):
    data = contents(400_000_000, "large")
    layers = np.frombuffer(data, np.uint8).reshape(80, -1)
    with start_pool(nodes=2, memory="512MiB").connect() as pool:
        assert pool.put("large", layers, timeout=2 * PATIENCE)
        assert pool.read("large", timeout=2 * PATIENCE) == data
        prefix = np.empty((80, 1_500_000), np.uint8)
        pool.read("large", rangewell.strided(0, 1_500_000, 5_000_000, 80), into=prefix, timeout=PATIENCE)
        assert np.array_equal(prefix, layers[:, :1_500_000])


def test_a_cold_read_costs_one_lookup_and_a_warm_one_none(shared_pool, namespace, pool):
    data = contents(8_000_000, "layers")
    prefix = rangewell.strided(0, 30_000, 100_000, 80)
    pool.put("layers", data)

    def cost(reader: rangewell.Pool) -> dict[str, int]:
        before = reader.counters()
        assert reader.read("layers", prefix, timeout=PATIENCE) == model_read(data, [prefix])
        return {name: count - before[name] for name, count in reader.counters().items()}

    with shared_pool.connect(namespace) as reader:
        cold, warm = cost(reader), cost(reader)
    assert cold["lookups"] - cold["renewals"] == 1
    assert warm["lookups"] - warm["renewals"] == 0
    if warm["retries"] == 0:  # A busy machine can make a holder look silent, and then bytes come twice.
        assert 1 <= warm["requests"] <= 8, "a request carries many ranges"
        assert 2_400_000 <= warm["bytes_received"] <= 2_400_000 * 1.01


def test_the_life_of_a_key(start_pool, ledger):
    cluster = start_pool(ledger=ledger)
    with cluster.connect() as pool, cluster.connect() as other, cluster.connect("elsewhere") as stranger:
        assert pool.put("k", b"first", attributes=b"\x00\xff") is True
        assert other.put("k", b"second") is False
        assert other.read("k") == b"first"
        first = other.stat("k")
        assert (first.size, first.attributes) == (5, b"\x00\xff")
        assert len({cluster.name_at(holder) for holder in first.holders}) == 2
        assert stranger.stat_many(["k"]) == [None]

        assert pool.remove("k") is True
        assert pool.remove("k") is False
        with pytest.raises(rangewell.Miss):
            other.read("k", [(0, 5)])

        assert pool.put("k", b"the third", replicas=3)
        third = other.stat("k")
        assert len(set(third.holders)) == 3
        assert other.read("k", version=third.version) == b"the third"
        with pytest.raises(rangewell.Miss):
            other.read("k", [(0, 5)], version=first.version)


def test_a_cached_size_does_not_outlive_its_version(shared_pool, namespace, pool):
    with shared_pool.connect(namespace) as reader:
        for data in [b"short", b"a good deal longer", b"tiny"]:
            pool.remove("k")
            pool.put("k", data)
            assert reader.read("k", [(len(data) - 1, 1)]) == data[-1:]
        for data in [b"a good deal longer", b"tiny"]:
            pool.remove("k")
            pool.put("k", data)
            assert reader.read("k") == data


def test_of_racing_puts_one_wins(shared_pool, namespace, pool):
    def put(writer: int) -> bool:
        with shared_pool.connect(namespace) as client:
            data = contents(500_000, writer)
            return eventually(lambda: [client.put("k", data, timeout=PATIENCE)], despite=(rangewell.Busy,))[0]

    with ThreadPoolExecutor(6) as threads:
        won = list(threads.map(put, range(6)))
    assert won.count(True) == 1
    assert pool.read("k") == contents(500_000, won.index(True))


def test_a_full_pool_evicts_and_never_mixes_objects(start_pool):
    count, size = 120, 1_500_000
    with start_pool(nodes=2, memory="16MiB").connect() as pool, ThreadPoolExecutor(3) as threads:

        def write_then_read_older(i: int) -> None:
            data = contents(size, i)
            assert eventually(lambda: pool.put(str(i), data, timeout=PATIENCE), despite=(rangewell.Busy,))
            for older in range(max(0, i - 12), i, 4):
                with contextlib.suppress(rangewell.Miss):
                    assert pool.read(str(older), [(0, size)], timeout=PATIENCE) == contents(size, older)

        list(threads.map(write_then_read_older, range(count)))
        eventually(
            lambda: 0 < sum(map(bool, pool.stat_many(map(str, range(count))))) <= 22, despite=TRANSIENT
        )
        assert all(node["used"] <= node["memory"] for node in pool.status(PATIENCE)["nodes"])


def test_copying_repeated_ranges_stops_at_the_deadline(pool):
    """No machine copies 2 GiB into fresh pages in 20 ms, so success would mean lateness."""
    pool.put("repeated", b"x" * (1 << 16), timeout=PATIENCE)
    pool.read("repeated", [(0, 1)], timeout=PATIENCE)
    into = np.zeros(1 << 31, np.uint8)
    with pytest.raises(rangewell.Timeout):
        pool.read("repeated", rangewell.strided(0, 1 << 16, 0, 1 << 15), into=into, timeout=0.02)
    assert into[-1] == 0
