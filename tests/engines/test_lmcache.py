"""The plug-in behind LMCache's own adapter, and in a real LMCache server behind real vLLM."""

import contextlib
import dataclasses
import json
import re
import subprocess
import sys
import types
import uuid
from collections.abc import Iterator
from pathlib import Path

import pytest
import torch
from lmcache.cli.commands.bench.l2_adapter_bench.data import make_memory_objects, make_object_keys
from lmcache.v1.distributed.key_codec import encode_storage_key
from lmcache.v1.distributed.l2_adapters import create_l2_adapter
from lmcache.v1.distributed.l2_adapters.native_plugin_l2_adapter import NativePluginL2AdapterConfig

from engines.harness.lmcache_server import LmcacheServer, adapter_for, connector_for
from engines.harness.pool_site import SETTINGS, PoolSite, pool_that_is_down
from engines.harness.server import Server
from engines.harness.support import damage, random_tokens, write_adapter
from engines.harness.vllm_server import CPU_RELEASE, VllmServer
from known.harm import known_issue, promise
from local_pool import contents, eventually
from rangewell import kv
from rangewell.lmcache import IDENTITY_MARK, RangewellConnector

SIZE = 1_000_000  # A batch of these is loaded as several reads.
UNMARKED = {"unmarked_keys": True, "model_id": "seeded"}  # For keys that come from no engine.


class Client:
    """Waits for each of the adapter's calls. Chunk i has the key i, and bytes that depend on i."""

    def __init__(self, address: str, **settings) -> None:
        self.adapter = create_l2_adapter(
            NativePluginL2AdapterConfig.from_dict(adapter_for(address, **UNMARKED | settings))
        )

    def store(self, chunks: range) -> bool:
        memory = torch.frombuffer(bytearray(b"".join(contents(SIZE, i) for i in chunks)), dtype=torch.uint8)
        objects = make_memory_objects(memory.clone(), len(chunks), SIZE, 0)
        for index, each in enumerate(objects):
            each.raw_data.copy_(memory[index * SIZE :][:SIZE])
        task = self.adapter.submit_store_task(make_object_keys(len(chunks), key_offset=chunks.start), objects)
        return eventually(self.adapter.pop_completed_store_tasks)[task].is_successful()

    def look_up(self, count: int) -> list[int]:
        task = self.adapter.submit_lookup_and_lock_task(make_object_keys(count), {})
        return self._found(self.adapter.query_lookup_and_lock_result, task, count)

    def start_load(self, count: int, size: int = SIZE):
        """Returns a function that waits for the load, checks its bytes, and says which chunks it has."""
        objects = make_memory_objects(torch.zeros(count * size, dtype=torch.uint8), count, size, 0)
        task = self.adapter.submit_load_task(make_object_keys(count), objects)

        def finish() -> list[int]:
            loaded = self._found(self.adapter.query_load_result, task, count)
            assert all(bytes(objects[index].byte_array) == contents(SIZE, index) for index in loaded)
            return loaded

        return finish

    def _found(self, query, task: int, count: int) -> list[int]:
        (bitmap,) = eventually(lambda: [result for result in [query(task)] if result is not None])
        return [index for index in range(count) if bitmap.test(index)]


@pytest.fixture
def site(tmp_path) -> Iterator[PoolSite]:
    with pool_that_is_down(tmp_path) as (cluster, pool):
        yield PoolSite(cluster, pool)


@pytest.fixture
def client(site) -> Iterator[Client]:
    with contextlib.closing((made := Client(site.cluster.address)).adapter):
        yield made


def test_it_starts_while_the_pool_is_down_and_then_keeps_each_chunk(site, client):
    assert not client.store(range(4))
    assert client.look_up(4) == []
    site.heal()
    assert client.store(range(2, 6))
    assert client.store(range(4))  # Some are there already.
    assert client.look_up(8) == client.start_load(8)() == [0, 1, 2, 3, 4, 5]


