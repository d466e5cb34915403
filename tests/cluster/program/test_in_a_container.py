"""The program as a container's first process, and in a network namespace that a test may change."""

import os
import signal
import subprocess
from pathlib import Path

import pytest

from local_pool import ANY_ID, NATIVE_ENVIRONMENT, PATIENCE, PROGRAM, eventually, free_address

pytestmark = pytest.mark.skipif(
    subprocess.run(["unshare", "-rnpf", "true"], capture_output=True).returncode != 0,
    reason="it needs namespaces",
)


def test_sigterm_ends_a_guard_that_is_process_1(tmp_path: Path) -> None:
    members = ",".join(f"m{i}=http://{free_address()}" for i in range(3))
    etcd = [
        "etcd",
        "--name=m0",
        f"--initial-cluster={members}",
        f"--listen-peer-urls=http://{free_address()}",
    ]
    command = ["unshare", "-rpf", "--kill-child", PROGRAM, "guard", "--note=note", "--", *etcd]
    with subprocess.Popen(command, env=NATIVE_ENVIRONMENT, stderr=subprocess.PIPE, cwd=tmp_path) as outer:
        try:
            assert outer.stderr and outer.stderr.readline()
            os.kill(int(Path(f"/proc/{outer.pid}/task/{outer.pid}/children").read_text()), signal.SIGTERM)
            assert outer.wait(PATIENCE) == 128 + signal.SIGTERM
        finally:
            outer.kill()


def test_sockets_keep_the_operators_congestion_control() -> None:
    """Reno stands in for DCTCP, since every kernel has it."""
    script = 'ip link set lo up && echo reno > /proc/sys/net/ipv4/tcp_congestion_control && echo && exec "$@"'
    node = [PROGRAM, "node", "--listen=127.0.0.1:7410", f"--pool={ANY_ID}@127.0.0.1:7400", "--memory=8MiB"]
    command = ["unshare", "-rn", "sh", "-c", script, "sh", *node]
    with subprocess.Popen(command, env=NATIVE_ENVIRONMENT, stdout=subprocess.PIPE) as process:
        try:
            if not (process.stdout and process.stdout.readline()):
                pytest.skip("it needs to set a namespace's congestion control")
            inside = ["nsenter", "--preserve-credentials", "-U", "-n", f"--target={process.pid}"]
            listing = [*inside, "ss", "-Hlti", "sport = :7410"]
            assert (
                b"reno"
                in eventually(lambda: subprocess.check_output(listing, env=NATIVE_ENVIRONMENT)).split()
            )
        finally:
            process.kill()
