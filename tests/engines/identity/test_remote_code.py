"""Code that transformers imports for a model is part of the model's identity, wherever it came from."""

import subprocess
import sys
from pathlib import Path

import cloudpickle
import pytest
from huggingface_hub import constants
from transformers import dynamic_module_utils

from engines.harness.support import some_weights
from engines.sglang_backend import test_identity as test_sglang_identity
from engines.vllm_connector import test_identity as test_vllm_identity
from rangewell.kv import carried_code

COMMIT, OTHER_COMMIT = "a" * 40, "b" * 40


def download(cache: Path, file: str, contents: bytes, commit: str) -> None:
    (folder := cache / "models--some--model/snapshots" / commit).mkdir(parents=True, exist_ok=True)
    (folder / file).write_bytes(contents)


def forget_imports() -> None:
    for name in [name for name in sys.modules if name.startswith("transformers_modules")]:
        del sys.modules[name]


@pytest.fixture
def modules(tmp_path, monkeypatch):
    """Where transformers copies code to. A repository in the hub's cache has two commits of it."""
    monkeypatch.setattr(constants, "HF_HUB_CACHE", str(tmp_path / "hub"))
    monkeypatch.setattr(dynamic_module_utils, "HF_MODULES_CACHE", str(tmp_path / "modules"))
    monkeypatch.syspath_prepend(tmp_path / "modules")
    for commit in (COMMIT, OTHER_COMMIT):
        download(tmp_path / "hub", "modeling.py", b"from .layers import SCALE\nclass Model: pass\n", commit)
        download(tmp_path / "hub", "layers.py", f"SCALE = {commit!r}\n".encode(), commit)
    yield tmp_path / "modules"
    forget_imports()


def import_model(commit: str) -> type:
    """As an engine does for an `auto_map` that names another repository."""
    forget_imports()
    return dynamic_module_utils.get_class_from_dynamic_module(
        "some/model--modeling.Model", "another/model", code_revision=commit, local_files_only=True
    )


def edit_copy(modules) -> None:
    """transformers never looks at its copy's source again."""
    next(modules.glob(f"**/{COMMIT}/layers.py")).write_text("SCALE = 'edited'\n")


@pytest.mark.parametrize("engine", [test_vllm_identity, test_sglang_identity], ids=["vllm", "sglang"])
def test_another_commit_of_it_or_an_edit_changes_the_identity(llama, modules, engine):
    seen = []
    for commit in (COMMIT, OTHER_COMMIT, COMMIT):
        import_model(commit)
        seen.append(engine.identity(llama))
    edit_copy(modules)
    import_model(COMMIT)
    assert engine.identity(llama) != seen[0] == seen[2] != seen[1]


def test_so_does_an_edit_of_a_configurations_class_though_the_worker_has_no_file_of_it(modules, tmp_path):
    code = b"""from transformers import LlamaConfig
from .layers import SCALE
class Model(LlamaConfig):
    KINDS = {"in", "any", "order", "at", "all"}
    @property
    def scale(self): return [SCALE for _ in range(2)]
"""
    next((tmp_path / "hub").glob(f"**/{COMMIT}/modeling.py")).write_bytes(code)
    name = """import logging, pickle, sys
from rangewell.kv import carried_code
from rangewell.kv.weights import Weights
print(Weights(logging.getLogger()).remote_code(pickle.load(sys.stdin.buffer)))"""

    def name_in_worker() -> bytes:
        config = import_model(COMMIT)()
        cloudpickle.register_pickle_by_value(package := sys.modules["transformers_modules"])
        sent = cloudpickle.dumps(config)
        cloudpickle.unregister_pickle_by_value(package)
        return subprocess.check_output([sys.executable, "-c", name], input=sent)

    first, again = name_in_worker(), name_in_worker()
    edit_copy(modules)
    assert name_in_worker() != first == again


def description_of(source: str, folder: str) -> str:
    """Of an instance of the class `Model`, in a module that seems to have come with a model."""
    module = {"__name__": f"transformers_modules.{folder}.configuration"}
    exec(f"import functools, logging, re, types, numpy, torch\n{source}", module)
    return carried_code.describe(module["Model"]())


@pytest.mark.parametrize(
    ("one", "other"),
    [
        ("types.SimpleNamespace(eps=1)", "types.SimpleNamespace(eps=2)"),
        ("numpy.arange(3)", "numpy.arange(1, 4)"),
        ("range(3)", "range(4)"),
        ("functools.partial(max, 1)", "functools.partial(max, 2)"),
        ("re.compile('a')", "re.compile('b')"),
        ("torch.float32", "torch.float16"),
        ("{'a': 1, 'b': 2}", "{'b': 2, 'a': 1}"),
    ],
)
def test_whatever_kind_of_value_that_class_uses(one, other):
    source = "VALUE = {}\nclass Model:\n  def value(self): return VALUE"
    first, again, second = (description_of(source.format(value), "m") for value in (one, one, other))
    assert first == again != second


def test_but_neither_its_folder_nor_where_its_values_lie_in_memory():
    source = """log = logging.getLogger(__name__)
class Model:
    __doc__ = repr(marker := object())
    def name(self): log.info(type(self).__name__)"""
    assert description_of(source, "here") == description_of(source, "there")


@pytest.mark.parametrize("edited", [False, True])
def test_it_is_trusted_unless_it_changed_after_its_import(modules, edited):
    import_model(COMMIT)
    if edited:
        edit_copy(modules)
    weights = some_weights()
    weights.remote_code(None)
    assert weights.trusted != edited


def test_an_engine_is_refused_if_it_has_gone(llama, modules):
    import_model(COMMIT)
    next(modules.glob("**/layers.py")).unlink()
    with pytest.raises(ValueError, match="must read the model's code"):
        test_vllm_identity.identity(llama)
