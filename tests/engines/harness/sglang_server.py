"""A real SGLang server with Rangewell as its storage back end."""

import concurrent.futures
import contextlib
import json
import os
import re
import sys
from collections.abc import Sequence
from pathlib import Path

import httpx

from engines.harness.server import Server, existing, with_plugins
from local_pool import PATIENCE, eventually, free_address

PAGE = 16
_ADMIN_KEY = "key"
_BACKEND = {
    "backend_name": "rangewell",
    "module_path": "rangewell.sglang",
    "class_name": "RangewellStorage",
    "hicache_storage_pass_prefix_keys": True,
}
OPTIONS = [
    *("--device=cpu", "--dtype=float32", "--skip-tokenizer-init", "--attention-backend=torch_native"),
    *("--max-total-tokens=8192", "--disable-overlap-schedule", f"--page-size={PAGE}"),
]


def environment_for(folder: Path, *plugins: str) -> dict[str, str]:
    """It may write in `folder`."""
    path = with_plugins(folder, "sglang.srt.plugins", "sglang_host", *plugins)
    if release := os.environ.get("TEST_SGLANG"):  # `make test-releases` sets it.
        path.insert(0, Path(sys.prefix, f"sglang-{release}"))
    return {
        "PYTHONPATH": os.pathsep.join(map(str, path)),
        "TORCHDYNAMO_DISABLE": "1",  # Or the first request compiles for half a minute.
        "TRITON_INTERPRET": "1",
        "HOLD_LOADS": str(folder / "hold"),
        "HOLD_SAVES": str(folder / "hold-saves"),
        "HOLD_MATCHES": str(folder / "hold-matches"),
    }


class SglangServer(Server):
    def __init__(
        self, model: Path, folder: Path, settings: dict | None, *options: str, plugins: Sequence[str] = ()
    ) -> None:
        """Without `settings`, the engine has no back end."""
        folder.mkdir()
        address = free_address()
        command = [
            *("-m", "sglang.launch_server", "--model-path", model, "--port", address.split(":")[1]),
            *(*OPTIONS, "--skip-server-warmup"),
            f"--nccl-port={free_address().split(':')[1]}",  # Its own choice is not reserved while it starts.
            *(f"--admin-api-key={_ADMIN_KEY}", "--sleep-on-idle"),
            *("--enable-hierarchical-cache", "--enable-metrics"),
            *("--hicache-storage-prefetch-policy=wait_complete", *options),
        ]
        if settings is not None:
            command += ["--hicache-storage-backend=dynamic"]
            command += ["--hicache-storage-backend-extra-config", json.dumps(_BACKEND | settings)]
        self._hold = folder / "hold"
        self._hold_saves = folder / "hold-saves"
        self._hold_matches = folder / "hold-matches"
        environment = environment_for(folder, *plugins)
        http = httpx.Client(base_url=f"http://{address}", timeout=PATIENCE, trust_env=False)
        http.headers["Authorization"] = f"Bearer {_ADMIN_KEY}"
        super().__init__(command, environment, folder / "log", http, ready="/model_info")

    def submit(self, prompt: list[int], **fields) -> "Generation":
        body = {"input_ids": prompt, "sampling_params": {"temperature": 0, "max_new_tokens": 15}, **fields}
        return Generation(self, len(self.log), self._threads.submit(self.post, "/generate", **body))

    def attach(self, settings: dict) -> httpx.Response:
        body = {
            "hicache_storage_backend": "dynamic",
            "hicache_storage_backend_extra_config_json": json.dumps(_BACKEND | settings),
        }
        return self._http.put("/hicache/storage-backend", json=body)

    def loads_held(self) -> contextlib.AbstractContextManager[None]:
        return existing(self._hold)

    def matches_held(self) -> contextlib.AbstractContextManager[None]:
        return existing(self._hold_matches)

    def saves_held(self) -> contextlib.AbstractContextManager[None]:
        return existing(self._hold_saves)

    def wait_for_a_turn(self) -> None:
        """The scheduler counts a request as running until the turn after its answer."""
        self._http.get("/server_info").raise_for_status()

    def empty_own_cache(self) -> None:
        """SGLang refuses while a load or save is under way, and ends itself if a page has leaked."""
        eventually(lambda: self._http.post("/flush_cache").is_success)


class Generation:
    """SGLang doesn't tell a back end which request it works for, so send a server one at a time."""

    def __init__(self, server: SglangServer, log_start: int, response: concurrent.futures.Future) -> None:
        self._server = server
        self._log_start = log_start
        self._response = response

    @property
    def tokens(self) -> list[int]:
        return self._response.result().json().get("output_ids", [])

    @property
    def loaded(self) -> int:
        """SGLang's own count of the tokens that came from storage."""
        return (self._response.result().json()["meta_info"]["cached_tokens_details"] or {}).get("storage", 0)

    def logged(self, pattern: str) -> list[str]:
        return re.findall(f"Rangewell {pattern}", self._server.log[self._log_start :])

    def wait_for(self, pattern: str) -> list[str]:
        return eventually(lambda: self.logged(pattern))

    def wait_until_saved(self, tokens: int) -> None:
        eventually(lambda: sum(map(int, self.logged(r"saved (\d+)"))) == tokens)
