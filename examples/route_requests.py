"""A proxy that sends each request to the vLLM whose host holds most of its prompt, unless that one is busy.

    python -m rangewell.prompts --pool 10.0.0.1:7400 &
    python examples/route_requests.py http://10.0.0.5:8000 http://10.0.0.6:8000

Clients then use http://127.0.0.1:8100/v1/completions and /v1/chat/completions. If an engine's address is not
that of its host's node, write HOST=URL. With a secret, put a token that may read in $RANGEWELL_TOKEN.
"""

import argparse
import asyncio
import dataclasses
import os
import random
import sys
import urllib.parse
from collections.abc import AsyncIterator
from typing import Any

import aiohttp
from aiohttp import web

MOST_AHEAD = 2  # An engine may have so many more requests under way than the idlest, and still be chosen.
DISK_WORTH = 0.5  # Of a token in memory.
FOR_TOKENIZING = ("model", "prompt", "messages", "tools", "chat_template_kwargs", "add_generation_prompt")


@dataclasses.dataclass
class Engine:
    host: str
    url: str
    under_way: int = 0

    @classmethod
    def parse(cls, text: str) -> "Engine":
        host, _, url = text.rpartition("=")
        if not (in_url := urllib.parse.urlsplit(url).hostname):
            raise argparse.ArgumentTypeError(f"{text} is not like http://10.0.0.5:8000")
        return cls(host or in_url, url.rstrip("/"))


class Router:
    def __init__(self, engines: list[Engine], prompts: str, timeout: float) -> None:
        self._engines = engines
        self._prompts = prompts
        self._timeout = aiohttp.ClientTimeout(total=timeout)

    async def open(self, _: web.Application) -> AsyncIterator[None]:
        connector, forever = aiohttp.TCPConnector(limit=0), aiohttp.ClientTimeout()
        async with aiohttp.ClientSession(connector=connector, timeout=forever) as self._http:
            yield

    async def forward(self, request: web.Request) -> web.StreamResponse:
        try:
            body = dict(await request.json())
        except (TypeError, ValueError):
            raise web.HTTPBadRequest(text="the body must be a JSON object") from None
        headers = {name: request.headers[name] for name in ["Authorization"] if name in request.headers}
        engine = self._choose(await self._hosts(body, headers))
        engine.under_way += 1
        try:
            async with self._http.post(engine.url + request.path, json=body, headers=headers) as answer:
                shown = {"Content-Type": answer.content_type, "X-Engine": engine.url}
                response = web.StreamResponse(status=answer.status, headers=shown)
                await response.prepare(request)
                async for chunk in answer.content.iter_any():
                    await response.write(chunk)
                return response
        except aiohttp.ClientConnectorError as error:
            raise web.HTTPBadGateway(text=str(error)) from None
        finally:
            engine.under_way -= 1

    def _choose(self, hosts: dict[str, dict[str, int]]) -> Engine:
        def merit(engine: Engine) -> tuple[float, ...]:
            held = hosts.get(engine.host, {"memory": 0, "disk": 0})
            return held["memory"] + DISK_WORTH * held["disk"], -engine.under_way, random.random()

        limit = min(engine.under_way for engine in self._engines) + MOST_AHEAD
        return max((engine for engine in self._engines if engine.under_way <= limit), key=merit)

    async def _hosts(self, body: dict[str, Any], headers: dict[str, str]) -> dict[str, dict[str, int]]:
        """What each holds of the prompt. If nobody can say, the request is served all the same."""
        try:
            tokens = body.get("prompt")
            if not isinstance(tokens, list):
                text = {name: body[name] for name in FOR_TOKENIZING if name in body}
                tokens = (await self._ask(f"{self._choose({}).url}/tokenize", text, headers))["tokens"]
            question = {"model": body.get("model"), "token_ids": tokens, "cache_salt": body.get("cache_salt")}
            ours = {"Authorization": f"Bearer {os.environ.get('RANGEWELL_TOKEN', '')}".strip()}
            return (await self._ask(f"{self._prompts}/v1/match", question, ours))["hosts"]
        except (aiohttp.ClientError, asyncio.TimeoutError) as error:
            print(f"Routing by load alone: {error!r}", file=sys.stderr)
            return {}

    async def _ask(self, url: str, body: dict[str, Any], headers: dict[str, str]) -> Any:
        async with self._http.post(url, json=body, headers=headers, timeout=self._timeout) as answer:
            if not answer.ok:
                raise aiohttp.ClientError(f"{url} answered {await answer.text()}")
            return await answer.json()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("engines", nargs="+", type=Engine.parse, metavar="[HOST=]URL")
    parser.add_argument("--prompts", default="http://127.0.0.1:7600", help="where rangewell.prompts listens")
    parser.add_argument("--port", type=int, default=8100)
    parser.add_argument("--timeout", type=float, default=1.0, help="seconds to wait for it, at most")
    flags = parser.parse_args()
    router, app = (
        Router(flags.engines, flags.prompts, flags.timeout),
        web.Application(client_max_size=16 << 20),
    )
    app.cleanup_ctx.append(router.open)
    app.router.add_post("/v1/completions", router.forward)
    app.router.add_post("/v1/chat/completions", router.forward)
    web.run_app(app, host="127.0.0.1", port=flags.port)


if __name__ == "__main__":
    main()
