"""Runs vLLM in this process, as trainers do. Checks that it saves and sleeps, and which uses of it the
connector takes for a change of weights.

python -P tests/engines/vllm_connector/in_process.py MODEL POOL [--by-another-road]
"""

import contextlib
import gc
import logging
import os
import sys
import threading

os.environ.update(
    VLLM_ENABLE_V1_MULTIPROCESSING="0", VLLM_CPU_OMP_THREADS_BIND="nobind", VLLM_HOST_IP="127.0.0.1"
)

import torch
import vllm

from rangewell.vllm.watch import watched_weights


def main() -> None:
    settings = {"pool": sys.argv[2], "always_load": True, "match_timeout": 5, "load_timeout": 8}
    connector = {"kv_connector": "RangewellConnector", "kv_connector_extra_config": settings}
    llm = vllm.LLM(
        sys.argv[1],
        skip_tokenizer_init=True,
        enforce_eager=True,
        dtype="float32",
        max_model_len=256,
        kv_cache_memory_bytes=32 << 20,
        gpu_memory_utilization=0.01,
        distributed_executor_backend="uni",
        kv_transfer_config={"kv_role": "kv_both", **connector},
    )
    saved = threading.Event()
    logging.getLogger("vllm.rangewell").addFilter(
        lambda record: (record.getMessage().startswith("Rangewell saved 128") and saved.set()) or True
    )

    def tokens_loaded(first: int) -> int:
        prompt = {"prompt_token_ids": list(range(first, first + 200))}
        return llm.generate(prompt, vllm.SamplingParams(temperature=0))[0].num_cached_tokens

    assert tokens_loaded(0) == 0
    assert saved.wait(60), "the last request was not saved while the engine was idle"
    assert llm.reset_prefix_cache()
    assert tokens_loaded(0) == 128
    for first, mode in enumerate(["abort", "keep"], 1):
        assert tokens_loaded(first) == 0
        llm.sleep(level=1, mode=mode)
        llm.wake_up()
        assert tokens_loaded(first) == 128
    weights, wrapper = watched_weights(), llm.llm_engine.model_executor.driver_worker
    assert weights.trusted

    if "--by-another-road" in sys.argv:
        gc.unfreeze()
        layers = [each for each in gc.get_objects() if type(each).__name__ == "LlamaDecoderLayer"]
        with torch.inference_mode():
            layers[0].input_layernorm.weight.mul_(2)
        assert llm.reset_prefix_cache()
        return print("loaded after the change:", tokens_loaded(0))

    ways = {
        "a trainer that takes the model": lambda: wrapper.model_runner.model,
        "one that unwraps the worker": lambda: wrapper.worker,
        "one that finds layers in the configuration": lambda: wrapper.vllm_config,
        "apply_model": lambda: llm.apply_model(lambda model: None),
        "a function of the user's": lambda: llm.collective_rpc(lambda worker: worker.get_model()),
        "a transfer from a trainer": lambda: llm.collective_rpc("start_weight_update"),
        "a deep sleep": lambda: llm.sleep(level=2),
        "reset_weights": lambda: llm.collective_rpc("reset_weights"),
    }
    for name, way in ways.items():
        weights._trusted = True
        with contextlib.suppress(RuntimeError):  # A transfer needs a GPU.
            way()
        assert not weights.trusted, name


if __name__ == "__main__":
    main()
