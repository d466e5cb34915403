"""The connector in real vLLM on the CPU, where a block has 128 tokens.

`first` computes each prompt from nothing, so its tokens are those of an engine with no cache.
"""

import concurrent.futures
from collections.abc import Iterator

import pytest

from engines.harness.support import damage, in_one_process, random_tokens, write_tokenizer
from engines.harness.vllm_server import CPU_RELEASE, NEWEST_RELEASE, WORKER_APART
from engines.harness.vllm_site import Site, one_test_at, start_site
from local_pool import eventually

pytestmark = pytest.mark.timeout(900)  # The first test waits for the engines to start.

RESET_RUNNING = "/reset_prefix_cache?reset_running_requests=true"


@pytest.fixture(scope="module", params=[in_one_process(CPU_RELEASE), in_one_process(NEWEST_RELEASE)])
def running_site(request, llama, tmp_path_factory) -> Iterator[Site]:
    (release,) = request.param
    split = ["-tp=2", "--no-enable-prefix-caching"]
    tokenizer = write_tokenizer(tmp_path_factory.mktemp("words"))
    words = ["--no-skip-tokenizer-init", f"--tokenizer={tokenizer}", WORKER_APART]
    chunks = [*words, "--max-num-batched-tokens=1024"]
    with start_site(
        release, llama, tmp_path_factory.mktemp("vllm"), chunks, words, split, holdable=True
    ) as site:
        yield site


@pytest.fixture
def site(running_site) -> Iterator[Site]:
    with one_test_at(running_site) as site:
        yield site


def test_a_second_engine_hits_the_prefix_of_the_first_and_gives_the_same_tokens(site):
    shared = random_tokens("shared", 700)
    site.fill(shared + random_tokens("one", 200))
    prompt = shared + random_tokens("two", 350)
    expected = site.first.submit(prompt, cache_salt="apart").tokens

    hits = site.second.pool_hits()
    completion = site.second.submit(prompt)
    assert completion.tokens == expected
    assert completion.loaded() == [640]
    assert completion.saved() == [1024 - 640]
    eventually(lambda: site.second.pool_hits() == hits + 640)

    # `first` holds the shared blocks itself, and loads only the continuation that `second` saved.
    completion = site.first.submit(prompt)
    assert completion.tokens == expected
    assert completion.logged(r"is loading tokens (\d+ to \d+)") == ["640 to 1024"]
    assert completion.loaded() == [384]


def test_generated_tokens_are_saved_for_the_next_turn(site):
    prompt = random_tokens("chat", 250)
    answer = site.first.submit(prompt, max_tokens=134)  # The last token of block 3 is never computed.
    assert answer.saved() == [128, 128]
    turn = prompt + answer.tokens + random_tokens("reply", 40)
    completion = site.second.submit(turn)
    assert completion.tokens == site.first.submit(turn, cache_salt="apart").tokens
    assert completion.loaded() == [256]


def test_a_long_prompt_is_saved_as_its_prefill_goes(site):
    prompt = random_tokens("chunks", 1900)
    computed = site.first.submit(prompt)
    assert computed.saved() == [1024, 768]
    hit = site.second.submit(prompt)
    assert (hit.tokens, hit.loaded()) == (computed.tokens, [1792])


def test_a_prompt_is_shared_while_its_request_decodes(site):
    prompt = random_tokens("decoding", 600)
    expected = site.second.submit(prompt, cache_salt="apart").tokens
    with site.first.decoding(prompt):
        site.first.post("/pause?mode=keep&clear_cache=false")  # So the answer can't end.
        try:
            hit = site.second.submit(prompt)
            assert (hit.tokens, hit.loaded()) == (expected, [512])
        finally:
            site.first.post("/resume")


def test_a_decoder_behind_a_prefill_engine_hits_every_time(site):
    def as_a_proxy(prompt: list[int]) -> None:
        first_token = site.first.submit(prompt, max_tokens=1, logprobs=1).tokens
        decoded = site.second.submit(prompt, max_tokens=2)
        assert (decoded.tokens[:1], decoded.loaded()) == (first_token, [384])

    with concurrent.futures.ThreadPoolExecutor(4) as threads:
        list(threads.map(as_a_proxy, [random_tokens(f"handoff {index}", 400) for index in range(12)]))


