"""Fixtures that give any test a pool of real processes."""

import itertools
from collections.abc import Callable, Iterator

import pytest

import rangewell
from local_pool import LocalPool

_namespaces = itertools.count()


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item):
    """Adds the end of each server's log to a failure."""
    report = yield
    if report.failed and "start_pool" in item.funcargs:
        for log in sorted(item.funcargs["tmp_path"].glob("pool-*/*.log")):
            report.sections.append((str(log), "\n".join(log.read_text(errors="replace").splitlines()[-15:])))
    return report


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
