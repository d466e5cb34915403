"""The self-check of a connector, for any engine: does a hit in the pool answer as the engine itself does?

A hit is compared with one in the engine's own cache, which has the same bytes if all is well. Computing the
prompt again would not do, since that rounds differently, and in fp8 often gives other tokens.
"""

import argparse
import contextlib
import dataclasses
import os
import random
import secrets
import traceback
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import partial
from typing import Any, NamedTuple, Protocol

import rangewell
from rangewell._pool import default_address
from rangewell.kv.prompt import key_prefix
from rangewell.kv.releases import OPT_IN, release_of
from rangewell.kv.settings import Settings

LOGPROBS = 5  # An engine gives this many for each token.
CROWD = 8  # It must be able to run so many requests at once, or none is preempted.

_SAME = 1e-3  # Two log-probabilities from the same state differ by less.
_ANSWER_TOKENS = 4
_ERASE_TIMEOUT = 120.0
_VOCABULARY = range(100, 1000)  # Any model has these, and few are special.
_EXIT_CODES = """
It starts an engine, and so needs the memory that one does. It exits with 0 if the check passed, 1 if it
failed or the engine did, 2 for bad arguments and 3 if the pool can't be used."""


class Failed(Exception):
    pass


@dataclasses.dataclass(frozen=True)
class Answer:
    tokens: list[int]
    logprobs: Sequence[Mapping[int, float]]
    cached_tokens: int


class _Salts(NamedTuple):
    """No other request can hit what a broken connector saves under them."""

    tested: str
    whole: str  # For prompts that are computed at once,
    in_two: str  # and on top of their beginnings.


class Engine(Protocol):
    block_tokens: int

    def answer(self, prompts: Sequence[list[int]], salt: str, tokens: int) -> list[Answer]:
        """Runs them all at once, greedily, for exactly so many tokens."""

    def preempting(self, prompts: Sequence[list[int]], salt: str, tokens: int) -> tuple[list[Answer], int]:
        """The same, but some lose their pages on the way. Also says how often that happened."""

    def forget(self) -> None:
        """Waits for the saves, and empties the engine's own cache."""


Start = Callable[[list[str], Callable[[Mapping[str, Any]], dict[str, Any]]], Iterator[Engine]]
"""Takes the engine's command line, and what completes the connector's settings in it. Yields once."""


def main(name: str, description: str, version: str, start: Start) -> int:
    """Returns the exit code."""
    parser = argparse.ArgumentParser(
        f"python -m rangewell.{name.lower()}.check",
        description=description + _EXIT_CODES,
        formatter_class=argparse.RawDescriptionHelpFormatter,
        allow_abbrev=False,
    )
    parser.add_argument("model", help="it comes first, and the engine's own options follow")
    parser.add_argument("--pool", help="by default the connector's setting, $RANGEWELL_POOL, or a local pool")
    parser.add_argument("--namespace", help="by default the connector's setting")
    ours, theirs = parser.parse_known_args()
    os.environ[OPT_IN] = "1"
    salts = _Salts(*(f"rangewell-check-{secrets.token_hex(16)}" for _ in _Salts._fields))
    try:
        with contextlib.ExitStack() as stack:
            complete = partial(_settings, ours, stack, salts)
            engine = stack.enter_context(contextlib.contextmanager(start)([ours.model, *theirs], complete))
            for step in _steps(engine, salts):
                print(f"Rangewell's check: {step}", flush=True)
    except rangewell.Error as error:
        print(f"NOT CHECKED: the pool can't be used: {error}")
        return 3
    except Exception as error:
        if not isinstance(error, Failed):
            traceback.print_exc()
        print(f"FAILED: {error!s}. Do not let {name} {version} use the pool with this model and settings")
        return 1
    print(f"PASSED: {name} {version} may use the pool with this model and these settings.")
    print(f"If Rangewell calls that release untested, set {OPT_IN}={release_of(version)}")
    return 0


def _settings(
    flags: argparse.Namespace, stack: contextlib.ExitStack, salts: _Salts, given: Mapping[str, Any]
) -> dict[str, Any]:
    """The user's own, with time enough that a slow pool does not pass for a broken connector.

    Once that pool is known, `stack` is given the erasing of the salts there.
    """
    pool = flags.pool or given.get("pool") or default_address()
    namespace = flags.namespace or given.get("namespace", Settings.namespace)
    with rangewell.connect(pool, namespace) as connection:
        connection.put(f"kv/check/{secrets.token_hex(8)}", b"It may write here.", ttl=1)
    stack.callback(_erase, pool, namespace, salts)
    timeouts = {"match_timeout": 10, "load_timeout": 30, "save_timeout": 60}
    return {**given, "pool": pool, "namespace": namespace, **timeouts}


