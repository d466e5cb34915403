"""The vLLM connector. docs/engines.md has the settings.

Every vLLM beside this package imports it, whether or not it uses Rangewell. So nothing that could fail is
imported until the connector is asked for.
"""

import contextlib
import importlib.metadata
from typing import Any


def register() -> None:
    """The entry point that lets `kv_connector` name the connector without a module path."""
    from vllm.distributed.kv_transfer.kv_connector.factory import KVConnectorFactory

    from rangewell.vllm import configuring

    KVConnectorFactory.register_connector("RangewellConnector", __name__, "RangewellConnector")
    configuring.install()
    _mark_lmcaches_keys(KVConnectorFactory)
    _name_weights_as_they_load()


def _name_weights_as_they_load() -> None:
    from vllm.v1.worker.worker_base import WorkerBase

    begin = WorkerBase.__init__

    def prepare_and_begin(worker: Any, vllm_config: Any, *arguments: Any, **options: Any) -> None:
        connectors = repr(vllm_config.kv_transfer_config)  # With those under a MultiConnector.
        if "RangewellConnector" in connectors or "LMCacheMPConnector" in connectors:
            from rangewell.vllm import releases

            with contextlib.suppress(RuntimeError):  # The connector will say so.
                releases.refuse_unknown()
                from rangewell.vllm import identity, loading

                loading.install()
                identity.note_files(vllm_config, loading.weights)
        begin(worker, vllm_config, *arguments, **options)

    WorkerBase.__init__ = prepare_and_begin


def _mark_lmcaches_keys(factory: Any) -> None:
    """Where a release is unknown, the keys stay as they are, and rangewell.lmcache refuses them."""
    find = factory.get_connector_class

    def find_or_ours(config: Any) -> Any:
        found = find(config)
        if found.__module__ == "lmcache.integration.vllm.lmcache_mp_connector":
            from rangewell.kv.settings import refuse_unknown_release
            from rangewell.vllm import releases

            with contextlib.suppress(RuntimeError):
                releases.refuse_unknown()
                refuse_unknown_release("LMCache", importlib.metadata.version("lmcache"), ["0.5"])
                return importlib.import_module("rangewell.vllm.lmcache").LMCacheMPConnector
        return found

    factory.get_connector_class = staticmethod(find_or_ours)


def __getattr__(name: str) -> type:
    if name != "RangewellConnector":
        raise AttributeError(name)
    from rangewell.vllm import releases

    releases.refuse_unknown()
    from rangewell.vllm.connector import RangewellConnector

    return RangewellConnector
