"""When in a step the connector begins its loads, in real vLLM."""

from pathlib import Path

import pytest

from engines.harness.pool_site import SETTINGS
from engines.harness.server import running
from engines.harness.support import random_tokens
from engines.harness.vllm_server import NEWEST_RELEASE, VllmServer
from local_pool import LocalPool


@pytest.mark.timeout(900)
def test_a_load_does_not_wait_for_the_step_that_it_comes_with(
    llama: Path, cluster: LocalPool, tmp_path: Path
) -> None:
    settings, prompt = {"pool": cluster.address, "always_load": True, **SETTINGS}, random_tokens("hit", 700)
    with running(VllmServer(NEWEST_RELEASE, llama, tmp_path / "log", settings, plugins=["vllm_steps"])) as (
        server,
    ):
        computed = server.submit(prompt)
        assert computed.saved() == [640]
        server.empty_own_cache()
        with server.decoding(random_tokens("busy", 10), ignore_eos=True):
            hit = server.submit(prompt)
            assert (hit.tokens, hit.loaded()) == (computed.tokens, [640])
        assert hit.logged(r"loads (\w+) the model runs") == ["before"]
