"""rangewell.kv on a real pool. A block's state is a function of its whole prefix, so wrong state shows."""

import collections
import concurrent.futures
import dataclasses
import hashlib
import random
import threading
import time

import numpy as np
import pytest

import rangewell
from local_pool import PATIENCE, contents
from rangewell import kv

BLOCK = 4
LAYOUT = kv.Layout("model", "float16", layers=3, bytes_per_token=10, block_tokens=BLOCK)


def true_state(tokens: list[int], layout: kv.Layout = LAYOUT) -> np.ndarray:
    """Indexed by layer, block and byte."""
    state = np.empty((layout.layers, len(tokens) // BLOCK, layout.page_bytes), np.uint8)
    for layer, block in np.ndindex(state.shape[:2]):
        seed = repr((layer, tokens[: (block + 1) * BLOCK])).encode()
        state[layer, block] = np.frombuffer(hashlib.shake_128(seed).digest(layout.page_bytes), np.uint8)
    return state


def blocks(*names: int) -> list[int]:
    return [name for name in names for _ in range(BLOCK)]


def match(cache: kv.PrefixCache, tokens: list[int], **salt) -> kv.Match:
    return cache.match(kv.Prompt.from_tokens(tokens, BLOCK, **salt), timeout=PATIENCE)


def save(cache: kv.PrefixCache, tokens: list[int], found: kv.Match | None = None, **salt) -> int:
    state = kv.Tensors(list(true_state(tokens, cache.layout)))
    return cache.save(kv.Prompt.from_tokens(tokens, BLOCK, **salt), state, match=found, timeout=PATIENCE)


def load(cache: kv.PrefixCache, tokens: list[int], found: kv.Match, start: int = 0) -> int:
    """Loads into scattered pages, and checks them and that no other page was written."""
    page_ids = random.Random(len(tokens)).sample(range(found.blocks + 3), found.blocks)
    memory = np.zeros((LAYOUT.layers, found.blocks + 3, cache.layout.page_bytes), np.uint8)
    end = cache.load(found, kv.Pages(list(memory), page_ids), start=start, timeout=PATIENCE)
    good = slice(start // BLOCK, end // BLOCK)
    assert np.array_equal(memory[:, page_ids[good]], true_state(tokens, cache.layout)[:, good])
    assert not np.delete(memory, page_ids[start // BLOCK :], axis=1).any()
    return end


def next_turn(rng: random.Random, history: list[list[int]]) -> list[int]:
    """Continues, cuts or branches from an earlier prompt. With two token values, some meet by luck."""
    earlier = rng.choice(history)
    kept = earlier if rng.random() < 0.5 else earlier[: rng.randint(0, len(earlier))]
    history.append(kept[:150] + rng.choices([0, 1], k=rng.randint(0, 30)))
    return history[-1]


def prefixes(tokens: list[int]) -> list[tuple[int, ...]]:
    return [tuple(tokens[:end]) for end in range(BLOCK, len(tokens) + 1, BLOCK)]


def record_lookups(pool: rangewell.Pool, monkeypatch) -> list[int]:
    """The size of each batch. The client's own counter would include its renewals in the background."""
    batches, stat_each = [], pool.stat_each

    def recording(keys, **options):
        # A stat that is given no time sends nothing. A match reads the client's cache so after any failure.
        if options["timeout"] > 0:
            batches.append(len(keys))
        return stat_each(keys, **options)

    monkeypatch.setattr(pool, "stat_each", recording)
    return batches


@pytest.fixture
def cache(pool) -> kv.PrefixCache:
    return kv.PrefixCache(pool, LAYOUT)


@pytest.mark.parametrize("seed", range(3))
def test_random_conversations_find_exactly_what_an_ideal_cache_finds(pool, monkeypatch, seed):
    batches = record_lookups(pool, monkeypatch)
    rng, history, ideal = random.Random(seed), [[]], set()
    caches = [
        kv.PrefixCache(pool, LAYOUT, max_object_bytes=count * LAYOUT.block_bytes) for count in (3, 99, 99)
    ]
    for _ in range(150):
        tokens, cache = next_turn(rng, history), rng.choice(caches)
        batches.clear()
        found = match(cache, tokens)
        assert len(found.pieces) <= sum(batches) <= len(found.pieces) + 1
        assert found.blocks == len(ideal.intersection(prefixes(tokens)))
        assert load(cache, tokens, found, start=rng.randint(0, found.blocks) * BLOCK) == found.tokens
        stored = save(cache, tokens, rng.choice([found, None]))
        assert stored == len(set(prefixes(tokens)) - ideal) * BLOCK
        ideal.update(prefixes(tokens))


@pytest.mark.parametrize("seed", range(3))
def test_random_losses_and_stale_matches_never_give_wrong_state(pool, seed):
    rng, history, old = random.Random(seed), [[]], []
    caches = [kv.PrefixCache(pool, LAYOUT) for _ in range(2)]
    short = 0
    for _ in range(150):
        tokens, cache = next_turn(rng, history), rng.choice(caches)
        save(cache, tokens)
        found = match(cache, tokens)
        assert load(cache, tokens, found) == len(tokens) // BLOCK * BLOCK
        old.append((tokens, found))
        if found.pieces and rng.random() < 0.3:
            pool.remove(rng.choice(found.pieces).key)

        tokens, found = rng.choice(old[-10:])
        infos = pool.stat_many([piece.key for piece in found.pieces])
        lost = [
            p for p, info in zip(found.pieces, infos, strict=True) if not info or info.version != p.version
        ]
        assert load(cache, tokens, found) == (lost[0].start * BLOCK if lost else found.tokens)
        short += bool(lost)
    assert short > 20


def test_a_lost_middle_object_shortens_the_match_until_a_save_fills_the_hole(pool, cache):
    tokens = blocks(*range(9))
    for end in (3, 6, 9):
        assert save(cache, tokens[: end * BLOCK]) == 3 * BLOCK
    pool.remove(match(cache, tokens).pieces[1].key)
    assert match(cache, tokens).blocks == 3
    assert save(cache, tokens[: 6 * BLOCK]) == 3 * BLOCK
    assert load(cache, tokens, match(cache, tokens)) == 9 * BLOCK


def test_a_key_rewritten_with_another_continuation_is_not_loaded(pool, cache):
    ours, theirs = blocks(1, 2, 3), blocks(1, 8, 9)
    save(cache, ours)
    stale = match(cache, ours)
    pool.remove(stale.pieces[0].key)
    save(kv.PrefixCache(pool, LAYOUT), theirs)
    assert load(cache, ours, stale) == 0
    assert load(cache, ours, match(cache, ours)) == BLOCK


def test_a_writer_that_is_told_exists_stores_the_remainder(cache):
    ours = blocks(1, 2, 3, 4)
    nothing = match(cache, ours)
    save(cache, blocks(1, 2, 8, 9))
    assert save(cache, ours, nothing) == 2 * BLOCK
    assert load(cache, ours, match(cache, ours)) == 4 * BLOCK


def test_racing_writers_store_each_block_once(shared_pool, namespace):
    writers = 6
    together = threading.Barrier(writers, timeout=PATIENCE)

    def write(writer: int) -> int:
        stored = 0
        with shared_pool.connect(namespace) as pool:
            cache = kv.PrefixCache(pool, LAYOUT)
            for race in range(10):
                tokens = blocks(race, 0, writer % 2, writer % 3, writer)
                together.wait()
                stored += save(cache, tokens)
                assert load(cache, tokens, match(cache, tokens)) == len(tokens)
        return stored

    with concurrent.futures.ThreadPoolExecutor(writers) as threads:
        assert sum(threads.map(write, range(writers))) == 10 * (1 + 1 + 2 + 6 + 6) * BLOCK


@pytest.mark.parametrize(
    "change",
    [
        {"model": "other"},
        {"dtype": "bfloat16"},
        {"layers": 6, "bytes_per_token": 5},
        {"packing": "heads first"},
        {"rank": 1},
        {"ranks": 4},
    ],
)
def test_another_layout_never_matches(pool, change):
    layout = dataclasses.replace(LAYOUT, ranks=2)
    cache, other = kv.PrefixCache(pool, layout), kv.PrefixCache(pool, dataclasses.replace(layout, **change))
    save(cache, blocks(1, 2))
    assert match(cache, blocks(1, 2)).blocks == 2
    assert match(other, blocks(1, 2)).blocks == 0
    with pytest.raises(ValueError, match="this cache is for"):
        other.load(match(cache, blocks(1, 2)), kv.Tensors([]))


def test_another_adapter_or_tenant_never_matches(cache):
    save(cache, blocks(1, 2), adapter="a", tenant="b")
    assert match(cache, blocks(1, 2), adapter="a", tenant="b").blocks == 2
    for adapter, tenant in [("a", ""), ("", "b"), ("b", "a"), ("ab", ""), ("", "")]:
        assert match(cache, blocks(1, 2), adapter=adapter, tenant=tenant).blocks == 0


def test_the_keys_of_a_tenants_state_show_it_and_no_others_do(pool, cache):
    for tenant in ("", "alice", "alice/"):
        save(cache, blocks(1), tenant=tenant)
        save(cache, blocks(1, 2), tenant=tenant)
    hers = {piece.key for piece in match(cache, blocks(1, 2), tenant="alice").pieces}
    assert len(hers) == 2 and set(pool.keys(kv.key_prefix("alice"))) == hers
    assert "alice" not in kv.key_prefix("alice")
    with pytest.raises(ValueError, match="not empty"):
        kv.key_prefix("")


def test_an_engines_own_hashes_match_only_after_the_same_beginning(cache):
    state = kv.Tensors(list(true_state(blocks(1, 2, 3))))
    cache.save(kv.Prompt.from_hashes([b"a", 2, 3], BLOCK), state)
    for hashes, held in [([b"a", 2, 3, 4], 3), ([b"a", 9, 3], 1), ([2, 3], 0), ([b"a", b"2"], 1)]:
        assert cache.match(kv.Prompt.from_hashes(hashes, BLOCK), timeout=PATIENCE).blocks == held


def test_a_foreign_object_under_a_key_is_no_match_and_stops_a_save(pool, cache):
    first = kv.Prompt.from_tokens(blocks(1), BLOCK).ids[0]
    pool.put(LAYOUT.key(first), b"too short", attributes=first)
    assert match(cache, blocks(1)).blocks == 0
    with pytest.raises(rangewell.Unavailable, match="remove it"):
        save(cache, blocks(1))


def test_a_long_chat_that_is_new_to_this_process_takes_few_round_trips(pool, cache, monkeypatch):
    for turn in range(1, 101):
        save(cache, blocks(*range(2 * turn)))
    batches = record_lookups(pool, monkeypatch)
    assert match(kv.PrefixCache(pool, LAYOUT), blocks(*range(210))).blocks == 200
    assert len(batches) <= 16 + 3
    assert sum(batches) <= 210


def test_a_save_reads_nothing_and_a_load_finds_a_hole_in_few_calls(pool, cache):
    before = pool.counters()
    for turn in range(1, 65):
        save(cache, blocks(*range(turn)))
    assert pool.counters()["requests"] == before["requests"]
    found = match(cache, blocks(*range(64)))
    pool.remove(found.pieces[50].key, timeout=PATIENCE)
    assert load(cache, blocks(*range(64)), found) == 50 * BLOCK
    assert pool.counters()["reads"] - before["reads"] <= 13


def test_locate_counts_the_tokens_on_each_host_from_metadata_alone(pool, cache):
    for count in (2, 5, 9):
        save(cache, blocks(*range(count)))
    prompt = kv.Prompt.from_tokens(blocks(*range(7), 99), BLOCK)
    expected = collections.Counter()
    for start, count in [(0, 2), (2, 3), (5, 2)]:
        for holder in pool.stat(LAYOUT.key(prompt.ids[start]), timeout=PATIENCE).holders:
            expected[holder] += count * BLOCK
    before = pool.counters()["requests"]
    assert cache.locate(prompt, by_node=True, timeout=PATIENCE) == expected
    assert cache.locate(prompt, timeout=PATIENCE) == {"127.0.0.1": 7 * BLOCK}
    assert cache.locate(kv.Prompt.from_tokens(blocks(99), BLOCK), timeout=PATIENCE) == {}
    assert pool.counters()["requests"] == before


def test_a_full_pool_evicts_a_chat_from_its_end(start_pool):
    with start_pool(nodes=3, memory="16MiB").connect() as pool:
        cache = kv.PrefixCache(pool, LAYOUT)
        for turn in range(1, 33):
            save(cache, blocks(*range(turn)))
        keys = [piece.key for piece in match(cache, blocks(*range(32))).pieces]
        fillers = 0
        while pool.stat_many(keys[-1:], timeout=PATIENCE) != [None]:
            pool.put(f"filler{(fillers := fillers + 1)}", bytes(200_000), timeout=PATIENCE)
        assert match(cache, blocks(*range(32))).blocks >= 8


def test_a_chat_of_many_objects_is_looked_up_in_one_batch(pool, cache, monkeypatch):
    for turn in range(1, 21):
        save(cache, blocks(*range(2 * turn)))
    batches = record_lookups(pool, monkeypatch)
    assert match(cache, blocks(*range(50))).blocks == 40
    assert batches == [21]


def test_a_chat_of_more_objects_than_one_call_may_name_is_looked_up_in_several(pool, cache, monkeypatch):
    for turn in range(1, 21):
        save(cache, blocks(*range(turn)))
    monkeypatch.setattr(kv.cache, "_MAX_KEYS_IN_A_STAT", 8)
    batches = record_lookups(pool, monkeypatch)
    assert match(cache, blocks(*range(20))).blocks == 20
    assert batches == [8, 8, 4]


def test_a_parent_that_is_never_loaded_outlives_its_children(start_pool):
    layout = dataclasses.replace(LAYOUT, bytes_per_token=64 * 1024)  # A block is 768 KiB.
    with start_pool(nodes=1, replicas=1, memory="16MiB").connect() as pool:
        cache = kv.PrefixCache(pool, layout)
        save(cache, blocks(0))
        for child in range(1, 80):
            assert save(cache, blocks(0, child)) == BLOCK
        assert match(cache, blocks(0, 1)).blocks == 1


def test_a_save_notices_what_the_pool_lost_behind_its_back(shared_pool, namespace, cache):
    save(cache, blocks(1, 2))
    with shared_pool.connect(namespace) as other:
        other.remove(match(cache, blocks(1, 2)).pieces[0].key)
    assert save(cache, blocks(1, 2)) == 2 * BLOCK


def test_known_objects_still_match_and_load_without_meta_servers(start_pool):
    cluster = start_pool(nodes=2)
    with cluster.connect() as pool:
        cache = kv.PrefixCache(pool, LAYOUT)
        save(cache, blocks(1, 2))
        assert match(cache, blocks(1, 2)).blocks == 2
        cluster.kill(*cluster.names("meta"))
        found = cache.match(kv.Prompt.from_tokens(blocks(1, 2, 3), BLOCK), timeout=0.2)
        assert load(cache, blocks(1, 2, 3), found) == 2 * BLOCK


def test_a_match_does_not_wait_for_meta_servers_to_come_back(start_pool):
    cluster = start_pool(nodes=2)
    with cluster.connect() as pool:
        cache = kv.PrefixCache(pool, LAYOUT)
        cluster.kill(*cluster.names("meta"))
        began = time.monotonic()
        assert cache.match(kv.Prompt.from_tokens(blocks(1), BLOCK), timeout=2 * PATIENCE).blocks == 0
        assert time.monotonic() - began < PATIENCE


def test_without_a_pool_a_match_is_empty_a_load_is_short_and_a_save_raises(start_pool):
    cluster = start_pool(nodes=2)
    with cluster.connect() as pool:
        cache = kv.PrefixCache(pool, LAYOUT)
        save(cache, blocks(1, 2))
        found, state = match(cache, blocks(1, 2)), kv.Tensors(list(true_state(blocks(1, 2))))
        cluster.kill(*cluster.processes)
        unknown = kv.Prompt.from_tokens(blocks(3), BLOCK)
        assert cache.match(unknown, timeout=0.2).blocks == 0
        assert cache.load(found, state, timeout=0.2) == 0
        with pytest.raises(rangewell.Error):
            cache.save(unknown, state, timeout=0.2)


def test_memory_that_does_not_fit_the_layout_is_refused(cache):
    prompt = kv.Prompt.from_tokens(blocks(1, 2), BLOCK)
    layers = list(true_state(blocks(1, 2)))
    short = [layer[:1] for layer in layers]
    for state in (kv.Tensors(layers[:2]), kv.Tensors(short), kv.Pages(layers, [0]), kv.Pages(layers, [0, 2])):
        with pytest.raises(ValueError):
            cache.save(prompt, state)


def test_a_save_that_exceeds_a_quota_raises_the_documented_error(start_pool):
    with start_pool().connect() as pool:
        pool.set_quota("default", 1 << 20, timeout=PATIENCE)
        cache = kv.PrefixCache(pool, dataclasses.replace(LAYOUT, bytes_per_token=1 << 17))
        deadline = time.monotonic() + PATIENCE
        with pytest.raises(rangewell.Error, match="quota"):
            while time.monotonic() < deadline:
                save(cache, blocks(random.randrange(1 << 30)))


def test_page_ids_of_32_bits_reach_past_4_gib():
    layout = kv.Layout("model", "uint8", 1, np.int32(4096), np.int32(16))
    (pieces,) = kv.Pages([b""], np.array([65541], np.int32)).buffers(layout, 0, 1)
    assert pieces.ranges == [(65541 << 16, 1 << 16)]


@pytest.mark.parametrize("object_blocks", [100, 1100])
def test_a_load_may_have_more_stretches_of_memory_than_one_call_can(pool, object_blocks):
    layout, blocks = kv.Layout("model", "uint8", layers=2, bytes_per_token=2000, block_tokens=1), 1100
    cache = kv.PrefixCache(pool, layout, max_object_bytes=object_blocks * layout.block_bytes)
    prompt = kv.Prompt.from_tokens(range(blocks), 1)
    state = np.frombuffer(contents(blocks * layout.block_bytes, "runs"), np.uint8).reshape(2, blocks, -1)
    assert cache.save(prompt, kv.Tensors(list(state)), timeout=PATIENCE) == blocks
    into = np.zeros((2, blocks, 4000), np.uint8)[:, :, ::2]  # Each byte is a stretch of its own.
    pages = kv.PagedMemory(list(into)).pages(range(blocks))
    assert cache.load(cache.match(prompt, timeout=PATIENCE), pages, timeout=4 * PATIENCE) == blocks
    assert np.array_equal(into, state)


def test_and_so_may_a_save(pool):
    layout, blocks = kv.Layout("model", "uint8", layers=2, bytes_per_token=2000, block_tokens=1), 1100
    cache, prompt = kv.PrefixCache(pool, layout), kv.Prompt.from_tokens(range(blocks), 1)
    spread = np.frombuffer(contents(2 * blocks * layout.block_bytes, "runs"), np.uint8).copy()
    state = spread.reshape(2, blocks, -1)[:, :, ::2]  # Each byte is a stretch of its own.
    pages = kv.PagedMemory(list(state)).pages(range(blocks))
    assert cache.save(prompt, pages, timeout=4 * PATIENCE) == blocks
    match, into = cache.match(prompt, timeout=PATIENCE), np.zeros(state.shape, np.uint8)
    assert cache.load(match, kv.Tensors(list(into)), timeout=PATIENCE) == blocks
    assert np.array_equal(into, state)


def test_a_load_may_have_more_buffers_than_one_call_can(pool):
    layout, blocks = kv.Layout("model", "uint8", layers=2000, bytes_per_token=1, block_tokens=1), 66
    cache = kv.PrefixCache(pool, layout, max_object_bytes=layout.block_bytes)
    prompt = kv.Prompt.from_tokens(range(blocks), 1)
    state = np.frombuffer(contents(blocks * layout.layers, "many"), np.uint8).reshape(-1, blocks)
    assert cache.save(prompt, kv.Tensors(list(state)), timeout=PATIENCE) == blocks
    match, into, whole = cache.match(prompt, timeout=PATIENCE), np.zeros_like(state), []

    def check(layer: int) -> None:
        whole.append(np.array_equal(into[layer], state[layer]))

    assert cache.load(match, kv.Tensors(list(into)), timeout=PATIENCE, on_layer=check) == blocks
    assert whole == [True] * layout.layers
    assert pool.remove(match.pieces[40].key, PATIENCE)
    assert cache.load(match, kv.Tensors(list(into)), timeout=PATIENCE) == 40


def test_a_chain_with_more_attributes_than_one_stat_returns_is_matched_whole(pool, cache):
    class OneObjectPerStat:
        """As a real pool does beyond 128 MiB of attributes."""

        def stat_each(self, keys, **options):
            answers = pool.stat_each(keys, **options)
            if sum(isinstance(answer, rangewell.ObjectInfo) for answer in answers) > 1:
                raise ValueError("a stat returns at most 128 MiB of attributes: split it")
            return answers

    for length in range(1, 9):
        save(cache, blocks(*range(length)))
    limited = kv.PrefixCache(OneObjectPerStat(), LAYOUT)
    for _ in range(2):  # The second time, it knows which keys to ask for together.
        assert match(limited, blocks(*range(8))).blocks == 8
