"""Runs the commands of the recipes in deploy/ on loopback."""

import re
import subprocess
from collections import defaultdict
from pathlib import Path

import pytest

import rangewell
from cluster.secured import output_of
from local_pool import (
    DIRECT,
    NATIVE_ENVIRONMENT,
    PATIENCE,
    PROGRAM,
    ROOT,
    TRANSIENT,
    eventually,
    free_address,
)

DEPLOY = ROOT / "deploy"


class Host:
    """Runs processes with `tmp_path` in the place of /etc/rangewell, and with a pool in a SQLite ledger."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.ledger = f"sqlite:{folder}/ledger.db"
        self.processes: list[subprocess.Popen] = []
        self.moved: dict[str, str] = defaultdict(free_address)  # From a recipe's addresses to loopback.
        output_of("secret", "-o", folder / "secret")
        self.pool_id = output_of("init", "--ledger", self.ledger, "--secret-file", folder / "secret")
        output_of("certs", folder, "127.0.0.1")

    def localise(self, text: str) -> str:
        custodian = f"test-{self.moved['custodian']}"  # Tests share this machine's names.
        text = re.sub(r"(?<=custodian )rangewell-node|pool\.cache\.node", custodian, text)
        return text.replace("/etc/rangewell", str(self.folder)).replace(
            "/usr/local/bin/rangewell", str(PROGRAM)
        )

    def start(self, command: list[str], variables: dict[str, str], **options) -> subprocess.Popen:
        path = {"PATH": f"{PROGRAM.parent}:{NATIVE_ENVIRONMENT['PATH']}"}
        command = ["setpriv", "--pdeathsig=KILL", *map(self.localise, command)]
        variables = {name: self.localise(value) for name, value in variables.items()}
        self.processes.append(subprocess.Popen(command, env=NATIVE_ENVIRONMENT | path | variables, **options))
        return self.processes[-1]

    def disk_capacity(self, flags: list[str], variables: dict[str, str]) -> float:
        """Of a node that is started with these, and has no pool."""
        http = free_address()
        addresses = [
            f"--listen={free_address()}",
            f"--pool={self.pool_id}@{free_address()}",
            f"--http={http}",
        ]
        self.start([str(PROGRAM), "node", "--memory=8MiB", *addresses, *flags], variables)
        metrics = eventually(lambda: DIRECT.open(f"http://{http}/metrics").read(), despite=(OSError,))
        return float(metrics.split(b"\nrangewell_node_disk_capacity_bytes ")[1].split()[0])

    def stop(self) -> None:
        for process in self.processes:
            process.kill()
            process.wait()

    def connect(self, address: str) -> rangewell.Pool:
        output_of(
            "token",
            "--secret-file",
            self.folder / "secret",
            "--allow=write",
            "*",
            "-o",
            self.folder / "token",
        )
        keys = {"token_file": self.folder / "token", "tls_ca_file": self.folder / "ca.pem"}
        pool = eventually(lambda: rangewell.connect(address, timeout=PATIENCE, **keys), despite=TRANSIENT)
        for name, file in keys.items():  # Neither is enough alone.
            with pytest.raises(rangewell.Denied):
                rangewell.connect(address, timeout=PATIENCE, **{name: file})
        return pool
