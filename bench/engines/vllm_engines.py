"""Starts one vLLM server for each store, and drives them with `vllm bench serve`."""

import concurrent.futures
import contextlib
import dataclasses
import io
import json
import os
import re
import sys
from pathlib import Path

import httpx
from servers import MOONCAKE, free_port, run_mooncake, run_rangewell, running
from vllm.benchmarks import serve
from vllm.utils.argparse_utils import FlexibleArgumentParser

STORE_GIB = 3
START_SECONDS = 600


@dataclasses.dataclass
class Engine:
    model: str
    url: str
    folder: Path

    def bench(self, prompts: list[str], new_tokens: int, at_once: int = 1) -> dict:
        """What `vllm bench serve` reports. It runs in this process, since it takes seconds to import."""
        dataset = self.folder / "prompts.jsonl"
        dataset.write_text("".join(json.dumps({"prompt": prompt}) + "\n" for prompt in prompts))
        options = f"""--base-url={self.url} --dataset-name=custom --skip-chat-template --disable-shuffle
            --num-prompts={len(prompts)} --custom-output-len={new_tokens} --max-concurrency={at_once}
            --temperature=0 --ignore-eos --ready-check-timeout-sec=0 --save-detailed --disable-tqdm"""
        serve.add_cli_args(parser := FlexibleArgumentParser())
        arguments = parser.parse_args(
            [*options.split(), f"--model={self.model}", f"--dataset-path={dataset}"]
        )
        with contextlib.redirect_stdout(io.StringIO()):
            result = serve.main(arguments)
        if result["completed"] != len(prompts):
            sys.exit(f"Requests to {self.url} failed: {result['errors']}")
        return result

    def empty_own_cache(self) -> None:
        """vLLM refuses until its saves have ended. It then knows no more than another engine would."""
        while not httpx.post(f"{self.url}/reset_prefix_cache", timeout=60, trust_env=False).json()["success"]:
            pass

    def tokens_loaded(self) -> int:
        text = httpx.get(f"{self.url}/metrics", timeout=60, trust_env=False).text
        return int(
            sum(map(float, re.findall(r"^vllm:external_prefix_cache_hits_total\S* (\S+)", text, re.M)))
        )


def start(
    servers: contextlib.ExitStack, folder: Path, model: str, *, bf16: bool = False
) -> tuple[dict[str, Engine], list[int]]:
    """Returns the engines by their stores' names, and the ids of the processes of Rangewell's pool."""
    pool = run_rangewell(servers, folder, (4 if bf16 else 1) * STORE_GIB << 30)

    def rangewell(**settings: object) -> dict:
        settings["pool"] = pool["address"]
        return {"kv_connector": "RangewellConnector", "kv_connector_extra_config": settings}

    connectors: dict[str, dict | None] = {"none": None}
    if bf16:
        for name in ("plain", "coded", "plain_tcp", "coded_tcp"):
            connectors[name] = rangewell(namespace=name, code_bf16=name.startswith("coded"))
    else:
        connectors["rangewell"] = rangewell()
        connectors["mooncake"] = _start_mooncake(servers, folder)
        connectors["lmcache"] = _start_lmcache(servers, folder)
    with concurrent.futures.ThreadPoolExecutor() as threads:
        engines = threads.map(
            lambda name: _start_vllm(servers, folder, model, name, connectors[name], bf16=bf16), connectors
        )
    return dict(zip(connectors, engines, strict=True)), [process["pid"] for process in pool["processes"]]


def _start_mooncake(servers: contextlib.ExitStack, folder: Path) -> dict:
    settings = {"metadata_server": "P2PHANDSHAKE", "protocol": "tcp", "mode": "standalone-store"}
    settings |= {"global_segment_size": 0, "local_buffer_size": 256 << 20}
    settings |= {"master_server_address": run_mooncake(servers, folder, STORE_GIB << 30)}
    (folder / "mooncake.json").write_text(json.dumps(settings))
    return {"kv_connector": "MooncakeStoreConnector", "kv_connector_module_path": "mooncake_on_cpu"}


def _start_lmcache(servers: contextlib.ExitStack, folder: Path) -> dict:
    port = free_port()
    options = f"""-m lmcache.cli.main server --host=127.0.0.1 --port={port} --http-host=127.0.0.1
        --http-port={free_port()} --supported-transfer-mode=auto --l1-size-gb={STORE_GIB} --no-l1-use-lazy
        --eviction-policy=LRU"""
    command = [sys.executable, *options.split()]
    servers.enter_context(
        running(folder / "lmcache-server.log", "startup complete", *command, patience=START_SECONDS)
    )
    address = {"lmcache.mp.host": "tcp://127.0.0.1", "lmcache.mp.port": port}
    return {"kv_connector": "LMCacheMPConnector", "kv_connector_extra_config": address}


def _start_vllm(
    servers: contextlib.ExitStack, folder: Path, model: str, name: str, connector: dict | None, *, bf16: bool
) -> Engine:
    port, cores = free_port(), sorted(os.sched_getaffinity(0))
    dtype = "bfloat16" if bf16 else "float32"  # In float32, how tokens were batched does not change answers.
    options = f"""-m vllm.entrypoints.openai.api_server --host=127.0.0.1 --port={port} --enforce-eager
        --dtype={dtype} --max-model-len=4096 --kv-cache-memory-bytes=1G --gpu-memory-utilization=0.01"""
    command = [sys.executable, *options.split(), f"--model={model}"]
    if connector:
        command += ["--kv-transfer-config", json.dumps({"kv_role": "kv_both", **connector})]
    environment = MOONCAKE | {
        # All engines compute on the same half of the cores, one at a time.
        "VLLM_CPU_OMP_THREADS_BIND": ",".join(map(str, cores[: min(len(cores) // 2 or 1, 8)])),
        "VLLM_PLUGINS": "" if name in ("none", "mooncake", "lmcache") else "rangewell",
        "RANGEWELL_SHARED_MEMORY": "0" if name.endswith("_tcp") else "1",
        "VLLM_SERVER_DEV_MODE": "1",
        "VLLM_HOST_IP": "127.0.0.1",
        "MOONCAKE_CONFIG_PATH": str(folder / "mooncake.json"),
        "PYTHONPATH": str(Path(__file__).parent),
    }
    log = folder / f"{name}.log"
    servers.enter_context(running(log, "startup complete", *command, patience=START_SECONDS, **environment))
    return Engine(model, f"http://127.0.0.1:{port}", folder)
