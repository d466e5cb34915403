"""How weights are named at an engine's start."""

import hashlib
import logging
import shutil
import subprocess
import sys
import time

import pytest
from huggingface_hub import constants

from known.harm import known_issue, promise
from rangewell.kv.weights import Weights

COMMIT, OTHER_COMMIT = "a" * 40, "b" * 40


def name(model, model_id="", **options) -> str:
    return Weights(logging.getLogger()).name(str(model), model_id=model_id, **options)


def test_by_every_byte_of_their_files_and_not_by_their_folder(tmp_path):
    names = []
    for folder, last in [("here", b"a"), ("there", b"a"), ("retrained", b"b")]:
        (tmp_path / folder).mkdir()
        (tmp_path / folder / "model.safetensors").write_bytes(bytes(4 << 20) + last)
        names.append(name(tmp_path / folder))
    assert names[0] == names[1] != names[2]


@pytest.mark.parametrize("file", ["encoder/model.safetensors", "config.json", "preprocessor_config.json"])
def test_and_by_what_lies_beside_and_below_them(tmp_path, file):
    (tmp_path / "model.safetensors").write_text("weights")
    (tmp_path / "encoder").mkdir()
    (tmp_path / "encoder/circle").symlink_to("..")
    (tmp_path / file).write_text("old")
    old = name(tmp_path)
    (tmp_path / "README.md").write_text("harmless")
    (tmp_path / "generation_config.json").write_text("harmless")
    assert name(tmp_path) == old
    (tmp_path / file).write_text("new")
    assert name(tmp_path) != old


def test_a_split_gguf_by_all_of_its_shards(tmp_path):
    first, second = (tmp_path / f"model-0000{number}-of-00002.gguf" for number in (1, 2))
    first.write_text("first")
    with pytest.raises(ValueError, match=f"must read {second}"):
        name(first)
    second.write_text("old")
    old = name(first)
    (tmp_path / "another-00002-of-00002.gguf").write_text("harmless")
    assert name(first) == old
    second.write_text("new")
    assert name(first) != old


def test_a_model_from_the_hub_by_the_commit_that_was_downloaded(tmp_path, monkeypatch):
    monkeypatch.setattr(constants, "HF_HUB_CACHE", tmp_path)
    for commit in (COMMIT, OTHER_COMMIT):
        download(tmp_path, "model.safetensors", b"as published", commit)
    branch = tmp_path / "models--some--model/refs/main"
    branch.write_text(COMMIT)
    assert name("some/model") == name("some/model", revision=COMMIT)
    branch.write_text(OTHER_COMMIT)
    assert name("some/model") != name("some/model", revision=COMMIT)


def download(cache, file: str, contents: bytes, commit: str = COMMIT):
    """Lays a file out as the hub does, and returns its link."""
    large = file.endswith(".safetensors")
    digest = hashlib.sha256(contents) if large else hashlib.sha1(b"blob %d\0%s" % (len(contents), contents))
    folder = cache / "models--some--model"
    for below in ("blobs", "refs", f"snapshots/{commit}"):
        (folder / below).mkdir(parents=True, exist_ok=True)
    (folder / "blobs" / digest.hexdigest()).write_bytes(contents)
    (folder / "snapshots" / commit / file).symlink_to(f"../../blobs/{digest.hexdigest()}")
    return folder / "snapshots" / commit / file


def start_engine(monkeypatch) -> float:
    """All that has happened so far was before the engine's start, which this returns."""
    time.sleep(0.02)  # A file's times move in ticks.
    began = time.time()
    monkeypatch.setattr("rangewell.kv.weights._process_start", lambda: began)
    time.sleep(0.02)
    return began


@pytest.mark.parametrize("file", ["model.safetensors", "processor_config.json"])
@pytest.mark.parametrize("edit", ["in place", "replaced"])
def test_and_by_each_of_its_files_that_was_edited_since(tmp_path, monkeypatch, file, edit):
    monkeypatch.setattr(constants, "HF_HUB_CACHE", tmp_path)
    download(tmp_path, "first.safetensors", b"never edited")
    link = download(tmp_path, file, b"as published")
    start_engine(monkeypatch)
    weights = Weights(logging.getLogger())
    names = {weights.name("some/model", model_id="", revision=COMMIT)}
    assert weights.trusted
    for contents in ("edited", "edited again"):
        if edit == "replaced":
            link.unlink()
        link.write_text(contents)
        names.add(name("some/model", revision=COMMIT))
    assert len(names) == 3


@pytest.mark.parametrize("file", ["model.safetensors", "processor_config.json"])
def test_or_that_now_links_to_another_commits(tmp_path, monkeypatch, file):
    names = []
    for host in ("here", "there", "relinked"):
        monkeypatch.setattr(constants, "HF_HUB_CACHE", tmp_path / host)
        download(tmp_path / host, "first.safetensors", b"never edited")
        link = download(tmp_path / host, file, b"as published")
        other = download(tmp_path / host, file, b"retrained", OTHER_COMMIT)
        if host == "relinked":
            other.replace(link)
        names.append(name("some/model", revision=COMMIT))
    assert names[0] == names[1] != names[2]


