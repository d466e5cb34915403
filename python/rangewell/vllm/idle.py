"""Stands in for the connector where that may not run. It uses as little of vLLM as a connector can."""

import contextlib
import functools
from typing import Any

from vllm.distributed.kv_transfer.kv_connector.v1 import base
from vllm.logger import init_logger

from rangewell.kv.releases import completed

_log = init_logger("vllm.rangewell")


@functools.cache
def connector(reason: str) -> type:
    _log.warning("Rangewell does not use the pool, because %s", reason)
    return completed(IdleConnector)


class NoTransfers(base.KVConnectorMetadata):
    pass


class IdleConnector(base.KVConnectorBase_V1, base.SupportsHMA):
    @property
    def requires_kv_delivery(self) -> bool:
        return False

    def get_num_new_matched_tokens(self, *_: Any, **__: Any) -> tuple[int, bool]:
        return 0, False

    def build_connector_meta(self, *_: Any, **__: Any) -> NoTransfers:
        return NoTransfers()

    def request_finished_all_groups(self, *_: Any, **__: Any) -> tuple[bool, None]:
        return False, None

    @classmethod
    def build_prom_metrics(cls, *arguments: Any, **options: Any) -> Any:
        with contextlib.suppress(Exception):  # Serving matters more than that figure.
            from rangewell.vllm.metrics import Exporter

            exporter = Exporter(*arguments, *options.values())
            exporter.show_unused()
            return exporter
        return None
