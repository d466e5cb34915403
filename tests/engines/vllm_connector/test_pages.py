"""The connector's pages, with and without gaps between them, in place and through a GPU's pipeline."""

import pytest
import torch

from devices import Host
from rangewell import kv
from rangewell.vllm import pages

LAYERS, PAGES, HEADS, TOKENS, CHANNELS = 3, 8, 2, 4, 16
LAYOUT = kv.Layout("model", "bfloat16", LAYERS, HEADS * CHANNELS * 2, TOKENS)


def make_layers(interleaved: bool) -> list[torch.Tensor]:
    memory = torch.randn(PAGES, LAYERS, HEADS, TOKENS, CHANNELS).bfloat16().transpose(0, 1)
    caches = {
        f"layer{index}": layer for index, layer in enumerate(memory if interleaved else memory.contiguous())
    }
    return list(pages.as_pages(caches, PAGES).values())


@pytest.mark.parametrize("gaps_in_source", [False, True])
@pytest.mark.parametrize("gaps_in_target", [False, True])
@pytest.mark.parametrize("streamed", [False, True])
def test_a_load_fills_its_own_pages_and_no_others(pool, gaps_in_source, gaps_in_target, streamed):
    memory = Host().memory if streamed else kv.PagedMemory
    cache = kv.PrefixCache(pool, LAYOUT, max_object_bytes=2 * LAYOUT.block_bytes)
    prompt = kv.Prompt.from_hashes(range(4), TOKENS)
    source, target = make_layers(gaps_in_source), make_layers(gaps_in_target)
    cache.save(prompt, memory(source).pages([5, 1, 2, 7]))

    expected = [layer.clone() for layer in target]
    for layer, origin in zip(expected, source, strict=True):
        layer[[0, 6, 4]] = origin[[1, 2, 7]]
    state = memory(target).pages([3, 0, 6, 4])
    assert cache.load(cache.match(prompt), state, start=TOKENS) == 4 * TOKENS
    assert all(map(torch.equal, target, expected))
