"""Fixtures that give any test a pool of real processes."""

import itertools
import os
from collections.abc import Callable, Iterator

import pytest

import rangewell
from local_pool import LocalPool

# Set by scripts/sanitized.sh for this interpreter alone. Servers and compilers must not inherit them.
if "RANGEWELL_BUILD" in os.environ:
    os.environ.pop("LD_PRELOAD", None)
    os.environ.pop("LSAN_OPTIONS", None)

_namespaces = itertools.count()


@pytest.fixture
def start_pool(tmp_path) -> Iterator[Callable[..., LocalPool]]:
    """Starts pools that are this test's own, to break as it likes: `start_pool(nodes=4, ledger="etcd")`."""
    started: list[LocalPool] = []

    def start(**options) -> LocalPool:
        started.append(LocalPool(tmp_path / f"pool-{len(started)}", **options))
        return started[-1]

    yield start
    for cluster in started:
        cluster.stop()


@pytest.fixture(scope="session")
def shared_pool(tmp_path_factory) -> Iterator[LocalPool]:
    """Three nodes of 256 MiB that many tests share. Leave its processes alone."""
    cluster = LocalPool(tmp_path_factory.mktemp("shared-pool"), memory="256MiB")
    yield cluster
    cluster.stop()


@pytest.fixture
def namespace() -> str:
    """One that no other test uses."""
    return f"test-{next(_namespaces)}"


@pytest.fixture
def pool(shared_pool, namespace) -> Iterator[rangewell.Pool]:
    """A new client of the shared pool, in the test's own namespace."""
    with shared_pool.connect(namespace) as client:
        yield client
