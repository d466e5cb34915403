"""Models with sliding windows, recurrent layers and MLA, in real vLLM on the CPU.

A hit must give the tokens of an engine with no cache. But some models run only in bfloat16, where any cached
prefix can change the rounding, and their hits are compared with a hit in vLLM's own cache.
"""

import dataclasses
from collections.abc import Iterator

import pytest

from engines.harness.support import damage, in_one_process, random_tokens
from engines.harness.vllm_server import CPU_RELEASE, NEWEST_RELEASE
from engines.harness.vllm_site import Site, one_test_at, start_site
from local_pool import eventually

pytestmark = pytest.mark.timeout(900)  # The first test waits for the engines to start.

LENGTH = 1300
CROWD = 12


@dataclasses.dataclass
class Kind:
    options: list[str]
    block: int
    hit_bytes: int  # What resuming a prompt of LENGTH tokens needs, for one rank.
    checkpoints: bool = True
    ranks: int = 1

    @property
    def exact(self) -> bool:
        return "--dtype=bfloat16" not in self.options

    def whole(self, tokens: int) -> int:
        return tokens // self.block * self.block


# The CPU's own rotary kernel would make any hit differ. The backend is the one that every processor has.
MLA = ["-tp=2", '-cc={"custom_ops": ["none"]}', "--attention-backend=CPU_MLA"]
# A token takes 1,024 bytes in a layer with attention, or half that in bfloat16.
KINDS = {
    "mistral": Kind([], 128, 4 * 256 * 1024),
    "gemma3": Kind([], 128, (1280 + 5 * 256) * 1024),
    "gpt-oss": Kind(["--dtype=bfloat16"], 128, (2 * 1280 + 2 * 128) * 512),
    "qwen3-next": Kind(["--dtype=bfloat16"], 384, 1152 * 512 + 3 * (2 * 128 * 128 * 4 + 3 * 768 * 2)),
    "deepseek": Kind(MLA, 16, 4 * 1296 * 576 * 4, False, ranks=2),
}
SITES = [(CPU_RELEASE, name) for name in KINDS]
SITES += [(NEWEST_RELEASE, name) for name in ("gemma3", "qwen3-next", "deepseek")]


@pytest.fixture(scope="module", params=[in_one_process(*each) for each in SITES])
def running_site(request, model, tmp_path_factory) -> Iterator[tuple[Site, Kind]]:
    release, name = request.param
    options = KINDS[name].options
    with start_site(release, model(name), tmp_path_factory.mktemp(name), options, options) as site:
        yield site, KINDS[name]


@pytest.fixture
def site(running_site) -> Iterator[Site]:
    with one_test_at(running_site[0]) as site:
        yield site


@pytest.fixture
def kind(running_site) -> Kind:
    return running_site[1]


def answers(site: Site, prompts: list[list[int]], **fields) -> list[list[int]]:
    """From the first engine, with no help from the pool."""
    tokens = []
    for prompt in prompts:
        completion = site.first.submit(prompt, **fields)
        assert completion.loaded() == []
        completion.saved()
        tokens.append(completion.tokens)
    return tokens


def fill(site: Site, kind: Kind, prompt: list[int]) -> tuple[list[int], list[int]]:
    """Saves a prompt. Returns the tokens to expect from computing it again, and from a hit."""
    tokens = answers(site, [prompt] * (1 if kind.exact else 2))
    return tokens[0], tokens[-1]


def test_a_second_engine_loads_only_what_it_needs_and_gives_the_same_tokens(site, kind):
    prompt = random_tokens("hit", LENGTH)
    _, expected = fill(site, kind, prompt)
    before = site.second.metric("rangewell_loaded_bytes_total")
    completion = site.second.submit(prompt)
    assert completion.tokens == expected
    assert completion.loaded() == [kind.whole(LENGTH)] * kind.ranks
    eventually(
        lambda: site.second.metric("rangewell_loaded_bytes_total") == before + kind.ranks * kind.hit_bytes
    )
    for name in ("lookups_total", "matched_tokens_total", "match_seconds_sum", "load_seconds_sum"):
        assert site.second.metric(f"rangewell_{name}") > 0


def test_the_pool_holds_the_state_once_however_many_ranks_have_it(site, kind):
    completion = site.first.submit(random_tokens("once", LENGTH), max_tokens=1)
    completion.saved()
    site.first.empty_own_cache()  # By now every rank has ended its save.
    assert completion.logged(r"saved .*\((\d+) bytes") == [str(kind.hit_bytes)]
    assert site.first.submit([1]).tokens  # A worker's figures travel with its next step.
    eventually(lambda: site.first.metric("rangewell_saved_bytes_total") >= kind.hit_bytes)


