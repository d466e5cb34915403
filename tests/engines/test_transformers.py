"""The transformers example, in processes of its own."""

import json
import logging
import runpy
import shutil
import subprocess
import sys

import pytest
import transformers

import rangewell
from engines.harness.support import damage, edit_slightly, random_tokens
from local_pool import ROOT
from rangewell import kv
from rangewell.kv.weights import Weights

EXAMPLE = ROOT / "examples/transformers_prefix.py"


def run_example(llama, tokens, *options) -> dict:
    command = [sys.executable, EXAMPLE, llama, *options]
    return json.loads(
        subprocess.run(
            command, input=json.dumps(tokens), text=True, stdout=subprocess.PIPE, check=True
        ).stdout
    )


def name_of(folder) -> str:
    model = transformers.AutoModelForCausalLM.from_pretrained(folder)
    return runpy.run_path(str(EXAMPLE))["name_of"](model, Weights(logging.getLogger()))


def scaled(llama, folder, **rotary):
    config = json.loads((shutil.copytree(llama, folder) / "config.json").read_text())
    config["rope_parameters"] |= rotary
    (folder / "config.json").write_text(json.dumps(config))
    return folder


def test_a_model_is_named_by_its_configuration_too_and_not_by_its_folder(llama, tmp_path):
    assert name_of(shutil.copytree(llama, tmp_path / "copy")) == name_of(llama)
    edit_slightly(tmp_path / "copy")
    assert name_of(tmp_path / "copy") != name_of(llama)
    assert name_of(scaled(llama, tmp_path / "stretched", rope_type="linear", factor=4.0)) != name_of(llama)


def test_rotary_scaling_that_depends_on_the_length_is_refused(llama, tmp_path):
    with pytest.raises(SystemExit, match="depends on a prompt's length"):
        name_of(scaled(llama, tmp_path / "dynamic", rope_type="dynamic", factor=4.0))


def test_so_is_an_adapter(llama):
    model = transformers.AutoModelForCausalLM.from_pretrained(llama)
    model.peft_config = {"default": {"lora_alpha": 8}}  # As transformers leaves it after loading one.
    with pytest.raises(SystemExit, match="adapter"):
        runpy.run_path(str(EXAMPLE))["name_of"](model, Weights(logging.getLogger()))


def test_so_are_sliding_windows(llama, tmp_path):
    config = json.loads((shutil.copytree(llama, tmp_path / "windows") / "config.json").read_text())
    config |= {"model_type": "mistral", "architectures": ["MistralForCausalLM"], "sliding_window": 215}
    (tmp_path / "windows/config.json").write_text(json.dumps(config))
    with pytest.raises(SystemExit, match="every token"):
        name_of(tmp_path / "windows")


@pytest.mark.parametrize("setting", [{"is_causal": False}, {"use_bidirectional_attention": True}], ids=str)
def test_and_attention_that_looks_ahead(llama, tmp_path, setting):
    file = shutil.copytree(llama, tmp_path / "ahead") / "config.json"
    file.write_text(json.dumps(json.loads(file.read_text()) | setting))
    with pytest.raises(SystemExit, match="not causal"):
        name_of(file.parent)


@pytest.mark.parametrize(
    "setting", [{"use_cache": False}, {"num_beams": 2}, {"prompt_lookup_num_tokens": 4}], ids=str
)
def test_a_models_own_way_of_generating_does_not_spoil_its_state(
    llama, tmp_path, shared_pool, namespace, setting
):
    file = shutil.copytree(llama, tmp_path / "own") / "generation_config.json"
    file.write_text(json.dumps(json.loads(file.read_text()) | setting))
    options, tokens = ["--pool", shared_pool.address, "--namespace", namespace], random_tokens("own", 200)
    expected = run_example(llama, tokens)["tokens"]
    first, second = (run_example(file.parent, tokens, *options) for _ in range(2))
    assert second["loaded"] == 192
    assert first["tokens"] == second["tokens"] == expected


