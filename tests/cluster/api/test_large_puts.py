"""A large put sends its replicas from several threads, which must all have let go when it returns."""

import textwrap

from local_pool import PATIENCE, contents, run_python


def test_every_replica_of_a_large_put_is_whole(start_pool):
    cluster = start_pool(nodes=3)
    data = contents(20_000_003, "large")
    seen = []
    with cluster.connect() as pool:
        assert pool.put("k", [data[:7], data[7:]], replicas=3, timeout=PATIENCE, on_progress=seen.append)
        assert seen == sorted(seen)
        assert seen[-1] == len(data)
        assert pool.counters()["bytes_sent"] >= 3 * len(data)
        cluster.kill(*map(cluster.name_at, pool.stat("k").holders[:2]))
        assert pool.read("k", timeout=PATIENCE) == data


def test_memory_can_be_unmapped_as_soon_as_a_put_has_timed_out(start_pool):
    cluster = start_pool(nodes=4, memory="256MiB")
    code = """
        import mmap, sys, rangewell
        timeouts = 0
        with rangewell.connect(sys.argv[1], threads=4, timeout=60) as pool:
            for attempt in range(300):
                with mmap.mmap(-1, 64 << 20, flags=mmap.MAP_PRIVATE) as memory:
                    try:
                        pool.put(str(attempt), memory, replicas=4, timeout=0.001 + attempt % 10 / 2000)
                    except rangewell.Error:
                        timeouts += 1
            assert pool.put("last", bytes(8 << 20), replicas=4, timeout=60)
        print(timeouts)
    """
    assert int(run_python(textwrap.dedent(code), cluster.address)) > 0
