"""How weights are named as an engine loads them."""

import logging
import mmap
import os
from collections.abc import Callable, Iterable
from pathlib import Path

import pytest
import safetensors.torch
import torch
from torch.multiprocessing.reductions import StorageWeakRef

from rangewell.kv.tensor_digest import NamedTensors
from rangewell.kv.weights import Weights

LARGE = 1 << 21  # So many numbers are digested in several pieces.


class Model(torch.nn.Module):
    """`take` says how it goes through the tensors, which it copies unless it uses them `in_place`."""

    __module__ = "vllm.stand_in"  # Its subclasses count as a plug-in's.

    def __init__(self, take: Callable[[NamedTensors], Iterable] = iter, in_place: bool = False) -> None:
        super().__init__()
        self.take, self.in_place = take, in_place

    def load_weights(self, weights: NamedTensors) -> None:
        for name, tensor in self.take(weights):
            self.register_buffer(name, tensor if self.in_place else tensor.clone())


def loaded(
    tensors: dict[str, torch.Tensor] | NamedTensors,
    model: Model | None = None,
    multimodal: bool = False,
    load_format: str = "auto",
) -> Weights:
    weights, model = Weights(logging.getLogger()), model or Model()
    weights.follow(lambda: model, load_format, multimodal=multimodal)
    model.load_weights(tensors.items() if isinstance(tensors, dict) else tensors)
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


@pytest.mark.parametrize("part", [lambda tensor: tensor, lambda tensor: tensor[:1]], ids=["whole", "view"])
def test_so_it_does_if_the_model_copies_a_tensor_while_it_is_given_later_ones(
    tmp_path: Path, part: Callable[[torch.Tensor], torch.Tensor]
) -> None:
    """As SGLang's DeepSeek does, on other threads. It lets go of each when it has."""

    def take(weights: NamedTensors) -> NamedTensors:
        waiting = []
        for name, tensor in weights:
            if name == "a":
                waiting.append(part(tensor))
            elif waiting:
                overwrite(tmp_path / "model", 2.0)
                model.a = waiting.pop().clone()
        return ()

    def checkpoint(first: dict[str, torch.Tensor]) -> NamedTensors:
        yield first.popitem()
        yield from [(name, torch.zeros(1)) for name in "bcd"]

    name = loaded(checkpoint(mapped(tmp_path / "model", 1.0)), model := Model(take)).name()
    assert model.a == 2
    assert name not in [loaded(checkpoint({"a": torch.full((1,), value)})).name() for value in (1.0, 2.0)]


def test_a_tensor_is_not_kept_for_long_after_the_model_has_let_go_of_it() -> None:
    given: list[StorageWeakRef] = []

    def checkpoint() -> NamedTensors:
        for index in range(10):
            assert sum(not each.expired() for each in given) <= 2
            tensor = torch.zeros(1)
            given.append(StorageWeakRef(tensor.untyped_storage()))
            yield f"t{index}", tensor

    assert loaded(checkpoint()).name()


def test_a_loader_that_uses_its_buffer_again_gives_the_same_name() -> None:
    buffer = torch.zeros(1)
    streamed = ((name, buffer.fill_(value)[:]) for name, value in [("a", 1), ("b", 2)])
    expected = loaded({"a": torch.ones(1), "b": torch.full((1,), 2.0)}).name()
    assert loaded(streamed, load_format="runai_streamer").name() == expected


def read_lazily(file: Path) -> None:
    with safetensors.safe_open(str(file), framework="pt") as tensors:
        tensors.get_tensor("a")


def read_bytes(file: Path) -> None:
    with open(file, "rb") as opened:
        safetensors.torch.load(opened.read())


@pytest.mark.parametrize("read", [safetensors.torch.load_file, read_lazily, read_bytes])
@pytest.mark.parametrize("when", ["made", "loaded"])
def test_a_file_that_the_models_own_code_reads_is_named_and_the_checkpoints_files_are_not(
    tmp_path: Path, read: Callable[[Path], object], when: str
) -> None:
    class Merging(Model):
        def __init__(self) -> None:
            super().__init__()
            if when == "made":
                read(tmp_path / "adapter.safetensors")

        def load_weights(self, weights: NamedTensors) -> None:
            super().load_weights(weights)
            if when == "loaded":
                read(tmp_path / "adapter.safetensors")

    def checkpoint(note: str) -> NamedTensors:
        safetensors.torch.save_file({"a": torch.ones(1)}, tmp_path / "model.safetensors", {"note": note})
        yield from safetensors.torch.load_file(tmp_path / "model.safetensors").items()

    names = []
    for adapter, note in [(1.0, "one"), (2.0, "one"), (1.0, "another")]:
        mapped(tmp_path / "adapter.safetensors", adapter)
        weights = Weights(logging.getLogger())
        weights.follow(Merging, "auto", multimodal=False).load_weights(checkpoint(note))
        names.append(weights.name("plug-in"))
    assert names[0] == names[2] != names[1]


