"""Under `write_back`, saves that wait must give SGLang its host memory back, and then save none of it."""

import contextlib
import types
from collections.abc import Callable
from pathlib import Path

import pytest
import torch

import rangewell
from engines.harness.pool_site import SETTINGS
from engines.harness.server import running
from engines.harness.sglang_server import SglangServer
from engines.harness.support import random_tokens, some_weights
from engines.sglang_backend.test_identity import published
from local_pool import PATIENCE, LocalPool
from rangewell import kv
from rangewell.sglang import host, storage
from rangewell.sglang.saves import Saves


@pytest.mark.timeout(900)
def test_an_engine_whose_saves_are_stuck_goes_on_answering(
    llama: Path, cluster: LocalPool, tmp_path: Path
) -> None:
    settings = {"pool": cluster.address, "prefetch_threshold": 16, **SETTINGS}
    options = ["--hicache-write-policy=write_back", "--max-total-tokens=1024", "--hicache-ratio=2"]
    server = SglangServer(llama, tmp_path / "engine", settings, *options)

    def ask_about(*documents: str) -> tuple[list[list[int]], int]:
        """The answers, and the tokens loaded. A document fits in no gap that its questions have left."""
        answers, loaded = [], 0
        for name in documents:
            for question in range(3):
                prompt = random_tokens(name, 640) + random_tokens(f"{name} {question}", 34)
                generation = server.submit(prompt, sampling_params={"temperature": 0, "max_new_tokens": 4})
                answers.append(generation.tokens)
                loaded += generation.loaded
        return answers, loaded

    with running(server):
        with server.saves_held():
            expected, _ = ask_about(*"abcde")
        server.empty_own_cache()
        assert server.metric("rangewell_failed_saves_total") > 0
        assert ask_about(*"abcde")[0] == expected
        server.empty_own_cache()
        answers, loaded = ask_about(*"abcde")
        assert answers == expected and loaded >= 640
        server.empty_own_cache()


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
        stored = [pool.read(key, timeout=PATIENCE) for key in pool.keys(timeout=PATIENCE)]
        assert (done, stored) == (([True], [bytes(range(128, 192))]) if moment == "put" else ([False], []))
