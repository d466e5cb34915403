"""All that a match needs lasts as long as the state that it leads to, in memory and on disks."""

import itertools
from collections.abc import Callable

import numpy as np
import pytest

import rangewell
from local_pool import PATIENCE, LocalPool, contents, eventually
from rangewell import kv
from rangewell.kv.hybrid import prompt_for

BLOCK, TOKENS = 4, 64
# A block takes 1,000 bytes, so that a save of a few is below what a disk takes.
FULL = kv.Group(kv.Layout("model", "bfloat16", 2, 125, BLOCK, packing="full"), BLOCK)
WINDOW = kv.Group(kv.Layout("model", "bfloat16", 2, 125, BLOCK, packing="window"), BLOCK, reach=8)
RECURRENT = kv.Group(kv.Layout("model", "uint8", 1, 600, 1, packing="recurrent"), BLOCK, reach=1)
MODELS = {"full": [FULL], "window": [WINDOW], "recurrent": [RECURRENT], "all": [FULL, WINDOW, RECURRENT]}

_numbers = itertools.count()


class Chat:
    def __init__(self, pool: rangewell.Pool, model: str) -> None:
        self.groups = MODELS[model]
        self.cache = kv.HybridCache(pool, self.groups)
        self.prompt = kv.Prompt.from_tokens(range(TOKENS), BLOCK, tenant=model)
        self.state = [self._state_of(group.layout) for group in self.groups]

    def save(self, *turns: int) -> None:
        """In turn from arrays and from pages."""
        for turn, tokens in enumerate(turns):
            states = [
                kv.PagedMemory(list(each)).pages(range(TOKENS)) if turn % 2 else kv.Tensors(list(each))
                for each in self.state
            ]
            self.cache.save(self.prompt, states, [tokens], timeout=PATIENCE)

    def match(self) -> kv.Hit:
        return self.cache.match(self.prompt, timeout=PATIENCE)

    def load(self, held: int = 0) -> int:
        hit, into = self.match(), [np.zeros_like(each) for each in self.state]
        tokens = self.cache.load(hit, [kv.Tensors(list(each)) for each in into], start=held, timeout=PATIENCE)
        for group, loaded, saved in zip(self.groups, into, self.state, strict=True):
            blocks = list(group.blocks_needed(tokens, held))
            assert np.array_equal(loaded[:, blocks], saved[:, blocks])
        return tokens

    @staticmethod
    def _state_of(layout: kv.Layout) -> np.ndarray:
        data = bytearray(contents(TOKENS // BLOCK * layout.block_bytes, layout.packing))
        data[1::2] = b"\x3f" * (len(data) // 2)  # With one exponent, bf16 shrinks.
        return np.frombuffer(data, np.uint8).reshape(layout.layers, -1, layout.page_bytes)


def put_others(pool: rangewell.Pool, mebibytes: int) -> None:
    for index in range(4 * mebibytes):
        pool.put(f"other {next(_numbers)}", contents(1 << 18, index), PATIENCE)


def test_every_kind_of_model_hits_from_a_disk(start_pool: Callable[..., LocalPool]) -> None:
    cluster = start_pool(nodes=1, replicas=1, memory="16MiB", disk_size="512MiB")
    with cluster.connect() as pool:
        chats = [Chat(pool, model) for model in MODELS]
        for chat in chats:
            chat.save(4, 8, 28, 60, TOKENS)
        keys = [piece.key for chat in chats for piece in chat.match().pieces]

        def have_left_memory() -> bool:
            put_others(pool, 8)
            return all("memory" not in each.tiers.values() for each in pool.explain_many(keys))

        eventually(have_left_memory)
        assert [chat.load() for chat in chats] == [TOKENS] * len(chats)


def test_a_prompt_that_is_only_loaded_keeps_what_its_loads_do_not_read(
    start_pool: Callable[..., LocalPool],
) -> None:
    cluster = start_pool(nodes=1, replicas=1, memory="32MiB")
    with cluster.connect() as pool:
        chats = [Chat(pool, model) for model in MODELS]
        for chat in chats:
            chat.save(32, TOKENS)
        for _ in range(96):
            assert [chat.load(held=32) for chat in chats] == [TOKENS] * len(chats)
            put_others(pool, 1)


def test_a_load_reads_its_index_too_so_that_a_full_pool_sheds_neither(pool: rangewell.Pool) -> None:
    chat = Chat(pool, "recurrent")
    chat.save(32, TOKENS)

    def reads_of_a_load() -> int:
        before = pool.counters()["reads"]
        assert chat.load() == TOKENS
        return pool.counters()["reads"] - before

    eventually(lambda: reads_of_a_load() == 2)  # The state is one.


@pytest.mark.parametrize("model", ["window", "all"])
def test_state_with_the_index_of_an_earlier_release_still_loads(pool: rangewell.Pool, model: str) -> None:
    chat = Chat(pool, model)
    chat.save(32, 60)
    (index,) = (match for layout, match in chat.match().matches.items() if layout.dtype == "checkpoints")
    assert all(pool.remove(piece.key) for piece in index.pieces)
    old = kv.Group(kv.Layout("model", "checkpoints", 1, 1, 1), BLOCK)
    for tokens in 32, 60:
        marks = prompt_for(old, chat.prompt, tokens)
        kv.PrefixCache(pool, old.layout).save(marks, kv.Tensors([bytes(marks.tokens)]), timeout=PATIENCE)
    assert chat.load() == 60

    chat.save(TOKENS)  # It carries the earlier checkpoints over.
    assert chat.load() == TOKENS
    branch = kv.Prompt.from_tokens([*range(44), *[0] * 20], BLOCK, tenant=model)
    assert chat.cache.match(branch, timeout=PATIENCE).tokens == 32
