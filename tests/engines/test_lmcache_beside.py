"""Real vLLM with Rangewell's connector and then LMCache's, under MultiConnector."""

import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from engines.harness.lmcache_server import LmcacheServer, connector_for
from engines.harness.pool_site import SETTINGS, PoolSite, pool_that_is_down
from engines.harness.server import running
from engines.harness.support import in_one_process, random_tokens
from engines.harness.vllm_server import CPU_RELEASE, Completion, VllmServer
from engines.harness.vllm_site import Site
from local_pool import PATIENCE, eventually

pytestmark = pytest.mark.timeout(900)

RESET_RUNNING = "/reset_prefix_cache?reset_running_requests=true"
STATS = {"cached_token_stats": {}}


@pytest.fixture(scope="module", params=[in_one_process(CPU_RELEASE, "beside-lmcache")])
def site(
    request: pytest.FixtureRequest, llama: Path, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[Site]:
    folder = tmp_path_factory.mktemp("beside")
    with pool_that_is_down(folder) as (cluster, pool):
        PoolSite(cluster, pool).heal()
        lmcache = LmcacheServer(cluster.address, folder / "lmcache.log")
        settings = {"pool": cluster.address, "always_load": True, **SETTINGS}
        ours = {"kv_connector": "RangewellConnector", "kv_connector_extra_config": settings}
        both = [each | {"kv_role": "kv_both"} for each in (ours, connector_for(lmcache))]
        connector = {
            "kv_connector": "MultiConnector",
            "kv_load_failure_policy": "recompute",
            "kv_connector_extra_config": {"connectors": both},
        }
        engine = VllmServer(
            request.param[0],
            llama,
            folder / "vllm.log",
            {},
            "--num-gpu-blocks-override=32",
            connector=connector,
            holdable=True,
        )
        with running(lmcache, engine):
            assert engine.submit([0]).tokens  # By its end, the workers have named the model.
            yield Site(cluster, pool, engine, engine)


def loading(engine: VllmServer, prompt: list[int]) -> Completion:
    """While transfers are held."""
    completion = engine.submit(prompt)
    eventually(lambda: not engine.post(RESET_RUNNING).json()["success"])
    return completion


def remove_all_but_lmcaches(site: Site) -> None:
    for key in list(site.pool.keys()):
        if not key.startswith("lmcache/"):
            site.pool.remove(key, PATIENCE)


def test_a_client_may_leave_while_another_connector_loads(site: Site) -> None:
    engine, prompt = site.first, random_tokens("leaves", 400)
    expected = site.fill(prompt)
    engine.empty_own_cache()
    with engine.transfers_held():
        (left := loading(engine, prompt)).abort()
        assert engine.submit([0]).tokens
        assert not engine.post("/reset_prefix_cache").json()["success"]  # The load still has its pages.
    left.wait_for("loaded")
    engine.empty_own_cache()
    assert engine.submit(prompt).tokens == expected


def test_neither_stores_a_request_that_asks_not_to_be(site: Site) -> None:
    def new_chunks() -> int:
        return len(set(site.pool.keys("lmcache/")) - earlier)

    earlier = set(site.pool.keys("lmcache/"))
    assert site.first.submit(
        random_tokens("private", 400), kv_transfer_params={"max_offload_tokens": 0}
    ).tokens
    site.fill(random_tokens("public", 400))
    eventually(new_chunks)
    site.first.post("/pause")  # It waits for LMCache's stores.
    site.first.post("/resume")
    assert new_chunks() == 1


def test_a_ttl_that_lmcache_would_ignore_is_refused(site: Site) -> None:
    wishes = {"rangewell": {"ttl": 60}}
    assert (
        site.first.status_of("/v1/completions", prompt=[1, 2], stream=True, kv_transfer_params=wishes) == 400
    )


def test_a_request_that_skips_the_cache_runs_while_its_match_is_under_way(site: Site) -> None:
    site.cluster.pause("meta:0")
    try:
        assert site.first.submit(random_tokens("skips", 200), prompt_logprobs=0).tokens
    finally:
        site.heal()


def test_a_request_may_end_before_lmcache_has_been_asked_about_it(site: Site) -> None:
    engine, prompt = site.first, random_tokens("unseen", 200)
    expected = site.fill(prompt)
    engine.post("/pause?mode=keep&clear_cache=false")
    left = engine.submit(prompt, kv_transfer_params=STATS)
    left.wait_for("matched")
    left.abort()
    engine.post("/resume")
    assert engine.submit(prompt).tokens == expected


def test_a_request_whose_load_fails_runs_though_lmcache_has_since_got_its_prefix(site: Site) -> None:
    engine, prompt = site.first, random_tokens("fails", 400)
    earlier = set(site.pool.keys("lmcache/"))
    expected = site.fill(prompt)
    keys = eventually(lambda: set(site.pool.keys("lmcache/")) - earlier)
    chunks = {key: site.pool.read(key, timeout=PATIENCE) for key in keys}
    for key in keys:
        site.pool.remove(key, PATIENCE)
    engine.post("/pause")  # This empties the engine's cache, and LMCache's own.
    engine.post("/resume")
    with engine.transfers_held():
        completion = loading(engine, prompt)
        for key, chunk in chunks.items():
            site.pool.put(key, chunk, PATIENCE)
        remove_all_but_lmcaches(site)
    assert (completion.tokens, completion.loaded()) == (expected, [0])


def test_requests_are_reset_and_paused_beside_the_transfers_of_both(site: Site) -> None:
    engine = site.first
    prompts = [random_tokens(("reset", seed), 520) for seed in range(3)]
    expected = [site.fill(prompt)[:2] for prompt in prompts]
    for turn in range(12):
        engine.empty_own_cache()
        if turn % 4:
            remove_all_but_lmcaches(site)
        completions = [engine.submit(each, max_tokens=2) for each in (random_tokens(turn, 520), *prompts)]
        delay = 0.0  # It grows, so that the requests end on any machine.
        while not all(each.has_ended for each in completions):
            engine.post(RESET_RUNNING if turn % 3 else "/pause?mode=keep&clear_cache=true")
            engine.post("/resume")
            time.sleep(delay := 0.002 + 1.3 * delay)
        assert [each.tokens for each in completions[1:]] == expected
    engine.empty_own_cache()
