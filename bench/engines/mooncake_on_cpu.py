"""vLLM's own connector for Mooncake, which needs only CUDA's events stubbed out to run on a CPU."""

import sys
import types

import torch
from servers import mooncake_packages
from vllm.distributed.kv_transfer.kv_connector.v1.mooncake.store.connector import MooncakeStoreConnector

__all__ = ["MooncakeStoreConnector"]

sys.path.append(str(mooncake_packages()))
torch.cuda.Event = lambda *_, **__: types.SimpleNamespace(record=lambda *_: None, synchronize=lambda: None)
