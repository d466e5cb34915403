"""bf16 state is stored in fewer bytes, and comes back with every bit."""

import concurrent.futures
import dataclasses
import random
import signal

import numpy as np
import pytest

import rangewell
from cluster.faults.test_damage import flip_a_bit
from local_pool import BUILD, PATIENCE, contents, eventually, run_python
from rangewell import kv

LAYERS, BLOCKS, BLOCK, PAGE_BYTES = 6, 50, 4, 16384
LAYOUT = kv.Layout("model", "torch.bfloat16", LAYERS, PAGE_BYTES // BLOCK, BLOCK)
PROMPT = kv.Prompt.from_hashes(range(BLOCKS), BLOCK)


def bf16_state(seed: int = 0, shape: tuple[int, ...] = (LAYERS, BLOCKS, PAGE_BYTES)) -> np.ndarray:
    numbers = np.random.default_rng(seed).standard_normal(int(np.prod(shape)) // 2, np.float32)
    return (numbers.view(np.uint32) >> 16).astype(np.uint16).view(np.uint8).reshape(shape)


def cache_on(pool: rangewell.Pool, *, coded: bool = True, blocks: int = BLOCKS) -> kv.PrefixCache:
    return kv.PrefixCache(pool, LAYOUT, max_object_bytes=blocks * LAYOUT.block_bytes, code_bf16=coded)


def save(cache: kv.PrefixCache, state: np.ndarray, prompt: kv.Prompt = PROMPT) -> kv.Match:
    cache.save(prompt, kv.Tensors(list(state)), timeout=PATIENCE)
    match = cache.match(prompt, timeout=PATIENCE)
    assert match.tokens == prompt.tokens
    return match


def load(cache: kv.PrefixCache, match: kv.Match, **options) -> np.ndarray:
    state = np.zeros((cache.layout.layers, match.blocks, cache.layout.page_bytes), np.uint8)
    assert cache.load(match, kv.Tensors(list(state)), timeout=PATIENCE, **options) == match.tokens
    return state


def shares_stored(pool: rangewell.Pool, match: kv.Match) -> list[float]:
    return [
        round(pool.stat(piece.key).size / piece.object_blocks / match.layout.block_bytes, 2)
        for piece in match.pieces
    ]


@pytest.mark.parametrize(("start", "stop"), [(0, BLOCKS), (0, 1), (7, 43)])
def test_any_blocks_take_a_quarter_fewer_bytes_and_fill_only_their_own_pages(pool, start, stop):
    state, cache = bf16_state(), cache_on(pool, blocks=30)
    match = save(cache, state)
    assert shares_stored(pool, match) == [0.75, 0.75]
    # Keys and values lie apart, so a page is in two places.
    memory = np.full((LAYERS, 2, 64, PAGE_BYTES // 2), 7, np.uint8).transpose(0, 2, 1, 3)
    ids, expected = random.Random(0).sample(range(64), BLOCKS), memory.copy()
    expected[:, ids[start:stop]] = state[:, start:stop].reshape(LAYERS, stop - start, 2, -1)
    before = pool.counters()["bytes_received"]
    pages = kv.PagedMemory(list(memory)).pages(ids)
    assert cache.load(match, pages, start=start * BLOCK, stop=stop * BLOCK, timeout=PATIENCE) == stop * BLOCK
    assert np.array_equal(memory, expected)
    assert pool.counters()["bytes_received"] - before < 0.77 * (stop - start) * LAYOUT.block_bytes


def test_a_chain_of_both_forms_loads_in_every_cache_and_into_a_device(pool, device):
    state = bf16_state()
    for blocks, coded in ((10, False), (40, True), (BLOCKS, False)):
        match = save(cache_on(pool, coded=coded), state, kv.Prompt(PROMPT.ids[:blocks], BLOCK))
    assert shares_stored(pool, match) == [1, 0.75, 1]
    for coded in (False, True):
        assert np.array_equal(load(cache_on(pool, coded=coded), match), state)
    tensor = device.tensor(np.zeros_like(state))
    pages = device.pages(device.memory(tensor), list(range(BLOCKS)))
    assert cache_on(pool).load(match, pages, timeout=PATIENCE) == PROMPT.tokens
    assert np.array_equal(device.fetch(tensor), state)


def test_saves_at_once_and_of_growing_sizes_do_not_mix(pool):
    cache = cache_on(pool)

    def is_kept(blocks: int) -> bool:
        state = bf16_state(blocks, (LAYERS, blocks, PAGE_BYTES))
        match = save(cache, state, kv.Prompt.from_hashes(range(blocks), BLOCK, adapter=str(blocks)))
        return np.array_equal(load(cache, match), state) and shares_stored(pool, match) == [0.75]

    with concurrent.futures.ThreadPoolExecutor(4) as threads:
        assert all(threads.map(is_kept, range(1, BLOCKS, 2)))


def test_a_layer_is_announced_when_it_has_been_decoded(pool):
    state, cache = bf16_state(), cache_on(pool)
    match, into, right = save(cache, state), np.zeros_like(state), []

    def on_layer(layer: int) -> None:
        right.append(np.array_equal(into[layer], state[layer]))

    assert cache.load(match, kv.Tensors(list(into)), timeout=PATIENCE, on_layer=on_layer) == PROMPT.tokens
    assert right == [True] * LAYERS


def test_odd_numbers_come_back_and_an_object_with_noise_is_plain(pool):
    state, cache = bf16_state(), cache_on(pool, blocks=25)
    state.view(np.uint16)[2, 3, 100:107] = [0x7FC1, 0xFFFF, 0x7F80, 0xFF80, 0x8000, 0x0000, 0x0001]
    state[-1, -1] = np.frombuffer(contents(PAGE_BYTES, "noise"), np.uint8)
    match = save(cache, state)
    assert shares_stored(pool, match) == [0.77, 1]
    assert np.array_equal(load(cache, match), state)


def test_other_types_and_a_device_s_memory_are_saved_plainly(pool, device):
    state = bf16_state()
    other = kv.PrefixCache(pool, dataclasses.replace(LAYOUT, dtype="float16"), code_bf16=True)
    assert shares_stored(pool, save(other, state)) == [1]
    cache = cache_on(pool)
    pages = device.pages(device.memory(device.tensor(state)), list(range(BLOCKS)))
    cache.save(PROMPT, pages, timeout=PATIENCE)
    assert shares_stored(pool, cache.match(PROMPT, timeout=PATIENCE)) == [1]


def test_a_page_larger_than_the_coder_s_is_coded_in_parts(pool):
    layout = kv.Layout("model", "bfloat16", 2, 3 << 18, BLOCK)
    state, cache = bf16_state(shape=(2, 2, layout.page_bytes)), kv.PrefixCache(pool, layout, code_bf16=True)
    match = save(cache, state, kv.Prompt(PROMPT.ids[:2], BLOCK))
    assert set(shares_stored(pool, match)) == {0.75}
    assert np.array_equal(load(cache, match), state)


@pytest.mark.parametrize(
    ("mark", "page_bytes"),
    [(b"", 12400), (b"bf16/1", PAGE_BYTES), (b"bf16/1", 12288), (b"bf16/2", 12400), (b"bf16/1", 0)],
    ids=["no mark", "not smaller", "too small", "a later code", "empty"],
)
def test_an_object_whose_mark_and_size_disagree_is_no_match(pool, mark, page_bytes):
    pool.put(LAYOUT.key(PROMPT.ids[0]), bytes(LAYERS * page_bytes), attributes=PROMPT.ids[0] + mark)
    assert cache_on(pool).match(PROMPT, timeout=PATIENCE).tokens == 0


def test_an_object_that_does_not_decode_ends_the_load(pool):
    state, cache = bf16_state(), cache_on(pool)
    save(cache, state, kv.Prompt(PROMPT.ids[:3], BLOCK))
    pool.put(LAYOUT.key(PROMPT.ids[3]), b"\xff" * (LAYERS * 12400), attributes=PROMPT.ids[3] + b"bf16/1")
    match, into = cache.match(PROMPT, timeout=PATIENCE), np.zeros_like(state)
    assert match.blocks == 4
    pages = kv.PagedMemory(list(into)).pages(range(BLOCKS))
    assert cache.load(match, pages, timeout=PATIENCE) == 3 * BLOCK
    assert np.array_equal(into[:, :3], state[:, :3])
    assert not into[:, 3:].any()


def test_a_load_into_one_page_twice_is_refused(pool):
    state, cache = bf16_state(), cache_on(pool)
    with pytest.raises(ValueError, match="overlap"):
        cache.load(save(cache, state), kv.Pages(list(state), [0] * BLOCKS), timeout=PATIENCE)


def test_a_damaged_slot_is_never_decoded(start_pool):
    cluster = start_pool(nodes=2)
    with cluster.connect() as pool:
        state, cache = bf16_state(), cache_on(pool)
        match = save(cache, state)
        slots = pool.read(match.pieces[0].key, timeout=PATIENCE)
        for node in cluster.names("node"):
            flip_a_bit(cluster, node, slots)
        into = np.zeros_like(state)
        assert cache.load(match, kv.Tensors(list(into)), timeout=PATIENCE) == 0
        assert ((into == state) | (into == 0)).all()
        assert pool.counters()["failed_checks"] > 0


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["dead", "silent"])
def test_a_load_goes_on_without_one_holder_and_comes_up_short_without_both(start_pool, fault):
    cluster = start_pool(nodes=2)
    with cluster.connect() as pool:
        state, cache = bf16_state(), cache_on(pool, blocks=20)
        match, into = save(cache, state), np.zeros_like(state)
        cluster.send(fault, "node:0")
        assert np.array_equal(load(cache, match), state)
        cluster.kill("node:1") if fault == signal.SIGKILL else cluster.pause("node:0", "node:1")
        assert cache.load(match, kv.Tensors(list(into)), timeout=0.5) == 0
        assert not into.any()


def test_a_load_asks_for_no_more_views_once_a_node_has_left_one_unanswered(start_pool, monkeypatch):
    monkeypatch.setenv("RANGEWELL_SHARED_MEMORY", "1")
    cluster, objects = start_pool(nodes=2, memory="256MiB"), 200
    with cluster.connect() as pool:
        prompt = kv.Prompt.from_hashes(range(4 * objects), BLOCK)
        state, cache = bf16_state(shape=(LAYERS, 4 * objects, PAGE_BYTES)), cache_on(pool, blocks=4)
        match = save(cache, state, prompt)

        def views_in_a_load() -> int:
            before = pool.counters()["views"]
            assert np.array_equal(load(cache, match), state)
            return pool.counters()["views"] - before

        eventually(views_in_a_load)
        cluster.pause("node:0")
        # Half of the views go to the sound node, and each of the others would wait. The first load asks for
        # about 80 before one has timed out.
        assert min(views_in_a_load() for _ in range(2)) < objects / 4


FORKED = """
import os, sys
import numpy as np
import rangewell
from rangewell import kv

def save_and_load():
    with rangewell.connect(sys.argv[1], sys.argv[2], timeout=60) as pool:
        cache = kv.PrefixCache(pool, kv.Layout("model", "bfloat16", 1, 1 << 16, 1), code_bf16=True)
        state, into = np.full(1 << 19, os.getpid() % 65536, np.uint16), np.zeros(1 << 19, np.uint16)
        prompt = kv.Prompt.from_hashes(range(16), 1, adapter=str(os.getpid()))
        cache.save(prompt, kv.Tensors([state]), timeout=60)
        match = cache.match(prompt, timeout=60)
        assert match.pieces[0].page_bytes < 1 << 16
        assert cache.load(match, kv.Tensors([into]), timeout=60) == 16 and (into == state).all()

save_and_load()
child = os.fork()
save_and_load()
if child == 0:
    os._exit(0)
print(os.waitpid(child, 0)[1])
"""


@pytest.mark.skipif("san" in BUILD.name, reason="a sanitizer's own locks do not survive a fork")
def test_a_forked_child_decodes_too(shared_pool, namespace):
    assert run_python(FORKED, shared_pool.address, namespace).strip() == "0"
