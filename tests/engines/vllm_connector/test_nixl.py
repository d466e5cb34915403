"""The connector beside vLLM's real NIXL connector, which hands a prefill's state to a decoder."""

import pytest

from engines.harness.pool_site import SETTINGS
from engines.harness.server import running
from engines.harness.support import random_tokens
from engines.harness.vllm_server import CPU_RELEASE, VllmServer
from local_pool import free_address

pytestmark = pytest.mark.timeout(900)

BLOCK = 384


def test_a_hit_ends_before_the_prompt_that_nixl_has_shortened(model, cluster, tmp_path):
    """Otherwise a recurrent layer takes in the last token twice. And 0.32 has only one handshake."""
    settings = {"pool": cluster.address, "always_load": True, **SETTINGS}
    ours = {"kv_connector": "RangewellConnector", "kv_role": "kv_both", "kv_connector_extra_config": settings}
    nixl = {"kv_connector": "NixlConnector", "kv_role": "kv_both", "kv_buffer_device": "cpu"}

    def engine(name: str, *connectors: dict) -> VllmServer:
        return VllmServer(
            *(CPU_RELEASE, model("qwen3-next"), tmp_path / f"{name}.log", None, "--dtype=bfloat16"),
            connector={
                "kv_connector": "MultiConnector",
                "kv_load_failure_policy": "recompute",
                "kv_connector_extra_config": {"connectors": connectors},
            },
            variables={
                "UCX_NET_DEVICES": "lo",
                "UCX_TLS": "tcp,self",
                "VLLM_SSM_CONV_STATE_LAYOUT": "DS",  # NIXL needs it for recurrent layers.
                "VLLM_NIXL_SIDE_CHANNEL_HOST": "127.0.0.1",
                "VLLM_NIXL_SIDE_CHANNEL_PORT": free_address().rpartition(":")[2],
            },
        )

    with running(engine("prefill", ours, nixl), engine("decode", nixl, ours)) as engines:
        prefiller, decoder = engines

        def answer(prompt: list[int]) -> tuple[list[int], list[int]]:
            """The decoder's tokens, and what the prefill took from the pool."""
            prefill = prefiller.submit(prompt, max_tokens=1, kv_transfer_params={"do_remote_decode": True})
            decoded = decoder.submit(prompt, kv_transfer_params=prefill.body["kv_transfer_params"])
            assert decoded.loaded() == []
            decoder.empty_own_cache()
            assert decoded.logged("is saving") == []  # The prefill engine may have other weights.
            return decoded.tokens, prefill.loaded()

        for past_two_blocks, hit in [(1, BLOCK), (2, 2 * BLOCK)]:
            prompt = random_tokens(past_two_blocks, 2 * BLOCK + past_two_blocks)
            answer(prompt)
            expected, loaded = answer(prompt)  # In bfloat16, only a hit in vLLM's own cache rounds alike.
            assert loaded == []
            prefiller.empty_own_cache()
            assert answer(prompt) == (expected, [hit])
        assert decoder.pool_hits() >= 5 * 2 * BLOCK
