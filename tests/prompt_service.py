"""`python -m rangewell.prompts`, and the example's router, as processes."""

import contextlib
import json
import os
import subprocess
import sys
import urllib.error
import urllib.request
from collections.abc import Iterator
from typing import Any

from local_pool import DIRECT, PATIENCE, ROOT, eventually, free_address


class Service:
    def __init__(self, url: str) -> None:
        self.url = url

    def call(self, path: str, body: object = None, **headers: str) -> tuple[int, Any]:
        """The status and the answer."""
        data = body if isinstance(body, bytes | None) else json.dumps(body).encode()
        request = urllib.request.Request(
            self.url + path, data, {"Content-Type": "application/json", **headers}
        )
        try:
            with DIRECT.open(request, timeout=2 * PATIENCE) as answer:
                return answer.status, json.load(answer)
        except urllib.error.HTTPError as answer:
            return answer.code, json.load(answer)

    def ask(self, name: str, **body: object) -> Any:
        status, answer = self.call(f"/v1/{name}", body or None)
        assert status == 200, answer
        return answer


@contextlib.contextmanager
def _serving(address: str, *arguments: object, **environment: str) -> Iterator[Service]:
    def is_up() -> bool:
        assert process.poll() is None
        with contextlib.suppress(urllib.error.HTTPError):
            DIRECT.open(f"http://{address}/healthz", timeout=PATIENCE).close()
        return True

    with subprocess.Popen([sys.executable, *map(str, arguments)], env=os.environ | environment) as process:
        try:
            eventually(is_up, despite=(OSError,))
            yield Service(f"http://{address}")
        finally:
            process.terminate()


def prompts(pool: str, *flags: str, **environment: str) -> contextlib.AbstractContextManager[Service]:
    address, flags = free_address(), (f"--timeout={PATIENCE}", *flags)
    return _serving(
        address, "-m", "rangewell.prompts", "--pool", pool, "--listen", address, *flags, **environment
    )


def router(service_url: str, *engines: str) -> contextlib.AbstractContextManager[Service]:
    address = free_address()
    flags = ["--prompts", service_url, "--port", address.split(":")[1], f"--timeout={PATIENCE}"]
    return _serving(address, ROOT / "examples/route_requests.py", *flags, *engines)
