"""What the connector's two halves tell each other, through vLLM."""

import dataclasses

from vllm.distributed.kv_transfer.kv_connector.v1.base import (
    KVConnectorHandshakeMetadata,
    KVConnectorMetadata,
)

from rangewell import kv


@dataclasses.dataclass
class Greeting(KVConnectorHandshakeMetadata):
    """From each worker at the start, since only a worker knows how its kernels pack a page."""

    layout: kv.Layout


@dataclasses.dataclass
class Load:
    request_id: str
    matches: list[kv.Match]  # One for each rank.
    page_ids: list[int]
    start: int  # In tokens.
    stop: int


@dataclasses.dataclass
class Save:
    request_id: str
    prompt: kv.Prompt
    page_ids: list[int]


@dataclasses.dataclass
class Transfers(KVConnectorMetadata):
    """From the scheduler to all workers, with each step."""

    loads: list[Load] = dataclasses.field(default_factory=list)
    saves: list[Save] = dataclasses.field(default_factory=list)
