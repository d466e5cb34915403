"""Dynamo's real indexer, fed by two engines. Each of two nodes stands for the host of one."""

import contextlib
import json
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import httpx
import pytest

from engines.harness.pool_site import SETTINGS
from engines.harness.server import Server, running
from engines.harness.sglang_server import PAGE, SglangServer
from engines.harness.support import random_tokens
from engines.harness.vllm_server import CPU_RELEASE, NEWEST_RELEASE, VllmServer
from local_pool import PATIENCE, LocalPool, eventually, free_address


@contextlib.contextmanager
def indexer(block: int, endpoints: list[str], log: Path) -> Iterator[Callable[[list[int]], dict]]:
    """What it gives says how many of a prompt's tokens each engine has in all, and in its own cache."""
    address = free_address()
    workers = ",".join(f"{index}={endpoint}" for index, endpoint in enumerate(endpoints))
    command = [
        "-m",
        "dynamo.indexer",
        "--port",
        address.split(":")[1],
        "--block-size",
        block,
        "--workers",
        workers,
    ]
    http = httpx.Client(base_url=f"http://{address}", timeout=PATIENCE, trust_env=False)

    def scores(prompt: list[int]) -> dict[int, tuple[int, int]]:
        found = server.post("/query", token_ids=prompt, model_name="default").json()["instances"]
        return {
            int(id): (of["longest_matched"], of["gpu"]) for id, of in found.items() if of["longest_matched"]
        }

    with running(Server(command, {}, log, http, ready="/workers")) as (server,):
        eventually(lambda: all(worker["status"] == "active" for worker in http.get("/workers").json()))
        yield scores


@pytest.mark.timeout(900)
@pytest.mark.parametrize("engine", [CPU_RELEASE, NEWEST_RELEASE, "sglang"])
def test_a_router_chooses_the_engine_whose_node_has_the_prefix_for_as_long_as_it_has(
    engine: str, llama: Path, start_pool: Callable[..., LocalPool], tmp_path: Path
) -> None:
    cluster = start_pool(nodes=2, metas=1, replicas=1)
    nodes = [cluster.processes[name]["listen"] for name in cluster.names("node")]
    endpoints = [f"ipc://@events-{node}" for node in nodes]

    def start(index: int) -> SglangServer | VllmServer:
        settings = {"pool": cluster.address, "local_node": nodes[index], **SETTINGS}
        events = {"publisher": "zmq", "endpoint": endpoints[index]}
        if engine == "sglang":
            return SglangServer(
                llama, tmp_path / str(index), settings, "--kv-events-config", json.dumps(events)
            )
        events = json.dumps(events | {"enable_kv_cache_events": True})
        return VllmServer(engine, llama, tmp_path / str(index), settings, "--kv-events-config", events)

    with (
        cluster.connect() as pool,
        running(start(0), start(1)) as servers,
        indexer(PAGE if engine == "sglang" else 128, endpoints, tmp_path / "indexer.log") as scores,
    ):

        def both_are_heard() -> bool:
            """ZeroMQ drops what is published before a subscriber has connected."""
            probe = random_tokens(time.time(), 129)
            return all(server.submit(probe).tokens for server in servers) and len(scores(probe)) == 2

        eventually(both_are_heard)
        prompt = random_tokens("routed", 641)
        for server in servers:
            request = server.submit(prompt)
            assert request.tokens
            server.empty_own_cache()
        key = request.logged(r"matched \d+ tokens, ending in ([^\s,]+)")[0]
        holder = nodes.index(*pool.stat(key).holders)
        for server in servers:
            assert server.submit([1]).tokens  # vLLM says that it has emptied its cache with its next step.
        eventually(lambda: scores(prompt) == {holder: (640, 0)})

        # From here on the engines are idle.
        pool.drain(nodes[holder], PATIENCE)
        eventually(lambda: scores(prompt) == {1 - holder: (640, 0)})
        assert pool.remove(key)
        eventually(lambda: scores(prompt) == {})