def test_a_second_process_loads_the_shared_prefix_and_damaged_state_would_show(
    llama, shared_pool, pool, namespace
):
    options = ["--pool", shared_pool.address, "--namespace", namespace]
    shared = random_tokens("shared", 200)
    first, second = shared + random_tokens("first", 50), shared + random_tokens("second", 70)
    expected = run_example(llama, second)["tokens"]

    filled = run_example(llama, first, *options)
    assert (filled["loaded"], filled["saved"]) == (0, 272)  # The whole blocks of 250 + 23 tokens.

    hit = run_example(llama, second, *options)
    assert hit == {"tokens": expected, "loaded": 192, "saved": 288 - 192}

    model = transformers.AutoModelForCausalLM.from_pretrained(llama)
    layout = runpy.run_path(str(EXAMPLE))["layout_of"](model, name_of(llama))
    damage(pool, layout.key(kv.Prompt.from_tokens(shared, layout.block_tokens).ids[0]))
    control = run_example(llama, second, *options)
    assert control["loaded"] == 256
    assert control["tokens"] != expected


def test_it_answers_with_the_pool_down(llama):
    tokens = random_tokens("down", 50)
    assert (
        run_example(llama, tokens, "--pool", "127.0.0.1:1")["tokens"] == run_example(llama, tokens)["tokens"]
    )


@pytest.mark.parametrize(("trouble", "saved"), [("the weights are written", 64), ("the save fails", 0)])
def test_it_gives_the_same_answer_if_meanwhile(llama, tmp_path, shared_pool, namespace, trouble, saved):
    own = shutil.copytree(llama, tmp_path / "own")
    tokens = random_tokens("meanwhile", 50)
    expected = run_example(llama, tokens)["tokens"]
    program = f"""
import runpy, numpy, rangewell
main = runpy.run_path({str(EXAMPLE)!r})["main"]
generate = main.__globals__["generate"]
def fail(*_):
    raise rangewell.Unavailable("the nodes are away")
def troubled(*arguments):
    if {trouble == "the save fails"}:
        main.__globals__["save_state"] = fail
    else:
        numpy.memmap({str(own / "model.safetensors")!r})[:] = 0
    return generate(*arguments)
main.__globals__["generate"] = troubled
main()"""
    command = [sys.executable, "-c", program, own, "--pool", shared_pool.address, "--namespace", namespace]
    answer = subprocess.check_output(command, input=json.dumps(tokens), text=True)
    assert json.loads(answer) == {"tokens": expected, "loaded": 0, "saved": saved}


@pytest.mark.parametrize("kind", ["qwen2", "deepseek_v3", "gpt2"])
def test_the_shape_of_the_state_need_not_be_in_a_models_settings(pool: rangewell.Pool, kind: str) -> None:
    """Qwen2 has no `head_dim`, MLA's keys and values differ, and GPT-2 does not count their heads."""
    settings = {"hidden_size": 128, "num_hidden_layers": 2, "num_attention_heads": 4, "vocab_size": 1024}
    if kind != "gpt2":
        settings |= {"num_key_value_heads": 4, "intermediate_size": 256}
    config = transformers.AutoConfig.for_model(kind, **settings, eos_token_id=None, initializer_range=0.1)
    transformers.set_seed(0)
    model = transformers.AutoModelForCausalLM.from_config(config).eval()
    example, tokens = runpy.run_path(str(EXAMPLE)), random_tokens(kind, 100)
    prefixes = kv.PrefixCache(pool, example["layout_of"](model, kind))
    own = transformers.DynamicCache(config=config)
    expected = example["generate"](model, tokens, own, 8)
    assert example["save_state"](prefixes, own, tokens) == 96
    loaded = example["load_prefix"](prefixes, model, tokens)
    for got, made in zip(loaded.layers, own.layers, strict=True):
        assert got.keys.equal(made.keys[:, :, :96])
        assert got.values.equal(made.values[:, :, :96])
    assert example["generate"](model, tokens, loaded, 8) == expected
