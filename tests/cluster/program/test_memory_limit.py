"""A node is not promised more memory than its host or container has."""

import os
import re
import subprocess
from pathlib import Path

import pytest

from local_pool import NATIVE_ENVIRONMENT, PATIENCE, PROGRAM, free_address, run_program

HOST = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")


def node(memory: object) -> list[str]:
    """It ends either way: if its memory is accepted, it finds that it has no key for TLS."""
    return ["node", f"--pool={free_address()}", f"--memory={memory}", "--tls-ca=/dev/null"]


def test_more_than_the_host_has_is_refused_with_a_size_that_fits() -> None:
    refusal = run_program(*node(HOST))
    assert refusal.returncode == 2
    [advice] = re.findall(r"--memory (\w+) would fit", refusal.stderr.decode())
    assert b"TLS needs" in run_program(*node(advice)).stderr


def test_what_disks_need_counts(tmp_path: Path) -> None:
    memory = (HOST - (64 << 20)) // 33 * 32
    if b"would be killed" in run_program(*node(memory)).stderr:
        pytest.skip("its control group has less memory than the host")
    disk = [f"--disk={tmp_path}/disk", "--disk-size=16MiB"]
    [advice] = re.findall(r"--memory (\w+) would fit", run_program(*node(memory), *disk).stderr.decode())
    assert b"TLS needs" in run_program(*node(advice), *disk).stderr


def test_a_local_pools_nodes_count_together(tmp_path: Path) -> None:
    refusal = run_program("up", "--detach", "--nodes=3", f"--memory={HOST // 3}", f"--dir={tmp_path}")
    run_program("down", f"--dir={tmp_path}")
    assert refusal.returncode == 2
    assert b"3 nodes with --memory" in refusal.stderr


@pytest.mark.parametrize(
    ("line", "file"), [("0::", "memory.max"), (":memory:", "memory/memory.limit_in_bytes")]
)
@pytest.mark.parametrize(("memory", "complaint"), [("256Mi", "limit is 256.0 MiB"), ("128Mi", "TLS needs")])
def test_a_containers_limit_counts(line: str, file: str, memory: str, complaint: str) -> None:
    mock = ["unshare", "-rm", "sh", "-c"]
    mount = "mount -t tmpfs mock /sys/fs/cgroup"
    if line not in Path("/proc/self/cgroup").read_text() or subprocess.call(
        [*mock, mount], env=NATIVE_ENVIRONMENT
    ):
        pytest.skip("it needs that version of control groups, and a mount namespace")
    script = f'{mount} && cd /sys/fs/cgroup && mkdir memory && echo {256 << 20} > {file} && exec "$@"'
    command = [*mock, script, "sh", PROGRAM, *node(memory)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE, env=NATIVE_ENVIRONMENT)
    assert complaint in result.stderr
