"""How much of a request the pool may hold, and under which names."""

import dataclasses
import sys
from collections.abc import Callable

from vllm.logger import init_logger
from vllm.v1.request import Request

from rangewell import kv
from rangewell.kv.naming import prompt_of
from rangewell.vllm.adapters import Adapter, Adapters
from rangewell.vllm.wishes import limit_in

_log = init_logger("vllm.rangewell")


def offload_limit(request: Request) -> int:
    """The most tokens that it wants stored."""
    try:
        limit = limit_in(request.kv_transfer_params)
    except ValueError as mistake:  # A front end without our plug-in let it through.
        _log.warning("Rangewell saves nothing of %s: %s", request.request_id, mistake)
        return 0
    return sys.maxsize if limit is None else limit


@dataclasses.dataclass
class Prompts:
    hash_tokens: int  # vLLM has a hash for each so many.
    block_tokens: int
    lookahead: int = 0  # A draft model's state at one token depends on so many later ones.
    known_tokens: Callable[[Request], int] = lambda _: sys.maxsize  # See `Media.known_tokens`.
    stopped: bool = False
    adapters: Adapters = dataclasses.field(default_factory=Adapters)

    def usable_tokens(self, request: Request, tokens: int) -> int:
        """Of the request's first so many. The last is always computed, since its logits are needed."""
        if request.lora_request is not None and self.adapter_of(request) is None:
            return 0
        # A streaming session drops a token at the end of each turn, which a draft model has by then seen.
        if self.stopped or (request.resumable and self.lookahead):
            return 0
        return max(min(tokens - max(self.lookahead, 1), self.known_tokens(request) - self.lookahead), 0)

    def prompt_of(self, request: Request, tokens: int) -> kv.Prompt:
        # vLLM's hashes cover images and embeddings. They cover the cache_salt too, but don't show it.
        adapter = self.adapter_of(request)
        salts = {"adapter": adapter.digest if adapter else "", "tenant": request.cache_salt or ""}
        return prompt_of(request.block_hashes, self.hash_tokens, self.block_tokens, tokens, **salts)

    def adapter_of(self, request: Request) -> Adapter | None:
        return self.adapters.find(request.lora_request)
