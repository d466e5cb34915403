"""A pool that a module's engines share, and that its tests break and mend."""

import contextlib
import dataclasses
from collections.abc import Iterator
from pathlib import Path

import rangewell
from engines.harness.server import Server
from local_pool import LocalPool, eventually

SETTINGS = {"match_timeout": 5, "load_timeout": 8, "save_timeout": 20}


@dataclasses.dataclass
class PoolSite:
    cluster: LocalPool
    pool: rangewell.Pool

    def holders(self, key: str) -> list[str]:
        return [self.cluster.name_at(address) for address in self.pool.stat(key).holders]

    @contextlib.contextmanager
    def nodes_paused(self) -> Iterator[None]:
        self.cluster.pause(*self.cluster.names("node"))
        yield
        self.cluster.resume(*self.cluster.names("node"))

    def heal(self) -> None:
        names = list(self.cluster.processes)
        self.cluster.restart(*(name for name in names if not self.cluster.alive(name)))
        self.cluster.resume(*names)

        def whole() -> bool:
            status = self.pool.status()
            return status["serving"] and all(each["up"] for each in status["nodes"] + status["metas"])

        eventually(whole, despite=(rangewell.Error,))
        for server in vars(self).values():
            if isinstance(server, Server):
                server.wait_until_using_the_pool()


@contextlib.contextmanager
def pool_that_is_down(folder: Path) -> Iterator[tuple[LocalPool, rangewell.Pool]]:
    """Engines must start without the pool. `heal` brings it up."""
    cluster = LocalPool(folder / "pool", nodes=3, metas=1, replicas=2)
    try:
        with cluster.connect() as pool:
            cluster.kill("meta:0")
            yield cluster, pool
    finally:
        cluster.stop()
