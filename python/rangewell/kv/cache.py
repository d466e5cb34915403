"""Match, load and save, as calls on a pool."""

import collections
import contextlib
import functools
import logging
import operator
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

import rangewell
from rangewell.kv import coding, erasure, padding, reasons
from rangewell.kv.layout import Layout
from rangewell.kv.paged import PagedState
from rangewell.kv.policy import LoadPolicy
from rangewell.kv.progress import LayerProgress
from rangewell.kv.prompt import ID_BYTES, Prompt
from rangewell.kv.sizing import ObjectSize
from rangewell.kv.state import Lent, State, Tensors
from rangewell.kv.throttle import ThrottledLog
from rangewell.kv.tree import Boundaries, LookAhead, Match, Piece, host_of, shared_blocks

_log = logging.getLogger("rangewell.kv")

_MAX_OBJECT_BLOCKS = 256 * 1024 // ID_BYTES - 1  # As many ids as fit in an object's attributes, with a mark.
_MAX_REMEMBERED_BLOCKS = 1 << 20
_MAX_FRUITLESS_PUTS = 3
_MAX_TOUCHED = 4096
_MAX_KEYS_IN_A_STAT = 1 << 16
_MAX_BUFFERS_IN_A_READ = 1 << 16  # Within a call's limits on both objects and buffers.
_MAX_RUNS_IN_A_CALL = 1 << 22  # A call's limit on the stretches of memory in those buffers.
_BASE_LOAD_TIMEOUT = 5.0

_Failed = Callable[[rangewell.Error], object]


class _Read(NamedTuple):
    read: rangewell.ObjectRead
    share: float  # Of the stretches of memory that one call may have.


class _Terms(NamedTuple):
    """What all the puts of one save share."""

    deadline: float
    ttl: float | None
    as_of: float | None


class Refused(rangewell.Error, ValueError):
    """The pool takes no such object, as when it exceeds a quota, or its tenant has been erased."""


