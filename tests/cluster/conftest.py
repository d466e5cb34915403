import pytest

from devices import Host
from local_pool import PATIENCE, contents


@pytest.fixture(params=["sqlite", "etcd"])
def ledger(request) -> str:
    return request.param


@pytest.fixture
def stored(pool) -> bytes:
    """The contents of the key "k" in `pool`. Its last part is a short one."""
    data = contents(1_000_003, "k")
    assert pool.put("k", data, timeout=PATIENCE)
    return data


@pytest.fixture(scope="session")
def device() -> Host:
    return Host()
