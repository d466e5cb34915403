"""Generates with a transformers model, taking the prompt's prefix from a pool and leaving the rest there.

    python examples/transformers_prefix.py MODEL_FOLDER --pool HOST:PORT < tokens.json

Run it twice with prompts that begin alike. The second run loads what they share, and gives the same tokens
as it does with no pool. It suits models whose layers all attend to every token, such as Llama.
"""

import argparse
import contextlib
import functools
import json
import logging
import pathlib
import sys
from collections.abc import Iterator

import torch
import transformers

import rangewell
from rangewell import kv
from rangewell.kv import identity
from rangewell.kv.mapped_files import copy_out_of_files
from rangewell.kv.weights import Weights

BLOCK_TOKENS = 16


@functools.cache
def token_shapes(model: transformers.PreTrainedModel) -> tuple[torch.Size, ...]:
    """Of one token's keys and of its values, in one layer. No setting tells these for every model."""
    state = transformers.DynamicCache(config=model.config)
    with torch.no_grad():
        model(torch.tensor([[0]], device=model.device), past_key_values=state, use_cache=True)
    if any(layer.get_seq_length() != 1 for layer in state.layers):
        sys.exit("Some of this model's layers do not keep state for each token: drop --pool")
    shapes = {(layer.keys[0, :, 0].shape, layer.values[0, :, 0].shape) for layer in state.layers}
    if len(shapes) != 1:
        sys.exit("This model's layers keep state of different shapes: drop --pool")
    return shapes.pop()


def name_of(model: transformers.PreTrainedModel, weights: Weights) -> str:
    """Covers all that the state depends on, other than the tokens."""
    rotary = str(getattr(model.config, "rope_parameters", None))
    if "dynamic" in rotary or "longrope" in rotary:
        sys.exit(
            "This model's rotary scaling depends on a prompt's length, so prompts share no state: drop --pool"
        )
    layers = transformers.DynamicCache(config=model.config).layers
    if any(type(layer) is not transformers.DynamicLayer for layer in layers):
        sys.exit("Some of this model's layers do not attend to every token: drop --pool")
    if not getattr(model.config, "is_causal", True) or getattr(
        model.config, "use_bidirectional_attention", False
    ):
        sys.exit("This model's attention is not causal, so prompts share no state: drop --pool")
    if getattr(model, "peft_config", None):
        sys.exit("An adapter's settings would be no part of the model's name: merge it, or drop --pool")
    copy_out_of_files(model)  # On a CPU it is mapped, and would change with its files.
    weights.add(model.state_dict().items())
    everything = {
        "weights": weights.name(),
        "config": model.config.to_dict(),
        "release": transformers.__version__,
    }
    return identity.name_model(everything, {"": "*._name_or_path"}, [], weights.contents, logging.getLogger())


def layout_of(model: transformers.PreTrainedModel, name: str) -> kv.Layout:
    return kv.Layout(
        model=name,
        dtype=str(model.dtype),
        layers=len(transformers.DynamicCache(config=model.config).layers),
        bytes_per_token=sum(shape.numel() for shape in token_shapes(model)) * model.dtype.itemsize,
        block_tokens=BLOCK_TOKENS,
        packing="token, key or value, head, channel",
    )


def load_prefix(
    prefixes: kv.PrefixCache, model: transformers.PreTrainedModel, tokens: list[int]
) -> transformers.DynamicCache:
    # The last token is always computed, since its logits are needed.
    match = prefixes.match(kv.Prompt.from_tokens(tokens[:-1], BLOCK_TOKENS))
    shapes = token_shapes(model)
    sizes = [shape.numel() for shape in shapes]
    layers = torch.empty(
        prefixes.layout.layers, match.tokens, sum(sizes), dtype=model.dtype, device=model.device
    )
    loaded = prefixes.load(match, kv.Tensors(list(layers)))
    state = transformers.DynamicCache(config=model.config)
    if loaded:
        for index, layer in enumerate(layers):
            keys, values = (
                part.unflatten(1, shape).transpose(0, 1)  # transformers puts heads before tokens.
                for part, shape in zip(layer[:loaded].split(sizes, 1), shapes, strict=True)
            )
            state.update(keys[None], values[None], index)
    return state


def save_state(prefixes: kv.PrefixCache, state: transformers.DynamicCache, tokens: list[int]) -> int:
    layers = [
        torch.cat([part[0].transpose(0, 1).flatten(1) for part in (layer.keys, layer.values)], 1)
        for layer in state.layers
    ]
    prompt = kv.Prompt.from_tokens(tokens[: state.get_seq_length()], BLOCK_TOKENS)
    return prefixes.save(prompt, kv.Tensors(layers))


def generate(
    model: transformers.PreTrainedModel,
    tokens: list[int],
    state: transformers.DynamicCache | None,
    count: int,
) -> list[int]:
    # A model's own settings may ask for beams, guesses or no cache, which all leave other state behind.
    ends = model.generation_config.eos_token_id
    model.generation_config = transformers.GenerationConfig(eos_token_id=ends, use_cache=True)
    prompt = torch.tensor([tokens], device=model.device)
    out = model.generate(
        prompt,
        attention_mask=torch.ones_like(prompt),
        past_key_values=state,
        max_new_tokens=count,
        do_sample=False,
    )
    return out[0, len(tokens) :].tolist()


@contextlib.contextmanager
def despite_the_pool() -> Iterator[None]:
    """Trouble in the pool costs only the work that it would have saved."""
    try:
        yield
    except rangewell.Error as error:
        logging.warning("Going on without the pool: %s", error)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("model", type=pathlib.Path)
    parser.add_argument("--pool", help="meta servers; without it nothing is loaded or saved")
    parser.add_argument("--namespace", default="default")
    parser.add_argument("--new-tokens", type=int, default=24)
    parser.add_argument("--device", default="cpu", help='such as "cuda"')
    args = parser.parse_args()
    tokens = json.load(sys.stdin)
    model = transformers.AutoModelForCausalLM.from_pretrained(args.model).to(args.device)

    weights = Weights(logging.getLogger())
    name = args.pool and name_of(model, weights)
    if not name or not weights.trusted:
        print(json.dumps({"tokens": generate(model, tokens, None, args.new_tokens)}))
        return
    state, loaded, saved = None, 0, 0
    with contextlib.ExitStack() as stack:
        with despite_the_pool():
            pool = stack.enter_context(rangewell.connect(args.pool, args.namespace))
            prefixes = kv.PrefixCache(pool, layout_of(model, name))
            state = load_prefix(prefixes, model, tokens)
            loaded = state.get_seq_length()
        generated = generate(model, tokens, state, args.new_tokens)
        if state is not None:
            with despite_the_pool():
                saved = save_state(prefixes, state, tokens + generated)
    print(json.dumps({"tokens": generated, "loaded": loaded, "saved": saved}))


if __name__ == "__main__":
    main()
