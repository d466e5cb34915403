"""A torch tensor is stored as the bytes of its values, or refused."""

import pytest
import torch

from local_pool import PATIENCE
from rangewell import kv

DATA = bytes(range(256))


def packed(data: bytes) -> torch.Tensor:
    """Each element is two numbers of four bits."""
    return torch.frombuffer(bytearray(data), dtype=torch.uint8).view(torch.float4_e2m1fn_x2)


def bytes_of(tensor: torch.Tensor) -> bytes:
    return tensor.detach().view(torch.uint8).numpy().tobytes()


def test_packed_elements_are_stored_and_filled_whole(pool):
    assert pool.put("k", packed(DATA), PATIENCE)
    assert pool.read("k", timeout=PATIENCE) == DATA
    into = [packed(bytes(100)), packed(bytes(156))]
    pool.read("k", into=into, timeout=PATIENCE)
    assert b"".join(map(bytes_of, into)) == DATA
    assert kv.PagedMemory([packed(DATA).view(4, 64)]).page_bytes == 64


def test_parameters_slices_and_empty_tensors_are_stored(pool):
    tensors = [torch.nn.Parameter(torch.arange(4.0)), torch.arange(9)[5:], torch.ones(0)]
    assert pool.put("k", tensors, PATIENCE)
    assert pool.read("k", timeout=PATIENCE) == b"".join(map(bytes_of, tensors[:2]))


class Wrapper(torch.Tensor):
    """As a DTensor is."""

    @classmethod
    def __torch_dispatch__(cls, *arguments, **options):
        raise NotImplementedError


def resized(size: int) -> torch.Tensor:
    tensor = torch.ones(1000)[10:]
    tensor.untyped_storage().resize_(size)
    return tensor


@pytest.mark.parametrize(
    ("make", "reason"),
    [
        pytest.param(lambda: torch.tensor([1 + 2j, 3 + 4j]).conj(), "other signs", id="conjugated"),
        pytest.param(lambda: torch._neg_view(torch.ones(2)), "other signs", id="negated"),
        pytest.param(lambda: resized(0), "no memory", id="freed"),
        pytest.param(lambda: resized(3996), "no memory", id="shrunk"),
        pytest.param(lambda: torch.Tensor._make_wrapper_subclass(Wrapper, [8]), "no memory", id="wrapper"),
    ],
)
def test_a_tensor_whose_memory_does_not_hold_its_values_is_refused(pool, make, reason):
    for use in (
        lambda tensor: kv.PagedMemory([tensor]),
        lambda tensor: pool.put("k", tensor),
        lambda tensor: pool.read("k", [(0, 8)], into=tensor),
    ):
        with pytest.raises(ValueError, match=reason):
            use(make())