class PrefixCache:
    """The attention state that a pool holds for one layout. Thread-safe.

    Trouble in the pool makes `match` and `load` come up short, with a warning in the "rangewell.kv" log, and
    the caller computes the rest. `save` raises rangewell.Error.
    """

    def __init__(
        self,
        pool: rangewell.Pool,
        layout: Layout,
        *,
        max_object_bytes: int = 400 << 20,
        code_bf16: bool = coding.BY_DEFAULT,
    ) -> None:
        """A save is split into objects of at most `max_object_bytes`, or less if the nodes are small.

        With `code_bf16`, bf16 state in host memory is saved in about three quarters of the bytes, with no
        loss. Loads take both forms either way.
        """
        self._codes = code_bf16 and coding.suits(layout)
        self.layout = layout
        self._pool = pool
        self._object_size = ObjectSize(pool, max_object_bytes)
        self._warnings = ThrottledLog(_log)
        self._boundaries = Boundaries(_MAX_REMEMBERED_BLOCKS)

    def match(self, prompt: Prompt, *, start: int = 0, timeout: float = 1.0) -> Match:
        """Finds the prefix that the pool holds, in one round trip if its objects have been seen before.

        It does not wait for a server that has failed, since computing the rest is quicker. With `start`,
        it looks for an object that begins at that token, and a save with this match stores nothing earlier.
        """
        self._check(prompt, self.layout)
        pieces: list[Piece] = []
        first = operator.index(start) // self.layout.block_tokens
        try:
            reason = self._follow(prompt, pieces, time.monotonic() + timeout, first, fail_fast=True)
        except rangewell.Error as error:
            self._warnings.warn("A match in Rangewell stopped early", error)
            reason = reasons.reason_of(error)
        return Match(self.layout, prompt, tuple(pieces), first, reason)

    def locate(self, prompt: Prompt, *, by_node: bool = False, timeout: float = 1.0) -> dict[str, int]:
        """For each host that holds some of the prefix that `match` would find, how many of its tokens.

        It reads metadata alone, and counts as no use, so a router can ask before it chooses a host. A host
        is named by the address of its nodes without the port. With `by_node`, the keys are whole addresses.
        """
        # `by_node` tells apart the nodes of one host, for a gain that was not measured. It is off because any
        # node of its host is near to an engine. Turn it on if several nodes stand for hosts on one address.
        # journal/shedding.md has what routing gains.
        tokens: collections.Counter[str] = collections.Counter()
        for piece in self.match(prompt, timeout=timeout).pieces:
            for place in set(piece.holders if by_node else map(host_of, piece.holders)):
                tokens[place] += (piece.stop - piece.start) * self.layout.block_tokens
        return dict(tokens.most_common())

    def load(
        self,
        match: Match,
        into: State,
        *,
        start: int = 0,
        stop: int | None = None,
        timeout: float | None = None,
        on_layer: Callable[[int], object] | None = None,
        on_failure: _Failed = lambda _: None,
    ) -> int:
        """Loads the matched tokens from `start` to `stop`, which are multiples of the block size.

        Returns the token at which good state ends, between `start` and `stop`. From there to `stop`, the
        contents of `into` are undefined, though a `PagedMemory` is left with no unverified byte. The default
        `timeout` grows with the size of the load.

        `on_layer(i)` is called in order, on this thread, when layer i of all those tokens has landed. If the
        load then comes up short, the remaining layers are never announced. `on_failure` is given the error
        of each read that fails. The last one says why a load came up short.
        """
        self._check(match.prompt, match.layout)
        size = self.layout.block_tokens
        start, stop = operator.index(start), match.tokens if stop is None else operator.index(stop)
        if start % size or stop % size or not match.first_block * size <= start <= stop <= match.tokens:
            raise ValueError(f"tokens {start} to {stop} are not whole blocks of the {match.tokens} matched")
        if timeout is None:
            timeout = LoadPolicy(self.layout.block_bytes // size, _BASE_LOAD_TIMEOUT).timeout(stop - start)
        most_blocks = self._most_blocks_in_a_call(into)
        reads, starts, layer_bytes = [], [], []
        for piece in match.pieces:
            end = min(piece.stop, stop // size)
            for first in range(max(piece.start, start // size), end, most_blocks):
                blocks = min(end - first, most_blocks)
                reads.append(_Read(self._read_of(piece, first, first + blocks, into), blocks / most_blocks))
                starts.append(first * size)
                layer_bytes.append(blocks * self.layout.page_bytes)
        layers = LayerProgress(layer_bytes, on_layer) if on_layer else None
        good = start
        try:
            done = self._read_in_order(reads, time.monotonic() + timeout, layers, on_failure)
            good = stop if done == len(reads) else starts[done]
        finally:
            if good < stop and isinstance(into, PagedState):
                into.scrub(good // size, stop // size)
        if layers is not None and good == stop:
            layers.announce(self.layout.layers)
        if match.pieces and match.pieces[0].stop * size <= start:
            self.touch(match)
        return good

    def touch(self, match: Match) -> None:
        """Counts its objects as used. The next match needs them all, even those that no load reads."""
        with contextlib.suppress(rangewell.Error):
            self._pool.touch([piece.key for piece in match.pieces[:_MAX_TOUCHED]])

    def save(
        self,
        prompt: Prompt,
        state: State,
        *,
        match: Match | None = None,
        timeout: float = 30.0,
        ttl: float | None = None,
        _arrived: float | None = None,  # Only for the connectors: see erasure.py.
        on_copied: Callable[[], object] | None = None,
    ) -> int:
        """Stores the blocks that the pool lacks, and returns how many tokens that was.

        Passing a recent `match` of this prompt, or of its beginning, saves looking those objects up again.
        With a `ttl`, the blocks that it stores expire after so many seconds.

        `on_copied()` is called once, even if the save fails, as soon as `state` may be changed. On a GPU that
        is when the last object has been copied to the host, before it is sent. If another writer then turns
        out to have that object's key, the blocks that it lacks are left for a later save.
        """
        lent = Lent(state, on_copied)
        try:
            terms = _Terms(time.monotonic() + timeout, ttl, erasure.as_of(prompt.key_prefix, _arrived))
            return self._save(prompt, lent, match, terms)
        finally:
            lent.give_back()

    def _save(self, prompt: Prompt, state: Lent, match: Match | None, terms: _Terms) -> int:
        self._check(prompt, self.layout)
        deadline = terms.deadline
        if match is None:
            pieces: list[Piece] = []
            self._follow(prompt, pieces, deadline)
        else:
            self._check(match.prompt, match.layout)
            if match.prompt.ids[: match.blocks] != prompt.ids[: match.blocks]:
                raise ValueError("the match is of another prompt")
            pieces = list(match.pieces)

        stored = fruitless = 0
        chain = [piece.key for piece in pieces]
        start = pieces[-1].stop if pieces else match.first_block if match else 0
        while start < len(prompt.ids) and not state.given_back:
            if blocks := self._put_next(prompt, state, start, terms):
                chain.append(self._key(prompt, start))
                stored += blocks
                start += blocks
                continue
            # Another writer came first, and its object may leave this prompt at any block.
            found = len(pieces)
            self._follow(prompt, pieces, deadline, start)
            if len(pieces) > found:
                chain += [piece.key for piece in pieces[found:]]
                start = pieces[-1].stop
            elif (fruitless := fruitless + 1) == _MAX_FRUITLESS_PUTS:
                key = self._key(prompt, start)
                raise rangewell.Unavailable(f"{key} exists but holds no attention state: remove it")
        state.give_back()
        # Losing an object strands all that follow it, and an engine that has a popular prefix in its own
        # memory never reads it.
        self._pool.touch(chain[:_MAX_TOUCHED])
        return stored * self.layout.block_tokens

    def _most_blocks_in_a_call(self, state: State) -> int:
        if isinstance(state, Tensors):
            return sys.maxsize
        # Pages may be scattered, and in several runs each.
        runs = self.layout.layers * (state.table.page_runs if isinstance(state, PagedState) else 1)
        return max(1, _MAX_RUNS_IN_A_CALL // runs)

    def _check(self, prompt: Prompt, layout: Layout) -> None:
        if layout != self.layout:
            raise ValueError(f"the match is for {layout}, but this cache is for {self.layout}")
        if prompt.block_tokens != layout.block_tokens:
            raise ValueError(
                f"the prompt's blocks have {prompt.block_tokens} tokens, not {layout.block_tokens}"
            )

    def _follow(
        self, prompt: Prompt, pieces: list[Piece], deadline: float, start: int = 0, *, fail_fast: bool = False
    ) -> str:
        """Appends the objects that hold the prompt from block `start` on. Says why they end early, if so."""
        ids = prompt.ids
        answers: dict[int, rangewell.ObjectInfo | rangewell.Error] = {}
        ahead = LookAhead()
        most_keys = _MAX_KEYS_IN_A_STAT
        while start < len(ids):
            if start not in answers:
                guesses = self._boundaries.guess(ids, start)
                guesses += range(guesses[-1] + 1, len(ids))[: ahead.blocks()]
                ask = [at for at in guesses if at not in answers][:most_keys]
                keys = [self._key(prompt, at) for at in ask]
                try:
                    answers.update(zip(ask, self._look_up(keys, deadline, fail_fast), strict=True))
                except ValueError as error:
                    if len(ask) == 1 or isinstance(error, rangewell.Error):
                        raise
                    most_keys = len(ask) // 2  # Their objects have more attributes than one stat returns.
                    continue
            info = answers[start]
            if isinstance(info, rangewell.Error) and _is_failure(info):
                raise info
            if isinstance(info, rangewell.Error) or not (page := self._page_bytes_in(info, ids[start])):
                self._boundaries.forget(ids[start])
                return reasons.reason_of(info) if isinstance(info, rangewell.Error) else reasons.ERROR
            stop = start + shared_blocks(ids, start, info.attributes)
            if self._boundaries.remember(coding.listed_ids(info)):
                ahead.found_unseen(stop - start)
            blocks = len(info.attributes) // ID_BYTES
            pieces.append(
                Piece(
                    self._key(prompt, start),
                    info.version,
                    blocks,
                    start,
                    stop,
                    tuple(info.holders),
                    page_bytes=page,
                )
            )
            start = stop
        return ""

    def _key(self, prompt: Prompt, block: int) -> str:
        return self.layout.key(prompt.ids[block], prompt.key_prefix)

    def _look_up(
        self, keys: list[str], deadline: float, fail_fast: bool
    ) -> list[rangewell.ObjectInfo | rangewell.Error]:
        # Not from the client's cache, which hears nothing of evictions: a save would skip what has gone.
        answers = self._pool.stat_each(keys, fail_fast=fail_fast, timeout=_left(deadline))
        failed = [
            index
            for index, answer in enumerate(answers)
            if _is_failure(answer) and not isinstance(answer, rangewell.Denied)
        ]
        if failed and not erasure.is_erasable(keys[0]):
            # Keys name their content, so any old placement will do while no meta server answers.
            known = self._pool.stat_each(
                [keys[index] for index in failed], accept_expired=True, fail_fast=fail_fast, timeout=0
            )
            for index, answer in zip(failed, known, strict=True):
                if isinstance(answer, rangewell.ObjectInfo):
                    answers[index] = answer
        return answers

    def _page_bytes_in(self, info: rangewell.ObjectInfo, block_id: bytes) -> int | None:
        """None unless the object holds state that begins with this block."""
        return coding.stored_page_bytes(self.layout, info) if info.attributes.startswith(block_id) else None

    def _read_of(self, piece: Piece, first: int, end: int, into: State) -> rangewell.ObjectRead:
        page = piece.page_bytes or self.layout.page_bytes
        offset, length, stride = (
            (first - piece.start) * page,
            (end - first) * page,
            piece.object_blocks * page,
        )
        ranges = [rangewell.strided(offset, length, stride, self.layout.layers)]
        pages = coding.destination(self.layout, page, into.buffers(self.layout, first, end))
        # The version is named because the key may by now hold another continuation.
        return rangewell.ObjectRead(piece.key, ranges, pages, piece.version)

    def _read_in_order(
        self, reads: Sequence[_Read], deadline: float, layers: LayerProgress | None, failed: _Failed
    ) -> int:
        """Returns how many of `reads`, counted from the first, are complete."""
        done = self._try_read(reads, deadline, failed, layers) if reads else 0
        # Reading again would write over layers that the engine has been told it may use.
        if len(reads) == 1 or (layers is not None and layers.announced):
            return done
        # A failed read may not say which object it failed for. Those before that one are still worth having.
        # Halving finds it in a few calls, however many objects there are.
        count = (len(reads) - done + 1) // 2
        while count and done < len(reads) and time.monotonic() < deadline:
            tried = reads[done : done + count]
            complete = self._try_read(tried, deadline, failed)
            done += complete
            if complete < len(tried):
                count = len(tried) // 2
        return done

    def _try_read(
        self, reads: Sequence[_Read], deadline: float, failed: _Failed, layers: LayerProgress | None = None
    ) -> int:
        count = max(1, _MAX_BUFFERS_IN_A_READ // self.layout.layers)  # An object has one for each layer.
        for first, call in _in_calls(reads, count):
            try:
                self._pool.read_many(
                    call,
                    accept_expired=not erasure.is_erasable(str(call[0].key)),
                    fail_fast=True,
                    timeout=_left(deadline),
                    on_progress=functools.partial(layers.landed, first) if layers else None,
                )
            except rangewell.Error as error:
                self._warnings.warn("A load from Rangewell failed", error)
                failed(error)
                return first + error.complete_objects
        return len(reads)

    def _put_next(self, prompt: Prompt, state: Lent, start: int, terms: _Terms) -> int:
        """Stores as many blocks from `start` as suit one object. Returns how many, or 0 if its key exists."""
        deadline, most_blocks = terms.deadline, self._most_blocks_in_a_call(state.borrowed)
        blocks = min(self._object_blocks(deadline), most_blocks, len(prompt.ids) - start)
        try:
            return blocks if self._put(prompt, state, start, start + blocks, terms) else 0
        except ValueError:
            # The pool refuses an object that its nodes can't hold, and they may have been replaced.
            self._object_size.refresh(_left(deadline))
            if self._object_blocks(deadline) >= blocks:
                raise
            return self._put_next(prompt, state, start, terms)

    def _object_blocks(self, deadline: float) -> int:
        fitting = self._object_size.limit(_left(deadline)) // self.layout.block_bytes
        return max(1, min(fitting, _MAX_OBJECT_BLOCKS))

    def _put(self, prompt: Prompt, state: Lent, start: int, stop: int, terms: _Terms) -> bool:
        pages, filling = padding.padded(self.layout, state.to_read(), start, stop)
        listed = b"".join(prompt.ids[start:stop]) + filling
        form = (
            coding.encoded(self.layout, len(listed) // ID_BYTES, pages, _left(terms.deadline))
            if self._codes
            else contextlib.nullcontext((pages, b""))
        )
        try:
            with form as (data, mark):
                stored = self._pool.put(
                    self._key(prompt, start),
                    data,
                    attributes=listed + mark,
                    ttl=terms.ttl,
                    _as_of=terms.as_of,
                    timeout=_left(terms.deadline),
                    on_copied=state.give_back if stop == len(prompt.ids) else None,
                )
        except rangewell.Error:
            raise
        except ValueError as refusal:
            raise Refused(str(refusal)) from None
        if stored:
            self._boundaries.remember(listed)
        return stored


def _in_calls(reads: Sequence[_Read], count: int) -> Iterator[tuple[int, list[rangewell.ObjectRead]]]:
    """Each call has at most `count` of them, and comes with the index of its first."""
    first, share = 0, 0.0
    for index, read in enumerate(reads):
        if index - first == count or share + read.share > 1:
            yield first, [each.read for each in reads[first:index]]
            first, share = index, 0.0
        share += read.share
    yield first, [each.read for each in reads[first:]]


def _is_failure(answer: rangewell.ObjectInfo | rangewell.Error) -> bool:
    return not isinstance(answer, rangewell.ObjectInfo | rangewell.Miss)


def _left(deadline: float) -> float:
    left = deadline - time.monotonic()
    if left <= 0:
        raise rangewell.Timeout("the timeout passed")
    return left
