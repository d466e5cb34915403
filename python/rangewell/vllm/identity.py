"""Works out the kv.Layout of a worker: all that its pages' bytes depend on, other than the request."""

import hashlib
import json
import pathlib

import torch
import vllm
from vllm.config import VllmConfig
from vllm.distributed import get_tensor_model_parallel_rank

from rangewell import kv

_WEIGHT_SUFFIXES = {".safetensors", ".bin", ".pt", ".gguf"}
_SAMPLES_PER_FILE = 256
_SAMPLE_BYTES = 4096


def layout_of(
    config: VllmConfig, model_id: str, pages: dict[str, torch.Tensor], block_tokens: int
) -> kv.Layout:
    """`pages` has each layer's bytes, with one row for each page."""
    name, first = next(iter(pages.items()))
    page_bytes = first[0].numel()
    if page_bytes % block_tokens or any(layer.shape != first.shape for layer in pages.values()):
        raise ValueError("Rangewell's connector needs every layer to keep the same number of bytes per token")
    attention = config.compilation_config.static_forward_context[name]
    packing = [
        vllm.__version__,
        attention.get_attn_backend().__name__,
        getattr(attention, "isa", None),  # CPU kernels pack a page differently for each instruction set.
        list(first.shape[1:]),
        list(first[0, 0].stride()),
    ]
    return kv.Layout(
        model=_model_of(config, model_id),
        dtype=f"{config.model_config.dtype}/{config.cache_config.cache_dtype}",
        layers=len(pages),
        bytes_per_token=page_bytes // block_tokens,
        block_tokens=block_tokens,
        rank=get_tensor_model_parallel_rank(),
        ranks=config.parallel_config.tensor_parallel_size,
        packing=json.dumps(packing),
    )


def _model_of(config: VllmConfig, model_id: str) -> str:
    model = config.model_config
    folder = pathlib.Path(model.model)
    # A folder's path is no name for its weights: it differs between hosts, and outlives a retraining.
    weights = digest_weights(folder) if folder.is_dir() else [model.model, model.revision]
    shape = {key: value for key, value in model.hf_config.to_dict().items() if key != "_name_or_path"}
    dummy = config.load_config.load_format == "dummy"
    described = json.dumps([model_id, weights, shape, model.quantization, dummy], sort_keys=True, default=str)
    return hashlib.blake2b(described.encode(), digest_size=16).hexdigest()


def digest_weights(folder: pathlib.Path) -> str:
    """A digest of 1 MiB from all over each file. Reading whole files would add minutes to a start."""
    digest = hashlib.blake2b()
    files = sorted(path for path in folder.iterdir() if path.suffix in _WEIGHT_SUFFIXES)
    if not files:
        return str(folder.resolve())
    for path in files:
        size = path.stat().st_size
        digest.update(f"{path.name}:{size}:".encode())
        with path.open("rb") as file:
            for offset in range(0, size, max(_SAMPLE_BYTES, size // _SAMPLES_PER_FILE)):
                file.seek(offset)
                digest.update(file.read(_SAMPLE_BYTES))
    return digest.hexdigest()
