"""A vLLM plug-in that lets the newest release generate on the CPU kernels of an older one.

vLLM publishes no build of its newest release for the CPU. Its attention runs on the older kernels as they
are. But on x86 it insists on a Triton for the CPU, which PyPI lacks, and its runner for other processors
needs some new kernels that gather a step's inputs. Those are written here in Python, for greedy sampling
without speculation. Nothing here touches the scheduler, the cache or the connector's interface.
"""

import itertools

import torch
import vllm.triton_utils
from vllm import _cpu_ops
from vllm.platforms.cpu import CpuPlatform


def patch() -> None:
    check = CpuPlatform.check_and_update_config

    def check_as_if_with_triton(config) -> None:
        vllm.triton_utils.HAS_TRITON = True
        check(config)
        vllm.triton_utils.HAS_TRITON = False

    CpuPlatform.check_and_update_config = staticmethod(check_as_if_with_triton)
    CpuPlatform.uses_standalone_cpu_model_runner = staticmethod(lambda: True)
    for name, kernel in globals().items():
        if name.endswith("_cpu"):
            setattr(_cpu_ops, name, kernel)


def _requests(rows, starts):
    """For each request of a step: its row in the runner's tables, and where its tokens lie in the step."""
    return zip(rows.tolist(), itertools.starmap(slice, itertools.pairwise(starts.tolist())), strict=False)


def gather_block_table_cpu(table, output, rows, _counts, _padded) -> None:
    output[: len(rows)] = table[rows]


def compute_slot_mapping_cpu(table, slots, rows, starts, positions, block_size, enabled, padding) -> None:
    slots.fill_(padding)
    for row, span in _requests(rows, starts) if enabled else ():
        slots[span] = table[row, positions[span] // block_size] * block_size + positions[span] % block_size


def prepare_prefill_inputs_cpu(inputs, _next, rows, starts, tokens, prompt_lengths, computed) -> None:
    for row, span in _requests(rows, starts):
        if computed[row] < prompt_lengths[row]:
            inputs[span] = tokens[row, computed[row] :][: span.stop - span.start]


def prepare_pos_seq_lens_cpu(rows, starts, computed, positions, lengths) -> None:
    lengths.zero_()
    for index, (row, span) in enumerate(_requests(rows, starts)):
        positions[span] = computed[row] + torch.arange(span.stop - span.start)
        lengths[index] = positions[span.stop - 1] + 1


def combine_sampled_and_draft_tokens_cpu(inputs, rows, sampled, starts, lengths, prompt_lengths, *_):
    for index, (row, span) in enumerate(_requests(rows, starts)):
        if lengths[index] > prompt_lengths[row]:
            inputs[span.stop - 1] = sampled[row]
    return starts[1 : len(rows) + 1].long() - 1


def gumbel_sample_cpu(logits, *_):
    return logits.argmax(-1)


def post_update_cpu(rows, computed, last, _bins, sampled, counts, _rejected, starts, tokens, lengths) -> None:
    for index, (row, span) in enumerate(_requests(rows, starts)):
        computed[row] += span.stop - span.start
        if counts[index]:
            last[row] = tokens[row, lengths[row]] = sampled[index, 0]
            lengths[row] += 1


def chunk_gated_delta_rule_cpu(*, cu_seqlens, initial_state, initial_state_indices, **inputs):
    """The newer kernel also leaves each request's state at a checkpoint. That takes the older one a run."""

    def run(span, starts, slots):
        tensors = [inputs[name][:, span].contiguous() for name in ("query", "key", "value", "g", "beta")]
        return torch.ops._C.chunk_gated_delta_rule_cpu(
            *tensors, initial_state, True, starts, False, True, slots
        )

    offsets, slots = inputs.get("checkpoint_offsets"), inputs.get("checkpoint_slots")
    for index, offset in enumerate([] if offsets is None else offsets.tolist()):
        if offset:
            initial_state[slots[index]] = initial_state[initial_state_indices[index]]
            first = int(cu_seqlens[index])
            run(slice(first, first + offset), cu_seqlens.new_tensor([0, offset]), slots[index : index + 1])
    return run(slice(None), cu_seqlens, initial_state_indices)
