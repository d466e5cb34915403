"""The service's paths, and the status that each failure gets."""

import asyncio
from collections.abc import Callable, Sequence

from aiohttp import web
from aiohttp.typedefs import Handler

import rangewell
from rangewell import _native
from rangewell.prompts import bodies
from rangewell.prompts.callers import Callers, Unauthorized
from rangewell.prompts.calls import Answer, Calls, UnknownModel

_BODY_TIMEOUT = 10.0
_STATUSES = {  # The first that fits.
    Unauthorized: 401,
    rangewell.Denied: 403,
    UnknownModel: 404,
    asyncio.TimeoutError: 408,
    rangewell.Miss: 409,  # It was evicted after the match.
    rangewell.Busy: 429,
    rangewell.Error: 503,
    web.RequestPayloadError: 400,
    ValueError: 400,
}


def application(callers: Callers) -> web.Application:
    def route(
        call: Callable[[Calls, bodies.Body], Answer], required: Sequence[str], optional: Sequence[str] = ()
    ) -> Handler:
        def parse_and_call(calls: Calls, data: bytes) -> Answer:
            return call(calls, bodies.parse(data, required, optional) if required else bodies.Body())

        async def handle(request: web.Request) -> web.Response:
            # First, so that a stranger's body is never read.
            async with callers.admitted(_token_of(request), _user_of(request)) as caller:
                data = await asyncio.wait_for(request.read(), _BODY_TIMEOUT)
                loop = asyncio.get_running_loop()
                answer = await loop.run_in_executor(caller.threads, parse_and_call, caller.calls, data)
            return web.json_response(answer)

        return handle

    async def healthy(_: web.Request) -> web.Response:
        return web.Response(text="ok")

    async def close(_: web.Application) -> None:
        callers.close()

    prompt = ["model", "token_ids"]
    app = web.Application(client_max_size=bodies.MAX_BYTES, middlewares=[_explain_failures])
    app.router.add_get("/healthz", healthy)
    app.router.add_get("/v1/models", route(Calls.models, []))
    app.router.add_post("/v1/match", route(Calls.match, prompt, ["cache_salt"]))
    app.router.add_post("/v1/pin", route(Calls.pin, prompt, ["cache_salt", "seconds"]))
    app.router.add_post("/v1/prefetch", route(Calls.prefetch, prompt, ["cache_salt"]))
    app.router.add_post("/v1/erase", route(Calls.erase, ["cache_salt"]))
    app.on_cleanup.append(close)
    return app


def _token_of(request: web.Request) -> str:
    if "Origin" in request.headers:  # Any web page can have a browser post to loopback.
        raise rangewell.Denied("this service takes no calls from web pages")
    scheme, _, token = request.headers.get("Authorization", "Bearer").partition(" ")
    if scheme.lower() != "bearer" or not token.isascii():
        raise Unauthorized("send one of the pool's tokens, as `Authorization: Bearer TOKEN`")
    return token.strip()


def _user_of(request: web.Request) -> int | None:
    socket = request.get_extra_info("socket")
    return _native.user_at_other_end(socket.fileno()) if socket else None


@web.middleware
async def _explain_failures(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except web.HTTPError as error:
        return web.json_response({"error": error.text}, status=error.status)
    except tuple(_STATUSES) as error:
        status = next(status for kind, status in _STATUSES.items() if isinstance(error, kind))
        headers = {"WWW-Authenticate": "Bearer"} if status == 401 else {}
        return web.json_response(
            {"error": str(error) or "the body came too slowly"}, status=status, headers=headers
        )
