"""Which of SGLang's settings keep two engines from sharing state, on its real configuration."""

import contextlib
import types

import pytest
import torch
from sglang.kernels.ops.quantization import fp8_kernel
from sglang.srt import runtime_context
from sglang.srt.server_args import ServerArgs

from engines.harness.support import some_weights
from rangewell.sglang import identity as identity_module
from rangewell.sglang.identity import model_of
from rangewell.sglang.storage import RangewellStorage


@contextlib.contextmanager
def published(model, **options):
    arguments = ServerArgs(model_path=str(model), device="cpu", skip_tokenizer_init=True, **options)
    runtime_context.publish(arguments, role="test")
    try:
        yield
    finally:
        runtime_context.reset_context()


def identity(model, **options) -> str:
    with published(model, **options):
        return model_of("", [], some_weights())


@pytest.mark.parametrize(
    "options",
    [
        {"json_model_override_args": '{"rms_norm_eps": 0.1}'},
        {"weight_version": "retrained"},
        {"forward_hooks": [{"target_modules": ["model.layers.0"], "hook_factory": "steering:add_vector"}]},
    ],
    ids=str,
)
def test_a_setting_that_can_change_the_state_changes_the_identity(llama, options):
    assert identity(llama, **options) != identity(llama)


@pytest.mark.parametrize(
    "name",
    ["SGLANG_EXPERT_PACK_PATH", "SGLANG_DSA_INDEXER_BF16_LOGITS", "SGLANG_OPT_USE_INKLING_FUSED_LOG_TAU"],
)
def test_so_does_a_variable_whose_name_only_looks_harmless(llama, monkeypatch, name):
    expected = identity(llama)
    monkeypatch.setenv(name, "0")
    assert identity(llama) != expected


def test_so_do_the_contents_of_a_file_that_a_setting_names(llama, tmp_path):
    scales, seen = tmp_path / "scales.json", set()
    for contents in ("1", "2", "1"):
        scales.write_text(contents)
        seen.add(identity(llama, quantization_param_path=str(scales)))
    assert len(seen) == 2


def test_so_does_what_the_hardware_means_by_fp8(llama, monkeypatch):
    expected = identity(llama)
    monkeypatch.setattr(fp8_kernel, "fp8_dtype", torch.float8_e4m3fnuz)
    assert identity(llama) != expected


def test_where_and_how_fast_an_engine_runs_does_not(llama, monkeypatch):
    expected = identity(llama)
    monkeypatch.setenv("SGLANG_LOG_MS", "1")
    assert (
        identity(llama, port=31000, log_level="debug", max_running_requests=7, context_length=1024)
        == expected
    )


def test_a_setting_of_the_host_cache_counts_unless_it_is_known_to_be_harmless(llama, monkeypatch):
    def with_memory(**fields: object) -> str:
        settings = identity_module._settings
        with monkeypatch.context() as patch:
            patch.setattr(identity_module, "_settings", lambda: settings() | {"memory": fields})
            return identity(llama)

    assert with_memory(hicache_ratio=3, hicache_storage_backend="dynamic") == with_memory()
    assert with_memory(hicache_novelty=1) != with_memory()
    assert with_memory(hicache_mamba_dtype="int8") != with_memory()


@pytest.mark.parametrize(
    "flag", ["enable_return_routed_experts", "enable_return_indexer_topk", "enable_streaming_session"]
)
def test_what_sglang_keeps_for_each_token_beside_its_state_is_refused(llama, flag):
    config = types.SimpleNamespace(
        extra_config={"pool": "127.0.0.1:1"}, pp_size=1, attn_cp_size=1, dcp_size=1
    )
    with published(llama, **{flag: True}), pytest.raises(ValueError, match=flag.replace("_", "-")):
        RangewellStorage(config, {})
