"""A setting means what its writer meant, or gets an error that names the cause."""

from collections.abc import Callable
from pathlib import Path

import pytest

import rangewell
from cluster.secured import output_of
from local_pool import PATIENCE, LocalPool, eventually, run_program
from rangewell.kv.settings import Settings

BOM = "\ufeff"
SAVED: dict[str, Callable[[str], str]] = {
    "byte-order mark": lambda text: BOM + text,
    "two files joined": lambda text: f"{BOM}\r\n{BOM}{text}",
    "carriage returns": lambda text: text.replace("\n", "\r"),
    "no-break spaces": lambda text: text.replace("\n", "\u00a0\n"),
}


def restart_with(cluster: LocalPool, name: str, flag: str, before: list[str], after: list[str]) -> None:
    """Without `flag`, and with those words around its command."""
    cluster.kill(name)
    argv = cluster.processes[name]["argv"]
    at = argv.index(flag)
    argv[:] = [*before, *argv[:at], *argv[at + 2 :], *after]
    cluster.restart(name)


def test_one_rack_is_one_failure_domain(start_pool: Callable[..., LocalPool], tmp_path: Path) -> None:
    cluster = start_pool(nodes=4, metas=1)
    (tmp_path / "conf").write_text('domain = "rack #1"  # By the acceptor\n')
    restart_with(cluster, "node:0", "--domain", [], ["--domain=rack #1"])
    restart_with(cluster, "node:1", "--domain", [], [f"--config={tmp_path}/conf"])
    restart_with(cluster, "node:2", "--domain", ["env", "RANGEWELL_DOMAIN=rack #1 \r"], [])
    restart_with(cluster, "node:3", "--domain", [], ["--domain= \u201cRack  #1\u201d"])
    with cluster.connect() as pool:
        eventually(lambda: [node["domain"] for node in pool.status(PATIENCE)["nodes"]] == ["rack #1"] * 4)


def test_sizes_as_kubernetes_and_we_print_them(start_pool: Callable[..., LocalPool]) -> None:
    sizes = {"32Mi": 32 << 20, "48.0 MiB": 48 << 20, ' "16MiB" ': 16 << 20, "262144e3": 250 << 20}
    cluster = start_pool(nodes=len(sizes), metas=1)
    for name, text in zip(cluster.names("node"), sizes, strict=True):
        restart_with(cluster, name, "--memory", [], ["--memory", text])
    with cluster.connect() as pool:
        eventually(lambda: {node["memory"] for node in pool.status(PATIENCE)["nodes"]} == set(sizes.values()))


@pytest.mark.parametrize("form", SAVED)
def test_files_as_editors_save_them(tmp_path: Path, form: str) -> None:
    file, secret = tmp_path / "file", "s" * 32
    file.write_text(SAVED[form](secret + "\n"))
    token = output_of("token", "a", "--name=n", f"--secret-file={file}")
    for text in secret, f'"{secret}"':
        assert token == output_of("token", "a", "--name=n", env={"RANGEWELL_SECRET": text})

    file.write_text(SAVED[form](f"# A ledger.\nledger = 'sqlite: {tmp_path}/db'\njust-created = \"Yes\"\n"))
    output_of("init", f"--config={file}")
    assert (tmp_path / "db").exists()


def test_tokens_and_revocations_too(start_pool: Callable[..., LocalPool]) -> None:
    cluster = start_pool(nodes=1, replicas=1, metas=1, secure=True)
    file = cluster.directory / "token"
    token = file.read_text()
    for save in SAVED.values():
        file.write_text(save(token))
        rangewell.connect(cluster.address, token_file=f"{file}\n", timeout=PATIENCE).close()
    with (cluster.directory / "secret").open("a") as secrets:
        secrets.write('revoke "admin"\n')
    eventually(lambda: b"revoked" in cluster.run("status").stderr)


@pytest.mark.parametrize(
    "command", ["node --config", "token a --secret-file", "status --pool=127.0.0.1:1 --token-file"]
)
def test_another_encoding_is_named(tmp_path: Path, command: str) -> None:
    (tmp_path / "file").write_text("s" * 32, encoding="utf-16")
    result = run_program(*command.split(), tmp_path / "file")
    assert result.returncode == 2
    assert b"save it as UTF-8" in result.stderr


@pytest.mark.parametrize("form", [" {0}\n", '"{0},{1}"', "'{0}', '{1}'", "{0},\t{1}"])
def test_lists_of_addresses(shared_pool: LocalPool, form: str) -> None:
    address = form.format(*shared_pool.address.split(","))
    with rangewell.connect(address, timeout=PATIENCE) as pool:
        assert pool.status(PATIENCE)["pool_id"] in output_of(
            "status", "--json", env={"RANGEWELL_POOL": address}
        )


@pytest.mark.parametrize(
    ("address", "cause"),
    [
        ("localhost", "needs a port"),
        ("[::1]", "needs a port"),
        (":1", "no host"),
        ("http://localhost:1", "without http://"),
        ("localhost:1/", "a port is a number"),
        ("localhost:65536", "a port is a number"),
        ("localhost:1;localhost:2", "commas"),
        ("localhost:1 localhost:2", "commas"),
        ("127.0.1:1", "four numbers"),
        ("127.0.0.010:1", "leading zeros"),
        ("$(HOST_IP):1", "a host name has only"),
    ],
)
def test_a_malformed_address_is_no_outage(shared_pool: LocalPool, address: str, cause: str) -> None:
    for call in rangewell.connect, lambda pool: Settings.parse({"pool": pool}, "the test"):
        with pytest.raises(ValueError, match=cause):
            call(address)
    node = ["node", "--memory=16MiB"]
    for command in (
        ["status", f"--pool={address}"],
        ["drain", address],
        ["init", f"--ledger=etcd:{address}"],
        *([*node, f"--{flag}={address}"] for flag in ("listen", "advertise", "http")),
        [*node, f"--pool={shared_pool.address},{address}"],
    ):
        result = shared_pool.run(*command)
        assert (result.returncode, cause in result.stderr.decode()) == (2, True), command


@pytest.mark.parametrize("name", ["chat ", '"chat"', "chat\r"])
def test_a_namespace_is_not_guessed_at(shared_pool: LocalPool, name: str) -> None:
    with pytest.raises(ValueError, match="whitespace or quotes"):
        shared_pool.connect(name)
    assert b"whitespace or quotes" in run_program("token", name, env={"RANGEWELL_SECRET": "s" * 32}).stderr


@pytest.mark.parametrize(
    ("text", "shares"), [("0 ", False), ("False", False), ('"off"', False), ("on", True)]
)
def test_switches(
    shared_pool: LocalPool, namespace: str, monkeypatch: pytest.MonkeyPatch, text: str, shares: bool
) -> None:
    monkeypatch.setenv("RANGEWELL_SHARED_MEMORY", text)
    with shared_pool.connect(namespace) as pool:
        pool.put("k", bytes(1 << 20), PATIENCE)
        pool.read("k", timeout=PATIENCE)
        assert (pool.counters()["shared_bytes_received"] > 0) == shares
    monkeypatch.setenv("RANGEWELL_SHARED_MEMORY", text + "?")
    with pytest.raises(ValueError, match="RANGEWELL_SHARED_MEMORY"):
        shared_pool.connect()


def test_a_count_with_a_leading_zero_is_not_octal(tmp_path: Path) -> None:
    assert b"10 replicas" in run_program("up", "--replicas=010 ", "--dir", tmp_path).stderr
