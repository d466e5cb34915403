"""The vLLM connector. docs/engines.md has the settings.

Every vLLM beside this package imports it, whether or not it uses Rangewell. So nothing that could fail is
imported until the connector is asked for.
"""


def register() -> None:
    """The entry point that lets `kv_connector` name the connector without a module path."""
    from vllm.distributed.kv_transfer.kv_connector.factory import KVConnectorFactory

    from rangewell.vllm import began, embeddings

    began.note()
    KVConnectorFactory.register_connector("RangewellConnector", __name__, "RangewellConnector")
    embeddings.install()


def __getattr__(name: str) -> type:
    if name != "RangewellConnector":
        raise AttributeError(name)
    from rangewell.vllm import releases

    releases.refuse_unknown()
    from rangewell.vllm.connector import RangewellConnector

    return RangewellConnector
