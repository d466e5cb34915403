"""The storage back end in real SGLang on the CPU.

`first` computes each prompt from nothing, so its tokens are those of an engine with no cache. Each prompt is
a whole number of pages, and its answer is less than one more.
"""

import contextlib
import dataclasses
import re
import time
from collections.abc import Iterator

import pytest

from engines.harness.pool_site import SETTINGS, PoolSite, pool_that_is_down
from engines.harness.sglang_server import PAGE, Generation, SglangServer
from engines.harness.support import damage, in_one_process, random_tokens
from local_pool import eventually
from rangewell import kv
from rangewell.sglang.storage import RangewellStorage

pytestmark = pytest.mark.timeout(900)  # The first test waits for the engines to start.

SITES = [(kind, layout) for kind in ("llama", "deepseek") for layout in ("page_first", "layer_first")]
SITES += [("llama", "page_first_direct")]


@dataclasses.dataclass
class Site(PoolSite):
    first: SglangServer
    second: SglangServer

    def fill(self, prompt: list[int], **fields) -> list[int]:
        generation = self.first.submit(prompt, **fields)
        assert generation.loaded == 0
        generation.wait_until_saved(len(prompt))
        return generation.tokens

    @contextlib.contextmanager
    def matched(self, prompt: list[int], **fields) -> Iterator[tuple[Generation, str]]:
        """Holds a request to `second` between match and load. Gives it, and the last key that it matched."""
        with self.second.loads_held():
            generation = self.second.submit(prompt, **fields)
            yield generation, generation.wait_for(r"matched \d+ tokens, ending in (\S+)")[0]


@pytest.fixture(scope="module", params=[in_one_process("sglang", *each) for each in SITES])
def running_site(request, llama, model, tmp_path_factory) -> Iterator[Site]:
    _, kind, layout = request.param
    weights, folder = llama if kind == "llama" else model(kind), tmp_path_factory.mktemp("sglang")
    with contextlib.ExitStack() as stack:
        cluster, pool = stack.enter_context(pool_that_is_down(folder))
        settings = {"pool": cluster.address, **SETTINGS}
        servers = []
        for name in ("first", "second"):
            servers.append(SglangServer(weights, folder / name, settings, f"--hicache-mem-layout={layout}"))
            stack.callback(servers[-1].stop)
        for server in servers:
            server.wait_until_ready()
        yield Site(cluster, pool, *servers)


@pytest.fixture
def site(running_site) -> Iterator[Site]:
    running_site.heal()
    yield running_site
    running_site.heal()
    running_site.first.empty_own_cache()
    running_site.second.empty_own_cache()


def test_a_second_engine_hits_with_a_few_lookups_and_gives_the_same_tokens(site):
    shared = random_tokens("shared", 2400)  # 150 pages, which SGLang passes in two batches.
    site.fill(shared + random_tokens("one", 160))
    prompt = shared + random_tokens("two", 320)
    expected = site.fill(prompt, cache_salt="apart")

    lookups = site.second.metric("rangewell_lookups_total")
    generation = site.second.submit(prompt)
    assert generation.tokens == expected
    assert generation.loaded == 2400
    generation.wait_until_saved(320)
    assert 0 < site.second.metric("rangewell_lookups_total") - lookups < len(prompt) / PAGE / 5
    for name in ("matched_tokens_total", "loaded_bytes_total", "saved_bytes_total", "load_seconds_sum"):
        eventually(lambda name=name: site.second.metric(f"rangewell_{name}") > 0)
    eventually(lambda: site.second.metric("prefetch_pgs_sum") >= 150)


def test_an_engine_that_holds_the_start_of_an_object_finds_the_rest(site):
    shared = random_tokens("start", 480)
    prompt = shared + random_tokens("rest", 400)
    expected = site.fill(prompt)
    site.second.submit(shared + random_tokens("other", 160)).wait_until_saved(160)
    generation = site.second.submit(prompt)
    assert generation.tokens == expected
    assert generation.loaded == 400 - PAGE  # The last token is computed, and so its page.


def test_a_salts_state_can_be_erased_and_each_miss_has_a_reason(site):
    def reasons_of(generation: Generation) -> list[str]:
        return generation.wait_for(r"request=\w+ .* matched=0 loaded=0 missed=624 reason=(\S+)")

    prompt = random_tokens("erased", 640)
    before = set(site.pool.keys())
    new = site.first.submit(prompt, cache_salt="alice")
    new.wait_until_saved(640)
    assert reasons_of(new) == ["new"]
    assert set(site.pool.keys()) - before == set(site.pool.keys(kv.key_prefix("alice"))) != set()
    hit = site.second.submit(prompt, cache_salt="alice")
    assert (hit.tokens, hit.loaded) == (new.tokens, 624)
    assert hit.wait_for(r"request=.* loaded=624 missed=0 .* tier=(\S+)") == ["memory"]

    site.second.empty_own_cache()
    assert site.pool.clear(prefix=kv.key_prefix("alice"))
    assert reasons_of(site.second.submit(prompt, cache_salt="alice")) == ["removed"]
    assert re.search(r'rangewell_missed_tokens_total{.*reason="removed".*} 624', site.second.metrics())


