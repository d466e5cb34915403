"""`/reset_prefix_cache?reset_external=true` clears an engine's own namespace, and nothing else does."""

import pytest

import rangewell
from engines.harness.pool_site import SETTINGS
from engines.harness.support import random_tokens
from engines.harness.vllm_server import CPU_RELEASE, NEWEST_RELEASE, VllmServer
from local_pool import PATIENCE, eventually
from rangewell.kv import directory


def state_in(pool: rangewell.Pool) -> list[str]:
    """An engine registers its model again by itself."""
    return [key for key in pool.keys() if not key.startswith(directory.PREFIX)]  # noqa: SIM118


@pytest.mark.timeout(900)
@pytest.mark.parametrize("release", [CPU_RELEASE, NEWEST_RELEASE])
def test_a_reset_clears_the_engines_namespace(release, llama, start_pool, tmp_path, request):
    cluster, prompt = start_pool(), random_tokens("reset", 400)
    settings = {"pool": cluster.address, "namespace": "own", "always_load": True, **SETTINGS}
    server = VllmServer(release, llama, tmp_path / "engine.log", settings)
    request.addfinalizer(server.stop)
    server.wait_until_ready()
    with cluster.connect("own") as own, cluster.connect() as other:
        other.put("k", b"data", PATIENCE)
        first = server.submit(prompt)
        assert first.saved() == [384]
        for path in "/pause", "/resume", "/reset_prefix_cache":
            server.post(path)
        assert state_in(own)

        eventually(lambda: server.post("/reset_prefix_cache?reset_external=true").json()["success"])
        assert (state_in(own), list(other.keys())) == ([], ["k"])
        again = server.submit(prompt)
        assert (again.tokens, again.loaded(), again.saved()) == (first.tokens, [], [384])
