"""A pool and the vLLM servers that share it."""

import contextlib
import dataclasses
from collections.abc import Iterator
from pathlib import Path

import rangewell
from engines.vllm_server import Completion, VllmServer
from local_pool import LocalPool, eventually


@dataclasses.dataclass
class Site:
    cluster: LocalPool
    pool: rangewell.Pool
    first: VllmServer
    second: VllmServer
    split: VllmServer | None = None  # Two tensor-parallel ranks, and no prefix cache of its own.

    def fill(self, prompt: list[int]) -> list[int]:
        completion = self.first.submit(prompt)
        assert completion.saved() == [len(prompt) // 128 * 128]
        assert completion.loaded() == []
        return completion.tokens

    @contextlib.contextmanager
    def matched(self, prompt: list[int]) -> Iterator[tuple[Completion, str]]:
        """Holds a request to `second` between match and load. Gives it, and the last key that it matched."""
        self.second.post("/pause?mode=keep&clear_cache=false")
        try:
            completion = self.second.submit(prompt)
            yield completion, completion.wait_for(r"matched \d+ tokens, ending in (\S+),")[0]
        finally:
            self.second.post("/resume")

    def holders(self, key: str) -> list[str]:
        return [self.cluster.name_at(address) for address in self.pool.stat(key).holders]

    def heal(self) -> None:
        names = list(self.cluster.processes)
        self.cluster.restart(*(name for name in names if not self.cluster.alive(name)))
        self.cluster.resume(*names)

        def whole() -> bool:
            status = self.pool.status()
            return status["serving"] and all(each["up"] for each in status["nodes"] + status["metas"])

        eventually(whole, despite=(rangewell.Error,))


@contextlib.contextmanager
def start_site(release: str, model: Path, folder: Path, *engines: list[str]) -> Iterator[Site]:
    """Each of `engines` is the options of one: first, second and perhaps split."""
    with contextlib.ExitStack() as stack:
        cluster = LocalPool(folder / "pool", nodes=3, metas=1, replicas=2)
        stack.callback(cluster.stop)
        pool = stack.enter_context(cluster.connect())
        settings = {"pool": cluster.address, "match_timeout": 5, "load_timeout": 8, "save_timeout": 20}
        settings["always_load"] = True  # These models can compute a prefix faster than it loads.
        cluster.kill("meta:0")  # Engines must start without the pool.
        servers = []
        for index, options in enumerate(engines):
            servers.append(VllmServer(release, model, folder / f"engine-{index}.log", settings, *options))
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
