"""Runs a tiny DeepSeek-V4 in vLLM 0.32, and writes its answers to one prompt in FOLDER/answers.json.

    python -P tests/engines/vllm_connector/deepseek_v4.py FOLDER POOL

After a hit, it answers once more for each part of the state, with that part zeroed in the pool.
"""

import itertools
import json
import os
import sys
from pathlib import Path
from unittest import mock

os.environ.update(
    VLLM_ENABLE_V1_MULTIPROCESSING="0",
    VLLM_CPU_OMP_THREADS_BIND="nobind",
    VLLM_HOST_IP="127.0.0.1",
    TORCHDYNAMO_DISABLE="1",
    TRITON_INTERPRET="1",
)

import torch
from triton.backends import backends

import rangewell
from rangewell import kv

# The CPU's kernels fix the sizes of heads and the numbers of experts.
CONFIG = {
    **{"architectures": ["DeepseekV4ForCausalLM"], "model_type": "deepseek_v4", "vocab_size": 1024},
    **{"hidden_size": 256, "num_hidden_layers": 3, "compress_ratios": [0, 4, 128], "sliding_window": 128},
    **{"num_attention_heads": 16, "num_key_value_heads": 1, "head_dim": 512, "qk_rope_head_dim": 64},
    **{"index_head_dim": 128, "index_n_heads": 64, "index_topk": 512},
    **{"o_groups": 2, "o_lora_rank": 128, "q_lora_rank": 128, "rms_norm_eps": 1e-6},
    **{"hc_eps": 1e-6, "hc_mult": 4, "hc_sinkhorn_iters": 20, "hidden_act": "silu", "swiglu_limit": 10.0},
    **{"n_routed_experts": 256, "n_shared_experts": 1, "num_experts_per_tok": 6, "num_hash_layers": 0},
    **{"moe_intermediate_size": 128, "norm_topk_prob": True, "routed_scaling_factor": 1.5},
    **{"scoring_func": "sqrtsoftplus", "topk_method": "noaux_tc", "expert_dtype": "fp8"},
    **{"max_position_embeddings": 16384, "compress_rope_theta": 160000, "tie_word_embeddings": False},
    "rope_scaling": {"type": "yarn", "factor": 4, "original_max_position_embeddings": 4096},
    "quantization_config": {
        "quant_method": "fp8",
        "activation_scheme": "dynamic",
        "weight_block_size": [128, 128],
    },
}
_seeds = itertools.count()


def fill(tensor: torch.Tensor) -> None:
    """vLLM's own dummy weights are too small for the state to matter. Norms and scales are one."""
    if tensor.is_floating_point():
        ones = tensor.ndim == 1 or (tensor.dtype == torch.float32 and tensor.shape[-1] < 128)
        noise = torch.randn(tensor.shape, generator=torch.Generator().manual_seed(next(_seeds)))
        tensor.data.copy_(torch.ones_like(noise) if ones else noise * 0.1)


def main(folder: str, address: str) -> None:
    backends["cpu"] = backends["nvidia"]  # vLLM looks for this as it is imported. The interpreter uses none.
    import vllm
    from vllm.model_executor.model_loader import dummy_loader
    from vllm.v1.attention.backends.mla import sparse_swa

    dummy_loader.initialize_single_dummy_weight = fill
    # On a CPU, vLLM has no entry for these two kinds of layer, which only V4.1 has.
    sparse_swa._LAYER_TYPE_C1A = sparse_swa._LAYER_TYPE_C2A = sparse_swa._LAYER_TYPE_SWAONLY

    Path(folder, "config.json").write_text(json.dumps(CONFIG))
    settings = {"pool": address, "model_id": "v4", "always_load": True, "match_timeout": 5}
    settings |= {"load_timeout": 8, "save_timeout": 60}
    connector = {"kv_connector": "RangewellConnector", "kv_connector_extra_config": settings}
    llm = vllm.LLM(
        folder,
        load_format="dummy",
        skip_tokenizer_init=True,
        enforce_eager=True,
        dtype="bfloat16",
        kv_cache_dtype="fp8",
        max_model_len=512,
        max_num_seqs=4,
        max_num_batched_tokens=512,
        kv_cache_memory_bytes=256 << 20,
        gpu_memory_utilization=0.01,
        distributed_executor_backend="uni",
        kv_transfer_config={"kv_role": "kv_both", **connector},
    )

    def answer() -> dict[str, object]:
        sampling = vllm.SamplingParams(temperature=0, max_tokens=4, logprobs=0)
        (result,) = llm.generate({"prompt_token_ids": list(range(261))}, sampling, use_tqdm=False)
        assert llm.reset_prefix_cache()
        (output,) = result.outputs
        return {
            "hit": result.num_cached_tokens,
            "tokens": output.token_ids,
            "logprob": output.cumulative_logprob,
        }

    with mock.patch.object(kv.HybridCache, "load", autospec=True, side_effect=kv.HybridCache.load) as load:
        answers = {"whole": answer()}
    with rangewell.connect(address) as pool:
        for layout, match in load.call_args.args[1].matches.items() if load.called else ():
            if layout.dtype == "checkpoints":  # It says where state was saved, and holds none.
                continue
            key = match.pieces[-1].key
            data, attributes = bytes(pool.read(key)), pool.stat(key).attributes
            assert pool.remove(key) and pool.put(key, bytes(len(data)), attributes=attributes)
            answers[json.loads(layout.packing)[0][0].removeprefix("model.layers.")] = answer()
            assert pool.remove(key) and pool.put(key, data, attributes=attributes)
    Path(folder, "answers.json").write_text(json.dumps(answers))


if __name__ == "__main__":
    main(*sys.argv[1:])
