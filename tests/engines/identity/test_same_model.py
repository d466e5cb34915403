"""Real engines that have the same weights share state, however they came by them."""

import shutil
from pathlib import Path

import pytest

from engines.harness.pool_site import SETTINGS
from engines.harness.server import running
from engines.harness.sglang_server import PAGE, SglangServer
from engines.harness.support import random_tokens
from engines.harness.vllm_server import CPU_RELEASE, NEWEST_RELEASE, VllmServer
from local_pool import LocalPool, eventually

pytestmark = pytest.mark.timeout(900)

PROMPT = random_tokens("same", 640)


@pytest.fixture
def download(llama: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    """The folder of "some/model" in the hub's cache."""
    monkeypatch.setenv("HF_HUB_CACHE", str(tmp_path / "hub"))
    repository = tmp_path / "hub/models--some--model"
    (repository / "refs").mkdir(parents=True)
    (repository / "refs/main").write_text("a" * 40)
    return shutil.copytree(llama, repository / "snapshots" / ("a" * 40))


def disturb(folder: Path) -> None:
    (folder / "trainer_state.json").write_text("{}")
    shutil.copy(folder / "model.safetensors", folder.parent / "again")
    (folder.parent / "again").replace(folder / "model.safetensors")
    for file in folder.iterdir():
        file.chmod(0o664)


@pytest.mark.parametrize("release", [CPU_RELEASE, NEWEST_RELEASE])
def test_in_vllm(release: str, llama: Path, download: Path, cluster: LocalPool, tmp_path: Path) -> None:
    settings = {"pool": cluster.address, "always_load": True, **SETTINGS}
    others = ("--seed=7", "--max-model-len=1024")
    first = VllmServer(release, llama, tmp_path / "first.log", settings)
    second = VllmServer(release, Path("some/model"), tmp_path / "second.log", settings, *others)
    disturb(download)
    with running(first, second):
        disturb(download)
        computed = first.submit(PROMPT)
        computed.saved()
        hit = second.submit(PROMPT)
        assert (hit.tokens, hit.loaded()) == (computed.tokens, [512])
        eventually(lambda: second.metric("rangewell_in_use") == 1)
        assert first.identity() == second.identity()


def test_in_sglang(llama: Path, download: Path, cluster: LocalPool, tmp_path: Path) -> None:
    settings = {"pool": cluster.address, **SETTINGS}
    others = ("--random-seed=7", "--context-length=1024")
    first = SglangServer(llama, tmp_path / "first", settings)
    second = SglangServer(Path("some/model"), tmp_path / "second", settings, *others)
    disturb(download)
    with running(first, second):
        disturb(download)
        computed = first.submit(PROMPT)
        computed.wait_until_saved(640)
        hit = second.submit(PROMPT)
        assert (hit.tokens, hit.loaded) == (computed.tokens, 640 - PAGE)
        assert second.metric("rangewell_in_use") == 1
        assert first.identity() == second.identity()