def test_damaged_state_would_change_the_tokens(site):
    prompt = random_tokens("control", 640)
    expected = site.fill(prompt)
    with site.matched(prompt) as (generation, key):
        damage(site.pool, key)
    assert generation.loaded == 640 - PAGE
    assert generation.tokens != expected


def test_an_object_lost_after_the_match_is_recomputed(site):
    prompt = random_tokens("lost", 640)
    expected = site.fill(prompt)
    with site.matched(prompt) as (generation, key):
        assert site.pool.remove(key)
    assert generation.tokens == expected
    assert generation.loaded == 0


@pytest.mark.parametrize(("killed", "loaded"), [(1, 640 - PAGE), (2, 0)])
def test_holders_that_die_in_mid_load(site, killed, loaded):
    prompt = random_tokens(f"kill {killed}", 640)
    expected = site.fill(prompt)
    with site.matched(prompt) as (generation, key):
        holders = site.holders(key)
        site.cluster.pause(*holders)
    generation.wait_for("is loading")
    site.cluster.kill(*holders[:killed])
    site.cluster.resume(*holders[killed:])
    assert generation.tokens == expected
    assert generation.loaded == loaded


def test_a_pool_that_is_paused_costs_a_recomputation(site):
    prompt = random_tokens("pause", 640)
    expected = site.fill(prompt)
    with site.matched(prompt) as (generation, _):
        site.cluster.pause(*site.cluster.processes)
    assert generation.tokens == expected
    assert generation.loaded == 0


def test_a_request_aborted_in_mid_load_leaves_nothing_behind(site):
    prompt = random_tokens("abort", 640)
    expected = site.fill(prompt)
    with site.matched(prompt, rid="aborted") as (aborted, _):
        site.cluster.pause(*site.cluster.names("node"))
    aborted.wait_for("is loading")
    site.second.post("/abort_request", rid="aborted")
    assert aborted.tokens == []
    site.heal()
    assert site.second.submit(prompt).tokens == expected


def test_state_that_the_back_end_cannot_keep_is_refused():
    with pytest.raises(ValueError, match="does not support this model's 'indexer' state"):
        RangewellStorage.register_mem_host_pool_v2(None, None, "indexer")


@pytest.mark.parametrize("running_site", [in_one_process("sglang", *SITES[0])], indirect=True)
def test_a_load_that_has_queued_for_all_of_its_time_is_computed(site):
    prompt = random_tokens("queued", 640)
    expected = site.fill(prompt)
    with site.matched(prompt) as (generation, _):
        time.sleep(SETTINGS["load_timeout"] + 1)  # As if behind the slow loads of other requests.
    assert (generation.tokens, generation.loaded) == (expected, 0)
    site.second.empty_own_cache()
    assert site.second.submit(prompt).loaded == 640 - PAGE


@pytest.mark.parametrize("running_site", [in_one_process("sglang", *SITES[0])], indirect=True)
def test_a_match_that_has_queued_long_still_hits_in_a_healthy_pool(site: Site) -> None:
    prompt = random_tokens("queued match", 640)
    expected = site.fill(prompt)
    with site.second.matches_held():
        generation = site.second.submit(prompt)
        generation.wait_for("is held by HOLD_MATCHES")
        time.sleep(SETTINGS["match_timeout"])  # As if behind the many quick matches of a burst.
    assert (generation.tokens, generation.loaded) == (expected, 640 - PAGE)
    assert not generation.logged("has suspended matches")


@pytest.mark.parametrize("running_site", [in_one_process("sglang", *SITES[0])], indirect=True)
def test_a_save_that_has_queued_for_all_of_its_time_is_dropped(site: Site) -> None:
    prompt = random_tokens("queued save", 640)
    with site.first.saves_held():
        generation = site.first.submit(prompt)
        assert generation.tokens
        generation.wait_for("is held by HOLD_SAVES")
        time.sleep(SETTINGS["save_timeout"])  # As if behind the slow saves of other requests.
    site.first.empty_own_cache()
    assert not generation.logged("saved") and not generation.logged("has suspended saves")
    assert site.fill(prompt) == generation.tokens
