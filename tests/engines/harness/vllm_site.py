"""A pool and the vLLM servers that share it."""

import contextlib
import dataclasses
from collections.abc import Iterator
from pathlib import Path

from engines.harness.pool_site import SETTINGS, PoolSite, pool_that_is_down
from engines.harness.vllm_server import Completion, VllmServer


@dataclasses.dataclass
class Site(PoolSite):
    first: VllmServer
    second: VllmServer
    split: VllmServer | None = None  # Two tensor-parallel ranks, and no prefix cache of its own.

    def fill(self, prompt: list[int]) -> list[int]:
        completion = self.first.submit(prompt)
        assert completion.saved() == [len(prompt) // 128 * 128]
        assert completion.loaded() == []
        return completion.tokens

    def last_key(self, prompt: list[int]) -> str:
        """Of a prompt that has been saved. No save is left under way, which could put the key again."""
        probe = self.first.submit(prompt)
        assert set(probe.saved()) == {0}
        return probe.logged(r"matched \d+ tokens, ending in (\S+),")[0]

    @contextlib.contextmanager
    def matched(self, prompt: list[int]) -> Iterator[tuple[Completion, str]]:
        """Holds a request to `second` between match and load. Gives it, and the last key that it matched."""
        self.second.post("/pause?mode=keep&clear_cache=false")
        try:
            completion = self.second.submit(prompt)
            yield completion, completion.wait_for(r"matched \d+ tokens, ending in (\S+),")[0]
        finally:
            self.second.post("/resume")


@contextlib.contextmanager
def start_site(
    release: str, model: Path, folder: Path, *engines: list[str], holdable: bool = False
) -> Iterator[Site]:
    """Each of `engines` is the options of one: first, second and perhaps split."""
    with contextlib.ExitStack() as stack:
        cluster, pool = stack.enter_context(pool_that_is_down(folder))
        # These models can compute a prefix faster than it loads.
        settings = {"pool": cluster.address, "always_load": True, "handoff_timeout": 900, **SETTINGS}
        servers = []
        for index, options in enumerate(engines):
            log = folder / f"engine-{index}.log"
            servers.append(VllmServer(release, model, log, settings, *options, holdable=holdable))
            stack.callback(servers[-1].stop)
        for server in servers:
            server.wait_until_ready()
            assert f"(v{release}." in server.log
        yield Site(cluster, pool, *servers)


@contextlib.contextmanager
def one_test_at(site: Site) -> Iterator[Site]:
    site.heal()
    yield site
    site.heal()
    site.first.empty_own_cache()
    site.second.empty_own_cache()
