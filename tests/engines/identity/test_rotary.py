"""A model whose rotary scaling changes with a prompt's length has no state that prompts can share."""

import json
import types

import pytest

from engines.sglang_backend.test_identity import published
from engines.vllm_connector.test_settings import config_of, start
from rangewell.sglang.storage import RangewellStorage

ORIGINAL = 512
LONGROPE = {
    "rope_type": "longrope",
    "original_max_position_embeddings": ORIGINAL,
    "short_factor": [1.0] * 32,
    "long_factor": [2.0] * 32,
}
DYNAMIC = {"rope_type": "dynamic", "factor": 4.0}


def start_vllm(model, code: str, tokens: int) -> None:
    start(config_of(model, model_impl=code, max_model_len=tokens))


def start_sglang(model, code: str, tokens: int) -> None:
    config = types.SimpleNamespace(
        extra_config={"pool": "127.0.0.1:1"}, pp_size=1, attn_cp_size=1, dcp_size=1, tp_rank=0, dp_rank=0
    )
    config.enable_storage_metrics = False
    with published(model, model_impl=code, context_length=tokens, hicache_storage_backend="dynamic"):
        RangewellStorage(config, {})


@pytest.mark.parametrize(
    ("start_engine", "code", "rope", "changes"),
    [
        (start_sglang, "auto", LONGROPE, True),
        (start_sglang, "auto", DYNAMIC, False),
        (start_sglang, "transformers", DYNAMIC, True),
        (start_vllm, "auto", LONGROPE, False),
        (start_vllm, "transformers", LONGROPE, True),
        (start_vllm, "transformers", DYNAMIC, True),
    ],
)
def test_it_is_refused_if_a_prompt_can_be_that_long(llama, tmp_path, start_engine, code, rope, changes):
    config = json.loads((llama / "config.json").read_text())
    config["rope_parameters"] |= rope
    config["max_position_embeddings"] = ORIGINAL if rope is DYNAMIC else 4 * ORIGINAL
    (tmp_path / "config.json").write_text(json.dumps(config))
    start_engine(tmp_path, code, ORIGINAL)
    if not changes:
        return start_engine(tmp_path, code, 2 * ORIGINAL)
    with pytest.raises(ValueError, match=f"does not support .* above {ORIGINAL}"):
        start_engine(tmp_path, code, 2 * ORIGINAL)
