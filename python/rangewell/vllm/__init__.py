"""The vLLM connector. vLLM imports it by `kv_connector_module_path`; docs/engines.md has the settings."""

from rangewell.vllm.connector import RangewellConnector

__all__ = ["RangewellConnector"]
