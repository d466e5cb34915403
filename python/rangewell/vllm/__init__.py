"""The vLLM connector. docs/engines.md has the settings.

Every vLLM beside this package imports it, whether or not it uses Rangewell. So nothing that could fail is
imported until the connector is asked for.
"""

import contextlib
import importlib.metadata
from typing import Any

TESTED = ("0.32", "0.33", "0.34", "0.35", "0.36")
_TESTED_FOR_LMCACHE = ("0.32", "0.36")

_LACKING = contextlib.suppress(ImportError, AttributeError)  # The connector says so, if it is asked for.


def register() -> None:
    """The entry point that lets `kv_connector` name the connector without a module path."""
    from vllm.distributed.kv_transfer.kv_connector.factory import KVConnectorFactory

    from rangewell.vllm import configuring, front_end

    KVConnectorFactory.register_connector("RangewellConnector", __name__, "RangewellConnector")
    with _LACKING:
        configuring.install()
    with _LACKING:
        if _is_allowed("vllm", TESTED):
            _mark_lmcaches_keys(KVConnectorFactory)
            _name_weights_as_they_load()
            front_end.install()


def _is_allowed(package: str, tested: tuple[str, ...]) -> bool:
    import vllm

    from rangewell.kv import releases

    version = vllm.__version__ if package == "vllm" else importlib.metadata.version(package)
    return releases.is_allowed(version, tested)


def _name_weights_as_they_load() -> None:
    from vllm.v1.worker.worker_base import WorkerBase

    begin = WorkerBase.__init__

    def prepare_and_begin(worker: Any, vllm_config: Any, *arguments: Any, **options: Any) -> None:
        connectors = repr(vllm_config.kv_transfer_config)  # With those under a MultiConnector.
        if "RangewellConnector" in connectors or "LMCacheMPConnector" in connectors:
            with _LACKING:
                from rangewell.vllm import identity, loading

                loading.install()
                identity.note_files(vllm_config, loading.weights)
        begin(worker, vllm_config, *arguments, **options)

    WorkerBase.__init__ = prepare_and_begin


def _mark_lmcaches_keys(factory: Any) -> None:
    """Where a release is untested, the keys stay as they are, and rangewell.lmcache refuses them."""
    find = factory.get_connector_class

    def find_or_ours(config: Any) -> Any:
        found = find(config)
        if (
            found.__module__ == "lmcache.integration.vllm.lmcache_mp_connector"
            and _is_allowed("vllm", _TESTED_FOR_LMCACHE)
            and _is_allowed("lmcache", ("0.5",))
        ):
            return importlib.import_module("rangewell.vllm.lmcache").LMCacheMPConnector
        return found

    factory.get_connector_class = staticmethod(find_or_ours)


def __getattr__(name: str) -> type:
    if name != "RangewellConnector":
        raise AttributeError(name)
    import vllm

    from rangewell.kv import releases
    from rangewell.vllm import idle

    working = "rangewell.vllm.connector:RangewellConnector"
    return releases.choose("vLLM", vllm.__version__, TESTED, working, idle.connector)
