"""Tiny models with seeded random weights, one for each kind of state that engines keep.

    python tests/engines/harness/models.py KIND FOLDER

All but "llava" have no tokenizer: prompts are token ids below 1024.
"""

import sys
from pathlib import Path

import safetensors.torch
import tokenizers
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
    "llama": ("LlamaConfig", {"num_key_value_heads": 4}),
    "llama4": (
        "Llama4TextConfig",
        {
            "head_dim": 64,
            "attention_chunk_size": 512,
            "intermediate_size_mlp": 512,
            "interleave_moe_layer_step": 9,
        },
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
# SGLang takes Gemma's embeddings for its output layer too, and interprets the kernels of recurrent layers.
_KINDS["gemma3-tied"] = ("Gemma3TextConfig", _KINDS["gemma3"][1] | {"tie_word_embeddings": True})
_KINDS["qwen3-next-least"] = (
    "Qwen3NextConfig",
    _KINDS["qwen3-next"][1]
    | {
        "num_hidden_layers": 2,
        "full_attention_interval": 2,
        "linear_num_key_heads": 1,
        "linear_num_value_heads": 1,
    },
)


def _write_llava(folder: Path) -> None:
    """Token i is the word "w<i>", and a picture takes 64 tokens."""
    text = transformers.LlamaConfig(**_COMMON, architectures=["LlamaForCausalLM"])
    sizes = {name: _COMMON[name] for name in ("hidden_size", "intermediate_size", "num_attention_heads")}
    vision = transformers.CLIPVisionConfig(image_size=112, patch_size=14, num_hidden_layers=2, **sizes)
    config = transformers.LlavaConfig(
        text_config=text, vision_config=vision, image_token_index=1023, image_seq_length=64
    )
    transformers.LlavaForConditionalGeneration(config).save_pretrained(folder)
    tensors = {  # vLLM wants the older names.
        name.replace("vision_tower.", "vision_tower.vision_model."): tensor.clone()
        for name, tensor in safetensors.torch.load_file(folder / "model.safetensors").items()
    }
    safetensors.torch.save_file(tensors, folder / "model.safetensors", {"format": "pt"})
    vocabulary = {f"w{i}": i for i in range(1023)} | {"<image>": 1023}
    words = tokenizers.Tokenizer(tokenizers.models.WordLevel(vocabulary, "w0"))
    words.pre_tokenizer = tokenizers.pre_tokenizers.WhitespaceSplit()
    transformers.LlavaProcessor(
        transformers.CLIPImageProcessor(size={"shortest_edge": 112}, crop_size={"height": 112, "width": 112}),
        transformers.PreTrainedTokenizerFast(
            tokenizer_object=words, extra_special_tokens={"image_token": "<image>"}
        ),
        patch_size=14,
        vision_feature_select_strategy="default",
        num_additional_image_tokens=1,
        chat_template="{% for message in messages %}{% for part in message['content'] %}"
        "{{ part['text'] if part['type'] == 'text' else '<image>' }} {% endfor %}{% endfor %}",
    ).save_pretrained(folder)


def _write_eagle(folder: Path) -> None:
    """A draft model for "llama"."""
    config = transformers.LlamaConfig(**_COMMON | _KINDS["llama"][1] | {"num_hidden_layers": 1})
    config.architectures = ["LlamaForCausalLM"]
    config.save_pretrained(folder)
    tensors = transformers.LlamaModel(config).state_dict()
    del tensors["norm.weight"], tensors["layers.0.input_layernorm.weight"]
    tensors["fc.weight"] = torch.randn(config.hidden_size, 2 * config.hidden_size) * config.initializer_range
    safetensors.torch.save_file(tensors, folder / "model.safetensors", {"format": "pt"})


def write(kind: str, folder: str) -> None:
    torch.manual_seed(0)
    if kind == "llava":
        return _write_llava(Path(folder))
    if kind == "eagle":
        return _write_eagle(Path(folder))
    name, options = _KINDS[kind]
    model = transformers.AutoModelForCausalLM.from_config(getattr(transformers, name)(**_COMMON | options))
    for name, weights in model.named_parameters():
        if name.endswith("A_log"):
            # As made, a recurrent layer forgets within a token or two, and its state would not matter.
            weights.data.fill_(-6)
        if name.endswith("embed_tokens.weight") and model.config.tie_word_embeddings:
            weights.data /= 100  # Or each token would predict itself.
    if "full_attention_interval" in options:  # transformers drops it, and SGLang needs it.
        model.config.full_attention_interval = options["full_attention_interval"]
    model.save_pretrained(folder)


if __name__ == "__main__":
    write(*sys.argv[1:])
