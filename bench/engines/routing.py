"""Measures what examples/route_requests.py gains, with real vLLM servers on hosts that have narrow links.

Each host is a network namespace with a node and an engine, which has one core. It needs root, and two more
cores than hosts. Chats go on side by side, and each policy takes its turn with new ones.
"""

import argparse
import asyncio
import collections
import concurrent.futures
import contextlib
import json
import os
import random
import re
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import aiohttp
from servers import ROOT, running

sys.path.append(str(ROOT / "tests/audit"))
from network import ROUTER, Network, delete_namespaces

PROGRAM = ROOT / "build/bin/rangewell"
POOL, PROMPTS, PROXY = f"{ROUTER}:7400", "127.0.0.1:7600", "http://127.0.0.1:8100"
START_SECONDS = 600


def start(servers: contextlib.ExitStack, folder: Path, flags: argparse.Namespace) -> list[str]:
    """Returns the engines' URLs."""
    hosts, cores = [f"host{index}" for index in range(flags.hosts)], sorted(os.sched_getaffinity(0))
    servers.callback(delete_namespaces, os.getpid())
    network = Network(hosts)
    os.sched_setaffinity(0, cores[len(hosts) :])

    def run(name: str, ready: str, *command: object, **environment: str) -> None:
        log = folder / f"{name}.log"
        servers.enter_context(running(log, ready, *command, patience=START_SECONDS, **environment))

    ledger = f"--ledger=sqlite:{folder}/ledger"
    pool_id = subprocess.check_output([PROGRAM, "init", ledger], text=True).strip()
    common = ["--insecure", f"--pool-id={pool_id}"]
    run("meta", "", PROGRAM, "meta", f"--listen={POOL}", ledger, *common)
    for host, address in network.address.items():
        network.cap(host, flags.mbit)
        node = [f"--listen={address}:7410", f"--pool={POOL}", f"--domain={host}", "--memory=2GiB", *common]
        run(f"{host}-node", "", *network.enter(host), PROGRAM, "node", *node, "--overcommit")

    def start_engine(host: str, core: int) -> None:
        transfer = {"kv_connector": "RangewellConnector", "kv_connector_extra_config": {"pool": POOL}}
        options = f"""-m vllm.entrypoints.openai.api_server --model={flags.model} --served-model-name=chat
            --host={network.address[host]} --enforce-eager --dtype=float32 --max-model-len=2048
            --block-size=32 --kv-cache-memory-bytes={flags.own_cache} --gpu-memory-utilization=0.01
            --kv-transfer-config"""
        command = [*network.enter(host), "taskset", "-c", core, sys.executable, *options.split()]
        variables = {"OMP_NUM_THREADS": "1", "VLLM_CPU_OMP_THREADS_BIND": "nobind", "HF_HUB_OFFLINE": "1"}
        variables |= {"VLLM_HOST_IP": "127.0.0.1", "GLOO_SOCKET_IFNAME": "lo", "VLLM_NO_USAGE_STATS": "1"}
        run(host, "startup complete", *command, json.dumps(transfer | {"kv_role": "kv_both"}), **variables)

    with concurrent.futures.ThreadPoolExecutor() as threads:
        list(threads.map(start_engine, hosts, cores))
    urls = [f"http://{address}:8000" for address in network.address.values()]
    service = ["-m", "rangewell.prompts", f"--pool={POOL}", f"--listen={PROMPTS}"]
    run("prompts", "Serving", sys.executable, *service)
    run("router", "Running", sys.executable, "-u", ROOT / "examples/route_requests.py", *urls)
    return urls


def bytes_sent_to_hosts() -> int:
    """The router's end of each link has its host's name."""
    rows = map(str.split, Path("/proc/thread-self/net/dev").read_text().splitlines())
    return sum(int(row[9]) for row in rows if row[0].startswith("host"))


async def missed_tokens(http: aiohttp.ClientSession, urls: list[str]) -> collections.Counter[str]:
    missed: collections.Counter[str] = collections.Counter()
    for url in urls:
        text = await (await http.get(f"{url}/metrics")).text()
        for reason, count in re.findall(r'rangewell_missed_tokens_total{.*reason="(\w+)".*} (\S+)', text):
            missed[reason] += int(float(count))
    return missed


async def trial(
    flags: argparse.Namespace, urls: list[str], choose: Callable[[int, list[int]], int | None]
) -> dict:
    """`choose` is given a chat's number and the engines' loads. None stands for the router."""
    chats = [random.choices(range(1000, 30000), k=flags.tokens) for _ in range(flags.chats)]
    loads, waits, room = [0] * len(urls), [], asyncio.Semaphore(flags.at_once)

    async def turn(http: aiohttp.ClientSession, number: int, engine: int | None) -> float:
        chats[number] += random.choices(range(1000, 30000), k=32)
        body = {"model": "chat", "prompt": chats[number], "max_tokens": 2, "temperature": 0, "stream": True}
        began = time.monotonic()
        async with http.post(
            f"{PROXY if engine is None else urls[engine]}/v1/completions", json=body
        ) as answer:
            await answer.content.readline()
            wait = time.monotonic() - began
            await answer.read()
        return wait

    async def later_turn(http: aiohttp.ClientSession, number: int) -> None:
        async with room:
            engine = choose(number, loads)
            loads[engine or 0] += 1
            waits.append(await turn(http, number, engine))
            loads[engine or 0] -= 1

    async with aiohttp.ClientSession(raise_for_status=True) as http:
        for first in range(0, len(chats), len(urls)):  # An engine with so few pages drops saves in a crowd.
            wave = range(first, min(first + len(urls), len(chats)))
            await asyncio.gather(*(turn(http, number, number % len(urls)) for number in wave))
            await asyncio.sleep(1.5)  # For their saves.
        before = await missed_tokens(http, urls)
        sent, began = bytes_sent_to_hosts(), time.monotonic()
        for _ in range(flags.turns):
            order = random.sample(range(len(chats)), len(chats))
            await asyncio.gather(*(later_turn(http, number) for number in order))
        seconds, missed = time.monotonic() - began, await missed_tokens(http, urls) - before
    return {
        "median_ms": round(1000 * statistics.median(waits)),
        "p90_ms": round(1000 * statistics.quantiles(waits, n=10)[-1]),
        "requests_per_second": round(len(waits) / seconds, 2),
        "link_mb_per_request": round((bytes_sent_to_hosts() - sent) / len(waits) / 1e6, 1),
        "missed_tokens": missed,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", help="a folder, or a name in the local cache of the hub")
    parser.add_argument("--own-cache", default="150M", help="each engine's own prefix cache")
    defaults = {"hosts": 4, "mbit": 1000, "chats": 16, "tokens": 1024, "turns": 3, "at-once": 2, "rounds": 3}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    flags = parser.parse_args()
    policies: dict[str, Callable[[int, list[int]], int | None]] = {
        "by load": lambda _, loads: min(range(len(loads)), key=lambda at: (loads[at], random.random())),
        "by the pool": lambda *_: None,
        "by the chat's id": lambda number, loads: number % len(loads),
    }
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as servers:
        urls = start(servers, Path(folder), flags)
        for _ in range(flags.rounds):
            for name, choose in policies.items():
                print(json.dumps({"routed": name} | asyncio.run(trial(flags, urls, choose))), flush=True)


if __name__ == "__main__":
    main()
