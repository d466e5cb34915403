"""A real LMCache server with Rangewell behind it."""

import json
from pathlib import Path

import httpx

from engines.harness.pool_site import SETTINGS
from engines.harness.server import Server
from local_pool import PATIENCE, free_address


def adapter_for(address: str, **settings: object) -> dict:
    names = {"type": "native_plugin", "module_path": "rangewell.lmcache", "class_name": "RangewellConnector"}
    return {**names, "adapter_params": {"pool": address, **SETTINGS, **settings}}


class LmcacheServer(Server):
    def __init__(self, address: str, log: Path) -> None:
        """`address` is the pool's."""
        port, http = free_address().split(":")[1], free_address()
        self.url = f"tcp://127.0.0.1:{port}"
        command = [
            *("-m", "lmcache.cli.main", "server", "--host=127.0.0.1", "--port", port),
            *("--http-host=127.0.0.1", "--http-port", http.split(":")[1], "--supported-transfer-mode=auto"),
            *("--l1-size-gb=0.25", "--no-l1-use-lazy", "--eviction-policy=LRU"),
            *("--l2-adapter", json.dumps(adapter_for(address))),
        ]
        client = httpx.Client(base_url=f"http://{http}", timeout=PATIENCE, trust_env=False)
        super().__init__(command, {"LMCACHE_LOG_LEVEL": "DEBUG"}, log, client, ready="/healthcheck")


def connector_for(*servers: LmcacheServer) -> dict:
    """An engine divides its ranks among these."""
    return {
        "kv_connector": "LMCacheMPConnector",
        "kv_load_failure_policy": "recompute",
        "kv_connector_extra_config": {"lmcache.mp.server_urls": [each.url for each in servers]},
    }
