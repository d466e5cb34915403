"""Names each LoRA adapter by the tensors that the workers really loaded.

vLLM names an adapter by its path, and reads that again whenever the adapter has left its memory. Its own
prefix cache then mixes the state of the two versions. So a name that has stood for two adapters in one engine
never uses the pool there again.
"""

import dataclasses
import weakref
from collections.abc import Callable, Iterable
from typing import Any

import torch
from vllm.logger import init_logger
from vllm.lora.request import LoRARequest
from vllm.multimodal.hasher import MultiModalHasher

_log = init_logger("vllm.rangewell")


@dataclasses.dataclass
class Adapter:
    request: LoRARequest
    digest: str


class Adapters:
    """All that an engine has loaded."""

    def __init__(self) -> None:
        self._digests: dict[str | int, set[str]] = {}  # vLLM's cache goes by names, and its workers by ids.

    def note(self, adapters: Iterable[Adapter]) -> None:
        for adapter in adapters:
            for key in (adapter.request.lora_name, adapter.request.lora_int_id):
                self._digests.setdefault(key, set()).add(adapter.digest)

    def knows(self, request: LoRARequest) -> bool:
        return request.lora_name in self._digests and request.lora_int_id in self._digests

    def find(self, request: LoRARequest | None) -> Adapter | None:
        """None unless it can mean only one."""
        if request is None or not self.knows(request):
            return None
        digest, *others = self._digests[request.lora_name] | self._digests[request.lora_int_id]
        if others:
            _log.warning_once(
                "Rangewell has stopped using the pool for the adapter %s, because its weights have changed. "
                "Give each version a name of its own",
                request.lora_name,
            )
        return None if others else Adapter(request, digest)


class WatchedAdapters:
    """Those of this process's worker. For the model's thread."""

    def __init__(self) -> None:
        self._all = Adapters()
        self._news: list[Adapter] = []
        self._in_memory: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()
        self._manager: Callable[[], Any] = lambda: None

    def watch(self) -> None:
        from vllm.lora.worker_manager import WorkerLoRAManager

        load = WorkerLoRAManager._load_adapter

        def load_and_note(manager: WorkerLoRAManager, request: LoRARequest) -> Any:
            model = self._in_memory[request.lora_int_id] = load(manager, request)
            self._manager = weakref.ref(manager)
            # A trainer's kind of request carries the tensors, which the scheduler has no use for.
            bare = LoRARequest(request.lora_name, request.lora_int_id, request.lora_path)
            self._news.append(Adapter(bare, _freeze_and_digest(model)))
            self._all.note(self._news[-1:])
            return model

        WorkerLoRAManager._load_adapter = load_and_note

    def read_again(self, adapter: Adapter | None) -> None:
        """Call this before a load, to learn now what vLLM will find when it runs the request."""
        if adapter and (adapter.request.load_inplace or adapter.request.lora_int_id not in self._in_memory):
            self._manager()._load_adapter(adapter.request)

    def is_unchanged(self, adapter: Adapter | None) -> bool:
        return adapter is None or self._all.find(adapter.request) == adapter

    def take_news(self) -> list[Adapter]:
        news, self._news = self._news, []
        return news


def _freeze_and_digest(model: Any) -> str:
    layers = [(name, vars(layer)) for name, layer in sorted((model.loras | model.modules_to_save).items())]
    for _, fields in layers:
        for name, value in fields.items():
            if isinstance(value, torch.Tensor) and not value.is_pinned():
                fields[name] = value.clone()  # It may be a mapping of the file, and would change with that.
    return str(MultiModalHasher.hash_kwargs("blake3", layers=layers, fused=model.is_3d_lora_weight))