def test_damaged_state_would_change_the_tokens(site, kind):
    prompt = random_tokens("control", LENGTH)
    _, expected = fill(site, kind, prompt)
    # The last key of a match belongs to a window or a recurrent state, if the model has any.
    damage(site.pool, site.last_key(prompt))
    completion = site.second.submit(prompt)
    assert completion.loaded() == [kind.whole(LENGTH)] * kind.ranks
    assert completion.tokens != expected


def test_the_next_turn_of_a_chat_hits(site, kind):
    prompt = random_tokens("chat", 900)
    answer = site.first.submit(prompt, max_tokens=150)
    answer.saved()
    turn = prompt + answer.tokens + random_tokens("reply", 40)
    completion = site.second.submit(turn)
    assert completion.loaded()[0] >= 768
    if kind.exact:
        assert completion.tokens == answers(site, [turn], cache_salt="apart")[0]


def test_a_shared_prefix_is_a_hit_only_once_every_group_has_its_state_there(site, kind):
    shared = random_tokens("shared", 800)
    one, two, three = (shared + random_tokens(name, 700) for name in ("one", "two", "three"))
    site.first.submit(one).saved()
    parting = site.second.submit(two)
    assert parting.loaded() == ([] if kind.checkpoints else [800] * kind.ranks)
    parting.saved()

    site.first.empty_own_cache()
    completion = site.first.submit(three)
    assert completion.loaded() == [kind.whole(800)] * kind.ranks
    history = [three] if kind.exact else [one, two, three]
    assert completion.tokens == answers(site, history, cache_salt="apart")[-1]


def test_state_lost_after_the_match_is_recomputed_and_saved_again(site, kind):
    prompt = random_tokens("lost", LENGTH)
    computed, cached = fill(site, kind, prompt)
    failures = site.second.metric("rangewell_failed_loads_total")
    with site.matched(prompt) as (completion, key):
        assert site.pool.remove(key)
    assert completion.tokens == computed
    # MLA's 12 MB are two objects in this pool, and without checkpoints the first is of use by itself.
    assert completion.loaded() == [0 if kind.checkpoints else 896] * kind.ranks
    eventually(lambda: site.second.metric("rangewell_failed_loads_total") == failures + kind.ranks)

    completion.saved()
    site.first.empty_own_cache()
    again = site.first.submit(prompt)
    assert again.loaded() == [kind.whole(LENGTH)] * kind.ranks
    assert again.tokens == cached


def test_a_failed_load_is_computed_though_other_loads_would_fill_the_cache(site, kind):
    if kind is not KINDS["gemma3"]:
        pytest.skip("it takes a while, and the crowd is sized for this model's pages")
    prompts = [random_tokens(f"crowd {index}", 1950) for index in range(CROWD)]
    expected = answers(site, prompts, max_tokens=2)
    site.second.post("/pause?mode=keep&clear_cache=false")
    completions = []
    for prompt in prompts:
        completions.append(site.second.submit(prompt, max_tokens=2))
        completions[-1].wait_for("matched")
    # The first request is given its pages first. It must find them all taken when its load has failed.
    assert site.pool.remove(completions[0].logged(r"matched \d+ tokens, ending in (\S+),")[0])
    site.second.post("/resume")
    assert [completion.tokens for completion in completions] == expected
    assert [completion.loaded() for completion in completions] == [[0]] + [[1920]] * (CROWD - 1)


def test_a_holder_that_dies_in_mid_load(site, kind):
    prompt = random_tokens("kill", LENGTH)
    _, expected = fill(site, kind, prompt)
    with site.matched(prompt) as (completion, key):
        victim, other = site.holders(key)
        site.cluster.pause(victim, other)
    completion.wait_for("is loading")
    site.cluster.kill(victim)
    site.cluster.resume(other)
    assert completion.tokens == expected
    assert completion.loaded() == [kind.whole(LENGTH)] * kind.ranks


def test_while_the_whole_pool_is_paused_one_request_is_aborted_and_one_is_recomputed(site, kind):
    prompt = random_tokens("pause", LENGTH)
    expected, _ = fill(site, kind, prompt)
    site.second.post("/pause?mode=keep&clear_cache=false")
    completion = site.second.submit(prompt)
    completion.wait_for("matched")
    with site.matched(prompt) as (aborted, _):
        site.cluster.pause(*site.cluster.processes)
    aborted.wait_for("is loading")
    aborted.abort()
    assert completion.tokens == expected
    assert completion.loaded() == [0] * kind.ranks
    aborted.wait_for("loaded", times=kind.ranks)
    assert aborted.logged("(saved|did not save)") == []
