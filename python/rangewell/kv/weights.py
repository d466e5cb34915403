"""Names the weights that an engine loads, and keeps the engine from the pool once that name may be wrong.

An engine whose weights have changed does not get a new name. Its own cache and its running requests still
hold state from the old weights, and nothing tells us which of its pages those are.
"""

import contextlib
import logging
from collections.abc import Callable, Iterator
from typing import Any

import torch
from torch.utils import _pytree

from rangewell.kv import file_digest, remote_code
from rangewell.kv.mapped_files import copy_out_of_files, in_files
from rangewell.kv.side_files import SideFiles
from rangewell.kv.tensor_digest import NamedTensors, TensorDigest

# The load formats, of either engine, that give every tensor to the model's `load_weights`.
# The first kind may map its files. The second reads them into buffers, which it soon uses again or frees.
_MAPPING_LOADERS = ("auto", "hf", "safetensors", "pt", "npcache", "mistral", "gguf", "bitsandbytes")
WHOLE_LOADERS = (*_MAPPING_LOADERS, "fastsafetensors", "instanttensor", "runai_streamer")
# The models of these packages read further files only in the ways that SideFiles sees.
_KNOWN_CODE = ("vllm", "sglang", "torch", "transformers")


class Weights:
    """While `trusted` is false, nothing may be loaded or saved. It never becomes true again."""

    def __init__(self, log: logging.Logger) -> None:
        self._trusted = True
        self._log = log
        self._loaded: list[str] = []
        self._contents: dict[str, str | None] = {}
        self._strange_code = ""
        self._side_files = SideFiles()

    @property
    def trusted(self) -> bool:
        return self._trusted

    def distrust(self, reason: str) -> None:
        if self._trusted:
            self._trusted = False
            self._log.warning(
                "Rangewell has stopped using the pool, because %s. Restart the engine to use it again", reason
            )

    @contextlib.contextmanager
    def loading(self) -> Iterator[TensorDigest]:
        """What goes into the digest becomes part of the name."""
        digest = TensorDigest()
        try:
            yield digest
        finally:
            self._loaded.append(digest.finish())

    def add(self, tensors: NamedTensors) -> None:
        """For tensors that the engine uses just as they are."""
        tensors = list(tensors)
        if in_files(tensor for _, tensor in tensors):
            self.distrust("its tensors lie in a mapped file, which may be written: call `copy_out_of_files`")
        with self.loading() as digest:
            for name, tensor in tensors:
                digest.add(name, tensor)

    def follow(
        self, make: Callable[[], torch.nn.Module], load_format: str, *, multimodal: bool
    ) -> torch.nn.Module:
        """Makes a model of vLLM's or SGLang's, and names what it goes on to load."""
        with self._side_files.noting():
            model = make()
        load = model.load_weights
        self.add_unseen()  # In case it never is.

        def load_and_name(weights: NamedTensors, *arguments: Any, **options: Any) -> Any:
            del model.load_weights
            self._loaded.remove("")
            with self.loading() as digest, self._side_files.noting():
                given = self._side_files.apart_from(weights)
                given = digest.passing(given, mapped=load_format in _MAPPING_LOADERS)
                result = load(given, *arguments, **options)
                copy_out_of_files(model)
                # Some fetch their encoders by themselves. Those are made of torch's layers, not the engine's.
                for name, tensor in model.named_parameters() if multimodal else ():
                    if not hasattr(tensor, "weight_loader") and not tensor.is_meta:
                        digest.add(name, tensor)
                if strange := _strange_code_in(model):
                    self._strange_code = strange
                    for name, tensor in _tensors_of(model):
                        digest.add(f"{name}, as loaded", tensor)
            return result

        model.load_weights = load_and_name
        return model

    @contextlib.contextmanager
    def expecting_a_model(self) -> Iterator[None]:
        """If none is reported meanwhile, one has come unseen, and a draft's name must not stand for it."""
        before = len(self._loaded)
        yield
        if len(self._loaded) == before:
            self.add_unseen()

    def add_unseen(self) -> None:
        """For a model whose tensors reach it by some other road, as from another engine's memory."""
        self._loaded.append("")

    def name(self, model_id: str = "", of_all_ranks: Callable[[str], list[str]] = lambda own: [own]) -> str:
        """Empty if only `model_id` can name them. A rank's state depends on the others' weights too."""
        seen = self._loaded and all(self._loaded)
        names = of_all_ranks("+".join([*self._loaded, *sorted(self._side_files.digests)]) if seen else "")
        if self._strange_code and not model_id:
            raise ValueError(
                f"The model has code that Rangewell does not know, {self._strange_code}, which may keep "
                'weights where Rangewell cannot see them. Set "model_id" to a name for exactly these '
                "weights, and never use that name for others"
            )
        if all(names):
            return names[0] if len(set(names)) == 1 else ",".join(names)
        if not model_id:
            raise ValueError(
                "Rangewell did not see the model's tensors being loaded, because of the load format or "
                'because its plug-in is left out. Set "model_id" to a name for exactly these weights, and '
                "never use that name for others"
            )
        return ""

    def contents(self, setting: str) -> str | None:
        """Names what a setting's value leads to. Ask both before and after the engine reads that."""
        found = file_digest.of_setting(setting)
        if self._contents.setdefault(setting, found) not in (found, None):
            self.distrust(f"{setting} changed while the engine was reading it")
        return found

    def remote_code(self, config: object) -> str:
        """Names the code that came with the model and `config`. Call this once the model is loaded."""
        name, edited = remote_code.name(config)
        if edited:
            self.distrust(f"{edited[0]}, or code that it uses, has changed since it was imported")
        return name


def _strange_code_in(model: torch.nn.Module) -> str:
    """A class of a plug-in's, which may get weights from anywhere and keep them anywhere. Empty if none."""
    classes = (f"{type(each).__module__}.{type(each).__qualname__}" for each in model.modules())
    return next((name for name in classes if name.partition(".")[0] not in _KNOWN_CODE), "")


def _tensors_of(model: torch.nn.Module) -> NamedTensors:
    for prefix, module in model.named_modules():
        # Its parameters, buffers and other attributes, and whatever those hold in dicts, lists and tuples.
        for path, leaf in _pytree.tree_leaves_with_path(vars(module)):
            if isinstance(leaf, torch.Tensor) and not leaf.is_meta:
                yield prefix + _pytree.keystr(path), leaf
