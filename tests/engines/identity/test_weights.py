"""How weights are named as an engine loads them."""

import logging
import os
from collections.abc import Callable, Iterable
from pathlib import Path

import pytest
import safetensors.torch
import torch

from rangewell.kv.tensor_digest import NamedTensors
from rangewell.kv.weights import Weights

LARGE = 1 << 21  # So many numbers are digested in several pieces.


class Model(torch.nn.Module):
    """`take` says how it goes through the tensors, which it copies unless it uses them `in_place`."""

    def __init__(self, take: Callable[[NamedTensors], Iterable] = iter, in_place: bool = False) -> None:
        super().__init__()
        self.take, self.in_place = take, in_place

    def load_weights(self, weights: NamedTensors) -> None:
        for name, tensor in self.take(weights):
            self.register_buffer(name, tensor if self.in_place else tensor.clone())


def loaded(tensors: dict[str, torch.Tensor], model: Model | None = None, multimodal: bool = False) -> Weights:
    weights, model = Weights(logging.getLogger()), model or Model()
    weights.follow(model, multimodal=multimodal)
    model.load_weights(tensors.items())
    return weights


def mapped(file: Path, value: float) -> dict[str, torch.Tensor]:
    safetensors.torch.save_file({"a": torch.full((1,), value)}, file)
    os.utime(file, (0, 0))  # A file's times move in ticks.
    return safetensors.torch.load_file(file)


def overwrite(file: Path, value: float) -> None:
    with file.open("r+b") as opened:
        opened.write(safetensors.torch.save({"a": torch.full((1,), value)}))


def test_by_every_byte_name_shape_and_type_and_not_by_their_order() -> None:
    a, b = torch.zeros(LARGE), torch.ones(2, 3, dtype=torch.bfloat16)
    edited = torch.cat([a[1:], torch.ones(1)])
    kinds = [
        *(
            {"a": a, "b": b},
            {"a": edited, "b": b},
            {"a": b, "b": a},
            {"a": a},
            {"a": a, "b": torch.tensor(1)},
        ),
        *({"a": a, "b": b.T}, {"a": a.int(), "b": b}, {"a": a, "b": torch.empty(0)}),
    ]
    assert len({loaded(tensors).name() for tensors in kinds}) == len(kinds)
    assert loaded({"b": b, "a": a}).name() == loaded(kinds[0]).name()


def test_and_by_an_encoder_that_the_model_fetched_by_itself() -> None:
    names = set()
    for seed in (0, 1, 0):
        torch.manual_seed(seed)
        model = Model()
        model.tower = torch.nn.Linear(2, 2)
        names.add(loaded({"a": torch.ones(1)}, model, multimodal=True).name())
    assert len(names) == 2


def test_and_by_those_of_other_ranks_if_they_differ() -> None:
    weights = loaded({"a": torch.ones(1)})
    assert (
        weights.name("", lambda own: [own, own]) == weights.name() != weights.name("", lambda own: [own, "x"])
    )


@pytest.mark.parametrize("gather", [iter, list])
def test_a_file_that_is_written_during_the_load_gives_a_name_that_no_other_engine_has(
    tmp_path: Path, gather: Callable[[NamedTensors], Iterable]
) -> None:
    def take(weights: NamedTensors) -> NamedTensors:
        for item in gather(weights):
            overwrite(tmp_path / "model", 2.0)
            yield item

    name = loaded(mapped(tmp_path / "model", 1.0), model := Model(take)).name()
    assert model.a == 2
    assert name not in [loaded({"a": torch.full((1,), value)}).name() for value in (1.0, 2.0)]


@pytest.mark.parametrize("in_place", [True, False])
def test_later_only_a_write_to_bytes_that_the_engine_uses_ends_the_trust(
    tmp_path: Path, in_place: bool
) -> None:
    file = tmp_path / "model"
    weights = loaded(mapped(file, 1.0), model := Model(in_place=in_place))
    file.chmod(0o664)
    moved = file.rename(tmp_path / "older")
    mapped(file, 3.0)
    assert weights.trusted
    overwrite(moved, 2.0)
    assert (model.a.item(), weights.trusted) == ((2, False) if in_place else (1, True))


def test_so_does_a_change_to_a_settings_file_while_the_engine_reads_it(tmp_path: Path) -> None:
    weights, file = Weights(logging.getLogger()), tmp_path / "scales.json"
    for text, trusted in (("old", True), ("old", True), ("new", False)):
        file.write_text(text)
        weights.contents(str(file))
        assert weights.trusted == trusted


def test_tensors_that_were_not_all_seen_must_be_named_by_the_user() -> None:
    never_loaded, by_another_road = loaded({"a": torch.ones(1)}), loaded({"a": torch.ones(1)})
    never_loaded.follow(Model(), multimodal=False)
    by_another_road.add_unseen()
    unreadable = loaded({"a": torch.ones(1), "b": torch.ones(1, device="meta")})
    for weights in (Weights(logging.getLogger()), never_loaded, by_another_road, unreadable, loaded({})):
        with pytest.raises(ValueError, match='Set "model_id"'):
            weights.name()
        assert weights.name("given") == ""
