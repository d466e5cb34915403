import pytest

from operations.host import Host


@pytest.fixture
def host(tmp_path):
    yield (host := Host(tmp_path))
    host.stop()
