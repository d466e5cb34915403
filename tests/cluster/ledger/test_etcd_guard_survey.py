"""What a guard asks of the other members, in clusters that `rangewell up` does not make."""

import contextlib
import http.server
import json
import select
import shutil
import socket
import ssl
import subprocess
import threading
import urllib.error
import urllib.request
from collections.abc import Iterator
from pathlib import Path

import pytest

from local_pool import DIRECT, NATIVE_ENVIRONMENT, PATIENCE, PROGRAM, eventually, free_address, run_program


@pytest.fixture
def play():
    """Gives the URL of a server that answers everything with `answer()`."""
    servers = []

    def start(answer) -> str:
        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                self.rfile.read(int(self.headers.get("Content-Length", 0)))
                self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n" + answer().encode())

            do_POST = do_GET

        servers.append(server := http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler))
        threading.Thread(target=server.serve_forever, args=(0.05,)).start()
        return f"http://127.0.0.1:{server.server_port}"

    yield start
    for server in servers:
        server.shutdown()
        server.server_close()


def guard_of_last(folder: Path, peers: list[str], *more: str) -> list[str]:
    """Its arguments. The command that it guards ends at once."""
    members = ",".join(f"m{i}={url}" for i, url in enumerate(peers))
    flags = [f"--name=m{len(peers) - 1}", f"--initial-cluster={members}", f"--listen-peer-urls={peers[-1]}"]
    return ["guard", f"--note={folder}/note", "--", "true", f"--data-dir={folder}/disk", *flags, *more]


def claim_at(url: str, context: ssl.SSLContext | None = None) -> bytes:
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    )
    with pytest.raises(urllib.error.HTTPError) as refusal:
        opener.open(f"{url}/members", timeout=PATIENCE)
    return refusal.value.read()


def member_list(peers: list[str], client_url: str) -> str:
    return json.dumps(
        [{"id": i + 1, "peerURLs": [url], "clientURLs": [client_url]} for i, url in enumerate(peers)]
    )


