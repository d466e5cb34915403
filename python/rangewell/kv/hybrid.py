"""Match, load and save for a model whose layers form several groups, each with its own kind of state.

To resume a prompt at some token, a layer with full attention needs the state of every earlier block. One
with a sliding window needs only the last few blocks, and a recurrent one (Mamba, linear attention) only the
state that the last block left. Engines discard the rest as they go, so those two kinds can be saved only at
a few tokens, which we call checkpoints. A hit is a token at which every group has what it needs.

Each group has a PrefixCache. A window's chains of objects begin where a checkpoint's window begins, and
where windows overlap the later one continues the earlier one's chain. To learn where to look, a match first
follows the index: one more chain, whose objects end at the checkpoints. Their bytes mean nothing, and are
there only so that disks take them.
"""

import contextlib
import dataclasses
import math
import time
from collections.abc import Callable, Sequence

import rangewell
from rangewell.kv import coding, padding, reasons
from rangewell.kv.cache import PrefixCache
from rangewell.kv.layout import Layout
from rangewell.kv.link import seconds_until
from rangewell.kv.prompt import Prompt
from rangewell.kv.state import State, Tensors
from rangewell.kv.tree import Match, Piece

# These bound the lookups that a match spends on a prompt whose windows have been evicted.
_MAX_CHECKPOINTS_TRIED = 4
_MAX_CHAINS_TRIED = 6
_INDEX_READ_TIMEOUT = 0.02  # No load needs its answer.


