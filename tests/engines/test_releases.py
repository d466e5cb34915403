"""An untested release serves without the pool, and the self-check tells whether it may use it."""

import abc
import os
import subprocess
import sys
from pathlib import Path

import pytest

from engines.harness import sglang_server, vllm_server
from engines.harness.server import running
from engines.harness.support import random_tokens
from engines.harness.vllm_server import CPU_RELEASE, NEWEST_RELEASE
from local_pool import LocalPool, free_address
from rangewell.kv import releases

ENGINES = pytest.mark.timeout(900)


def check(engine: str, model: Path, pool: str, folder: Path, *plugins: str) -> tuple[int, str]:
    if engine == "sglang":
        options = [
            *sglang_server.OPTIONS,
            "--max-running-requests=1",
            f"--nccl-port={free_address().split(':')[1]}",
        ]
        variables = sglang_server.environment_for(folder, *plugins)
    else:
        options = [*vllm_server.OPTIONS, "--max-num-seqs=2"]  # Too few to preempt any.
        variables = vllm_server.VARIABLES | vllm_server.environment_for(engine, folder, *plugins)
    module = "rangewell.sglang.check" if engine == "sglang" else "rangewell.vllm.check"
    command = [sys.executable, "-m", module, model, "--pool", pool, *options]
    result = subprocess.run(command, env=os.environ | variables, stdout=subprocess.PIPE, text=True)
    return result.returncode, result.stdout


@ENGINES
@pytest.mark.parametrize("engine", [NEWEST_RELEASE, "sglang"])
def test_the_check_passes_on_a_release_that_works(
    engine: str, llama: Path, cluster: LocalPool, tmp_path: Path
) -> None:
    code, output = check(engine, llama, cluster.address, tmp_path)
    assert (code, "PASSED" in output, "preemptions is right" in output) == (0, True, True), output
    with cluster.connect() as pool:
        assert list(pool.keys("salt-")) == []


@ENGINES
@pytest.mark.parametrize("engine", [CPU_RELEASE, "sglang"])
def test_the_check_fails_on_a_broken_layout(
    engine: str, llama: Path, cluster: LocalPool, tmp_path: Path
) -> None:
    code, output = check(engine, llama, cluster.address, tmp_path, "broken_layout")
    assert (code, "FAILED: a hit gave wrong state" in output) == (1, True), output


@ENGINES
@pytest.mark.parametrize("engine", [NEWEST_RELEASE, "sglang"])
def test_an_untested_release_serves_without_the_pool(
    engine: str, llama: Path, cluster: LocalPool, tmp_path: Path
) -> None:
    settings, plugins = {"pool": cluster.address}, [] if "TEST_UNTESTED" in os.environ else ["future_release"]
    if engine == "sglang":
        server = sglang_server.SglangServer(llama, tmp_path / "engine", settings, plugins=plugins)
    else:
        server = vllm_server.VllmServer(engine, llama, tmp_path / "log", settings, plugins=plugins)
    with running(server), cluster.connect() as pool:
        prompt = random_tokens("untested", 600)
        first = server.submit(prompt).tokens
        server.empty_own_cache()
        assert server.submit(prompt).tokens == first != []
        server.empty_own_cache()
        assert list(pool.keys()) == []
        assert 'identity="none"' in server.metrics() and server.metric("rangewell_in_use") == 0
        assert ".check MODEL` with this engine's options, and if that passes, set RANGEWELL_" in server.log


class Wanting(abc.ABC):
    @abc.abstractmethod
    def novelty(self) -> None: ...


def choose(version: str, working: str = "pathlib:Path") -> object:
    return releases.choose("vLLM", version, ["0.36"], working, lambda reason: reason)


@pytest.mark.parametrize(("opted", "allowed"), [("", False), ("0.37", True), ("1", True), ("0.3", False)])
def test_opting_in_to_one_release_is_not_opting_in_to_the_next(
    monkeypatch: pytest.MonkeyPatch, opted: str, allowed: bool
) -> None:
    monkeypatch.setenv(releases.OPT_IN, opted)
    assert choose("0.36.2") is Path
    assert (choose("0.37.1rc1") is Path) == allowed
    assert (choose("0.38.0") is Path) == (opted == "1")


def test_a_release_that_lacks_or_wants_something_gets_the_idle_connector_too() -> None:
    assert "lacks something that it needs" in choose("0.36.0", "vllm_gone:Connector")
    assert "wants methods that it lacks (novelty)" in choose("0.36.0", f"{__name__}:Wanting")
    assert releases.completed(Wanting)().novelty() is None
