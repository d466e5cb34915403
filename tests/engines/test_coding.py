"""Real engines with bf16 state, which one codes and another loads."""

import contextlib

import pytest

import rangewell
from engines.harness.pool_site import SETTINGS
from engines.harness.sglang_server import SglangServer
from engines.harness.support import random_tokens
from engines.harness.vllm_server import CPU_RELEASE, VllmServer
from rangewell.kv import directory

pytestmark = pytest.mark.timeout(900)


def are_coded(pool: rangewell.Pool) -> set[bool]:
    state = (key for key in pool.keys("kv/") if not key.startswith(directory.PREFIX))
    return {pool.stat(key).attributes.endswith(b"bf16/1") for key in state}


def test_vllm_answers_from_coded_state_as_from_its_own(cluster, llama, tmp_path):
    with contextlib.ExitStack() as stack:
        first, second = engines = [
            VllmServer(
                CPU_RELEASE,
                llama,
                tmp_path / f"{coded}.log",
                {"pool": cluster.address, "always_load": True, "code_bf16": coded, **SETTINGS},
                "--dtype=bfloat16",
            )
            for coded in (True, False)
        ]
        for engine in engines:
            stack.callback(engine.stop)
        for engine in engines:
            engine.wait_until_ready()
            engine.wait_until_using_the_pool()
        pool, prompt = stack.enter_context(cluster.connect()), random_tokens("coded", 700)
        assert first.submit(prompt).saved() == [640]
        assert are_coded(pool) == {True}
        # Both compute only the last tokens, so they round alike.
        own, loaded = first.submit(prompt), second.submit(prompt)
        assert (loaded.tokens, loaded.loaded(), own.loaded()) == (own.tokens, [640], [])
        assert second.submit(random_tokens("plain", 700)).saved() == [640]
        assert are_coded(pool) == {True, False}


def test_sglang_answers_from_coded_state_as_from_its_own(cluster, llama, tmp_path):
    with contextlib.ExitStack() as stack:
        first, second = engines = [
            SglangServer(
                llama,
                tmp_path / str(coded),
                {"pool": cluster.address, "code_bf16": coded, **SETTINGS},
                "--dtype=bfloat16",
            )
            for coded in (True, False)
        ]
        for engine in engines:
            stack.callback(engine.stop)
        for engine in engines:
            engine.wait_until_ready()
            engine.wait_until_using_the_pool()
        pool, shared = stack.enter_context(cluster.connect()), random_tokens("coded", 640)
        first.submit(shared).wait_until_saved(640)
        assert are_coded(pool) == {True}
        prompt = shared + random_tokens("rest", 16)
        loaded = second.submit(prompt)
        assert loaded.loaded == 640
        loaded.wait_until_saved(16)
        assert are_coded(pool) == {True, False}
        assert loaded.tokens == first.submit(prompt).tokens