def test_so_is_a_file_that_a_model_reads_by_a_road_of_its_own(tmp_path: Path) -> None:
    class Mapping(Model):
        def load_weights(self, weights: NamedTensors) -> None:
            super().load_weights(weights)
            self.a += torch.from_file(str(tmp_path / "adapter.bin"), size=1, dtype=torch.uint8)

    names = set()
    for adapter in (b"1", b"2"):
        (tmp_path / "adapter.bin").write_bytes(adapter)
        names.add(loaded({"a": torch.ones(1)}, Mapping()).name("plug-in"))
    assert len(names) == 2


def names_if_kept(keep: Callable[[torch.Tensor], object]) -> set[str]:
    """Of a plug-in's model that has one of two further tensors, and keeps it in that way."""

    class Steered(Model):
        def __init__(self, shift: float) -> None:
            super().__init__()
            self.kept = keep(torch.tensor([shift]))

    return {loaded({"a": torch.ones(1)}, Steered(shift)).name("plug-in") for shift in (1.0, 2.0, 1.0)}


def test_so_is_a_tensor_that_it_keeps_in_dicts_and_lists() -> None:
    assert len(names_if_kept(lambda tensor: {"shifts": [tensor]})) == 2


def test_since_it_may_keep_one_anywhere_else_a_plug_ins_model_needs_a_model_id() -> None:
    class Steered(Model):
        def __init__(self, shift: torch.Tensor) -> None:
            super().__init__()
            self.steer = lambda state: state + shift

    weights = loaded({"a": torch.ones(1)}, Steered(torch.ones(1)))
    weights.follow(Model, "auto", multimodal=False).load_weights([("draft", torch.ones(1))])
    with pytest.raises(ValueError, match=r'Steered.*Set "model_id"'):
        weights.name()


def overwrite_through_a_mapping(file: Path, value: float) -> None:
    with file.open("r+b") as opened, mmap.mmap(opened.fileno(), 0) as memory:
        memory.write(safetensors.torch.save({"a": torch.full((1,), value)}))


class Keeping(Model):
    __module__ = Model.__module__

    def load_weights(self, weights: NamedTensors) -> None:
        self.tables = [dict(weights)]

    @property
    def a(self) -> torch.Tensor:
        return self.tables[0]["a"]


@pytest.mark.parametrize("write", [overwrite, overwrite_through_a_mapping])
@pytest.mark.parametrize("make", [Model, lambda: Model(in_place=True), Keeping])
def test_no_later_write_to_its_file_changes_a_model(
    tmp_path: Path, make: Callable[[], Model], write: Callable[[Path, float], None]
) -> None:
    file = tmp_path / "model"
    weights = loaded(mapped(file, 1.0), model := make())
    write(file, 2.0)
    os.utime(file, (0, 0))
    assert (model.a.item(), weights.trusted) == (1, True)
    assert weights.name() == loaded({"a": torch.ones(1)}).name()


@pytest.mark.parametrize("copied", [True, False])
def test_tensors_that_are_used_as_they_are_must_not_lie_in_a_file(tmp_path: Path, copied: bool) -> None:
    weights, tensor = Weights(logging.getLogger()), mapped(tmp_path / "model", 1.0)["a"]
    weights.add([("a", tensor.clone() if copied else tensor)])
    assert weights.trusted == copied


def test_a_change_to_a_settings_file_while_the_engine_reads_it_ends_the_trust(tmp_path: Path) -> None:
    weights, file = Weights(logging.getLogger()), tmp_path / "scales.json"
    for text, trusted in (("old", True), ("old", True), ("new", False)):
        file.write_text(text)
        weights.contents(str(file))
        assert weights.trusted == trusted


def test_tensors_that_were_not_all_seen_must_be_named_by_the_user() -> None:
    never_loaded, by_another_road = loaded({"a": torch.ones(1)}), loaded({"a": torch.ones(1)})
    never_loaded.follow(Model, "auto", multimodal=False)
    by_another_road.add_unseen()
    unreadable = loaded({"a": torch.ones(1), "b": torch.ones(1, device="meta")})
    for weights in (Weights(logging.getLogger()), never_loaded, by_another_road, unreadable, loaded({})):
        with pytest.raises(ValueError, match='Set "model_id"'):
            weights.name()
        assert weights.name("given") == ""
