"""kv.HybridCache on a real pool: full attention, a sliding window and a recurrent layer in one model."""

import random

import numpy as np
import pytest

from local_pool import PATIENCE, contents
from rangewell import kv

FULL = kv.Group(kv.Layout("model", "uint8", 2, 8, 4, packing="full"), 4)
WINDOW = kv.Group(kv.Layout("model", "uint8", 3, 8, 4, packing="window"), 4, reach=31)
RECURRENT = kv.Group(kv.Layout("model", "uint8", 1, 101, 1, packing="recurrent"), 8, reach=1)
CHUNKED = kv.Group(kv.Layout("model", "uint8", 3, 8, 4, packing="chunked"), 4, reach=31, chunked=True)
MODELS = {
    "window": [WINDOW],
    "mixed": [FULL, WINDOW],
    "chunked": [FULL, CHUNKED],
    "all": [FULL, WINDOW, RECURRENT],
}


def prompt_of(tokens: list[int]) -> kv.Prompt:
    return kv.Prompt.from_tokens(tokens, 4)


def state_of(group: kv.Group, tokens: list[int], resumable_at: list[int], held: int = 0) -> np.ndarray:
    """As in an engine, only the blocks that are needed have their bytes. The others are zero."""
    layout = group.layout
    state = np.zeros((layout.layers, len(tokens) // group.block_tokens, layout.page_bytes), np.uint8)
    for block in {block for at in resumable_at for block in group.blocks_needed(at, held)}:
        seed = (layout.packing, hash(tuple(tokens[: (block + 1) * group.block_tokens])))
        state[:, block] = np.frombuffer(contents(layout.block_bytes, seed), np.uint8).reshape(
            layout.layers, -1
        )
    return state


class Engine:
    def __init__(self, pool, groups: list[kv.Group]) -> None:
        self.groups = groups
        self.cache = kv.HybridCache(pool, groups)

    def save(self, tokens: list[int], *checkpoints: int) -> list[int]:
        states = [kv.Tensors(list(state_of(group, tokens, checkpoints))) for group in self.groups]
        return self.cache.save(prompt_of(tokens), states, checkpoints, timeout=PATIENCE)

    def match(self, tokens: list[int]) -> kv.Hit:
        return self.cache.match(prompt_of(tokens), timeout=PATIENCE)

    def resume(self, tokens: list[int], held: int = 0) -> kv.Hit:
        """Checks that a load brings exactly the blocks that are needed, and no others."""
        hit = self.match(tokens)
        if hit.tokens > held:
            into = [state_of(group, tokens, []) for group in self.groups]
            states = [kv.Tensors(list(each)) for each in into]
            assert self.cache.load(hit, states, start=held, timeout=PATIENCE) == hit.tokens
            for group, loaded in zip(self.groups, into, strict=True):
                assert np.array_equal(loaded, state_of(group, tokens, [hit.tokens], held))
        return hit


@pytest.mark.parametrize("model", MODELS)
def test_every_turn_of_many_branching_chats_resumes_where_the_last_one_ended(pool, model):
    engines, draw = [Engine(pool, MODELS[model]) for _ in range(2)], random.Random(model)
    chats: list[list[int]] = [[]]
    for _ in range(60):
        before, engine = draw.choice(chats[-5:]), draw.choice(engines)
        tokens = before + draw.choices(range(1000), k=draw.choice([9, 20, 90]))
        hit = engine.resume(tokens, held=draw.choice([0, len(before) // 16 * 8]))
        assert hit.tokens >= len(before) // 8 * 8
        engine.save(tokens, len(tokens) // 8 * 8)
        chats.append(tokens)


def test_windows_that_overlap_are_stored_once(pool):
    engine, tokens = Engine(pool, MODELS["mixed"]), list(range(120))
    assert engine.save(tokens, 96) == [24, 8]
    assert engine.save(tokens, 104, 120) == [6, 6]
    assert engine.resume(tokens[:112]).tokens == 112  # It lies between checkpoints, but its window is whole.


def test_where_two_prompts_part_is_a_hit_once_a_checkpoint_is_saved_there(pool):
    engine, shared = Engine(pool, MODELS["all"]), list(range(80))
    engine.save([*shared, *[1] * 80], 160)
    hit = engine.resume([*shared, *[2] * 80])
    assert (hit.tokens, hit.shared_tokens) == (0, 80)
    engine.save([*shared, *[2] * 80], hit.shared_tokens, 160)
    assert engine.resume([*shared, *[3] * 80]).tokens == 80


@pytest.mark.parametrize("lost", MODELS["all"], ids=lambda group: group.layout.packing)
def test_a_group_that_loses_its_state_fails_the_load_and_moves_the_hit_back(pool, lost):
    engine, tokens = Engine(pool, MODELS["all"]), list(range(160))
    engine.save(tokens, 80)
    engine.save(tokens, 160)
    hit = engine.resume(tokens)
    assert hit.tokens == 160
    assert pool.remove(hit.matches[lost.layout].pieces[-1].key)
    into = [kv.Tensors(list(state_of(group, tokens, []))) for group in engine.groups]
    assert engine.cache.load(hit, into, timeout=PATIENCE) == 0
    assert engine.resume(tokens).tokens == 80


def test_a_chunk_needs_only_its_own_blocks():
    assert [list(CHUNKED.blocks_needed(tokens)) for tokens in (8, 32, 40)] == [[0, 1], [], [8, 9]]


@pytest.mark.parametrize("lost", [0, 1])
def test_with_only_full_attention_a_load_keeps_what_every_group_has(pool, lost):
    indexer = kv.Group(kv.Layout("model", "uint8", 2, 3, 4, packing="indexer"), 4)
    engine, tokens = Engine(pool, [FULL, indexer]), list(range(160))
    engine.save(tokens, 80)
    engine.save(tokens, 160)
    hit = engine.match(tokens)
    assert pool.remove(hit.matches[engine.groups[lost].layout].pieces[-1].key)
    into = [state_of(group, tokens, []) for group in engine.groups]
    assert engine.cache.load(hit, [kv.Tensors(list(each)) for each in into], timeout=PATIENCE) == 80
    for group, loaded in zip(engine.groups, into, strict=True):
        assert np.array_equal(loaded[:, :20], state_of(group, tokens[:80], [80]))


@pytest.mark.parametrize("groups", [[FULL], *MODELS.values()], ids=["full", *MODELS])
def test_a_load_of_a_miss_loads_nothing(pool, groups):
    cache = kv.HybridCache(pool, groups)
    miss = cache.match(prompt_of(list(range(100))), timeout=PATIENCE)
    assert cache.load(miss, [kv.Tensors([]) for _ in groups]) == miss.tokens == 0
