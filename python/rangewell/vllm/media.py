"""Names each image, video and sound by the tensors that the model is given.

vLLM hashes an item's name into its blocks' hashes, and the name may be a client's `uuid` or a mere counter.
So the engine renames each item as it arrives. Its own caches then use the new name too, and can't hand a
request the state of some other item that we would go on to save.
"""

import functools
import sys
from typing import Any

from vllm.config import VllmConfig
from vllm.logger import init_logger
from vllm.multimodal.hasher import MultiModalHasher
from vllm.multimodal.inputs import MultiModalFeatureSpec
from vllm.v1.request import Request

_log = init_logger("vllm.rangewell")

_BY_CONTENT = "tensors:"


class Media:
    def __init__(self, config: VllmConfig) -> None:
        media = config.model_config.multimodal_config
        # An encoder in another engine knows an item by its old name, and we never see what it was given.
        self._renamed = media is not None and config.ec_transfer_config is None
        if self._renamed:
            _rename_on_arrival(media.mm_hasher_algorithm)

    def known_tokens(self, request: Request) -> int:
        """The token at which the first item begins whose name says nothing sure of its content."""
        unknown: list[int] = [
            feature.mm_position.offset
            for feature in request.mm_features
            if not (self._renamed and feature.identifier.startswith(_BY_CONTENT))
        ]
        if unknown:
            _log.warning_once(
                "Rangewell uses the pool only up to the first image, video or sound whose tensors the "
                "scheduler does not see, as with --mm-processor-cache-type shm or --ec-transfer-config"
            )
        return min(unknown, default=sys.maxsize)


@functools.cache
def _rename_on_arrival(algorithm: str) -> None:
    """A server does this on the thread that receives requests, so the scheduler does not wait for it."""
    make = Request.from_engine_core_request

    def rename_and_make(request: Any, block_hasher: Any, *front_ends_hashes: Any) -> Request:
        for feature in request.mm_features or ():
            feature.identifier = _name_of(feature, algorithm)
        # On 0.36 a front end may have hashed the prompt already, with the old names.
        return make(request, block_hasher, *(() if request.mm_features else front_ends_hashes))

    Request.from_engine_core_request = staticmethod(rename_and_make)


def _name_of(feature: MultiModalFeatureSpec, algorithm: str) -> str:
    item = feature.data
    # An address leads into shared memory, which only the workers read.
    if not item or "address" in item or getattr(feature, "is_metadata_only", False):
        return f"given:{feature.identifier}"
    digest = functools.partial(MultiModalHasher.hash_kwargs, algorithm)
    if not hasattr(item, "rangewell_digest"):  # vLLM's cache gives each turn of a chat the same object.
        item.rangewell_digest = digest(tensors=sorted(item.get_data().items()))
    name = digest(
        tensors=item.rangewell_digest,
        modality=feature.modality,
        tokens=feature.mm_position.length,
        embedded=feature.mm_position.is_embed,
        adapter=feature.identifier.removesuffix(feature.mm_hash),  # If one applies to the encoder.
    )
    return f"{_BY_CONTENT}{name}"