def test_one_whose_weights_have_left_the_cache_only_by_the_user(tmp_path, monkeypatch):
    monkeypatch.setattr(constants, "HF_HUB_CACHE", tmp_path)
    download(tmp_path, "config.json", b"as published")
    with pytest.raises(ValueError, match='Set "model_id"'):
        name("some/model", revision=COMMIT)


@pytest.mark.parametrize("file", ["model.safetensors", "processor_config.json"])
@pytest.mark.parametrize("removed", ["its link", "nothing", "the repository"])
def test_an_edit_that_a_download_undoes_while_the_engine_starts_is_noticed(
    tmp_path, monkeypatch, file, removed
):
    monkeypatch.setattr(constants, "HF_HUB_CACHE", tmp_path)
    link = download(tmp_path, file, b"as published")
    link.write_text("edited, and read by the engine")
    began = start_engine(monkeypatch)
    weights = Weights(logging.getLogger())
    if removed == "nothing":
        link.write_text("as published")
    else:
        link.unlink() if removed == "its link" else shutil.rmtree(tmp_path / "models--some--model")
        download(tmp_path, file, b"as published")
    if file == "model.safetensors":
        weights.name("some/model", model_id="", revision=COMMIT)
    else:
        weights.watch_processor("some/model", began, COMMIT)
    assert not weights.trusted


@pytest.mark.parametrize(
    "change", ["none", "another download", "an edit", "a new file", "removed", "another commit"]
)
def test_its_processor_is_watched_like_a_folders(tmp_path, monkeypatch, change):
    monkeypatch.setattr(constants, "HF_HUB_CACHE", tmp_path)
    link = download(tmp_path, "processor_config.json", b"as published")
    branch = tmp_path / "models--some--model/refs/main"
    branch.write_text(COMMIT)
    weights = Weights(logging.getLogger())
    weights.watch_processor("some/model", start_engine(monkeypatch))
    weights.check_processor()
    assert weights.trusted
    time.sleep(0.02)  # A file's times move in ticks.
    {
        "none": lambda: None,
        "another download": lambda: download(tmp_path, "preprocessor_config.json", b"also published"),
        "an edit": lambda: link.write_text("edited"),
        "a new file": lambda: link.with_name("preprocessor_config.json").write_text("the user's"),
        "removed": link.unlink,
        "another commit": lambda: branch.write_text("b" * 40),
    }[change]()
    weights.check_processor()
    assert weights.trusted == (change == "none")


def test_those_that_cannot_be_read_only_by_the_user(llama, tmp_path):
    (tmp_path / "modeling.py").touch()  # An engine keeps this much of a model that it streams from S3.
    for model, loader in [(tmp_path, "runai_streamer"), ("s3://some/model", "auto"), (llama, "model_share")]:
        with pytest.raises(ValueError, match='Set "model_id"'):
            name(model, loader=loader)
        assert name(model, "one", loader=loader) != name(model, "two", loader=loader)


@pytest.mark.parametrize(
    ("change", "trusted"),
    [
        ("touch run/old/notes.txt", False),  # That looks just like the next.
        ("rm run/old/tuned.safetensors", False),
        ("rm run/old/encoder/model.bin", False),
        ("touch run/notes.txt", True),
        ("touch run/old/notes.txt run/notes.txt", False),  # That looks just like the next.
        ("mv run/old run/older && mv run/new run/old && touch run/old/READY", False),
        ("ln -sfn new run/current", False),
        ("cp -p run/new/model.bin run/old/model.bin", False),
        ("ln -sfn new run/latest", False),
        ("mv run/old run/older && mv run/new run/old", False),
    ],
)
def test_files_that_were_replaced_while_the_engine_started_are_not_trusted(tmp_path, change, trusted):
    for folder in ("old", "new"):
        (tmp_path / "run" / folder / "encoder").mkdir(parents=True)
        for file in ("model.bin", "tuned.safetensors", "encoder/model.bin"):
            (tmp_path / "run" / folder / file).write_text(folder)
    (tmp_path / "run/current").symlink_to("old")
    (tmp_path / "run/latest").symlink_to("current")
    assert is_trusted(tmp_path, "run/latest", change) == trusted


@pytest.mark.parametrize("mode", [0o755, 0o1777], ids=["in an ordinary folder", "in a folder like tmp"])
def test_nor_are_those_below_a_folder_that_was_swapped_and_then_given_an_entry(tmp_path, mode):
    tmp_path.chmod(mode)
    for folder in ("run", "next"):
        (tmp_path / folder / "model").mkdir(parents=True)
        (tmp_path / folder / "model/model.bin").write_text(folder)
    assert not is_trusted(tmp_path, "run/model", "rm -r run && mv next run && touch run/READY")


