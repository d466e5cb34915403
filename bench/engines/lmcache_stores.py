"""Runs LMCache's own benchmark on Redis, Mooncake and Rangewell in turn, and prints a JSON line for each run.

    make bench-lmcache

Each run gets a new server with one replica, stores batches of 32 chunks, looks them up, and loads them.
A server is measured both new, when the kernel must supply each page that it writes, and after it has been
filled once, as it is for the rest of its life. Redis and Rangewell then evict as they store. Mooncake is
emptied first, since its puts fail while its eviction lags.
"""

import argparse
import contextlib
import itertools
import json
import multiprocessing
import os
import statistics
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path

# These take seconds to import, so each run is a fork of this process.
import lmcache.cli.main
import redis
import torch
from lmcache.cli.commands.bench.l2_adapter_bench.data import (
    make_memory_objects,
    make_object_keys,
    wait_eventfd,
)
from lmcache.v1.distributed.l2_adapters import create_l2_adapter
from lmcache.v1.distributed.l2_adapters.config import parse_args_to_l2_adapters_config
from servers import MOONCAKE, free_port, mooncake_packages, run_mooncake, run_rangewell, running

KEYS = 32
RUN_LIMIT = 30  # Seconds. A run takes about two.
MEMORY = 1 << 30


def plugin(module: str, name: str, **settings: object) -> dict:
    return {"type": "native_plugin", "module_path": module, "class_name": name, "adapter_params": settings}


def start_redis(servers: contextlib.ExitStack, folder: Path) -> tuple[dict, dict]:
    """Like the others, returns LMCache's adapter for it, and the environment that its client needs."""
    port = free_port()
    command = ["redis-server", "--bind", "127.0.0.1", "--port", port, "--save", "", "--dir", folder]
    servers.enter_context(running(folder / "redis.log", "Ready to accept", *command))
    return {"type": "resp", "host": "127.0.0.1", "port": port}, {}


def start_mooncake(servers: contextlib.ExitStack, folder: Path, segments: int) -> tuple[dict, dict]:
    sys.path.append(str(mooncake_packages()))
    master = run_mooncake(servers, folder, MEMORY, segments)
    return plugin("mooncake_plugin", "MooncakeConnector", master=master), MOONCAKE


def start_rangewell(servers: contextlib.ExitStack, folder: Path, shared_memory: bool) -> tuple[dict, dict]:
    address = run_rangewell(servers, folder, MEMORY)["address"]
    environment = {} if shared_memory else {"RANGEWELL_SHARED_MEMORY": "0"}
    return plugin(
        "rangewell.lmcache", "RangewellConnector", pool=address, model_id="benchmark", unmarked_keys=True
    ), environment


SYSTEMS = {
    "redis": (start_redis,),
    "mooncake": (start_mooncake, 1),
    "mooncake-4": (start_mooncake, 4),  # A segment's process moves its bytes on one thread.
    "rangewell-sockets": (start_rangewell, False),
    "rangewell": (start_rangewell, True),
}


