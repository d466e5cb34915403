"""What real vLLM gives to LMCache, and how much of that reaches the pool. Each of its ranks has a server."""

from collections.abc import Iterator
from unittest import mock

import pytest
from vllm.v1.outputs import KVConnectorOutput

from engines.harness.lmcache_server import LmcacheServer, connector_for
from engines.harness.pool_site import PoolSite, pool_that_is_down
from engines.harness.server import running
from engines.harness.support import in_one_process, random_tokens
from engines.harness.vllm_server import CPU_RELEASE, VllmServer
from local_pool import eventually
from rangewell.vllm.lmcache import LMCacheMPConnector

pytestmark = pytest.mark.timeout(900)


@pytest.fixture(scope="module", params=[in_one_process(CPU_RELEASE, "lmcache")])
def served(request, llama, tmp_path_factory) -> Iterator[tuple[PoolSite, VllmServer]]:
    folder = tmp_path_factory.mktemp("lmcache")
    options = ["-tp=2", "--max-num-batched-tokens=400", "--num-gpu-blocks-override=17"]
    with pool_that_is_down(folder) as (cluster, pool):
        (site := PoolSite(cluster, pool)).heal()
        caches = [LmcacheServer(cluster.address, folder / f"lmcache-{index}.log") for index in range(2)]
        connector = connector_for(*caches)
        engine = VllmServer(request.param[0], llama, folder / "vllm.log", {}, *options, connector=connector)
        with running(*caches, engine):
            yield site, engine


def through_lmcache(engine: VllmServer, prompt: list[int], tokens: int) -> list[int]:
    """The answer after a hit of so many tokens. LMCache's stores end some time after their request."""

    def answer() -> list[int] | None:
        engine.empty_own_cache()
        usage = (completion := engine.submit(prompt, kv_transfer_params={"cached_token_stats": {}})).body
        hit = usage["kv_transfer_params"]["cached_token_stats"]["num_lmcache_cached_tokens"]
        return completion.tokens if hit == tokens else None

    return eventually(answer)


def test_lmcache_stores_no_chunk_before_it_is_computed(served):
    """It counts a hit as computed, but vLLM ignores that of a request for the prompt's log-probabilities."""
    _, engine = served
    prompt = random_tokens("ahead", 1100)
    right = engine.submit(prompt, cache_salt="apart").tokens
    through_lmcache(engine, prompt[:300], 256)
    # The lookup has its answer in time only if the request waits, here for the pages of another.
    ahead = engine.submit(random_tokens("in the way", 1100), max_tokens=100, ignore_eos=True)
    eventually(lambda: engine.metric("num_requests_running") or ahead.has_ended)
    assert engine.submit(prompt, prompt_logprobs=1).tokens == right
    assert through_lmcache(engine, prompt, 1024) == right


def test_ranks_that_lmcache_gives_the_same_keys_on_two_servers_stay_out_of_the_pool(served):
    site, engine = served
    prompt = random_tokens("two servers", 600)
    assert engine.submit(prompt).tokens == through_lmcache(engine, prompt, 512)
    assert "Rangewell will keep nothing that this engine gives to LMCache" in engine.log
    assert list(site.pool.keys()) == []


@pytest.mark.parametrize(
    ("events", "freed_by"),
    [
        ("ends stored loaded", "loaded"),
        ("ends loaded stored", "loaded"),
        ("loaded ends stored", "stored"),
    ],
)
def test_a_request_that_ends_near_its_load_is_freed_once_and_after_that_load(monkeypatch, events, freed_by):
    """vLLM frees an ended request's pages at each report of a load or a store, and dies of the second."""
    for name in ("__init__", "update_state_after_alloc", "update_connector_output"):
        monkeypatch.setattr(LMCacheMPConnector.__base__, name, mock.Mock(return_value=None))
    monkeypatch.setattr(LMCacheMPConnector.__base__, "request_finished", lambda *_: (True, None))
    connector, request = LMCacheMPConnector(), mock.Mock(request_id="leaves")
    connector._origins, connector._get_request_tracker = mock.Mock(), mock.Mock()
    connector._pauses, connector._get_or_create_request_tracker = mock.Mock(), mock.Mock()
    connector.update_state_after_alloc(request, None, 256)

    has_ended, frees = False, []
    for event in events.split():
        if event == "ends":
            has_ended = True
            connector.request_finished(request, [])
            continue
        output = KVConnectorOutput(
            **{"finished_recving" if event == "loaded" else "finished_sending": {"leaves"}}
        )
        connector.update_connector_output(output)
        if has_ended and (output.finished_recving or output.finished_sending):
            frees.append(event)
    assert frees == [freed_by]


def test_a_request_that_has_lost_its_load_waits_for_no_second_lookup(monkeypatch: pytest.MonkeyPatch) -> None:
    """It would fall behind requests that wait for the pages reserved for it, and none would ever run."""
    for name in ("__init__", "update_state_after_alloc"):
        monkeypatch.setattr(LMCacheMPConnector.__base__, name, mock.Mock(return_value=None))
    monkeypatch.setattr(LMCacheMPConnector.__base__, "get_num_new_matched_tokens", lambda *_: (None, True))
    connector, request = LMCacheMPConnector(), mock.Mock(request_id="preempted")
    connector._origins = connector._pauses = connector._get_request_tracker = mock.Mock()
    # LMCache starts afresh with a request that has ever been preempted.
    connector._get_or_create_request_tracker = lambda _: mock.Mock(num_lmcache_hit_tokens=0)
    assert connector.get_num_new_matched_tokens(request, 0) == (None, True)
    connector.update_state_after_alloc(request, None, 256)
    assert connector.get_num_new_matched_tokens(request, 0) == (0, False)