@dataclasses.dataclass(frozen=True)
class Group:
    """Layers that keep the same kind of state. No two groups may have equal layouts.

    A recurrent group has one state for a whole block, so its layout counts a block as a single token.
    """

    layout: Layout
    block_tokens: int
    reach: int | None = None
    """How many earlier tokens' state a token needs: None for all, a window less one, or 1 if recurrent."""
    chunked: bool = False
    """Whether a token sees only its own chunk of `reach + 1` tokens, as in Llama 4."""

    def blocks_needed(self, tokens: int, held: int = 0) -> range:
        """The blocks needed to resume after so many tokens, by an engine that can resume after `held`."""
        first = held
        if self.reach is not None:
            first = max(tokens - (tokens % (self.reach + 1) if self.chunked else self.reach), held)
        return range(first // self.block_tokens, tokens // self.block_tokens)


@dataclasses.dataclass(frozen=True)
class Hit:
    """It can be pickled for another process."""

    tokens: int = 0
    shared_tokens: int = 0
    """How far an earlier request shared this prompt. If that is past `tokens`, save a checkpoint there."""
    matches: dict[Layout, Match] = dataclasses.field(default_factory=dict)
    reason: str = dataclasses.field(default="", compare=False)
    """Why it does not reach the prompt's last whole block, as in reasons.py."""
    missing_key: str = dataclasses.field(default="", compare=False)

    @property
    def pieces(self) -> list[Piece]:
        """The objects that it needs."""
        return [piece for match in self.matches.values() for piece in match.pieces]


def alignment_of(groups: Sequence[Group]) -> int:
    """Hits and checkpoints are multiples of this many tokens."""
    return math.lcm(*(group.block_tokens for group in groups))


def chief_of(groups: Sequence[Group]) -> Group:
    """The one whose objects stand for all, in saying where a prompt is: the first with full attention."""
    return min(groups, key=lambda group: group.reach is not None)


def resumes_anywhere(groups: Sequence[Group]) -> bool:
    """Whether the beginning of a load is of use without its end."""
    return all(group.reach is None for group in groups)


class HybridCache:
    """Thread-safe, and fails as a PrefixCache does. A prompt's blocks must divide those of every group.

    To match for all tensor-parallel ranks at once, give it the groups of them all.
    """

    def __init__(
        self, pool: rangewell.Pool, groups: Sequence[Group], *, code_bf16: bool = coding.BY_DEFAULT
    ) -> None:
        self._pool = pool
        self._groups = groups
        self._full = [group for group in groups if group.reach is None]
        self._windows = [group for group in groups if group.reach is not None]
        model = (self._windows or groups)[0].layout.model
        self._index, self._old_index = (  # The second is what earlier releases stored. It is only read.
            Group(Layout(model, "checkpoints", 1, size, 1), alignment_of(groups))
            for size in (padding.LEAST_BLOCK_BYTES, 1)
        )
        self._caches = {
            group: PrefixCache(pool, group.layout, code_bf16=code_bf16)
            for group in (*groups, self._index, self._old_index)
        }

    def match(self, prompt: Prompt, *, timeout: float = 1.0) -> Hit:
        deadline = time.monotonic() + timeout
        shared = prompt.tokens
        shared -= shared % self._index.block_tokens
        matches = {}
        why = "", ""  # Of the last match that came up short.
        for group in self._full:
            match = matches[group.layout] = self._match(group, prompt, 0, shared, deadline)
            shared = match.blocks * group.block_tokens
            why = (match.reason, match.missing_key) if match.reason else why
        shared -= shared % self._index.block_tokens
        checkpoints = []
        if self._windows:
            indexes = self._match_indexes(prompt, shared, deadline)
            matches |= {index.layout: index for index in indexes}
            longest, checkpoints = indexes[-1], self._checkpoints(indexes)
            shared = longest.blocks * self._index.block_tokens
            why = (longest.reason, longest.missing_key) if longest.reason else why

        candidates = [shared, *(tokens for tokens in reversed(checkpoints) if tokens < shared)]
        for tokens in filter(None, candidates[:_MAX_CHECKPOINTS_TRIED]):
            for group in self._windows:
                match = matches[group.layout] = self._match_window(
                    group, prompt, tokens, checkpoints, deadline
                )
                if match.blocks < group.blocks_needed(tokens).stop:
                    why = match.reason, match.missing_key
                    break
            else:
                return Hit(tokens, shared, matches, *why)
        return Hit(0, shared, {}, *why)

    def load(
        self,
        hit: Hit,
        states: Sequence[State],
        *,
        start: int = 0,
        timeout: float = 5.0,
        on_failure: Callable[[rangewell.Error], object] = lambda _: None,
    ) -> int:
        """Loads what each group needs to resume at the hit, less the blocks before token `start`.

        Returns the token at which the prompt can be resumed, between `start` and `hit.tokens`.
        """
        if hit.tokens <= start:  # A miss has no matches to load from.
            return start
        deadline = time.monotonic() + timeout
        good = hit.tokens
        for group, state in zip(self._groups, states, strict=True):
            blocks, size = group.blocks_needed(good, start), group.layout.block_tokens
            loaded = self._caches[group].load(
                hit.matches[group.layout],
                state,
                start=blocks.start * size,
                stop=blocks.stop * size,
                timeout=seconds_until(deadline),
                on_failure=on_failure,
            )
            good = loaded // size * group.block_tokens
            good -= good % self._index.block_tokens
            if good <= start or (good < hit.tokens and not resumes_anywhere(self._groups)):
                return start
        for index in (self._index, self._old_index):
            if index.layout in hit.matches:
                self._use_index(index, hit.matches[index.layout])
        return good

    def save(
        self,
        prompt: Prompt,
        states: Sequence[State],
        checkpoints: Sequence[int],
        *,
        timeout: float = 30.0,
        ttl: float | None = None,
        _arrived: float | None = None,  # As for a PrefixCache.
        on_copied: Callable[[], object] | None = None,
    ) -> list[int]:
        """Stores what the pool lacks to resume at each checkpoint. Returns the new blocks of each group.

        `checkpoints` are tokens, in rising order. Only the blocks that they need are read from `states`.
        `on_copied()` says that those may be changed. A save that fails may end without calling it.
        """
        deadline = time.monotonic() + timeout
        known, to_mark = [], []
        if self._windows:
            indexes = self._match_indexes(prompt, prompt.tokens, deadline)
            known = sorted({*self._checkpoints(indexes), *checkpoints})
            marked = indexes[0].blocks * self._index.block_tokens
            to_mark = [each for each in known if each in checkpoints or marked < each < checkpoints[-1]]
        stored = dict.fromkeys(self._groups, 0)
        for group, state in zip(self._groups, states, strict=True):
            for tokens in checkpoints[-1:] if group.reach is None else checkpoints:
                last = (group, tokens) == (self._groups[-1], checkpoints[-1])
                match = (
                    None
                    if group.reach is None
                    else self._match_window(group, prompt, tokens, known, deadline)
                )
                stored[group] += self._caches[group].save(
                    prompt_for(group, prompt, tokens),
                    state,
                    match=match,
                    timeout=deadline - time.monotonic(),
                    ttl=ttl,
                    _arrived=_arrived,
                    on_copied=on_copied if last else None,
                )
        for tokens in to_mark:
            marks = prompt_for(self._index, prompt, tokens)
            self._caches[self._index].save(
                marks,
                Tensors([bytes(marks.tokens * padding.LEAST_BLOCK_BYTES)]),
                timeout=deadline - time.monotonic(),
                ttl=ttl,
                _arrived=_arrived,
            )
        return [tokens // group.layout.block_tokens for group, tokens in stored.items()]

    def pin(self, hit: Hit, seconds: float, *, timeout: float = 15.0) -> None:
        """Keeps all that the hit needs, as `Pool.pin` does. Raises the first failure."""
        _raise_first(self._pool.pin([piece.key for piece in hit.pieces], seconds, timeout=timeout))

    def prefetch(self, hit: Hit, *, timeout: float = 30.0) -> None:
        """Brings all that the hit needs from disks into memory. Raises the first failure."""
        _raise_first(self._pool.prefetch([piece.key for piece in hit.pieces], timeout=timeout))

    def _use_index(self, index: Group, match: Match) -> None:
        """Only what is read keeps all its replicas in a full pool, as the state that was just loaded does."""
        self._caches[index].touch(match)
        reads = [rangewell.ObjectRead(piece.key, [(0, 1)], bytearray(1)) for piece in match.pieces]
        with contextlib.suppress(rangewell.Error, ValueError):
            self._pool.read_many(reads, fail_fast=True, timeout=_INDEX_READ_TIMEOUT)

    def _match_indexes(self, prompt: Prompt, tokens: int, deadline: float) -> list[Match]:
        """The index, and after it the old one if that reaches further."""
        index = self._match(self._index, prompt, 0, tokens, deadline)
        if index.reason in ("", reasons.TIMEOUT):
            return [index]
        old = self._match(self._old_index, prompt, 0, tokens, deadline)
        return [index, old] if old.blocks > index.blocks else [index]

    def _checkpoints(self, indexes: Sequence[Match]) -> list[int]:
        """Where earlier requests left checkpoints or parted from this prompt, in rising order."""
        return sorted({piece.stop * self._index.block_tokens for index in indexes for piece in index.pieces})

    def _match_window(
        self, group: Group, prompt: Prompt, tokens: int, checkpoints: list[int], deadline: float
    ) -> Match:
        """The chain that holds the first block of the window before `tokens`, or an empty one from there."""
        needed = group.blocks_needed(tokens)
        # An object begins where a checkpoint's window does, or continues from a checkpoint.
        windows = [group.blocks_needed(each) for each in (tokens, *checkpoints)]
        starts = {edge for window in windows for edge in (window.start, window.stop)}
        nearby = [start for start in starts if needed.start - len(needed) < start <= needed.start]
        reason = reasons.NEW
        for start in sorted(nearby, reverse=True)[:_MAX_CHAINS_TRIED]:
            match = self._match(group, prompt, start, tokens, deadline)
            if match.blocks > needed.start:
                return match
            if reason == reasons.NEW:  # Most of these keys are guesses, which nobody has ever put.
                reason = match.reason or reason
        return Match(group.layout, prompt_for(group, prompt, tokens), (), needed.start, reason)

    def _match(self, group: Group, prompt: Prompt, first_block: int, tokens: int, deadline: float) -> Match:
        return self._caches[group].match(
            prompt_for(group, prompt, tokens),
            start=first_block * group.layout.block_tokens,
            timeout=deadline - time.monotonic(),
        )


def _raise_first(outcomes: Sequence[object]) -> None:
    for outcome in outcomes:
        if isinstance(outcome, Exception):
            raise outcome


def prompt_for(group: Group, prompt: Prompt, tokens: int) -> Prompt:
    """The first `tokens` in the group's blocks. Ids are chained, so a block's last id stands for it all."""
    step, rest = divmod(group.block_tokens, prompt.block_tokens)
    if rest:
        raise ValueError(f"the prompt's blocks of {prompt.block_tokens} don't divide {group.block_tokens}")
    ids = prompt.ids[step - 1 : tokens // prompt.block_tokens : step]
    return Prompt(ids, group.layout.block_tokens, prompt.key_prefix)