def fill(adapter: dict, kib: int) -> None:
    """Stores as much as the server holds, under keys that the benchmark doesn't use."""
    (config,) = parse_args_to_l2_adapters_config(
        argparse.Namespace(l2_adapter=[json.dumps(adapter)])
    ).adapters
    chunks = make_memory_objects(torch.empty(KEYS * kib << 10, dtype=torch.uint8), KEYS, kib << 10, 0)
    with contextlib.closing(create_l2_adapter(config)) as store:
        for first in range(0, MEMORY // (kib << 10), KEYS):
            name = "filler#rangewell-" + "0" * 32  # Rangewell takes no other keys without a mark.
            store.submit_store_task(make_object_keys(KEYS, model_name=name, key_offset=first), chunks)
            while not store.pop_completed_store_tasks():
                wait_eventfd(store.get_store_event_fd())
    if adapter["type"] == "resp":
        # Only these may be evicted. Redis's LRU is approximate, and LMCache's adapter for it hangs on a miss.
        server = redis.Redis(port=adapter["port"], host=adapter["host"], protocol=2)
        for key in server.scan_iter(count=10000):
            server.expire(key, 3600)
        server.config_set("maxmemory-policy", "volatile-lru")
        server.config_set("maxmemory", server.info()["used_memory"])
    if master := adapter.get("adapter_params", {}).get("master"):
        import mooncake_plugin

        mooncake_plugin.join(master, 0).remove_all(True)


def in_child(work: Callable[[], None], environment: dict, log: Path) -> None:
    process = multiprocessing.get_context("fork").Process(target=as_child, args=(work, environment, log))
    process.start()
    process.join(RUN_LIMIT)
    process.kill()
    if process.exitcode != 0:
        sys.exit(log.read_text()[-3000:])


def as_child(work: Callable[[], None], environment: dict, log: Path) -> None:
    with log.open("w") as output:
        os.dup2(output.fileno(), 1)
        os.dup2(output.fileno(), 2)
    os.environ.update(environment, DO_NOT_TRACK="1")
    torch.set_num_threads(1)  # It clears buffers between rounds, and its idle threads would spin during them.
    work()


def measure(system: str, kib: int, in_flight: int, memory: str) -> dict:
    start, *options = SYSTEMS[system]
    rounds = min(100, MEMORY * 3 // 4 // (in_flight * KEYS * kib << 10))
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as servers:
        folder = Path(name)
        adapter, environment = start(servers, folder, *options)
        arguments = [
            *("--l2-adapter", json.dumps(adapter), f"--num-keys={KEYS}", f"--data-size-kb={kib}"),
            *(
                f"--rounds={rounds}",
                f"--in-flight={in_flight}",
                "--lookup-max-hit-rate=1",
                "--no-skip-verify",
            ),
            *("--format=json", f"--output={folder}/result.json"),
        ]
        if memory == "full":
            in_child(lambda: fill(adapter, kib), environment, folder / "fill.log")
        sys.argv = ["lmcache", "bench", "l2", *arguments]
        in_child(lmcache.cli.main.main, environment, folder / "lmcache.log")
        sections = json.loads((folder / "result.json").read_text())["metrics"]
    result = {"system": system, "kib": kib, "memory": memory, "in_flight": in_flight, "rounds": rounds}
    for name in ("op_0", "op_1", "op_2"):
        section = sections[name]
        operation, seconds = section["operation"].lower(), section["duration_avg_ms"] / 1000
        if section["total_success"] != section["total_keys"]:
            sys.exit(f"{system} lost chunks: {section}")
        result[f"{operation}_ms"], result[f"{operation}_p99_ms"] = (
            section["duration_avg_ms"],
            section["duration_p99_ms"],
        )
        if operation != "lookup":
            result[f"{operation}_gb_s"] = round(in_flight * KEYS * kib * 1024 / seconds / 1e9, 2)
    return result


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=list(SYSTEMS))
    parser.add_argument("--kib", nargs="+", type=int, default=[256, 4096], help="the sizes of a chunk")
    parser.add_argument("--memory", nargs="+", choices=["new", "full"], default=["new", "full"])
    parser.add_argument("--in-flight", type=int, default=1, help="batches at once")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--cores", type=int, default=8, help="for the client and the servers together")
    args = parser.parse_args()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: args.cores])
    for kib, memory in itertools.product(args.kib, args.memory):
        runs = []
        for system in args.systems * args.repeats:
            runs.append(measure(system, kib, args.in_flight, memory) | {"cores": args.cores})
            print(json.dumps(runs[-1]), flush=True)
        for system in args.systems:
            store, load = (
                [run[name] for run in runs if run["system"] == system] for name in ("store_gb_s", "load_gb_s")
            )
            medians = f"store {statistics.median(store):.2f}, load {statistics.median(load):.2f} GB/s"
            print(f"{kib} KiB, {memory}, {system}: {medians}", file=sys.stderr)


if __name__ == "__main__":
    main()
