"""Nodes that fail together are one failure domain, though nobody has said so."""

import subprocess
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

import rangewell
from cluster.program.test_spellings import restart_with
from local_pool import PATIENCE, TRANSIENT, LocalPool, eventually, free_address

pytestmark = pytest.mark.skipif(
    subprocess.run(["unshare", "-rm", "true"], capture_output=True).returncode != 0,
    reason="it needs mount namespaces",
)


def boot(folder: Path) -> list[str]:
    """What goes before a command to run it as if on a machine that has just started."""
    boot_id = folder / str(uuid.uuid4())
    boot_id.write_text(f"{boot_id.name}\n")
    script = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
    return ["unshare", "-rm", "sh", "-c", script, str(boot_id)]


def run_in_pod(cluster: LocalPool, number: int, machine: list[str]) -> None:
    """Restarts a node with an IP address of its own, and no --domain."""
    node = cluster.processes[f"node:{number}"]
    address = free_address().replace("127.0.0.1", f"127.0.0.{number + 2}")
    node["argv"][node["argv"].index(node["listen"])] = address
    node["listen"] = address
    restart_with(cluster, f"node:{number}", "--domain", machine, [])


def await_domains(cluster: LocalPool, pool: rangewell.Pool) -> dict[str, str]:
    def nodes_up() -> dict[str, Any]:
        return {node["address"]: node["domain"] for node in pool.status(PATIENCE)["nodes"] if node["up"]}

    addresses = {cluster.processes[name]["listen"] for name in cluster.names("node")}
    eventually(lambda: nodes_up().keys() == addresses, despite=TRANSIENT)
    return nodes_up()


def test_pods_on_one_machine_never_have_both_replicas(
    start_pool: Callable[..., LocalPool], tmp_path: Path
) -> None:
    cluster = start_pool(nodes=4, metas=1, secure=True)
    machines = boot(tmp_path), boot(tmp_path)
    for number in range(4):
        run_in_pod(cluster, number, machines[number // 2])
    first_machine = {cluster.processes[name]["listen"] for name in ("node:0", "node:1")}
    with cluster.connect() as pool:
        assert len(set(await_domains(cluster, pool).values())) == 2
        for key in map(str, range(40)):
            eventually(lambda key=key: pool.put(key, b"x", timeout=PATIENCE) is not None, despite=TRANSIENT)
            holders = set(pool.stat(key, timeout=PATIENCE).holders)
            assert (len(holders), len(holders & first_machine)) == (2, 1)


def test_a_reboot_adds_no_failure_domain(start_pool: Callable[..., LocalPool], tmp_path: Path) -> None:
    cluster = start_pool(nodes=2, metas=1, secure=True)
    before = boot(tmp_path)
    restart_with(cluster, "node:0", "--domain", before, [])
    with cluster.connect() as pool:
        for _ in range(2):
            eventually(lambda: pool.put(str(uuid.uuid4()), b"x", timeout=PATIENCE), despite=TRANSIENT)
            domains = await_domains(cluster, pool)
            cluster.kill("node:0")
            cluster.processes["node:0"]["argv"][: len(before)] = boot(tmp_path)
            cluster.restart("node:0")
            eventually(lambda domains=domains: await_domains(cluster, pool) != domains)
        with pytest.raises(ValueError, match=r"the pool has 2: .* its own --domain"):
            eventually(lambda: pool.put("k", b"x", replicas=3, timeout=PATIENCE), despite=TRANSIENT)
