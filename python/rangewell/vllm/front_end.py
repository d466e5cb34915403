"""Has vLLM's front end obey a request's wishes on every route, or refuse the request.

Only the front end can answer with an error. And several of its routes, such as beam search and scoring, make
requests of their own for the engine, without the caller's `kv_transfer_params`. So the wishes are noted as a
call arrives, and added to whatever that call then gives the engine.
"""

import contextvars
import copy
import functools
from typing import Any

from rangewell.vllm import wishes

_asked: contextvars.ContextVar[dict[str, Any]] = contextvars.ContextVar("rangewell_wishes")


@functools.cache
def install() -> None:
    from vllm.v1.engine.async_llm import AsyncLLM
    from vllm.v1.engine.input_processor import InputProcessor

    validate, begin = InputProcessor._validate_params, AsyncLLM.__init__

    def check_and_validate(processor: Any, params: Any, *arguments: Any, **options: Any) -> Any:
        _checked(_transfer_params_of(params), _connectors_of(processor.vllm_config))
        return validate(processor, params, *arguments, **options)

    @functools.wraps(begin)
    def follow_and_begin(engine: Any, vllm_config: Any, *arguments: Any, **options: Any) -> None:
        if connectors := _connectors_of(vllm_config):
            _follow_calls(connectors)
        begin(engine, vllm_config, *arguments, **options)

    InputProcessor._validate_params, AsyncLLM.__init__ = check_and_validate, follow_and_begin


@functools.cache
def _follow_calls(connectors: frozenset[str]) -> None:
    import fastapi
    from vllm.entrypoints.launchers import app
    from vllm.entrypoints.pooling.base.serving import PoolingBaseServing
    from vllm.entrypoints.serve.engine.serving import BaseServing
    from vllm.v1.engine.async_llm import AsyncLLM

    async def note_body(call: fastapi.requests.HTTPConnection) -> None:
        _asked.set(
            _checked(
                await _transfer_params_in(call) if isinstance(call, fastapi.Request) else None, connectors
            )
        )

    def noting(check_model: Any) -> Any:
        """For calls that come without HTTP, as from `vllm run-batch`."""

        async def note_and_check(serving: Any, request: Any) -> Any:
            if asked := _checked(getattr(request, "kv_transfer_params", None), connectors):
                _asked.set(asked)
            return await check_model(serving, request)

        return note_and_check

    add = AsyncLLM.add_request

    async def add_with_wishes(
        engine: Any, request_id: str, prompt: Any, params: Any, *arguments: Any, **options: Any
    ) -> Any:
        return await add(engine, request_id, prompt, _with(_asked.get({}), params), *arguments, **options)

    app.FastAPI = functools.partial(app.FastAPI, dependencies=[fastapi.Depends(note_body)])
    for serving in BaseServing, PoolingBaseServing:
        serving._check_model = noting(serving._check_model)
    AsyncLLM.add_request = add_with_wishes


async def _transfer_params_in(call: Any) -> Any:
    if call.headers.get("content-type", "").startswith("multipart/"):
        if "kv_transfer_params" in await call.form():
            raise _refusal("a form cannot carry kv_transfer_params: leave them out")
        return None
    try:
        return (await call.json()).get("kv_transfer_params")
    except (ValueError, AttributeError, RuntimeError):  # It is no JSON object. The route says so.
        return None


def _connectors_of(config: Any) -> frozenset[str]:
    """Those that save to the pool, even from under a MultiConnector."""
    given = repr(config.kv_transfer_config)
    return frozenset(name for name in ("RangewellConnector", "LMCacheMPConnector") if name in given)


def _checked(transfer_params: Any, connectors: frozenset[str]) -> dict[str, Any]:
    """The entries that are wishes."""
    try:
        asked = wishes.Wishes.parse(transfer_params)
        limit = wishes.limit_in(transfer_params) if connectors else None
    except ValueError as mistake:
        raise _refusal(str(mistake)) from None
    if "LMCacheMPConnector" in connectors and (asked.ttl or (asked.retain and len(connectors) == 1)):
        raise _refusal(
            'what LMCache stores can neither expire nor be retained: leave out "rangewell" in '
            'kv_transfer_params. To have nothing stored, send "max_offload_tokens": 0 there'
        )
    given = {} if limit is None else {"max_offload_tokens": limit}
    return given if asked == wishes.Wishes() else given | {"rangewell": transfer_params["rangewell"]}


def _with(asked: dict[str, Any], params: Any) -> Any:
    if not asked:
        return params
    if not hasattr(params, "extra_args"):
        raise _refusal(f"a pooling request cannot carry {' or '.join(asked)} in kv_transfer_params")
    params, own = copy.copy(params), _transfer_params_of(params) or {}
    params.extra_args = (params.extra_args or {}) | {"kv_transfer_params": own | asked}
    return params


def _transfer_params_of(params: Any) -> Any:
    return (getattr(params, "extra_args", None) or {}).get("kv_transfer_params")


def _refusal(why: str) -> Exception:
    from vllm.exceptions import VLLMValidationError

    refusal: Exception = VLLMValidationError(why, parameter="kv_transfer_params")
    return refusal
