"""Under `write_back`, saves and loads that wait must give SGLang its host memory back."""

import contextlib
import types
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
import torch

import rangewell
from engines.harness.pool_site import SETTINGS
from engines.harness.server import running
from engines.harness.sglang_server import Generation, SglangServer
from engines.harness.support import in_one_process, random_tokens, some_weights
from engines.sglang_backend.test_identity import published
from local_pool import PATIENCE, LocalPool, eventually
from rangewell import kv
from rangewell.sglang import host, storage
from rangewell.sglang.saves import Saves


@pytest.fixture(scope="module", params=[in_one_process("sglang", "write_back")])
def site(llama: Path, tmp_path_factory: pytest.TempPathFactory) -> Iterator[tuple[LocalPool, SglangServer]]:
    folder = tmp_path_factory.mktemp("sglang")
    cluster = LocalPool(folder / "pool", nodes=3, metas=1, replicas=2)
    settings = {"pool": cluster.address, **SETTINGS}
    options = ["--hicache-write-policy=write_back", "--max-total-tokens=1024", "--hicache-ratio=2"]
    try:
        with running(SglangServer(llama, folder / "engine", settings, *options)) as (engine,):
            yield cluster, engine
    finally:
        cluster.stop()


def ask(server: SglangServer, document: str, question: int) -> Generation:
    prompt = random_tokens(document, 640) + random_tokens(f"{document} {question}", 34)
    return server.submit(prompt, sampling_params={"temperature": 0, "max_new_tokens": 4})


@pytest.mark.timeout(900)
def test_an_engine_whose_saves_are_stuck_goes_on_answering(site: tuple[LocalPool, SglangServer]) -> None:
    _, server = site

    def ask_all() -> tuple[list[list[int]], int]:
        """The answers, and the tokens loaded. A document fits in no gap that its questions have left."""
        answers, loaded = [], 0
        for document in "abcde":
            for question in range(3):
                generation = ask(server, document, question)
                answers.append(generation.tokens)
                loaded += generation.loaded
        return answers, loaded

    with server.saves_held():
        expected, _ = ask_all()
    server.empty_own_cache()
    assert server.metric("rangewell_failed_saves_total") > 0
    assert ask_all()[0] == expected
    server.empty_own_cache()
    answers, loaded = ask_all()
    assert answers == expected and loaded >= 640
    server.empty_own_cache()


@pytest.mark.timeout(900)
def test_erased_pages_are_not_written_back_though_their_salt_goes_on(
    site: tuple[LocalPool, SglangServer],
) -> None:
    cluster, server = site
    erased, later = random_tokens("erased", 320), random_tokens("later", 320)

    def push_out() -> None:
        for document in "pq":
            assert ask(server, document, 0).tokens

    def loaded(prompt: list[int]) -> int:
        server.empty_own_cache()
        return server.submit(prompt, cache_salt="ann").loaded

    def is_saved_later() -> bool:
        assert server.submit(later, cache_salt="ann").tokens
        push_out()
        return loaded(later) > 0

    server.empty_own_cache()
    assert server.submit(erased, cache_salt="ann").tokens
    with cluster.connect() as pool:
        assert pool.clear(prefix=kv.key_prefix("ann"), timeout=PATIENCE) == 0
    eventually(is_saved_later)
    assert loaded(erased) == 0
    server.empty_own_cache()


@pytest.mark.timeout(900)
def test_an_engine_whose_matches_are_stuck_goes_on_answering(site: tuple[LocalPool, SglangServer]) -> None:
    cluster, server = site

    def answers(*prompts: list[int]) -> list[list[int]]:
        brief = {"temperature": 0, "max_new_tokens": 2}
        response = server.post("/generate", input_ids=prompts, sampling_params=brief)
        return [each["output_ids"] for each in response.json()]

    # The host fills with three documents. The fourth stays on the device, but its first question does not.
    held = [random_tokens(document, 640) for document in "wxy"]
    for prompt in held:
        answers(prompt)
    for question in range(14):
        assert ask(server, "z", question).tokens
    held.append(random_tokens("z", 640) + random_tokens("z 0", 34))
    # These lock all of that while they wait for their matches. The short ones have none, and need the device.
    prompts = [each + random_tokens("more", 280) for each in held]
    prompts += [random_tokens(f"short {each}", 240) for each in range(4)]
    cluster.pause("meta:0")
    try:
        in_trouble = answers(*prompts)
    finally:
        cluster.resume("meta:0")
    server.empty_own_cache()
    assert answers(*prompts) == in_trouble
    server.empty_own_cache()
    server.wait_until_using_the_pool()


@pytest.mark.parametrize("kind", ["kv", "swa"])
@pytest.mark.parametrize("moment", ["copy", "put"])
def test_pages_that_are_taken_from_a_running_save_do_not_reach_the_pool(
    llama: Path, cluster: LocalPool, monkeypatch: pytest.MonkeyPatch, kind: str, moment: str
) -> None:
    saves, memory = Saves(), torch.arange(4 * 64, dtype=torch.uint8).view(4, 64)
    cache = types.SimpleNamespace(
        ongoing_backup={7: ("node", "lock")},
        root_node_handle=lambda: "root",
        inc_host_lock_ref=lambda _: types.SimpleNamespace(to_dec_params=lambda: "lock"),
        dec_host_lock_ref=lambda *_: memory.zero_(),  # SGLang uses them again at once.
    )

    def give_up_before(owner: type, name: str) -> None:
        call: Callable[..., object] = getattr(owner, name)

        def give_up_and_call(*arguments: object, **options: object) -> object:
            saves.give_up(cache)
            return call(*arguments, **options)

        monkeypatch.setattr(owner, name, give_up_and_call)

    layout = kv.Layout("model", "uint8", layers=1, bytes_per_token=4, block_tokens=16)
    monkeypatch.setattr(host, "pieces_of", lambda _: [memory])
    monkeypatch.setattr(host, "layout_of", lambda *_: layout)
    monkeypatch.setattr(storage, "watched_weights", some_weights)
    monkeypatch.setattr(storage, "watched_saves", lambda: saves)
    config = types.SimpleNamespace(extra_config={"pool": cluster.address, **SETTINGS})
    vars(config).update(
        pp_size=1, attn_cp_size=1, dcp_size=1, tp_rank=0, dp_rank=0, enable_storage_metrics=False
    )
    with (
        published(llama, hicache_storage_backend="dynamic"),
        contextlib.closing(storage.RangewellStorage(config, {})) as back_end,
        cluster.connect() as pool,
    ):
        back_end.register_mem_pool_host(None)
        back_end.register_mem_host_pool_v2(types.SimpleNamespace(page_size=16), storage.PoolName.SWA)
        if moment == "copy":
            give_up_before(torch.Tensor, "index_select")
        give_up_before(kv.PrefixCache, "save")
        give_up_before(rangewell.Pool, "put_many")
        slots = torch.arange(32, 48)
        with saves.running(7, "write_back"):
            if kind == "kv":
                done = back_end.batch_set_v1(["page"], slots)
            else:
                transfer = storage.PoolTransfer(name=storage.PoolName.SWA, host_indices=slots, keys=["page"])
                done = back_end.batch_set_v2([transfer])[transfer.name]
        assert not memory.any()
        stored = [pool.read(key, timeout=PATIENCE).rstrip(b"\0") for key in pool.keys(timeout=PATIENCE)]
        assert (done, stored) == (([True], [bytes(range(128, 192))]) if moment == "put" else ([False], []))
