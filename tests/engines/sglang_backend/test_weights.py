"""Weights that change under real SGLang. `plain` has no back end, and so gives the right tokens."""

import logging
from pathlib import Path
from unittest.mock import Mock

import pytest
import safetensors.torch
from sglang.srt.lora.lora_registry import LoRARef

from engines.harness.pool_site import SETTINGS
from engines.harness.server import running
from engines.harness.sglang_server import PAGE, SglangServer
from engines.harness.support import random_tokens, write_adapter
from local_pool import LocalPool
from rangewell.kv.weights import Weights
from rangewell.sglang import loading

pytestmark = pytest.mark.timeout(900)


@pytest.fixture
def settings(cluster) -> dict:
    return {"pool": cluster.address, **SETTINGS}


def test_no_state_crosses_an_update(llama, retrained_llama, cluster, settings, tmp_path):
    with running(
        SglangServer(llama, tmp_path / "changed", settings),
        SglangServer(llama, tmp_path / "untouched", settings),
        SglangServer(llama, tmp_path / "plain", None),
    ) as (changed, untouched, plain):
        prompts = {name: random_tokens(name, 640) for name in ("before", "loading", "saving", "after")}
        old = {name: plain.submit(prompt).tokens for name, prompt in prompts.items()}
        plain.post("/update_weights_from_disk", model_path=str(retrained_llama))
        new = {name: plain.submit(prompt).tokens for name, prompt in prompts.items()}
        assert all(old[name] != new[name] for name in prompts)
        for name in ("before", "loading"):
            untouched.submit(prompts[name]).wait_until_saved(640)

        # The weights change while a save and a load are stuck.
        cluster.pause(*cluster.names("node"))
        assert changed.submit(prompts["saving"]).tokens == old["saving"]
        loading = changed.submit(prompts["loading"])
        loading.wait_for("is loading")
        changed.post("/pause_generation", mode="in_place")
        changed.post("/update_weights_from_disk", model_path=str(retrained_llama), flush_cache=False)
        changed.post("/continue_generation")
        cluster.resume(*cluster.names("node"))

        tokens = {"loading": loading.tokens}
        tokens |= {name: changed.submit(prompts[name]).tokens for name in ("before", "after")}
        changed.empty_own_cache()  # So its saves have ended.
        tokens |= {
            name + " elsewhere": untouched.submit(prompts[name]).tokens for name in ("saving", "after")
        }
        assert tokens == {
            **{name: new[name] for name in ("loading", "before", "after")},
            **{name + " elsewhere": old[name] for name in ("saving", "after")},
        }
        assert changed.log.count("Rangewell has stopped using the pool") == 1
        assert changed.identity() and changed.metric("rangewell_in_use") == 0
        untouched.empty_own_cache()
        assert untouched.submit(prompts["after"]).loaded == 640 - PAGE

        # A back end that joins an engine later can't know what has happened to its weights.
        assert "does not support being attached to a running engine" in plain.attach(settings).text


def test_an_update_empties_the_engines_cache_though_saves_are_stuck(
    llama: Path, retrained_llama: Path, cluster: LocalPool, settings: dict, tmp_path: Path
) -> None:
    with running(SglangServer(llama, tmp_path / "engine", settings)) as (server,):
        server.submit(random_tokens("first", 320)).wait_until_saved(320)
        prompts = [random_tokens(f"stuck {each}", 320) for each in range(2)]
        cluster.pause(*cluster.names("node"))
        old = [server.submit(prompt).tokens for prompt in prompts]
        server.wait_for_a_turn()
        server.post("/update_weights_from_disk", model_path=str(retrained_llama))
        updated = [server.submit(prompt).tokens for prompt in prompts]
        cluster.resume(*cluster.names("node"))
        server.empty_own_cache()
        assert updated == [server.submit(prompt).tokens for prompt in prompts] != old


def test_an_adapter_that_is_retrained_at_the_same_path_or_that_an_extra_key_imitates(
    llama, settings, tmp_path
):
    adapter, prompt = tmp_path / "adapter", random_tokens("adapter", 640)
    options = (f"--lora-paths=tuned={adapter}", "--lora-backend=torch_native")

    def load_later(server: SglangServer) -> list[int]:
        server.post("/load_lora_adapter", lora_name="later", lora_path=str(adapter))
        tokens = server.submit(prompt, lora_path="later").tokens
        server.post("/unload_lora_adapter", lora_name="later")
        server.empty_own_cache()  # So its saves have ended.
        return tokens

    write_adapter(adapter, seed=0)
    with running(SglangServer(llama, tmp_path / "first", settings, *options)) as (first,):
        old = first.submit(prompt, lora_path="tuned")
        old.wait_until_saved(640)
        assert load_later(first) == old.tokens
        write_adapter(adapter, seed=1)
        reloaded = load_later(first)
        assert first.submit(prompt, lora_path="tuned").loaded == 640 - PAGE
    with running(
        SglangServer(llama, tmp_path / "second", settings, *options),
        SglangServer(llama, tmp_path / "plain", None, *options),
    ) as (second, plain):
        expected = plain.submit(prompt, lora_path="tuned").tokens
        assert second.submit(prompt, lora_path="tuned").tokens == reloaded == expected != old.tokens
        second.empty_own_cache()

        adapter_id = LoRARef.deterministic_id("tuned", str(adapter))
        for key in ("", "tenant", "tenant;"):
            prompt = random_tokens(f"forged {key}", 320)
            second.submit(prompt, extra_key=key + adapter_id).wait_until_saved(320)
            second.empty_own_cache()
            tuned = second.submit(prompt, lora_path="tuned", extra_key=key.rstrip(";"))
            assert (tuned.loaded, tuned.tokens) == (0, plain.submit(prompt, lora_path="tuned").tokens)
            assert second.submit(prompt, extra_key=key + adapter_id).loaded == 320 - PAGE
            second.empty_own_cache()


def test_an_adapter_is_not_changed_by_a_write_to_its_file(tmp_path, monkeypatch):
    monkeypatch.setattr(loading, "weights", Weights(logging.getLogger()))
    monkeypatch.setattr(loading, "adapters", [])
    write_adapter(tmp_path, seed=0)
    file = tmp_path / "adapter_model.safetensors"
    tensors = safetensors.torch.load_file(file)
    named = {name: tensor.clone() for name, tensor in tensors.items()}
    loading.add_adapter(Mock(embedding_layers={}, added_tokens_embeddings={}, layers=[Mock(weights=tensors)]))
    with file.open("r+b") as writer:
        writer.seek(-64, 2)
        writer.write(bytes(64))
    assert all(tensor.equal(named[name]) for name, tensor in tensors.items())