def _erase(pool: str, namespace: str, salts: _Salts) -> None:
    prefixes = [key_prefix(salt) for salt in salts]
    try:
        with rangewell.connect(pool, namespace) as connection:
            for prefix in prefixes:
                connection.clear(prefix=prefix, timeout=_ERASE_TIMEOUT)
    except rangewell.Error as error:  # That changes no verdict.
        print(f"Rangewell's check could not remove its objects ({error}). Clear {', '.join(prefixes)}")


def longest_prompt(block_tokens: int) -> int:
    """With its answer."""
    return _prompt_tokens(block_tokens) + max(block_tokens, 32) + 16


def _prompt_tokens(block: int) -> int:
    return block * max(3, 384 // block)


def _steps(engine: Engine, salts: _Salts) -> Iterator[str]:
    block, whole = engine.block_tokens, _prompt_tokens(engine.block_tokens)
    salt, prompt = salts.tested, _random(whole + 5)
    _, own = (_ask(engine, prompt, salt) for _ in range(2))
    if not own.cached_tokens:
        raise Failed("the engine's own prefix cache gave no hit to compare with")
    _compare(_from_pool(engine, prompt, salt, own.cached_tokens), own, _SAME, "a hit")
    yield f"a hit of {own.cached_tokens} tokens equals one in the engine's own cache"

    longer = prompt + _random(block)
    _, own = (_ask(engine, longer, salt) for _ in range(2))
    _compare(_from_pool(engine, longer, salt, own.cached_tokens), own, _SAME, "a hit of two saves")
    hit = _from_pool(engine, longer, salt, own.cached_tokens, held=prompt)
    _compare(hit, own, _SAME, "a hit on top of the engine's own cache")
    yield "so does a hit of two saves, and one on top of the engine's own cache"

    yield _preemptions(engine, salts)


def _preemptions(engine: Engine, salts: _Salts) -> str:
    """A request that is preempted computes its state twice, so these can't be compared as closely."""
    block, salt = engine.block_tokens, salts.tested
    prompts = [_random(_prompt_tokens(block) - 3) for _ in range(CROWD)]  # They need a page more at once.
    answers, preemptions = engine.preempting(prompts, salt, min(block, 32))
    if not preemptions:
        raise Failed("it could not make the engine preempt a request")
    turns = [prompt + answer.tokens + _random(3) for prompt, answer in zip(prompts, answers, strict=True)]
    engine.forget()
    hits = [_ask(engine, turn, salt) for turn in turns]
    computed = [_ask(engine, turn, salts.whole) for turn in turns]
    # Rounding alone parts a prompt that is computed at once from one whose beginning came from another run.
    rounding = 0.0
    for prompt, turn, expected in zip(prompts, turns, computed, strict=True):
        _ask(engine, prompt, salts.in_two)
        rounding = max(rounding, _distance(_ask(engine, turn, salts.in_two), expected, 1))
    if not any(hit.cached_tokens for hit in hits):
        raise Failed("nothing was saved of the requests that ran beside preemptions")
    for hit, expected in zip(hits, computed, strict=True):
        _compare(hit, expected, 10 * _SAME + 4 * rounding, "a hit after preemptions", tokens=1)
    return f"what was saved beside {preemptions} preemptions is right"


def _from_pool(engine: Engine, prompt: list[int], salt: str, tokens: int, held: Sequence[int] = ()) -> Answer:
    """`held` is a prompt that the engine's own cache is to have by then."""
    engine.forget()
    # A load that missed some bytes could otherwise find the right ones still lying in its pages.
    engine.answer([_random(len(prompt)) for _ in range(CROWD)], salt, 1)
    engine.forget()
    if held:
        _ask(engine, list(held), salt)
    answer = _ask(engine, prompt, salt)
    if answer.cached_tokens < tokens:
        raise Failed(f"the pool gave {answer.cached_tokens} tokens, and the engine's own cache {tokens}")
    return answer


def _compare(hit: Answer, right: Answer, allowed: float, what: str, tokens: int = _ANSWER_TOKENS) -> None:
    distance = _distance(hit, right, tokens)
    if not distance <= allowed:  # So that a NaN fails.
        raise Failed(f"{what} gave wrong state: log-probabilities are {distance:.3g} off, not {allowed:.3g}")


def _distance(one: Answer, other: Answer, tokens: int) -> float:
    """A token that only one of them lists is at most as likely as the last that the other does."""
    gaps = [0.0]
    for ours, theirs in zip(one.logprobs[:tokens], other.logprobs[:tokens], strict=True):
        for a, b in ((ours, theirs), (theirs, ours)):
            gaps += [abs(value - b.get(token, min(*b.values(), value))) for token, value in a.items()]
    return max(gaps, key=lambda gap: gap if gap == gap else float("inf"))


def _ask(engine: Engine, prompt: list[int], salt: str) -> Answer:
    return engine.answer([prompt], salt, _ANSWER_TOKENS)[0]


def _random(tokens: int) -> list[int]:
    return random.choices(_VOCABULARY, k=tokens)