def test_the_second_member_to_start_waits_for_no_read_that_the_first_cannot_answer(play, tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as client_port:  # As etcd's is, until it has had a quorum.
        first = play(lambda: member_list(peers, f"http://127.0.0.1:{client_port.getsockname()[1]}"))
        peers = [
            first,
            play(lambda: "held-back 0 0").replace("127.0.0.1", "localhost"),
            f"http://{free_address()}",
        ]
        assert run_program(*guard_of_last(tmp_path, peers)).returncode == 0
        assert not select.select([client_port], [], [], 0)[0]


def test_a_learner_makes_no_quorum(play, tmp_path):
    def members() -> str:
        return json.dumps([{"id": i, "peerURLs": [url], "isLearner": i == 0} for i, url in enumerate(peers)])

    peers = [play(members), play(members), f"http://{free_address()}"]
    assert run_program(*guard_of_last(tmp_path, peers)).returncode == 0


@contextlib.contextmanager
def waiting(*arguments: str) -> Iterator[None]:
    with subprocess.Popen([PROGRAM, *arguments], env=NATIVE_ENVIRONMENT) as guard:
        try:
            yield
        finally:
            guard.kill()


def test_a_guard_answers_wherever_its_member_listens_for_peers(tmp_path):
    silent, first, second = (f"http://{free_address()}" for _ in range(3))
    with waiting(*guard_of_last(tmp_path, [silent, second], f"--listen-peer-urls={first},{second}")):
        for url in first, second:
            assert eventually(lambda url=url: claim_at(url), despite=(OSError,)).startswith(b"held-back")


def test_a_guard_that_waits_takes_up_renewed_certificates(tmp_path):
    old, new = tmp_path / "old", tmp_path / "new"
    for folder in old, new:
        assert run_program("certs", folder, "127.0.0.1").returncode == 0
    peers = [f"https://{free_address()}" for _ in range(2)]
    files = {"trusted-ca": "ca", "cert": "cert", "key": "key"}

    def answers_those_with(folder: Path) -> bytes:
        context = ssl.create_default_context(cafile=folder / "ca.pem")
        context.load_cert_chain(folder / "cert.pem", folder / "key.pem")
        return eventually(lambda: claim_at(peers[-1], context), despite=(OSError,))

    flags = [f"--peer-{flag}-file={old}/{name}.pem" for flag, name in files.items()]
    with waiting(*guard_of_last(tmp_path, peers, *flags)):
        assert answers_those_with(old)
        shutil.copytree(new, old, dirs_exist_ok=True)
        assert answers_those_with(new)


def test_guards_dial_each_other_with_their_members_certificates_for_that(tmp_path: Path) -> None:
    new = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2"
    commands = [f"{new} -subj /CN=authority -keyout ca.key -out ca.pem"] + [
        f"""{new} -subj /O={use} -CA ca.pem -CAkey ca.key -keyout {use}.key -out {use}.pem
            -addext basicConstraints=CA:false -addext extendedKeyUsage={use}Auth
            -addext subjectAltName=IP:127.0.0.1"""
        for use in ("server", "client")
    ]
    for command in commands:
        subprocess.run(command.split(), cwd=tmp_path, env=NATIVE_ENVIRONMENT, check=True)
    flags = [f"--peer-trusted-ca-file={tmp_path}/ca.pem"]
    for prefix, use in ("peer", "server"), ("peer-client", "client"):
        flags += [f"--{prefix}-cert-file={tmp_path}/{use}.pem", f"--{prefix}-key-file={tmp_path}/{use}.key"]
    first, second = sorted(f"https://{free_address()}" for _ in range(2))  # The first wins ties.
    (tmp_path / "other").mkdir()
    with waiting(*guard_of_last(tmp_path / "other", [first, second], *flags)):
        assert run_program(*guard_of_last(tmp_path, [second, first], *flags)).returncode == 0


def test_a_read_that_another_etcd_answers_lets_no_member_go(play, tmp_path):
    stranger = play(
        lambda: json.dumps(
            {"header": dict.fromkeys(["cluster_id", "member_id", "raft_term", "revision"], "9")}
        )
    )
    peers = [*(play(lambda: member_list(peers, stranger)) for _ in range(2)), f"http://{free_address()}"]
    command = [PROGRAM, *guard_of_last(tmp_path, peers)]
    with subprocess.Popen(command, env=NATIVE_ENVIRONMENT, stderr=subprocess.PIPE, text=True) as guard:
        held_back = any("Not heard from" in line for line in guard.stderr)
        guard.kill()
    assert held_back


@pytest.mark.parametrize(
    ("count", "advertised", "replaced"), [(3, "localhost", False), (3, None, True), (5, None, False)]
)
def test_every_member_serves_after_a_first_start_and_after_a_power_cut(tmp_path, count, advertised, replaced):
    """A member that was once replaced keeps its flag, and after a wipe cannot be the first to start."""
    hosts = [f"127.0.0.{2 + i}" for i in range(count)]
    client, peer = (free_address().partition(":")[2] for _ in range(2))
    members = ",".join(f"{host}=http://{host}:{peer}" for host in hosts)

    def start(host: str, boot: int) -> subprocess.Popen:
        flags = {
            "name": host,
            "data-dir": tmp_path / host,
            "initial-cluster": members,
            "initial-cluster-state": "existing" if replaced and host == hosts[0] else "new",
            "listen-peer-urls": f"http://{host}:{peer}",
            "initial-advertise-peer-urls": f"http://{host}:{peer}",
            "listen-client-urls": f"http://{host}:{client}",
            "advertise-client-urls": f"http://{advertised or host}:{client}",
        }
        guard = ["setpriv", "--pdeathsig=KILL", PROGRAM, "guard", f"--note={tmp_path}/{host}.{boot}", "--"]
        etcd = ["etcd", *(f"--{name}={value}" for name, value in flags.items())]
        return subprocess.Popen([*guard, *etcd], env=NATIVE_ENVIRONMENT)

    for boot in range(2):
        processes = [start(host, boot) for host in hosts]
        try:
            for host in hosts:
                url = f"http://{host}:{client}/health"
                eventually(lambda url=url: DIRECT.open(url, timeout=2).read(), despite=(OSError,))
        finally:
            for process in processes:
                process.kill()
                process.wait()


def has_ipv6() -> bool:
    with contextlib.suppress(OSError), socket.create_server(("::1", 0), family=socket.AF_INET6):
        return True
    return False


@pytest.mark.parametrize(
    ("listens", "advertises"),
    [
        pytest.param(
            "http://0.0.0.0:{}", "http://[::1]:{}", marks=pytest.mark.skipif(not has_ipv6(), reason="no IPv6")
        ),
        ("unix://localhost:{}", "unix://localhost:{}"),
        ("unix://peer:{0},http://127.0.0.1:{0}", "http://127.0.0.1:{}"),
    ],
    ids=["wildcard", "unix", "both"],
)
def test_guards_find_each_other_wherever_their_members_would(tmp_path, listens, advertises):
    ports = [free_address().partition(":")[2] for _ in range(3)]
    clients = {port: f"http://{free_address()}" for port in ports}

    def start(port: str) -> subprocess.Popen:
        flags = {
            "name": port,
            "initial-cluster": ",".join(f"{each}={advertises.format(each)}" for each in ports),
            "listen-peer-urls": listens.format(port),
            "initial-advertise-peer-urls": advertises.format(port),
            "listen-client-urls": clients[port],
            "advertise-client-urls": clients[port],
        }
        guard = ["setpriv", "--pdeathsig=KILL", PROGRAM, "guard", f"--note={tmp_path}/{port}.note", "--"]
        etcd = ["etcd", *(f"--{name}={value}" for name, value in flags.items())]
        return subprocess.Popen([*guard, *etcd], env=NATIVE_ENVIRONMENT, cwd=tmp_path)

    processes = [start(port) for port in ports]
    try:
        for url in clients.values():
            eventually(lambda url=url: DIRECT.open(f"{url}/health", timeout=2).read(), despite=(OSError,))
    finally:
        for process in processes:
            process.kill()
            process.wait()


@pytest.mark.parametrize("same_port", [True, False], ids=["same port", "own ports"])
def test_every_member_starts_if_they_serve_http_apart_from_grpc(tmp_path: Path, same_port: bool) -> None:
    """An etcd that is too old for the setting ignores it, and advertises a port that has no HTTP either."""
    usage = subprocess.run(["etcd", "--help"], capture_output=True, text=True, env=NATIVE_ENVIRONMENT)
    has_setting = "--listen-client-http-urls" in usage.stdout + usage.stderr
    hosts = [f"127.0.0.{2 + i}" for i in range(3)]
    grpc, peer, *ports = (free_address().partition(":")[2] for _ in range(5))
    urls = {host: f"http://{host}:{ports[0 if same_port else i]}" for i, host in enumerate(hosts)}

    def start(host: str) -> subprocess.Popen[bytes]:
        flags = {
            "name": host,
            "initial-cluster": ",".join(f"{each}=http://{each}:{peer}" for each in hosts),
            "listen-peer-urls": f"http://{host}:{peer}",
            "initial-advertise-peer-urls": f"http://{host}:{peer}",
            "listen-client-urls": f"http://{host}:{grpc}" if has_setting else urls[host],
            "advertise-client-urls": f"http://{host}:{grpc}",
        }
        guard = ["setpriv", "--pdeathsig=KILL", PROGRAM, "guard", f"--note={tmp_path}/{host}.note"]
        guard += [] if same_port else [f"--http-urls={','.join(urls.values())}"]
        etcd = ["etcd", *(f"--{name}={value}" for name, value in flags.items())]
        setting = {"ETCD_LISTEN_CLIENT_HTTP_URLS": urls[host]}
        return subprocess.Popen([*guard, "--", *etcd], env=NATIVE_ENVIRONMENT | setting, cwd=tmp_path)

    processes = [start(host) for host in hosts]
    try:
        for url in urls.values():
            eventually(lambda url=url: DIRECT.open(f"{url}/health", timeout=2).read(), despite=(OSError,))
        ledger = ",".join(url.removeprefix("http://") for url in urls.values())
        assert run_program("init", f"--ledger=etcd:{ledger}").returncode == 0
    finally:
        for process in processes:
            process.kill()
            process.wait()


def test_a_guard_refuses_an_http_url_without_a_scheme(tmp_path: Path) -> None:
    command, *rest = guard_of_last(tmp_path, [f"http://{free_address()}"])
    result = run_program(command, "--http-urls=127.0.0.1:2381", *rest)
    assert (result.returncode, b"--http-urls takes" in result.stderr) == (2, True)
