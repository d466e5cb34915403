"""The time to the first token in transformers, with the prefix computed and with it loaded."""

import random

import torch
import transfers
import transformers

import rangewell
from rangewell import kv


@torch.no_grad()
def measure(
    model: transformers.LlamaForCausalLM, pools: dict[str, rangewell.Pool], length: int, rounds: int
) -> dict:
    """Each prompt is a new prefix of `length` tokens, and one more. Times are in ms."""
    config = model.config
    shape = (config.num_hidden_layers, length, 2, config.num_key_value_heads, config.head_dim)
    state = torch.empty(shape, dtype=model.dtype, device=model.device)
    memory = kv.PagedMemory([layer.unflatten(0, (-1, transfers.BLOCK_TOKENS)) for layer in state])
    layout = kv.Layout("8b", str(model.dtype), len(state), state[0, 0].nbytes, transfers.BLOCK_TOKENS)
    page_ids = list(range(length // transfers.BLOCK_TOKENS))
    caches = {name: kv.PrefixCache(pool, layout) for name, pool in pools.items()}

    def logits(tokens: list[int], past: transformers.DynamicCache) -> torch.Tensor:
        inputs = torch.tensor([tokens], device=model.device)
        return model(inputs, past_key_values=past, logits_to_keep=1).logits

    def from_state(last: int) -> torch.Tensor:
        past = transformers.DynamicCache(config=config)
        for index, layer in enumerate(state):
            keys, values = layer.permute(1, 2, 0, 3)
            past.update(keys[None], values[None], index)
        return logits([last], past)

    def one_round() -> dict[str, float]:
        tokens, past = (
            random.choices(range(config.vocab_size), k=length + 1),
            transformers.DynamicCache(config=config),
        )
        seconds = {"computed": transfers.seconds_of(lambda: logits(tokens, past))}
        for ours, theirs in zip(state, past.layers, strict=True):
            ours.copy_(torch.cat([theirs.keys, theirs.values])[:, :, :length].permute(2, 0, 1, 3))
        saved, prompt = state.clone(), kv.Prompt.from_tokens(tokens[:-1], transfers.BLOCK_TOKENS)
        seconds["already_on_the_gpu"] = transfers.seconds_of(lambda: from_state(tokens[-1]))
        caches["local"].save(prompt, memory.pages(page_ids), timeout=transfers.PATIENCE)

        for name, cache in caches.items():

            def load_and_run(cache: kv.PrefixCache = cache) -> None:
                match = cache.match(kv.Prompt.from_tokens(tokens[:-1], transfers.BLOCK_TOKENS))
                assert cache.load(match, memory.pages(page_ids), timeout=transfers.PATIENCE) == length
                from_state(tokens[-1])

            state.zero_()
            seconds[name] = transfers.seconds_of(load_and_run)
            assert torch.equal(state.view(torch.uint8), saved.view(torch.uint8)), "a load gave wrong bytes"
        transfers.remove(pools["local"], caches["local"], prompt)
        return seconds

    runs = [one_round() for _ in range(rounds + 1)][
        1:
    ]  # The first picks kernels and fills torch's allocator.
    return {name: [round(1000 * run[name], 1) for run in runs] for name in runs[0]}