def test_an_answer_that_waits_for_its_save_is_like_one_that_does_not(site):
    def answer(prompt: list[int], **fields: object) -> tuple[object, ...]:
        (choice,) = site.first.submit(prompt, max_tokens=1, **fields).body["choices"]
        words = choice["logprobs"] and [set(each) for each in choice["logprobs"]["top_logprobs"]]
        return (
            choice["text"].strip(),
            choice["token_ids"],
            choice["finish_reason"],
            choice["stop_reason"],
            words,
        )

    prompt = random_tokens("stop token", 300)
    longer = site.first.submit(prompt, max_tokens=2, logprobs=3)
    first, likeliest = longer.tokens[0], set(longer.body["choices"][0]["logprobs"]["top_logprobs"][0])
    with site.first.decoding(random_tokens("beside", 20), logprobs=5):  # 0.36 packs a step's logprobs.
        assert answer(prompt, stop_token_ids=[first]) == ("", [first], "stop", first, None)
        assert answer(prompt, logprobs=3) == (f"w{first}", [first], "length", None, [likeliest])


def test_a_prefill_ends_once_it_is_saved_and_holds_up_no_other_request(site):
    with site.first.transfers_held():
        prefill = site.first.submit(random_tokens("stuck handoff", 400), max_tokens=1)
        prefill.wait_for("is saving")
        assert len(site.first.submit(random_tokens("short", 20)).tokens) == 16
        assert not prefill.has_ended
    assert len(prefill.tokens) == 1
    assert prefill.logged(r"saved (\d+)") == ["384"]


def test_a_prefill_ends_once_its_save_has_failed(site):
    site.cluster.pause(*site.cluster.names("node"))
    prefill = site.first.submit(random_tokens("failed handoff", 400), max_tokens=1)
    assert len(prefill.tokens) == 1
    assert prefill.logged("did not save")


def test_a_reset_of_the_pool_is_not_reported_as_done(site):
    assert site.second.post("/reset_prefix_cache?reset_external=true").json() == {"success": False}
    assert "Rangewell did not reset the pool" in site.second.log


def test_damaged_state_would_change_the_tokens(site):
    prompt = random_tokens("control", 600)
    expected = site.fill(prompt)
    damage(site.pool, site.last_key(prompt))
    completion = site.second.submit(prompt)
    assert completion.loaded() == [512]
    assert completion.tokens != expected


def test_another_tenant_gets_no_hit(site):
    prompt = random_tokens("tenants", 400)
    assert site.first.submit(prompt, cache_salt="ours").saved() == [384]
    assert site.second.submit(prompt, cache_salt="theirs").loaded() == []
    assert site.second.submit(prompt, cache_salt="ours").loaded() == [384]


@pytest.mark.parametrize(("limit", "loaded"), [(0, []), (300, [256])])
def test_a_request_may_limit_what_is_stored_of_it(site: Site, limit: int, loaded: list[int]) -> None:
    prompt = random_tokens(("limited", limit), 500)
    private = site.first.submit(prompt, kv_transfer_params={"max_offload_tokens": limit})
    assert private.tokens
    site.fill(random_tokens(("later", limit), 200))
    assert site.second.submit(prompt).loaded() == loaded


def test_each_rank_keeps_its_own_state(site):
    prompt = random_tokens("ranks", 600)
    site.fill(prompt)
    cold = site.split.submit(prompt)
    assert cold.loaded() == []
    assert cold.saved(ranks=2) == [512, 512]
    warm = site.split.submit(prompt)
    assert warm.tokens == cold.tokens
    assert warm.wait_for(r"loaded (\d+)", times=2) == ["512", "512"]


def test_many_requests_at_once_reuse_pages_without_mixing_them(site):
    prompts = [random_tokens(f"crowd {index}", 900) for index in range(16)]  # Twice the engine's 64 pages.
    expected = [site.fill(prompt) for prompt in prompts]
    completions = [site.second.submit(prompt) for prompt in prompts]
    assert [completion.tokens for completion in completions] == expected
    assert [completion.loaded() for completion in completions] == [[896]] * len(prompts)


