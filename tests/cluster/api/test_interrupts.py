"""However a call is cut short, the library leaves the caller's memory alone once the call has raised."""

import asyncio
import contextlib
import gc
import itertools
import sys
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np
import pytest

import rangewell
from local_pool import PATIENCE
from rangewell import kv

SIZE = 1 << 20
ALL = [(0, SIZE)]
GIVEN, REUSED = 1, 2
PACKAGE = str(Path(rangewell.__file__).parent)


def fail(*_: object) -> None:
    raise ZeroDivisionError


def interrupt(*_: object) -> None:
    raise KeyboardInterrupt


def many(memory: np.ndarray) -> list[np.ndarray]:
    """So many buffers that an event loop leaves them to another thread."""
    return list(memory.reshape(2048, -1))


def on(device, memory: np.ndarray) -> rangewell.Buffers:
    pages = device.pages(device.memory(memory.reshape(1, 1, -1)), [0])
    return pages.buffers(kv.Layout("flat", "uint8", 1, SIZE, 1), 0, 1)


# Each gives a method's name and its arguments. Reads are of "k", and puts are of `key`.
CALLS = {
    "read": lambda memory, key, device: ("read", {"key": "k", "ranges": ALL, "into": memory}),
    "whole read": lambda memory, key, device: ("read", {"key": "k", "into": memory}),
    "large read": lambda memory, key, device: ("read_many", {"objects": [("k", ALL, many(memory), None)]}),
    "device read": lambda memory, key, device: (
        "read",
        {"key": "k", "ranges": ALL, "into": on(device, memory)},
    ),
    "put": lambda memory, key, device: ("put", {"key": key, "data": memory}),
    "put_many": lambda memory, key, device: ("put_many", {"items": [(key, memory)]}),
    "device put": lambda memory, key, device: ("put", {"key": key, "data": on(device, memory)}),
}


@pytest.fixture
def check(pool, device) -> Callable[..., None]:
    """Has `run` make a call, and reuse the memory as soon as that has raised. Nothing may come of it."""
    pool.put("k", bytes([GIVEN]) * SIZE, PATIENCE)
    keys = map(str, itertools.count())

    def check(call: str, run: Callable[..., None], **options: object) -> None:
        memory, key = np.full(SIZE, GIVEN, np.uint8), next(keys)
        method, arguments = CALLS[call](memory, key, device)

        def reuse() -> None:
            memory[-4096:] = REUSED

        run(method, arguments | options | {"timeout": PATIENCE}, reuse)
        gc.collect()  # Dropping a call waits for its end.
        if "read" in call:
            assert (memory[-4096:] == REUSED).all()
        else:
            with contextlib.suppress(rangewell.Miss):
                assert set(pool.read(key, [(SIZE - 4096, 4096)], timeout=PATIENCE)) == {GIVEN}
                pool.remove(key, PATIENCE)

    gc.freeze()  # Which keeps those collections short.
    with np.printoptions(threshold=0, edgeitems=1):  # asyncio logs interrupted tasks, with their arrays.
        yield check
    gc.unfreeze()


@contextlib.contextmanager
def ctrl_c_at(step: int) -> Iterator[list[int]]:
    """Interrupts the package before it runs that many bytecodes. Gives a list that holds how many it ran."""
    ran = [0]

    def trace(frame, event: str, _: object):
        if not frame.f_code.co_filename.startswith(PACKAGE) or frame.f_code.co_name == "give_way":
            return None
        frame.f_trace_opcodes = True
        ran[0] += event == "opcode"
        if ran[0] == step and event == "opcode":
            raise KeyboardInterrupt
        return trace

    sys._getframe().f_trace_opcodes = True  # Python 3.12 gives no such events unless some frame asks first.
    sys.settrace(trace)
    try:
        yield ran
    finally:
        sys.settrace(None)


def call_blocking(pool: rangewell.Pool, method: str, arguments: dict, reuse: Callable[[], None]) -> None:
    try:
        getattr(pool, method)(**arguments)
    except (KeyboardInterrupt, ZeroDivisionError):
        reuse()
    else:
        reuse()


def call_async(pool: rangewell.Pool, method: str, arguments: dict, reuse: Callable[[], None]) -> None:
    async def main() -> None:
        try:
            await getattr(rangewell.AsyncPool(pool), method)(**arguments)
        finally:
            reuse()

    with contextlib.suppress(KeyboardInterrupt, ZeroDivisionError):
        asyncio.run(main())


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
@pytest.mark.parametrize("style", [call_blocking, call_async])
@pytest.mark.parametrize(("call", "failing"), [*((call, False) for call in CALLS), ("device read", True)])
def test_ctrl_c_at_every_bytecode(pool, check, style, call, failing):
    """If `failing`, Ctrl-C also comes while an exception from on_progress is being handled."""
    steps, options = [], {"on_progress": fail} if failing else {}

    def run(*arguments) -> None:
        with ctrl_c_at(len(steps) + 1) as ran:
            style(pool, *arguments)
        steps.extend(ran)

    while not steps or steps[-1] >= len(steps):
        check(call, run, **options)
    assert len(steps) > 50


@pytest.mark.parametrize("style", [call_blocking, call_async])
def test_ctrl_c_inside_on_progress(pool, check, style):
    for _ in range(20):
        check("device read", lambda *arguments: style(pool, *arguments), on_progress=interrupt)


@pytest.mark.parametrize("call", CALLS)
@pytest.mark.parametrize("ending", [asyncio.CancelledError, KeyboardInterrupt, GeneratorExit])
def test_a_coroutine_is_ended_while_it_waits(pool, check, call, ending):
    async def main(method: str, arguments: dict, reuse: Callable[[], None]) -> None:
        coroutine = getattr(rangewell.AsyncPool(pool), method)(**arguments)
        try:
            if ending is asyncio.CancelledError:
                task = asyncio.create_task(coroutine)
                await asyncio.sleep(0)
                task.cancel()
                await task
            else:
                coroutine.send(None)
                coroutine.throw(ending())
        except ending:
            reuse()

    for _ in range(10):
        check(call, lambda *arguments: asyncio.run(main(*arguments)))
