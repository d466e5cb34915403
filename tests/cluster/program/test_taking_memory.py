"""A node takes its memory ahead of puts, unless it has --overcommit or its host is short of it."""

import re
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from cluster.secured import logs
from cluster.workload import assert_readable, fill
from local_pool import NATIVE_ENVIRONMENT, LocalPool, eventually

StartPool = Callable[..., LocalPool]
NODE = "node:0"
MIB = 128
ONE_NODE = {"nodes": 1, "replicas": 1, "metas": 1, "memory": f"{MIB}MiB"}


def taken_mib(cluster: LocalPool) -> int:
    status = Path(f"/proc/{cluster.processes[NODE]['pid']}/status").read_text()
    return int(re.findall(r"RssShmem:\s+(\d+)", status)[0]) >> 10


def await_line(cluster: LocalPool, line: str, times: int = 1) -> None:
    eventually(lambda: logs(cluster)[NODE].count(line) >= times)


def restart_under(cluster: LocalPool, mock: list[str]) -> None:
    cluster.terminate(NODE)
    cluster.processes[NODE]["argv"][:0] = mock
    cluster.restart(NODE)
    cluster.await_page(NODE, "/readyz")


@pytest.mark.parametrize("secure", [False, True])
def test_it_takes_all_and_no_more_also_after_a_restart(start_pool: StartPool, secure: bool) -> None:
    cluster = start_pool(**ONE_NODE, overcommit=False, secure=secure)
    await_line(cluster, "ahead of puts")
    assert taken_mib(cluster) == MIB
    objects = fill(cluster)
    restart_under(cluster, [])
    await_line(cluster, "ahead of puts", times=2)
    assert taken_mib(cluster) == MIB
    assert_readable(cluster, objects)


def test_with_overcommit_it_takes_what_its_objects_need(start_pool: StartPool) -> None:
    cluster = start_pool(**ONE_NODE, overcommit=True)
    assert_readable(cluster, fill(cluster))
    assert taken_mib(cluster) < MIB // 4


def test_so_it_does_on_a_host_that_is_short_of_memory(start_pool: StartPool, tmp_path: Path) -> None:
    (meminfo := tmp_path / "meminfo").write_text("MemTotal: 1000 kB\nMemAvailable: 90 kB\n")
    mock = ["unshare", "-m", "sh", "-c", f'mount --bind {meminfo} /proc/meminfo && exec "$@"', "sh"]
    if subprocess.call([*mock, "true"], env=NATIVE_ENVIRONMENT):
        pytest.skip("it needs a mount namespace")
    cluster = start_pool(**ONE_NODE, overcommit=False)
    restart_under(cluster, mock)
    await_line(cluster, "short of memory")
    assert_readable(cluster, fill(cluster))
    assert taken_mib(cluster) < MIB // 4


def test_it_leaves_descriptors_for_connections(start_pool: StartPool) -> None:
    """With a secret, each of its hundreds of slabs takes one."""
    cluster = start_pool(**ONE_NODE | {"memory": "2GiB"}, overcommit=True, secure=True)
    argv = cluster.processes[NODE]["argv"]
    argv[:] = [each for each in argv if not each.startswith("--overcommit")]
    restart_under(cluster, ["prlimit", "--nofile=256"])
    eventually(lambda: re.search("ahead of puts|short of memory", logs(cluster)[NODE]))
    assert len(list(Path(f"/proc/{cluster.processes[NODE]['pid']}/fd").iterdir())) <= 128
    assert_readable(cluster, fill(cluster))
