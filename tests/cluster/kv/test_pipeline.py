"""Loads and saves that stream through a device's pipeline. `make test-gpu` runs these same tests on a GPU."""

import asyncio
import concurrent.futures
import copy
import os
import random
import signal
from pathlib import Path

import numpy as np
import pytest

import rangewell
from cluster.faults.test_damage import DATA, SPOT, flip_a_bit
from devices import CHUNK_BYTES, PUT_SLOTS, READ_SLOTS
from local_pool import PATIENCE, TRANSIENT, contents, eventually
from rangewell import _native, kv

LAYERS, PAGES, BLOCK, PAGE_BYTES = 6, 64, 4, 8192
LAYOUT = kv.Layout("model", "uint8", LAYERS, PAGE_BYTES // BLOCK, BLOCK)
OBJECT_BLOCKS = 10
BLOCKS = 35
PROMPT = kv.Prompt.from_hashes(range(BLOCKS), BLOCK)


def random_pages(seed: object, shape: tuple[int, ...] = (LAYERS, PAGES, PAGE_BYTES)) -> np.ndarray:
    return np.frombuffer(contents(int(np.prod(shape)), seed), np.uint8).reshape(shape).copy()


def scattered(seed: object, count: int = BLOCKS) -> list[int]:
    return random.Random(repr(seed)).sample(range(PAGES), count)


def cache_on(pool: rangewell.Pool) -> kv.PrefixCache:
    return kv.PrefixCache(pool, LAYOUT, max_object_bytes=OBJECT_BLOCKS * LAYOUT.block_bytes)


def save_from_host(cache: kv.PrefixCache, seed: object = "saved") -> np.ndarray:
    state = random_pages(seed, (LAYERS, BLOCKS, PAGE_BYTES))
    assert cache.save(PROMPT, kv.Tensors(list(state)), timeout=PATIENCE) == PROMPT.tokens
    return state


def load_to_host(cache: kv.PrefixCache, prompt: kv.Prompt = PROMPT) -> np.ndarray:
    match = cache.match(prompt, timeout=PATIENCE)
    state = np.zeros((LAYERS, match.blocks, PAGE_BYTES), np.uint8)
    assert cache.load(match, kv.Tensors(list(state)), timeout=PATIENCE) == match.tokens
    return state


def as_buffer(device, array: np.ndarray) -> tuple[object, rangewell.Buffers]:
    """A copy of `array` on the device, and that as the buffers of a read or a put."""
    tensor = device.tensor(array.reshape(1, 1, -1))
    layout = kv.Layout("flat", "uint8", 1, array.size, 1)
    return tensor, device.pages(device.memory(tensor), [0]).buffers(layout, 0, 1)


def test_a_load_fills_its_own_pages_and_no_others(pool, device):
    cache = cache_on(pool)
    saved, expected, ids = save_from_host(cache), random_pages("before"), scattered("load")
    tensor = device.tensor(expected)
    memory = device.memory(tensor)
    before = memory.counters()
    match = cache.match(PROMPT, timeout=PATIENCE)
    state = device.pages(memory, [-1] * 3 + ids[3:])  # The ids of blocks that are not loaded don't matter.
    assert cache.load(match, state, start=3 * BLOCK, stop=33 * BLOCK, timeout=PATIENCE) == 33 * BLOCK
    expected[:, ids[3:33]] = saved[:, 3:33]
    assert np.array_equal(device.fetch(tensor), expected)
    copied = {name: count - before[name] for name, count in memory.counters().items()}
    assert sum(copied.values()) == 30 * LAYOUT.block_bytes > 3 * READ_SLOTS * CHUNK_BYTES


@pytest.mark.parametrize("object_blocks", [OBJECT_BLOCKS, BLOCKS], ids=["in the ring", "beyond the ring"])
def test_a_save_gives_the_pages_back_before_it_ends(pool, device, object_blocks):
    assert (object_blocks * LAYOUT.block_bytes > PUT_SLOTS * CHUNK_BYTES) == (object_blocks == BLOCKS)
    cache = kv.PrefixCache(pool, LAYOUT, max_object_bytes=object_blocks * LAYOUT.block_bytes)
    pages, ids, calls = random_pages("engine"), scattered("save"), []
    tensor = device.tensor(pages)

    def reuse_the_pages() -> None:
        calls.append(None)
        tensor[...] = 0

    state = device.pages(device.memory(tensor), ids)
    assert cache.save(PROMPT, state, timeout=PATIENCE, on_copied=reuse_the_pages) == PROMPT.tokens
    assert len(calls) == 1
    assert np.array_equal(load_to_host(cache), pages[:, ids])


def test_pages_come_back_while_the_nodes_are_still_silent(start_pool, device):
    cluster = start_pool(nodes=2)
    with cluster.connect() as pool:
        cache, pages = kv.PrefixCache(pool, LAYOUT), random_pages("engine")
        tensor = device.tensor(pages)

        def reuse_the_pages_and_wake_the_nodes() -> None:
            tensor[...] = 0
            cluster.resume(*cluster.names("node"))

        cluster.pause(*cluster.names("node"))
        state = device.pages(device.memory(tensor), list(range(BLOCKS)))
        cache.save(PROMPT, state, timeout=PATIENCE, on_copied=reuse_the_pages_and_wake_the_nodes)
        assert np.array_equal(load_to_host(cache), pages[:, :BLOCKS])


def test_a_save_that_loses_a_race_does_not_read_pages_that_it_gave_back(pool, device):
    cache, pages = kv.PrefixCache(pool, LAYOUT), random_pages("engine")
    nothing = cache.match(PROMPT, timeout=PATIENCE)
    rival = kv.Prompt.from_hashes([0, 1, -1], BLOCK)
    cache.save(rival, kv.Tensors(list(pages)), timeout=PATIENCE)
    tensor = device.tensor(pages)

    def reuse_the_pages() -> None:
        tensor[...] = 0

    state = device.pages(device.memory(tensor), list(range(BLOCKS)))
    assert cache.save(PROMPT, state, match=nothing, timeout=PATIENCE, on_copied=reuse_the_pages) == 0
    assert np.array_equal(load_to_host(cache), pages[:, :2])


def test_pages_are_given_back_once_however_a_save_ends(pool, device):
    cache, calls = cache_on(pool), []
    memory = device.memory(device.tensor(random_pages("engine")))
    with pytest.raises(ValueError, match="no page 64"):
        cache.save(PROMPT, device.pages(memory, [PAGES] * BLOCKS), on_copied=lambda: calls.append("bad"))
    save_from_host(cache)
    state = device.pages(memory, scattered("save"))
    assert cache.save(PROMPT, state, timeout=PATIENCE, on_copied=lambda: calls.append("nothing new")) == 0
    assert calls == ["bad", "nothing new"]


def test_a_save_waits_for_the_model_to_write_its_pages(shared_pool, namespace, pool, device):
    stale, fresh, ids = random_pages("stale"), random_pages("fresh"), scattered("save", 5)
    tensor, source = device.tensor(stale), device.tensor(fresh)
    memory = device.memory(tensor)
    too_early = device.pages(memory, ids).buffers(LAYOUT, 0, 5)

    async def save_both() -> bool:
        async with await rangewell.connect_async(shared_pool.address, namespace, timeout=PATIENCE) as client:
            with device.late_write(tensor, source) as still_late:
                data = device.pages(memory, ids).buffers(LAYOUT, 0, 5)
                ordered = asyncio.create_task(client.put("ordered", data, PATIENCE))
                await asyncio.sleep(0)
                # This starts later, so the first put would have copied by now if it did not wait.
                await client.put("too early", too_early, PATIENCE)
                was_late = still_late()
            await ordered
            return was_late

    assert asyncio.run(save_both()), "a put that had nothing to wait for was held up by the model's stream"
    assert pool.read("too early", timeout=PATIENCE) == stale[:, ids].tobytes()
    assert pool.read("ordered", timeout=PATIENCE) == fresh[:, ids].tobytes()


def test_a_load_waits_for_the_previous_owner_of_its_pages(shared_pool, namespace, pool, device):
    saved, late = random_pages("saved", (LAYERS, 2, PAGE_BYTES)), random_pages("late")
    pool.put("k", saved, PATIENCE)
    tensor, source = device.tensor(random_pages("before")), device.tensor(late)
    memory = device.memory(tensor)
    too_early = device.pages(memory, [1, 2]).buffers(LAYOUT, 0, 2)

    async def load_both() -> bool:
        async with await rangewell.connect_async(shared_pool.address, namespace, timeout=PATIENCE) as client:
            with device.late_write(tensor, source) as still_late:
                into = device.pages(memory, [7, 4]).buffers(LAYOUT, 0, 2)
                ordered = asyncio.create_task(
                    client.read("k", [(0, saved.size)], into=into, timeout=PATIENCE)
                )
                await asyncio.sleep(0)
                for _ in range(3):
                    await client.read("k", [(0, saved.size)], into=too_early, timeout=PATIENCE)
                was_late = still_late()
            await ordered
            return was_late

    assert asyncio.run(load_both()), "a read that had nothing to wait for was held up by the model's stream"
    late[:, [7, 4]] = saved  # The load that did not wait has been overwritten.
    assert np.array_equal(device.fetch(tensor), late)


def test_a_stalled_model_costs_a_load_and_a_save_only_their_timeouts(pool, device):
    cache, late = cache_on(pool), random_pages("late")
    save_from_host(cache)
    match, other = cache.match(PROMPT, timeout=PATIENCE), kv.Prompt.from_hashes([-1], BLOCK)
    tensor, source = device.tensor(random_pages("before")), device.tensor(late)
    memory = device.memory(tensor)
    with device.late_write(tensor, source) as still_late:
        assert cache.load(match, device.pages(memory, scattered("load")), timeout=0.2) == 0
        with pytest.raises(rangewell.Timeout):
            cache.save(other, device.pages(memory, [0]), timeout=0.2)
        assert still_late()
    # Had the first load left a copy queued, it would have run before this one's.
    assert cache.load(match, device.pages(device.memory(source), scattered("x")), timeout=PATIENCE)
    assert np.array_equal(device.fetch(tensor), late)
    assert cache.match(other, timeout=PATIENCE).blocks == 0


@pytest.mark.parametrize("streamed", [True, False], ids=["streamed", "in place"])
def test_layers_are_announced_in_order_once_they_have_landed(pool, device, streamed):
    cache, ids = cache_on(pool), scattered("load")
    saved, announced = save_from_host(cache), []
    tensor = device.tensor(random_pages("before")) if streamed else random_pages("before")
    state = device.pages(device.memory(tensor), ids) if streamed else kv.PagedMemory(list(tensor)).pages(ids)

    def check(layer: int) -> None:
        landed = device.fetch(tensor[layer]) if streamed else tensor[layer]
        announced.append((layer, np.array_equal(landed[ids], saved[layer])))

    match = cache.match(PROMPT, timeout=PATIENCE)
    assert cache.load(match, state, timeout=PATIENCE, on_layer=check) == PROMPT.tokens
    assert announced == [(layer, True) for layer in range(LAYERS)]


@pytest.mark.parametrize("in_order", [True, False], ids=["one chunk at a time", "chunks side by side"])
def test_early_layers_are_announced_though_a_later_one_never_lands(start_pool, device, in_order):
    if in_order:  # A read gets half of the ring, so the damage is met only once all before it has landed.
        device = copy.copy(device)
        device.pipeline = _native.Pipeline(device.pipeline.device, CHUNK_BYTES, 2, PUT_SLOTS)
    layout = kv.Layout("model", "uint8", 10, len(DATA) // 10, 1)
    state = np.frombuffer(DATA, np.uint8).reshape(10, 1, -1)
    prompt, cluster = kv.Prompt.from_hashes([0], 1), start_pool(nodes=1, replicas=1)
    with cluster.connect() as pool:
        cache, announced = kv.PrefixCache(pool, layout), []
        cache.save(prompt, kv.Tensors(list(state)), timeout=PATIENCE)
        match = cache.match(prompt, timeout=PATIENCE)
        flip_a_bit(cluster, "node:0")
        tensor = device.tensor(np.zeros_like(state))
        into = device.pages(device.memory(tensor), [0])
        assert cache.load(match, into, timeout=PATIENCE, on_layer=announced.append) == 0
    # The node drops a replica that is reported as damaged, so a chunk that was overtaken may be lost too.
    assert announced == [0, 1, 2, 3][: 4 if in_order else len(announced)]
    landed = device.fetch(tensor)
    assert np.array_equal(landed[announced], state[announced])
    assert np.all((landed == state) | (landed == 0)), "an unverified byte reached the device"
    assert landed.flat[SPOT] == 0 != state.flat[SPOT] ^ 1


@pytest.mark.parametrize("announcing", [False, True])
def test_a_load_that_fails_midway_names_the_pages_to_compute(pool, device, announcing):
    cache, before, ids = cache_on(pool), random_pages("before"), scattered("load")
    saved, announced = save_from_host(cache), []
    match = cache.match(PROMPT, timeout=PATIENCE)
    pool.remove(match.pieces[2].key)
    tensor = device.tensor(before)
    state = device.pages(device.memory(tensor), ids)
    good = cache.load(match, state, timeout=PATIENCE, on_layer=announced.append if announcing else None)
    assert (good, announced) == (2 * OBJECT_BLOCKS * BLOCK, [])
    whole, landed = before.copy(), device.fetch(tensor)
    whole[:, ids] = saved
    assert np.array_equal(landed[:, ids[: good // BLOCK]], saved[:, : good // BLOCK])
    assert np.all((landed == whole) | (landed == before))


def test_a_failed_load_in_place_leaves_zeros_in_the_pages_to_compute(pool):
    cache, expected, ids = cache_on(pool), random_pages("before"), scattered("load")
    saved, pages = save_from_host(cache), expected.copy()
    match = cache.match(PROMPT, timeout=PATIENCE)
    pool.remove(match.pieces[1].key)
    assert (
        cache.load(match, kv.PagedMemory(list(pages)).pages(ids), timeout=PATIENCE) == OBJECT_BLOCKS * BLOCK
    )
    expected[:, ids] = 0
    expected[:, ids[:OBJECT_BLOCKS]] = saved[:, :OBJECT_BLOCKS]
    assert np.array_equal(pages, expected)


def test_a_load_that_times_out_keeps_its_first_objects_and_leaves_no_copy_under_way(start_pool, device):
    cluster = start_pool(nodes=2, replicas=1)
    with cluster.connect() as pool:
        cache = kv.PrefixCache(pool, LAYOUT, max_object_bytes=LAYOUT.block_bytes)
        saved, ids = save_from_host(cache), scattered("load")
        match = cache.match(PROMPT, timeout=PATIENCE)
        holders = [info.holders for info in pool.stat_many([piece.key for piece in match.pieces], PATIENCE)]
        first_elsewhere = next(index for index, holder in enumerate(holders) if holder != holders[0])
        silent = cluster.name_at(holders[first_elsewhere][0])
        tensor = device.tensor(random_pages("before"))
        memory = device.memory(tensor)
        cluster.pause(silent)
        assert cache.load(match, device.pages(memory, ids), timeout=2) == first_elsewhere * BLOCK
        landed = device.fetch(tensor)
        assert np.array_equal(landed[:, ids[:first_elsewhere]], saved[:, :first_elsewhere])

        cluster.resume(silent)
        elsewhere = device.memory(device.tensor(landed))
        eventually(lambda: cache.load(match, device.pages(elsewhere, ids)) == PROMPT.tokens)
        assert np.array_equal(device.fetch(tensor), landed)


def test_loads_from_a_silent_node_hold_up_none_from_another(start_pool, device, monkeypatch):
    monkeypatch.setenv("RANGEWELL_SHARED_MEMORY", "0")
    cluster = start_pool(nodes=2, replicas=1)
    data = contents(20 * CHUNK_BYTES, "held")
    with concurrent.futures.ThreadPoolExecutor() as threads, cluster.connect() as pool:
        keys: dict[str, str] = {}
        for key in map(str, range(200)):
            if len(keys) < 2:
                pool.put(key, data, timeout=PATIENCE)
                keys[pool.stat(key, timeout=PATIENCE).holders[0]] = key
        (silent, stuck), (_, healthy) = keys.items()
        cluster.pause(cluster.name_at(silent))
        buffers = [as_buffer(device, np.zeros(len(data), np.uint8)) for _ in range(4)]
        waiting = [
            threads.submit(pool.read, stuck, [(0, len(data))], into=into, timeout=PATIENCE)
            for _, into in buffers[1:]
        ]
        concurrent.futures.wait(waiting, 0.3)  # In which they take the ring.
        pool.read(healthy, [(0, len(data))], into=buffers[0][1], timeout=PATIENCE)
        assert not any(read.done() for read in waiting)
        assert device.fetch(buffers[0][0]).tobytes() == data
        cluster.resume(cluster.name_at(silent))


def test_a_load_goes_on_when_a_holder_dies_in_the_middle(start_pool, device):
    cluster = start_pool(nodes=2)
    with cluster.connect() as pool:
        cache, ids = cache_on(pool), scattered("load")
        saved, tensor = save_from_host(cache), device.tensor(random_pages("before"))

        def kill_a_holder(layer: int) -> None:
            if layer == 0:
                cluster.send(signal.SIGKILL, "node:0")

        state = device.pages(device.memory(tensor), ids)
        match = cache.match(PROMPT, timeout=PATIENCE)
        assert cache.load(match, state, timeout=PATIENCE, on_layer=kill_a_holder) == PROMPT.tokens
        assert np.array_equal(device.fetch(tensor)[:, ids], saved)


def test_closing_the_connection_ends_a_read_in_flight(start_pool, device):
    cluster = start_pool(nodes=1, replicas=1)
    with cluster.connect() as pool, concurrent.futures.ThreadPoolExecutor() as threads:
        pool.put("k", DATA, PATIENCE)
        _, into = as_buffer(device, np.zeros(len(DATA), np.uint8))
        cluster.pause("node:0")
        read = threads.submit(pool.read, "k", [(0, len(DATA))], into=into, timeout=PATIENCE)
        eventually(lambda: pool.counters()["lookups"])
        pool.close()
        assert isinstance(read.exception(), rangewell.Unavailable)


@pytest.mark.parametrize("seed", range(4))
def test_any_ranges_give_the_same_bytes_as_in_host_memory(pool, stored, device, seed):
    rng, ranges = random.Random(seed), []
    for _ in range(40):
        length, count = rng.choice([0, 1, 17, 4096, CHUNK_BYTES, 90_001]), rng.choice([0, 1, 1, 2, 7])
        stride = rng.choice([0, length, 50_000])
        ranges.append((rng.randint(0, len(stored) - length - 6 * stride), length, stride, count))
    expected, progress = pool.read("k", ranges, timeout=PATIENCE), []
    tensor, into = as_buffer(device, np.full(len(expected) + 5, 0xAB, np.uint8))
    pool.read("k", ranges, into=into, timeout=PATIENCE, on_progress=progress.append)
    assert device.fetch(tensor).tobytes() == expected + b"\xab" * 5
    assert progress == sorted(progress) and progress[-1] == len(expected)


def test_bad_reads_fail_as_they_do_in_host_memory(pool, stored, device):
    tensor, into = as_buffer(device, np.zeros(100, np.uint8))
    for ranges in ([(0, 101)], [(len(stored), 1)], [(0, 1), (len(stored) + 1, 0)], [(2**64 - 1, 2)]):
        with pytest.raises(ValueError):
            pool.read("k", ranges, into=into, timeout=PATIENCE)
    for ranges in ([], [(0, 1)]):
        with pytest.raises(rangewell.Miss):
            pool.read("absent", ranges, into=into, timeout=PATIENCE)
    with pytest.raises(ValueError):
        pool.read("k", [(0, 1)], into=[*into, bytearray(1)])
    with pytest.raises(ValueError, match="only CPU memory"):
        pool.put_many([("other", into)])
    twice = device.pages(device.memory(device.tensor(random_pages("before"))), [3, 3])
    with pytest.raises(ValueError, match="overlap"):
        pool.read("k", [(0, 1)], into=twice.buffers(LAYOUT, 0, 2))
    assert not device.fetch(tensor).any()


def test_a_read_never_mixes_two_versions(shared_pool, namespace, pool, device):
    first, second = contents(1_000_000, "first"), contents(1_000_000, "second")
    pool.put("k", first, PATIENCE)
    tensor = device.tensor(np.zeros((1, 1, len(first)), np.uint8))
    memory, source = device.memory(tensor), device.tensor(np.zeros((1, 1, len(first)), np.uint8))
    layout = kv.Layout("flat", "uint8", 1, len(first), 1)
    with concurrent.futures.ThreadPoolExecutor() as threads:
        # The read fills its share of the ring from the first version, and then has to wait.
        with device.late_write(tensor, source) as still_late:
            into = device.pages(memory, [0]).buffers(layout, 0, 1)
            read = threads.submit(pool.read, "k", [(0, len(first))], into=into, timeout=PATIENCE)
            eventually(lambda: pool.counters()["bytes_received"] or not still_late())
            pool.remove("k", PATIENCE)
            pool.put("k", second, PATIENCE)
        if not isinstance(read.exception(), rangewell.Miss):
            assert device.fetch(tensor).tobytes() in (first, second)
            assert read.exception() is None


def twice(device, tensor, versions=(None, None)) -> list[rangewell.ObjectRead]:
    """Reads of "k" into each of the two pages of `tensor`."""
    size = tensor.shape[-1]
    state, layout = device.pages(device.memory(tensor), [0, 1]), kv.Layout("flat", "uint8", 1, size, 1)
    return [
        rangewell.ObjectRead("k", [(0, size)], state.buffers(layout, page, page + 1), version)
        for page, version in enumerate(versions)
    ]


def test_a_read_that_names_a_key_twice_gets_one_version_of_it(shared_pool, namespace, device, monkeypatch):
    monkeypatch.setenv("RANGEWELL_SHARED_MEMORY", "0")
    size = READ_SLOTS // 2 * CHUNK_BYTES
    first, second = contents(size, "first"), contents(size, "second")
    tensor, source = (device.tensor(np.zeros((1, 2, size), np.uint8)) for _ in range(2))
    with shared_pool.connect(namespace) as pool, concurrent.futures.ThreadPoolExecutor() as threads:
        pool.put("k", first, PATIENCE)
        # The first entry fills the read's share of the ring, so the second is asked for only afterwards.
        with device.late_write(tensor, source):
            read = threads.submit(pool.read_many, twice(device, tensor), timeout=PATIENCE)
            eventually(lambda: pool.counters()["bytes_received"] >= size)
            pool.remove("k", PATIENCE)
            pool.put("k", second, PATIENCE)
        if not isinstance(read.exception(), rangewell.Miss):
            assert read.exception() is None
            assert device.fetch(tensor).tobytes() in (2 * first, 2 * second)


def test_the_version_that_one_entry_names_holds_for_the_other(pool, device):
    size = 2 * CHUNK_BYTES
    pool.put("k", contents(size, "first"), PATIENCE)
    gone = pool.stat("k", timeout=PATIENCE).version
    pool.remove("k", PATIENCE)
    pool.put("k", contents(size, "second"), PATIENCE)
    tensor = device.tensor(np.zeros((1, 2, size), np.uint8))
    with pytest.raises(rangewell.Miss) as miss:
        pool.read_many(twice(device, tensor, (None, gone)), timeout=PATIENCE)
    assert miss.value.complete_objects == 0
    assert not device.fetch(tensor).any()


@pytest.mark.parametrize("old_size", [10, 5 * CHUNK_BYTES])
def test_a_stale_placement_makes_no_miss_of_a_key_that_was_written_again(
    shared_pool, namespace, pool, device, old_size
):
    data = contents(5 * CHUNK_BYTES, "new")
    pool.put("k", contents(old_size, "old"), PATIENCE)
    pool.read("k", timeout=PATIENCE)
    with shared_pool.connect(namespace) as writer:
        writer.remove("k", PATIENCE)
        writer.put("k", data, PATIENCE)
    tensor = device.tensor(np.zeros((1, 2, len(data)), np.uint8))
    pool.read_many(twice(device, tensor), timeout=PATIENCE, accept_expired=True)
    assert device.fetch(tensor).tobytes() == 2 * data


@pytest.mark.parametrize("order", [(0, 1, 2, 3), (1, 0, 2, 3), (2, 1, 0, 3), (3, 2, 1, 0)], ids=str)
def test_pages_may_lie_in_any_order_of_dimensions(pool, device, order):
    """The dimensions are the layer, the page, keys or values, and the byte."""
    layout = kv.Layout("model", "uint8", 3, 2 * 48, 1)
    logical = random_pages("engine", (3, 9, 2, 48))
    back = np.argsort(order).tolist()
    source, target = (device.tensor(each.transpose(order)) for each in (logical, np.zeros_like(logical)))
    views = [
        each.permute(back) if hasattr(each, "permute") else each.transpose(back) for each in (source, target)
    ]
    cache, prompt = kv.PrefixCache(pool, layout), kv.Prompt.from_hashes(range(3), 1)
    assert device.memory(views[0]).packing == ("2,1" if order[0] == 3 else "1,2")
    cache.save(prompt, device.pages(device.memory(views[0]), [8, 0, 3]), timeout=PATIENCE)
    match = cache.match(prompt, timeout=PATIENCE)
    assert cache.load(match, device.pages(device.memory(views[1]), [1, 2, 7]), timeout=PATIENCE) == 3
    expected = np.zeros_like(logical)
    expected[:, [1, 2, 7]] = logical[:, [8, 0, 3]]
    assert np.array_equal(device.fetch(target).transpose(back), expected)


def load_until_direct(device, cache: kv.PrefixCache, saved: np.ndarray) -> None:
    """The first loads go through the ring, while the node's memory is being registered."""
    match, ids = cache.match(PROMPT, timeout=PATIENCE), scattered("load")

    def load_is_direct() -> bool:
        tensor = device.tensor(random_pages("before"))
        memory = device.memory(tensor)
        before = memory.counters()["bytes_from_node"]
        assert cache.load(match, device.pages(memory, ids), timeout=PATIENCE) == PROMPT.tokens
        assert np.array_equal(device.fetch(tensor)[:, ids], saved)
        return memory.counters()["bytes_from_node"] - before == saved.size

    eventually(load_is_direct)


def test_without_shared_memory_a_load_goes_through_the_ring(shared_pool, namespace, device, monkeypatch):
    monkeypatch.setenv("RANGEWELL_SHARED_MEMORY", "0")
    with shared_pool.connect(namespace) as pool:
        cache, tensor, ids = cache_on(pool), device.tensor(random_pages("before")), scattered("load")
        saved, memory = save_from_host(cache), device.memory(tensor)
        match, before = cache.match(PROMPT, timeout=PATIENCE), memory.counters()["bytes_from_ring"]
        for _ in range(3):
            assert cache.load(match, device.pages(memory, ids), timeout=PATIENCE) == PROMPT.tokens
        assert memory.counters()["bytes_from_ring"] - before == 3 * saved.size
        assert np.array_equal(device.fetch(tensor)[:, ids], saved)


@pytest.mark.parametrize("fate", ["rewritten", "restarted"])
def test_a_nodes_pages_are_not_reused_under_a_copy_that_is_still_to_come(
    start_pool, device, monkeypatch, fate
):
    monkeypatch.delenv("RANGEWELL_SHARED_MEMORY", raising=False)
    cluster = start_pool(nodes=1, replicas=1, memory="16MiB")
    with cluster.connect() as pool, concurrent.futures.ThreadPoolExecutor() as threads:
        cache = cache_on(pool)
        saved = save_from_host(cache)
        load_until_direct(device, cache, saved)
        match, views = cache.match(PROMPT, timeout=PATIENCE), pool.counters()["views"]
        tensor, source = device.tensor(np.zeros_like(saved)), device.tensor(np.zeros_like(saved))
        memory = device.memory(tensor)
        with device.late_write(tensor, source):
            # Two blocks are three chunks, which is as many as a read has at once. All are verified now.
            into = device.pages(memory, [0, 1])
            load = threads.submit(cache.load, match, into, stop=2 * BLOCK, timeout=PATIENCE)
            eventually(lambda: pool.counters()["views"] == views + 3)
            if fate == "restarted":
                cluster.kill("node:0")
                cluster.restart("node:0")
            else:
                pool.remove(match.pieces[0].key, PATIENCE)
            for number in range(40):
                eventually(lambda key=f"k{number}": pool.put(key, DATA[:500_000]) or True, despite=TRANSIENT)
        assert load.result() == 2 * BLOCK
        assert np.array_equal(device.fetch(tensor)[:, :2], saved[:, :2])


def test_a_load_turns_from_a_stalled_node_on_its_host_to_another(start_pool, device, monkeypatch):
    monkeypatch.delenv("RANGEWELL_SHARED_MEMORY", raising=False)
    cluster = start_pool(nodes=2)
    with cluster.connect() as pool:
        cache, ids = cache_on(pool), scattered("load")
        saved = save_from_host(cache)
        load_until_direct(device, cache, saved)
        match = cache.match(PROMPT, timeout=PATIENCE)
        for node in cluster.names("node"):
            tensor = device.tensor(random_pages("before"))
            cluster.pause(node)
            assert (
                cache.load(match, device.pages(device.memory(tensor), ids), timeout=PATIENCE) == PROMPT.tokens
            )
            assert np.array_equal(device.fetch(tensor)[:, ids], saved)
            cluster.resume(node)


def test_no_more_of_a_node_is_registered_than_the_limit(start_pool, device, monkeypatch):
    monkeypatch.setenv("RANGEWELL_SHARED_MEMORY", "1")
    cluster = start_pool(nodes=1, replicas=1)
    with cluster.connect() as pool:
        cache = kv.PrefixCache(pool, LAYOUT)
        saved, match = save_from_host(cache), cache.match(PROMPT, timeout=PATIENCE)
        with pool.view(match.pieces[0].key, [(0, saved.size)], timeout=PATIENCE) as view:
            needed = min(span.mapping.size for span in view.spans())
        tensor = device.tensor(np.zeros_like(saved))
        short, enough = (
            kv.PagedMemory(
                list(tensor),
                pipeline=_native.Pipeline(device.pipeline.device, CHUNK_BYTES, READ_SLOTS, 1, limit),
            )
            for limit in (needed - 1, needed)
        )

        def bytes_from_node(memory: kv.PagedMemory) -> int:
            tensor[...] = 0
            assert cache.load(match, memory.pages(range(BLOCKS)), timeout=PATIENCE) == PROMPT.tokens
            assert np.array_equal(device.fetch(tensor), saved)
            return memory.counters()["bytes_from_node"]

        eventually(lambda: bytes_from_node(short) + bytes_from_node(enough))
        assert [bytes_from_node(short) for _ in range(5)] == [0] * 5


def test_the_memory_of_a_node_that_has_gone_is_let_go(start_pool, device, monkeypatch):
    def mapped_files() -> set[str]:
        lines = Path("/proc", str(os.getpid()), "maps").read_text().splitlines()
        return {line.split()[4] for line in lines if "/memfd:" in line and line.split()[1] == "r--s"}

    monkeypatch.delenv("RANGEWELL_SHARED_MEMORY", raising=False)
    cluster, others = start_pool(nodes=1, replicas=1), mapped_files()
    with cluster.connect() as pool:
        cache = cache_on(pool)
        load_until_direct(device, cache, save_from_host(cache))
        assert mapped_files() - others
        cluster.kill("node:0")
        eventually(lambda: not mapped_files() - others)


def test_many_loads_and_saves_share_the_rings_without_mixing(pool, device):
    cache = cache_on(pool)

    def converse(worker: int) -> None:
        for turn in range(5):
            pages, prompt = (
                random_pages((worker, turn)),
                kv.Prompt.from_hashes([worker, turn] * 12, BLOCK, tenant=str(turn)),
            )
            source, target = device.tensor(pages), device.tensor(np.zeros_like(pages))
            saved_ids, loaded_ids = scattered((worker, turn), 24), scattered((turn, worker), 24)
            cache.save(prompt, device.pages(device.memory(source), saved_ids), timeout=PATIENCE)
            match, into = (
                cache.match(prompt, timeout=PATIENCE),
                device.pages(device.memory(target), loaded_ids),
            )
            assert cache.load(match, into, timeout=PATIENCE) == prompt.tokens
            assert np.array_equal(device.fetch(target)[:, loaded_ids], pages[:, saved_ids])

    with concurrent.futures.ThreadPoolExecutor(6) as threads:
        list(threads.map(converse, range(6)))