@pytest.mark.parametrize("where", ["in the pool", "in the engine"])
def test_requests_that_are_preempted_while_their_saves_are_stuck_leave_only_right_state(site, where):
    """The pool gives up on paused nodes after 3 s, so only saves that the engine holds are sure to land."""
    name = "preempted" if where == "in the pool" else "held"
    preemptions = site.first.metric("num_preemptions_total")

    def preempted() -> bool:
        return site.first.metric("num_preemptions_total") > preemptions

    def crowd(numbers: range) -> list[list[int]]:
        prompts = [random_tokens(f"{name} {index}", 500) for index in numbers]  # 60 pages, growing to 75.
        with site.nodes_paused() if where == "in the pool" else site.first.transfers_held():
            completions = [site.first.submit(prompt, max_tokens=60) for prompt in prompts]
            eventually(lambda: preempted() or all(each.has_ended for each in completions))
        return [prompt + completion.tokens for prompt, completion in zip(prompts, completions, strict=True)]

    # On a busy machine, the first requests may end before the last arrive, and then none is preempted.
    for first in range(0, 75, 15):
        site.heal()
        turns = crowd(range(first, first + 15))
        site.first.empty_own_cache()  # So its saves have ended.
        if preempted():
            break
    assert preempted()

    hits = [site.second.submit(turn, max_tokens=4) for turn in turns]
    computed = [site.first.submit(turn, max_tokens=4, cache_salt="apart") for turn in turns]
    assert [each.tokens for each in hits] == [each.tokens for each in computed]
    if where == "in the engine":
        assert sum(bool(each.loaded()) for each in hits) >= 10  # So many prompts fit in half of the pages.


def test_a_save_that_is_under_way_when_its_request_is_preempted_stores_the_right_state(site):
    prompt = random_tokens("under way", 500)
    site.fill(prompt[:200])  # So that its arrival is logged.
    # These have no block to save until they end. They grow from 40 pages to 80, and so take every free one.
    elders = [random_tokens(f"elder {index}", 100) for index in range(40)]
    with site.first.puts_held():
        site.first.post("/pause?mode=keep&clear_cache=false")  # So that all begin together.
        try:
            batch = site.first.send("/v1/completions", prompt=[*elders, prompt], max_tokens=60)
            batch.wait_for("matched")
        finally:
            site.first.post("/resume")
        assert len(batch.body["choices"]) == 41
    assert "40" in batch.logged(r"was still saving at the preemption of cmpl-\w+-(\d+)")
    site.first.empty_own_cache()  # So its saves have ended.

    hit = site.second.submit(prompt)
    assert (hit.tokens, hit.loaded()) == (site.first.submit(prompt, cache_salt="apart").tokens, [384])


def test_an_object_lost_after_the_match_is_recomputed_and_those_before_it_are_kept(site):
    prompt = random_tokens("two objects", 900)
    site.fill(prompt[:400])
    longer = site.first.submit(prompt)
    assert longer.saved() == [512]
    with site.matched(prompt) as (completion, key):
        assert site.pool.remove(key)
    assert completion.tokens == longer.tokens
    assert completion.loaded() == [384]


def test_a_slow_pool_costs_a_recomputation(site):
    prompt = random_tokens("slow", 600)
    expected = site.fill(prompt)
    with site.matched(prompt) as (completion, _):
        site.cluster.pause(*site.cluster.names("node"))
    assert completion.tokens == expected
    assert completion.loaded() == [0]


def test_another_request_is_served_while_a_load_is_stuck(site):
    prompt = random_tokens("stuck load", 600)
    expected = site.fill(prompt)
    with site.second.transfers_held():
        with site.matched(prompt) as (completion, _):
            pass
        assert len(site.second.submit(random_tokens("short", 20)).tokens) == 16
        assert not completion.has_ended
    assert (completion.tokens, completion.loaded()) == (expected, [512])


@pytest.mark.parametrize(("killed", "loaded"), [(1, 512), (2, 0)])
def test_holders_that_die_in_mid_load(site, killed, loaded):
    prompt = random_tokens(f"kill {killed}", 600)
    expected = site.fill(prompt)
    with site.matched(prompt) as (completion, key):
        holders = site.holders(key)
        site.cluster.pause(*holders)
    completion.wait_for("is loading")
    if killed == 2:  # With a survivor, a slow machine could keep it paused for longer than the pool waits.
        assert len(site.second.submit(random_tokens("short", 20)).tokens) == 16
    site.cluster.kill(*holders[:killed])
    site.cluster.resume(*holders[killed:])
    assert completion.tokens == expected
    assert completion.loaded() == [loaded]