def test_a_chunk_of_another_size_or_another_model_id_is_a_miss(site, client):
    site.heal()
    assert client.store(range(2))
    assert client.start_load(2, SIZE // 2)() == client.start_load(2, SIZE * 2)() == []
    with contextlib.closing((other := Client(site.cluster.address, model_id="retrained")).adapter):
        assert other.look_up(2) == []


def test_no_setting_lets_an_engine_share_keys_that_name_no_weights(site):
    site.heal()
    key = encode_storage_key(make_object_keys(1, model_name="/models/llama")[0])
    with contextlib.closing(RangewellConnector(pool=site.cluster.address, **UNMARKED)) as adapter:
        adapter.submit_batch_set([key], [memoryview(b"state")])
        ((_, succeeded, why, _),) = eventually(adapter.drain_completions)
    assert not succeeded and "could give wrong tokens" in why
    assert list(site.pool.keys()) == []


def test_keys_that_name_no_weights_are_neither_saved_nor_found_unless_asked_for(site, client):
    site.heal()
    assert client.store(range(2))
    with contextlib.closing((strict := Client(site.cluster.address, unmarked_keys=False)).adapter):
        assert not strict.store(range(2, 4))
        assert strict.look_up(4) == strict.start_load(4)() == []
    assert client.look_up(4) == [0, 1]


def test_two_names_share_no_key_wherever_their_slashes_lie(site):
    settings, marked = SETTINGS, f"model{IDENTITY_MARK}{'0' * 32}@"
    site.heal()
    with (
        contextlib.closing(RangewellConnector(pool=site.cluster.address, model_id="a", **settings)) as one,
        contextlib.closing(
            RangewellConnector(pool=site.cluster.address, model_id="a/b", **settings)
        ) as other,
    ):
        one.submit_batch_set([f"b/{marked}"], [memoryview(b"state")])
        assert eventually(one.drain_completions) == [(0, True, "", [True])]
        other.submit_batch_exists([marked])
        assert eventually(other.drain_completions) == [(0, True, "", [False])]


def test_a_salts_chunks_can_be_erased(site):
    site.heal()
    adapter = RangewellConnector(pool=site.cluster.address, **UNMARKED)
    (plain,) = make_object_keys(1)
    keys = [encode_storage_key(dataclasses.replace(plain, cache_salt=salt)) for salt in ("", "alice", "bob")]
    adapter.submit_batch_set(keys, [memoryview(bytes(8))] * 3)
    assert eventually(adapter.drain_completions)[0][1]
    assert site.pool.clear(prefix=kv.key_prefix("alice")) == 1
    adapter.submit_batch_set(keys, [memoryview(bytes(8))] * 3)  # As a store that was late.
    assert eventually(adapter.drain_completions)[0][3] == [True, False, True]
    adapter.submit_batch_exists(keys)
    assert eventually(adapter.drain_completions)[0][3] == [True, False, True]

    def a_new_request_is_stored() -> bool:
        adapter.submit_batch_exists(keys)
        eventually(adapter.drain_completions)
        adapter.submit_batch_set(keys, [memoryview(bytes(8))] * 3)
        return bool(eventually(adapter.drain_completions)[0][1])

    eventually(a_new_request_is_stored)
    adapter.close()


@pytest.mark.parametrize("late", ["prompt", pytest.param("answer", marks=known_issue())])
def test_an_erased_requests_late_store_is_refused_though_its_salt_is_used_again(site, late):
    site.heal()
    prompt, answer, later = (
        [encode_storage_key(dataclasses.replace(key, cache_salt="alice"))] for key in make_object_keys(3)
    )
    with contextlib.closing(RangewellConnector(pool=site.cluster.address, **UNMARKED)) as adapter:

        def is_stored_after_a_lookup(keys: list[str], looked_up: list[str]) -> bool:
            adapter.submit_batch_exists(looked_up)
            eventually(adapter.drain_completions)
            adapter.submit_batch_set(keys, [memoryview(bytes(8))])
            return bool(eventually(adapter.drain_completions)[0][1])

        adapter.submit_batch_exists(prompt)
        eventually(adapter.drain_completions)
        site.pool.clear(prefix=kv.key_prefix("alice"))
        eventually(lambda: is_stored_after_a_lookup(later, later))
        erased = prompt if late == "prompt" else answer
        promise(not is_stored_after_a_lookup(erased, later), "the erased request's chunk was stored")


@known_issue()
def test_a_salted_chunk_that_nobody_looked_up_is_stored_after_a_takeover(site):
    key = encode_storage_key(dataclasses.replace(make_object_keys(1)[0], cache_salt="short prompt"))
    with contextlib.closing(RangewellConnector(pool=site.cluster.address, **UNMARKED | SETTINGS)) as adapter:
        site.heal()  # The pool's meta server is now younger than the plug-in.

        def outcome() -> tuple[bool, str]:
            adapter.submit_batch_set([key], [memoryview(bytes(8))])
            return eventually(adapter.drain_completions)[0][1:3]

        eventually(lambda: not outcome()[1])  # It has connected.
        promise(outcome()[0], "the chunk was taken for older than the takeover")


def test_a_host_whose_gpus_have_amds_own_fp8_shares_nothing_with_others(site, client, monkeypatch):
    site.heal()
    assert client.store(range(2))
    monkeypatch.setattr(torch.version, "hip", "7.0")
    monkeypatch.setattr(torch.cuda, "is_available", lambda: True)
    for chip, found in (("gfx942:sramecc+:xnack-", []), ("gfx950", [0, 1])):
        gpu = types.SimpleNamespace(gcnArchName=chip)
        monkeypatch.setattr(torch.cuda, "get_device_properties", lambda _, gpu=gpu: gpu)
        with contextlib.closing((other := Client(site.cluster.address)).adapter):
            assert other.look_up(2) == found


def test_chunks_lost_after_the_lookup_miss_and_the_others_load(site, client):
    site.heal()
    assert client.store(range(9))
    assert client.look_up(9) == list(range(9))
    with contextlib.closing(Client(site.cluster.address).adapter) as other:
        other.delete(make_object_keys(2, key_offset=3))
    assert client.start_load(9)() == [0, 1, 2, 5, 6, 7, 8]


def test_a_load_outlives_a_holder_and_ends_while_the_whole_pool_is_paused(site, client):
    site.heal()
    assert client.store(range(9))
    nodes = site.cluster.names("node")
    site.cluster.pause(*nodes)
    finish = client.start_load(9)
    site.cluster.kill(nodes[0])
    site.cluster.resume(*nodes[1:])
    assert finish() == list(range(9))

    site.cluster.pause("meta:0", *nodes[1:])
    assert client.start_load(9)() == []
    site.heal()
    assert client.start_load(9)() == list(range(9))


def test_lmcaches_own_benchmark_runs_and_verifies(site):
    site.heal()
    adapter = json.dumps(adapter_for(site.cluster.address, **UNMARKED))
    options = ["--no-skip-verify", "--lookup-max-hit-rate=1", "--format=json", "--l2-adapter", adapter]
    command = [sys.executable, "-m", "lmcache.cli.main", "bench", "l2", *options]
    assert subprocess.check_output(command, text=True).count('"total_success": 32') == 3


@contextlib.contextmanager
def engine_with_lmcache(
    model: Path, folder: Path, address: str, *options: str
) -> Iterator[tuple[VllmServer, Server]]:
    folder.mkdir()
    with contextlib.ExitStack() as stack:
        lmcache = LmcacheServer(address, folder / "lmcache.log")
        stack.callback(lmcache.stop)
        connector = connector_for(lmcache)
        vllm = VllmServer(CPU_RELEASE, model, folder / "vllm.log", {}, *options, connector=connector)
        stack.callback(vllm.stop)
        yield vllm, lmcache


@pytest.mark.timeout(900)
def test_a_second_engine_hits_through_its_own_lmcache_and_damaged_state_would_show(
    site, llama, retrained_llama, tmp_path
):
    write_adapter(tmp_path / "adapter", seed=0)
    lora = ("--enable-lora", f"--lora-modules=tuned={tmp_path / 'adapter'}", "--dtype=bfloat16")
    with (
        engine_with_lmcache(llama, tmp_path / "first", site.cluster.address, *lora) as (first, first_cache),
        engine_with_lmcache(llama, tmp_path / "second", site.cluster.address, *lora) as (
            second,
            second_cache,
        ),
    ):
        for server in (first_cache, second_cache, first, second):
            server.wait_until_ready()
        site.heal()
        chunk_bytes = 256 * 4 * 512  # Tokens, layers, and a token's bytes in a layer.

        def fill(seed: str) -> tuple[list[int], list[int]]:
            prompt, before = random_tokens(seed, 600), first_cache.metric("rangewell_saved_bytes_total")
            tokens = first.submit(prompt).tokens
            eventually(lambda: first_cache.metric("rangewell_saved_bytes_total") == before + 2 * chunk_bytes)
            return prompt, tokens

        prompt, expected = fill("hit")
        assert second.submit(prompt).tokens == expected
        eventually(lambda: second.pool_hits() == 512)
        assert second_cache.metric("rangewell_loaded_bytes_total") == 2 * chunk_bytes
        assert second_cache.metric("rangewell_load_seconds_sum") > 0

        prompt, expected = fill("paused")
        site.cluster.pause(*site.cluster.names("node"))
        assert second.submit(prompt).tokens == expected
        assert second_cache.metric("rangewell_failed_loads_total") > 0
        site.heal()

        earlier = len(first_cache.log)
        prompt, expected = fill("control")
        for key in re.findall(r"'(lmcache/[^']+)'", first_cache.log[earlier:]):
            damage(site.pool, key)
        assert second.submit(prompt).tokens != expected
        second.empty_own_cache()

        def right(prompt: list[int], engine: VllmServer, **fields: str) -> list[int]:
            return engine.submit(prompt, cache_salt=uuid.uuid4().hex, **fields).tokens

        # The state of an adapter, or of other weights, must cross in neither direction.
        (known, old), tuned, reloaded = fill("known"), random_tokens("tuned", 600), random_tokens("new", 600)
        saved = first_cache.metric("rangewell_saved_bytes_total")
        assert first.submit(known, model="tuned").tokens == right(known, first, model="tuned") != old
        wrong = [first.submit(tuned, model="tuned").tokens]
        first.post("/collective_rpc", method="reload_weights", kwargs={"weights_path": str(retrained_llama)})
        first.empty_own_cache()
        assert first.submit(known).tokens == right(known, first) != old  # The scheduler has yet to hear.
        wrong.append(first.submit(reloaded).tokens)
        first.empty_own_cache()
        hits = first.pool_hits()
        assert first.submit(known).tokens == right(known, first)
        for prompt, others in zip((tuned, reloaded), wrong, strict=True):
            assert second.submit(prompt).tokens == right(prompt, second) != others
        assert (first_cache.metric("rangewell_saved_bytes_total"), first.pool_hits()) == (saved, hits)
