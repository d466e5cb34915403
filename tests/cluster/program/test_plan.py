"""`rangewell plan`. bench/scaling/capacity.py measures how well it foretells a real pool."""

import json
from collections.abc import Callable

import rangewell
from local_pool import PATIENCE, LocalPool, eventually

SIZE = 256 << 10


def hit_rates(cluster: LocalPool, *flags: str) -> dict[str, float]:
    result = cluster.run("plan", "--json", *flags)
    return json.loads(result.stdout)["hit_rate"] if result.returncode == 0 else {}


def test_it_tells_a_load_that_more_memory_would_help_from_one_that_it_would_not(
    start_pool: Callable[..., LocalPool],
) -> None:
    cluster = start_pool(memory="16MiB")
    assert cluster.run("plan").returncode == 1
    with cluster.connect("returning") as returning, cluster.connect("once") as once:
        # Between two uses of a key come 2.6 times as many bytes as the pool has.
        for turn in range(1000):
            for pool, key in (returning, str(turn % 250)), (once, str(turn)):
                eventually(lambda: pool.put(key, bytes(SIZE), timeout=PATIENCE) or True, (rangewell.Busy,))  # noqa: B023
    helped = hit_rates(cluster, "--namespace=returning")
    assert helped["1"] == 0 and helped["2"] < 0.2 and helped["unbounded"] > 0.9 and helped["4"] > 0.7
    assert set(hit_rates(cluster, "--namespace=once").values()) == {0}
    assert 0.4 < hit_rates(cluster)["unbounded"] <= 0.5
    assert "four times  192.0 MiB" in cluster.run("plan").stdout.decode()


def test_it_counts_the_bytes_that_a_read_asks_for(
    shared_pool: LocalPool, pool: rangewell.Pool, namespace: str
) -> None:
    pool.put("k", bytes(SIZE), timeout=PATIENCE)
    assert hit_rates(shared_pool, f"--namespace={namespace}")["1"] == 0
    pool.read("k", rangewell.strided(0, SIZE // 1024, SIZE // 4, 4), timeout=PATIENCE)
    rate = eventually(lambda: hit_rates(shared_pool, f"--namespace={namespace}")["1"])
    assert abs(rate - 1 / 257) < 0.0001
    assert shared_pool.run("plan", "--namespace=a/b").returncode == 2