def test_a_request_aborted_in_mid_load_leaves_nothing_behind(site):
    prompt = random_tokens("abort", 600)
    expected = site.fill(prompt)
    with site.matched(prompt) as (aborted, _):
        site.cluster.pause(*site.cluster.names("node"))
    aborted.wait_for("is loading")
    site.second.post("/pause?mode=abort&clear_cache=false")
    site.second.post("/resume")
    assert aborted.tokens == []
    aborted.wait_for("loaded")
    site.heal()
    assert site.second.submit(prompt).tokens == expected
    assert aborted.logged("(saved|did not save)") == []


@pytest.mark.parametrize(
    "calls",
    [
        ["/pause", "/resume"],
        ["/pause?mode=wait", "/resume"],
        ["/pause?mode=keep", "/resume"],
        ["/sleep?level=1", "/wake_up"],
    ],
    ids=str,
)
def test_an_engine_that_pauses_or_sleeps_goes_on_using_the_pool(site, calls):
    prompt = random_tokens(calls, 600)
    expected = site.fill(prompt)
    assert site.second.submit(prompt).loaded() == [512]
    site.second.empty_own_cache()
    for call in calls:
        assert b"false" not in site.second.post(call).content
    completion = site.second.submit(prompt)
    assert completion.tokens == expected
    assert completion.loaded() == [512]


@pytest.mark.parametrize("mode", ["abort", "wait", "keep"])
@pytest.mark.parametrize("stuck", ["load", "save"])
def test_a_pause_waits_for_the_transfers_that_hold_pages(site, mode, stuck):
    prompt = random_tokens(f"{mode} in mid-{stuck}", 600)
    expected = site.fill(prompt)
    site.cluster.pause(*site.cluster.names("node"))
    if stuck == "load":
        completion = site.second.submit(prompt)
        completion.wait_for("is loading")
    else:
        completion = site.second.submit(prompt, cache_salt="apart")
        assert completion.tokens == expected
    with concurrent.futures.ThreadPoolExecutor() as threads:
        pausing = threads.submit(site.second.post, f"/pause?mode={mode}")
        eventually(site.second.is_paused)
        site.heal()
    site.second.post("/resume")
    pausing.result()
    assert completion.tokens == ([] if (mode, stuck) == ("abort", "load") else expected)
    assert site.second.submit(prompt).tokens == expected


def test_running_requests_are_reset_while_a_save_holds_pages(site):
    prompt = random_tokens("reset in mid-save", 600)
    with site.first.transfers_held():
        saving = site.first.submit(prompt)
        expected = saving.tokens
        saving.wait_for("is saving")
        assert site.first.post(RESET_RUNNING).json()["success"]
        assert site.first.submit(random_tokens("takes free pages", 600)).tokens
    assert saving.saved()
    completion = site.second.submit(prompt)
    assert (completion.tokens, completion.loaded()) == (expected, [512])
    site.first.empty_own_cache()


def test_a_reset_of_running_requests_is_refused_while_a_load_is_under_way(site):
    prompt = random_tokens("reset in mid-load", 600)
    expected = site.fill(prompt)
    site.first.empty_own_cache()
    with site.first.transfers_held():
        completion = site.first.submit(prompt)
        eventually(lambda: not site.first.post(RESET_RUNNING).json()["success"])
    assert (completion.tokens, completion.loaded()) == (expected, [512])


def test_requests_succeed_while_the_pool_is_down_and_hit_again_when_it_is_back(site):
    prompt = random_tokens("down", 600)
    expected = site.fill(prompt)
    site.cluster.kill(*site.cluster.processes)
    completion = site.second.submit(prompt)
    assert completion.tokens == expected
    assert completion.loaded() == []

    site.heal()
    prompt = random_tokens("back", 600)
    expected = site.fill(prompt)
    completion = site.second.submit(prompt)
    assert completion.tokens == expected
    assert completion.loaded() == [512]


def test_a_request_that_ends_on_a_stop_string_is_saved(site):
    prompt = random_tokens("stop string", 600)
    expected = site.first.submit(prompt, cache_salt="apart").tokens
    completion = site.first.submit(prompt, max_tokens=1400, stop=[f"w{expected[3]}"])
    assert len(completion.tokens) <= 4
    assert completion.saved()[0] >= 512
    hit = site.second.submit(prompt)
    assert (hit.tokens, hit.loaded()) == (expected, [512])
