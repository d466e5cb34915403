"""Writes a small Llama with seeded random weights, for trying engines without a download.

    python examples/seeded_llama.py FOLDER [--layers 4] [--width 256] [--seed 0]

It has no tokenizer: prompts are token ids below 1024.
"""

import argparse

import torch
import transformers


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("folder")
    parser.add_argument("--layers", type=int, default=4)
    parser.add_argument("--width", type=int, default=256, help="a multiple of 256")
    parser.add_argument("--seed", type=int, default=0)
    args = parser.parse_args()
    config = transformers.LlamaConfig(
        vocab_size=1024,
        hidden_size=args.width,
        intermediate_size=2 * args.width,
        num_hidden_layers=args.layers,
        num_attention_heads=args.width // 64,
        num_key_value_heads=args.width // 128,
        max_position_embeddings=16384,
        eos_token_id=None,
        # Large enough that the output depends on the whole prompt, so that wrong state shows.
        initializer_range=1.6 / args.width**0.5,
    )
    torch.manual_seed(args.seed)
    transformers.LlamaForCausalLM(config).save_pretrained(args.folder)


if __name__ == "__main__":
    main()
