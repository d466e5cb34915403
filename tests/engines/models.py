"""Tiny models with seeded random weights, one for each kind of state that engines keep.

    python tests/engines/models.py KIND FOLDER

They have no tokenizer: prompts are token ids below 1024.
"""

import sys

import torch
import transformers

_COMMON = {
    "vocab_size": 1024,
    "hidden_size": 256,
    "intermediate_size": 512,
    "num_hidden_layers": 4,
    "num_attention_heads": 4,
    "num_key_value_heads": 2,
    "max_position_embeddings": 16384,
    "eos_token_id": None,
    # With smaller or tied weights the output hardly depends on the prompt, and wrong state would not show.
    "initializer_range": 0.1,
    "tie_word_embeddings": False,
}
_EXPERTS = {"num_experts_per_tok": 2, "moe_intermediate_size": 128}
_KINDS = {
    "mistral": ("MistralConfig", {"head_dim": 64, "sliding_window": 256}),
    "gemma3": ("Gemma3TextConfig", {"head_dim": 64, "sliding_window": 256, "num_hidden_layers": 6}),
    "gpt-oss": (
        "GptOssConfig",
        {"head_dim": 64, "sliding_window": 128, "num_local_experts": 4, "num_experts_per_tok": 2},
    ),
    "deepseek": (
        "DeepseekV2Config",
        {
            **_EXPERTS,
            "num_key_value_heads": 4,
            "n_routed_experts": 4,
            "first_k_dense_replace": 4,
            "moe_layer_freq": 1,
            "q_lora_rank": None,
            "rope_parameters": {"rope_type": "yarn", "factor": 4.0, "original_max_position_embeddings": 4096},
        },
    ),
    "qwen3-next": (
        "Qwen3NextConfig",
        {
            **_EXPERTS,
            "head_dim": 64,
            "num_experts": 4,
            "shared_expert_intermediate_size": 128,
            "linear_num_key_heads": 2,
            "linear_num_value_heads": 2,
        },
    ),
}


def write(kind: str, folder: str) -> None:
    name, options = _KINDS[kind]
    torch.manual_seed(0)
    model = transformers.AutoModelForCausalLM.from_config(getattr(transformers, name)(**_COMMON | options))
    for name, weights in model.named_parameters():
        if name.endswith("A_log"):
            # As made, a recurrent layer forgets within a token or two, and its state would not matter.
            weights.data.fill_(-6)
    model.save_pretrained(folder)


if __name__ == "__main__":
    write(*sys.argv[1:])
