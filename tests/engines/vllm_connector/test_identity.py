"""Which of vLLM's settings keep two engines from sharing state, on its real configuration."""

import shutil

import pytest
import torch
from vllm import EngineArgs
from vllm.model_executor.layers.quantization.fp8 import Fp8Config
from vllm.platforms import current_platform

from engines.harness.support import some_weights
from rangewell.vllm.identity import model_of
from rangewell.vllm.settings import Settings

WEIGHTS = some_weights()


def config_of(model, **options):
    return EngineArgs(str(model), skip_tokenizer_init=True, **options).create_engine_config()


def identity(model, **options) -> str:
    return model_of(config_of(model, **options), Settings(), some_weights())


@pytest.mark.parametrize(
    "options",
    [
        {"hf_overrides": {"rms_norm_eps": 0.1}},
        {"kv_cache_dtype_skip_layers": ["0"]},
        {"mamba_cache_dtype": "float32"},
        {"model_impl": "transformers"},
        {"enable_lora": True},
        {"additional_config": {"anything": 1}},
        {"compilation_config": {"custom_ops": ["+rotary_embedding"]}},
    ],
    ids=str,
)
def test_a_setting_that_can_change_the_state_changes_the_identity(llama, options):
    assert identity(llama, **options) != identity(llama)


def test_so_do_a_quantisations_options_new_settings_and_the_environment(llama, monkeypatch):
    config = config_of(llama)
    seen = [model_of(config, Settings(), WEIGHTS)]
    for scheme in ("static", "dynamic"):
        config.quant_config = Fp8Config(True, activation_scheme=scheme)
        seen.append(model_of(config, Settings(), WEIGHTS))
    config.cache_config.added_next_year = True
    seen.append(model_of(config, Settings(), WEIGHTS))
    monkeypatch.setenv("VLLM_FLOAT32_MATMUL_PRECISION", "medium")
    seen.append(model_of(config, Settings(), WEIGHTS))
    assert len(set(seen)) == len(seen)


@pytest.mark.parametrize(("setting", "file"), [("scales", "scales"), ("tower", "tower/model.safetensors")])
def test_so_do_the_contents_of_a_file_or_folder_that_a_setting_names(llama, tmp_path, setting, file):
    (tmp_path / "tower").mkdir()
    seen = set()
    for contents in ("old", "newer", "old"):
        (tmp_path / file).write_text(contents)
        seen.add(identity(llama, hf_overrides={"text_model_id": str(tmp_path / setting)}))
    assert len(seen) == 2


def test_so_does_the_longest_context_if_the_rotary_scaling_is_chosen_by_it(llama):
    factors = {"short_factor": [1.0] * 32, "long_factor": [4.0] * 32, "rope_theta": 1e4}
    rope = {"rope_parameters": {"rope_type": "longrope", "original_max_position_embeddings": 1024, **factors}}
    short, long = (identity(llama, hf_overrides=rope, max_model_len=length) for length in (1024, 4096))
    assert short != long
    # It is fitted to the memory only after the scaling has been chosen.
    fitted = config_of(llama, hf_overrides=rope, max_model_len=1024)
    fitted.model_config.original_max_model_len = config_of(
        llama, max_model_len=-1
    ).model_config.original_max_model_len
    assert model_of(fitted, Settings(), some_weights()) != short


def test_so_does_what_the_hardware_means_by_fp8(llama, monkeypatch):
    expected = identity(llama)
    monkeypatch.setattr(type(current_platform), "fp8_dtype", lambda _: torch.float8_e4m3fnuz)
    assert identity(llama) != expected


def test_where_and_how_fast_an_engine_runs_does_not(llama, tmp_path, monkeypatch):
    expected = identity(llama)
    monkeypatch.setenv("VLLM_HOST_IP", "127.0.0.9")
    monkeypatch.setenv("VLLM_SERVICE_PORT_HTTP", "80")  # Kubernetes sets such names for a service "vllm".
    elsewhere = shutil.copytree(llama, tmp_path / "elsewhere")
    sizes = {"gpu_memory_utilization": 0.5, "max_num_seqs": 7, "max_num_batched_tokens": 512}
    sizes |= {"max_model_len": 4096, "seed": 7}
    assert identity(elsewhere, served_model_name="x", enable_prefix_caching=False, **sizes) == expected


def test_a_user_can_leave_a_setting_out(llama):
    settings = Settings(ignore_settings=["additional_config.owner"])
    one, other = (config_of(llama, additional_config={"owner": owner}) for owner in "ab")
    assert model_of(one, settings, WEIGHTS) == model_of(other, settings, WEIGHTS)
