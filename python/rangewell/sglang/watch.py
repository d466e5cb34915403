"""Notices whatever could change the weights of SGLang's model, or let a request pass for an adapter's.

SGLang tells a back end nothing of that, and has many ways to do it. But each is a message to the scheduler,
in whose process the model lives. So we watch those, and list the kinds that are known to leave the weights
alone. A gap in that list costs hits, never a wrong answer.
"""

import functools
from typing import Any

from sglang.srt.managers.scheduler import Scheduler

from rangewell.kv.weights import Weights
from rangewell.sglang.loading import weights
from rangewell.sglang.updates import clear_the_way

# An adapter that is loaded into a running engine gets a random id, which is part of the keys of its pages.
_HARMLESS = """
    TokenizedGenerateReqInput BatchTokenizedGenerateReqInput TokenizedEmbeddingReqInput
    BatchTokenizedEmbeddingReqInput AbortReq OpenSessionReqInput CloseSessionReqInput ReleaseUocrDocReqInput
    PauseGenerationReqInput ContinueGenerationReqInput SlowDownReqInput ShutdownReq
    FlushCacheReqInput ClearHiCacheReqInput AttachHiCacheStorageReqInput DetachHiCacheStorageReqInput
    GetHiCacheL3LayoutReq GetInternalStateReq SetInternalStateReq GetWeightsByNameReqInput
    ProfileReq FreezeGCReq ConfigureLoggingReq ExpertDistributionReq
    InitWeightsUpdateGroupReqInput DestroyWeightsUpdateGroupReqInput
    InitWeightsSendGroupForRemoteInstanceReqInput SendWeightsToRemoteInstanceReqInput
    AddExternalCorpusReqInput RemoveExternalCorpusReqInput ListExternalCorporaReqInput
    LoadLoRAAdapterReqInput LoadLoRAAdapterFromTensorsReqInput UnloadLoRAAdapterReqInput"""


@functools.cache
def watched_weights() -> Weights:
    """The weights in this process, which are watched from the first call on."""
    harmless = frozenset(_HARMLESS.split())
    process = Scheduler._process_input_request

    def watch_and_process(scheduler: Scheduler, message: object) -> None:
        if (kind := type(message).__name__) not in harmless:
            weights.distrust(f"the scheduler was sent {kind}, which may have changed the weights")
            clear_the_way(scheduler, message)
        for request in getattr(message, "batch", [message]):
            _end_extra_key(request)
        process(scheduler, message)

    Scheduler._process_input_request = watch_and_process
    return weights


def _end_extra_key(request: Any) -> None:
    """SGLang appends an adapter's id, which is hexadecimal, to the client's key with nothing between them."""
    if getattr(request, "extra_key", None):
        request.extra_key += ";"
