"""Sees the tensors that a worker loads, long before vLLM makes its connector."""

import functools
from collections.abc import Iterator
from typing import Any

import torch
from vllm.config import ModelConfig, VllmConfig
from vllm.distributed import get_dp_group, get_pp_group, get_tp_group, model_parallel_is_initialized
from vllm.logger import init_logger
from vllm.model_executor.model_loader.base_loader import BaseModelLoader
from vllm.model_executor.model_loader.sharded_state_loader import ShardedStateLoader

from rangewell.kv.weights import WHOLE_LOADERS, Weights
from rangewell.vllm import releases

weights = Weights(init_logger("vllm.rangewell"))
"""Those of this process's worker."""


@functools.cache
def install() -> None:
    create, iterate = BaseModelLoader.create_model, ShardedStateLoader.iterate_over_files
    begin = BaseModelLoader.__init__

    def begin_and_expect(loader: BaseModelLoader, *arguments: Any, **options: Any) -> None:
        """Some loaders never call `create_model`."""
        begin(loader, *arguments, **options)
        loader.load_model = weights.expecting_a_model()(loader.load_model)

    def create_and_follow(
        loader: BaseModelLoader, vllm_config: VllmConfig, model_config: ModelConfig, prefix: str = ""
    ) -> torch.nn.Module:
        make = functools.partial(create, loader, vllm_config, model_config, prefix)
        if (load_format := loader.load_config.load_format) in WHOLE_LOADERS:
            return weights.follow(make, load_format, multimodal=model_config.multimodal_config is not None)
        if not isinstance(loader, ShardedStateLoader):
            weights.add_unseen()
        return make()

    def iterate_and_name(*arguments: Any, **options: Any) -> Iterator[tuple[str, torch.Tensor]]:
        with weights.loading() as digest:
            yield from digest.passing(iterate(*arguments, **options))

    BaseModelLoader.__init__ = begin_and_expect
    BaseModelLoader.create_model, ShardedStateLoader.iterate_over_files = create_and_follow, iterate_and_name


def of_all_ranks(own: str, *, with_experts: bool = False) -> list[str]:
    """Every worker must call this together, and `with_experts` those of all data-parallel ranks too.

    Those compute each other's tokens if the model is a mixture of experts. Any other has a group of one.
    """
    names, groups = [own], [get_tp_group, get_pp_group, *([get_dp_group] if with_experts else [])]
    for group in (get() for get in groups) if model_parallel_is_initialized() else ():
        ranks = range(group.world_size)
        names = [name for rank in ranks for name in group.broadcast_object_list([names], rank)[0]]
    return names


def experts_are_unseen(config: VllmConfig) -> bool:
    """Whether the state depends on experts of other data-parallel ranks, which this one cannot name.

    Under elastic scaling, a rank that is added later would ask alone, and its weights reach nobody's name.
    """
    parallel = config.parallel_config
    in_part = releases.filters_experts(parallel) or config.load_config.load_format not in WHOLE_LOADERS
    spread = parallel.enable_elastic_ep or (parallel.data_parallel_size > 1 and in_part)
    return bool(config.model_config.is_moe and spread)
