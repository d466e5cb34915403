"""Weights that change under real vLLM. `plain` has no connector, and so gives the right tokens."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from engines.harness.pool_site import SETTINGS
from engines.harness.server import running
from engines.harness.support import damage, edit_slightly, random_tokens, write_adapter
from engines.harness.vllm_server import (
    CPU_RELEASE,
    NEWEST_RELEASE,
    WORKER_APART,
    Completion,
    VllmServer,
    environment_for,
)
from known.harm import known_issue, promise

pytestmark = pytest.mark.timeout(900)


@pytest.fixture
def settings(cluster) -> dict:
    return {"pool": cluster.address, "always_load": True, **SETTINGS}


@pytest.mark.parametrize("release", [CPU_RELEASE, NEWEST_RELEASE])
def test_no_state_crosses_a_reload(release, llama, retrained_llama, cluster, settings, tmp_path):
    def reload(server: VllmServer) -> None:
        server.post("/collective_rpc", method="reload_weights", kwargs={"weights_path": str(retrained_llama)})

    with running(
        VllmServer(release, llama, tmp_path / "changed.log", settings, WORKER_APART),
        VllmServer(release, llama, tmp_path / "untouched.log", settings),
        VllmServer(release, llama, tmp_path / "plain.log", None),
    ) as (changed, untouched, plain):
        prompts = {name: random_tokens(name, 600) for name in ("before", "loading", "saving", "after")}
        old = {name: plain.submit(prompt).tokens for name, prompt in prompts.items()}
        reload(plain)
        plain.empty_own_cache()
        new = {name: plain.submit(prompt).tokens for name, prompt in prompts.items()}
        assert all(old[name] != new[name] for name in prompts)
        for name in ("before", "loading"):
            assert untouched.submit(prompts[name]).saved() == [512]

        # The weights change while a save and a load are stuck.
        cluster.pause(*cluster.names("node"))
        saving = changed.submit(prompts["saving"])
        assert saving.tokens == old["saving"]
        loading = changed.submit(prompts["loading"])
        loading.wait_for("is loading")
        reload(changed)
        cluster.resume(*cluster.names("node"))

        tokens = {"loading": loading.tokens}
        tokens |= {name: changed.submit(prompts[name]).tokens for name in ("before", "after")}
        changed.empty_own_cache()  # So its saves have ended.
        tokens |= {
            name + " elsewhere": untouched.submit(prompts[name]).tokens for name in ("saving", "after")
        }
        assert tokens == {
            **{name: new[name] for name in ("loading", "before", "after")},
            **{name + " elsewhere": old[name] for name in ("saving", "after")},
        }
        late = changed.submit(prompts["before"])
        assert late.tokens == new["before"]
        assert late.logged("matched") == []
        assert changed.log.count("Rangewell has stopped using the pool") == 1
        assert changed.identity() and changed.metric("rangewell_in_use") == 0
        untouched.empty_own_cache()
        assert untouched.submit(prompts["after"]).loaded() == [512]


@pytest.mark.parametrize("release", [CPU_RELEASE, NEWEST_RELEASE])
def test_an_engine_in_process_saves_and_sleeps_and_every_way_to_its_weights_is_noticed(
    release, llama, cluster, tmp_path
):
    script = Path(__file__).with_name("in_process.py")
    environment = os.environ | environment_for(release, tmp_path)
    subprocess.run([sys.executable, "-P", script, llama, cluster.address], env=environment, check=True)


@known_issue()
def test_so_is_code_that_finds_the_weights_without_asking_the_worker(llama, cluster, tmp_path):
    script = Path(__file__).with_name("in_process.py")
    output = subprocess.check_output(
        [sys.executable, "-P", script, llama, cluster.address, "--by-another-road"],
        env=os.environ | environment_for(CPU_RELEASE, tmp_path),
        text=True,
    )
    promise("loaded after the change: 0\n" in output, "it loaded the state of its old weights")


def test_an_adapter_is_shared_by_its_weights_though_it_is_retrained_at_the_same_path(
    llama, cluster, settings, tmp_path
):
    adapter = tmp_path / "adapter"
    with running(
        *(
            VllmServer(
                CPU_RELEASE,
                llama,
                tmp_path / f"{name}.log",
                given,
                "--enable-lora",
                "--dtype=bfloat16",
                *executor,
            )
            for name, given, *executor in (
                ("first", settings, WORKER_APART),
                ("second", settings),
                ("plain", None),
            )
        )
    ) as (first, second, plain):
        prompt = random_tokens("adapter", 600)

        def answer(server: VllmServer, name: str) -> Completion:
            server.post("/v1/load_lora_adapter", lora_name=name, lora_path=str(adapter))
            return server.submit(prompt, model=name)

        write_adapter(adapter, seed=0)
        old = answer(first, "tuned")
        assert old.saved() == [512]
        write_adapter(adapter, seed=1)
        new = answer(second, "tuned")
        assert new.tokens == answer(plain, "tuned").tokens != old.tokens
        assert (new.loaded(), new.saved()) == ([], [512])

        assert answer(first, "shared").saved() == [512]
        hit = answer(second, "shared")
        assert (hit.tokens, hit.loaded(), hit.saved()) == (new.tokens, [512], [0])
        with cluster.connect() as pool:
            damage(pool, hit.logged(r"matched \d+ tokens, ending in (\S+),")[0])
        second.empty_own_cache()
        assert second.submit(prompt, model="shared").tokens != new.tokens

        # An engine has room for one adapter, so both now read "tuned" again. One finds it changed.
        for server, loaded in [(second, 512), (first, 0)]:
            server.empty_own_cache()
            again = server.submit(prompt, model="tuned")
            assert (again.tokens, sum(again.loaded())) == (new.tokens, loaded)
        assert first.submit(prompt, model="tuned").tokens == new.tokens
        assert "stopped using the pool for the adapter tuned" in first.log
        assert first.submit(prompt).saved() == second.submit(prompt).loaded() == [512]


def test_a_checkpoint_that_is_edited_between_two_starts(llama, settings, tmp_path):
    model, prompt = shutil.copytree(llama, tmp_path / "model"), random_tokens("edited", 600)
    with running(VllmServer(CPU_RELEASE, model, tmp_path / "first.log", settings)) as (first,):
        old = first.submit(prompt)
        assert old.saved() == [512]
    edit_slightly(model)
    with running(
        VllmServer(CPU_RELEASE, model, tmp_path / "second.log", settings),
        VllmServer(CPU_RELEASE, model, tmp_path / "plain.log", None),
    ) as (second, plain):
        new = second.submit(prompt)
        assert new.tokens == plain.submit(prompt).tokens != old.tokens
        assert new.saved() == [512]
