"""Finds out how this engine hashes a prompt, by trying what rangewell.prompts can do on its own hasher."""

from collections.abc import Sequence

import vllm
from vllm.config import VllmConfig
from vllm.logger import init_logger
from vllm.utils.hashing import get_hash_fn_by_name
from vllm.v1.core import kv_cache_utils
from vllm.v1.request import Request

from rangewell import kv
from rangewell.kv.cache import Refused
from rangewell.kv.naming import SERIALIZERS, Naming, VllmHashes
from rangewell.kv.throttle import ThrottledLog
from rangewell.vllm import releases
from rangewell.vllm.prompts import Prompts

_log = init_logger("vllm.rangewell")


def naming_of(config: VllmConfig, groups: Sequence[kv.Group], prompts: Prompts) -> Naming | None:
    """None, with a warning, if nobody else could work out its hashes."""
    with ThrottledLog(_log).guard("Rangewell does not register this model for rangewell.prompts"):
        names = config.model_config.served_model_name
        return Naming(
            names=(names,) if isinstance(names, str) else tuple(names),
            engine=f"vLLM {vllm.__version__}",
            groups=tuple(groups),
            hashes=_hashes_of(config, prompts.hash_tokens),
            block_tokens=prompts.block_tokens,
            always_computed=max(prompts.lookahead, 1),
        )
    return None


def _hashes_of(config: VllmConfig, size: int) -> VllmHashes:
    algorithm, lookahead = config.cache_config.prefix_caching_hash_algo, releases.hashed_lookahead(config)
    if algorithm not in SERIALIZERS:
        raise Refused(f"set --prefix-caching-hash-algo to {' or '.join(SERIALIZERS)}")
    hasher = kv_cache_utils.get_request_block_hasher(
        size, get_hash_fn_by_name(algorithm), *([lookahead] if lookahead else [])
    )
    tokens = [index * 997 % 200_000 for index in range(3 * size + lookahead)]

    def own(salt: str) -> list[bytes]:
        request = Request(
            "", tokens, vllm.SamplingParams(), None, cache_salt=salt or None, block_hasher=hasher
        )
        return list(request.block_hashes)

    for tagged_salt in (True, False):
        hashes = VllmHashes(algorithm, kv_cache_utils.NONE_HASH.hex(), size, lookahead, tagged_salt)
        if all(list(hashes.of(tokens, salt)) == own(salt) for salt in ("", "a salt")):
            return hashes
    raise Refused("this release of vLLM hashes prompts in a new way. Install a newer Rangewell")