@pytest.mark.parametrize(
    "change", ["none", "before this process", "later", "later, and undone", "a new file", "removed"]
)
def test_nor_is_a_processor_that_changed_after_the_engines_first_process_began(tmp_path, monkeypatch, change):
    def edit(name: str, text: str) -> None:
        time.sleep(0.02)  # A file's times move in ticks.
        (tmp_path / name).write_text(text)
        time.sleep(0.02)

    (tmp_path / "dangling.json").symlink_to("nothing")
    edit("processor_config.json", "old")
    began = time.time()
    if change == "before this process":
        edit("processor_config.json", "new")
    if change == "removed":
        time.sleep(0.02)
        (tmp_path / "processor_config.json").unlink()
    monkeypatch.setattr("rangewell.kv.weights._process_start", time.time)
    monkeypatch.setattr(
        "rangewell.kv.weights._way_to", lambda path: [path]
    )  # Other tests change its parents.
    weights = Weights(logging.getLogger())
    weights.watch_processor(str(tmp_path), began)
    if change.startswith("later"):
        edit("processor_config.json", "new")
    if change.endswith("undone"):
        edit("processor_config.json", "old")
    if change == "a new file":
        edit("preprocessor_config.json", "new")
    weights.check_processor()
    assert weights.trusted == (change == "none")


@pytest.mark.parametrize("mapped", [True, False])
@pytest.mark.parametrize("naming", ["name('tuned', model_id='')", "contents('tuned')"])
def test_a_later_write_to_a_file_matters_if_the_engine_has_mapped_it(tmp_path, mapped, naming):
    folder = tmp_path / "below/tuned"
    folder.mkdir(parents=True)
    (folder / "adapter.safetensors").write_bytes(b"old")
    engine = f"""
import logging, mmap
from rangewell.kv.weights import Weights
weights = Weights(logging.getLogger())
with open("tuned/adapter.safetensors", "r+b") as file:
    tensors = mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE) if {mapped} else file.read()
    weights.{naming}
    print(weights.trusted)
    file.write(b"new")
print(weights.trusted)"""
    time.sleep(0.05)  # The kernel records a process's start only to the last 10 ms.
    said = subprocess.check_output([sys.executable, "-c", engine], cwd=folder.parent, text=True)
    assert said.split() == ["True", str(not mapped)]


def is_trusted(folder, model: str, change: str) -> bool:
    """By an engine that starts in `folder`, where the shell command `change` runs before it names `model`."""
    engine = f"""
import logging, os
from rangewell.kv.weights import Weights
weights = Weights(logging.getLogger())
assert os.system({change!r}) == 0
weights.name({model!r}, model_id="")
print(weights.trusted)"""
    time.sleep(0.05)  # The kernel records a process's start only to the last 10 ms.
    return subprocess.check_output([sys.executable, "-c", engine], cwd=folder, text=True) == "True\n"


@pytest.mark.parametrize("shard", ["../base/model.safetensors", "part.of.the.weights"])
def test_a_file_that_an_index_names_is_part_of_the_weights_wherever_it_lies(tmp_path, shard):
    for folder in ("base", "model"):
        (tmp_path / folder).mkdir()
    (tmp_path / "model/own.safetensors").touch()
    (tmp_path / "model/model.safetensors.index.json").write_text(
        f'{{"weight_map": {{"lm_head": "{shard}"}}}}'
    )
    names = set()
    for weights in (b"old", b"retrained", b"old"):
        (tmp_path / "model" / shard).write_bytes(weights)
        names.add(Weights(logging.getLogger()).name(str(tmp_path / "model"), model_id=""))
    assert len(names) == 2


MOUNT_DURING_START = """
import logging, subprocess, sys, time
from rangewell.kv import weights
began = time.time()
weights._process_start = lambda: began
subprocess.run(["mount", "--bind", sys.argv[1], sys.argv[2]], check=True)
watched = weights.Weights(logging.getLogger())
watched.name(sys.argv[2], model_id="")
print(watched.trusted)
"""


@known_issue(certain=False)  # Others' entries in the folders above may end the trust too.
def test_a_folder_that_is_mounted_over_the_model_during_the_start_is_noticed(tmp_path):
    own_mounts = ["unshare", "--map-root-user", "--mount"]
    if subprocess.run([*own_mounts, "true"]).returncode != 0:
        pytest.skip("this needs a mount namespace")
    for folder in ("retrained", "model"):
        (tmp_path / folder).mkdir()
        (tmp_path / folder / "model.safetensors").write_text(folder)
    time.sleep(0.02)  # A file's times move in ticks.
    command = [sys.executable, "-c", MOUNT_DURING_START, tmp_path / "retrained", tmp_path / "model"]
    trusted = subprocess.check_output([*own_mounts, *command], text=True)
    promise(trusted == "False\n", "the weights that it had loaded go by the name of others")
