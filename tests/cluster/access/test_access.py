"""Each wrong way into a pool that has a secret is denied."""

import contextlib
import os
import resource
import select
import subprocess
import threading
from pathlib import Path

import pytest

import rangewell
from cluster.raw_peer import (
    DENIED,
    OK,
    RawPeer,
    each_field,
    field,
    fields,
    frame,
    greeting,
    proof,
    version_id,
)
from cluster.secured import await_reloaded, connect_to, logs, make_token, output_of, pass_on, replace, serving
from local_pool import NATIVE_ENVIRONMENT, PATIENCE, PROGRAM, LocalPool, contents, eventually, run_program

DATA = contents(300_000, "alice's")
GET_MAP, MAP = 15, 16
SHARDS, MAX_DOMAINS, LOGGED = 5, 6, 5  # Two fields of a map, and one of a shard.


def has_its_final_map(cluster: LocalPool) -> bool:
    """A new pool notes its logs and domains there after `up` has returned.

    It is not `serving` until each server has read that: see tests/known/test_status.py.
    """
    token, maps = (cluster.directory / "token").read_text().strip(), set()
    for name in cluster.names("meta"):
        with RawPeer(cluster.processes[name]["listen"]) as peer:
            maps.add(peer.log_in(token).call(GET_MAP)[MAP])
    pool_map, *others = maps
    return (
        not others
        and fields(pool_map).get(MAX_DOMAINS) == len(cluster.names("node"))
        and all(LOGGED in fields(shard) for number, shard in each_field(pool_map) if number == SHARDS)
    )


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Has DATA as "k" in the namespace "alice"."""
    cluster = LocalPool(tmp_path_factory.mktemp("secure-pool"), secure=True)
    with cluster.connect("alice") as client:
        client.put("k", DATA, timeout=PATIENCE)
    eventually(lambda: has_its_final_map(cluster))
    yield cluster
    cluster.stop()


@pytest.fixture(scope="module")
def alices(cluster):
    with cluster.connect("alice") as client:
        return client.stat("k", timeout=PATIENCE)


def connect(cluster, namespace, **options):
    return rangewell.connect(cluster.address, namespace, timeout=PATIENCE, **options)


def servers(cluster):
    return [cluster.processes[name]["listen"] for name in ["node:0", "meta:0"]]


def test_a_token_opens_its_namespaces_for_what_it_allows(cluster):
    with connect(cluster, "alice", token=make_token(cluster, "read", "bob", "alice")) as reader:
        assert reader.read("k") == DATA
        assert reader.status(PATIENCE)["serving"]
        for change in [lambda: reader.put("new", b"x"), lambda: reader.remove("k")]:
            with pytest.raises(rangewell.Denied, match="write"):
                change()
        assert reader.read("k") == DATA

    token = make_token(cluster, "write", "bob", "alic", "alice2")
    with connect(cluster, "bob", token=token) as bob:
        assert bob.put("k", b"bob's")
        assert bob.read("k") == b"bob's"
        assert bob.remove("k", timeout=PATIENCE)
    with connect(cluster, "alice", token=token) as intruder:
        for key in ["k", "absent"]:  # It does not even learn which keys exist.
            for call in [intruder.read, intruder.stat, intruder.remove, lambda key: intruder.put(key, b"x")]:
                with pytest.raises(rangewell.Denied):
                    call(key)


def test_bad_tokens(cluster):
    good = make_token(cluster, "read", "bob")
    foreign = output_of("token", "alice", env={"RANGEWELL_SECRET": output_of("secret")})
    for token, complaint in [
        (None, "needs a token"),
        (foreign, "another pool's"),
        (good.replace("/bob/", "/alice/"), "altered"),
        (good.replace("/read/", "/server/"), "altered"),
        (good[:-64] + "0" * 64, "altered"),
    ]:
        with pytest.raises(rangewell.Denied, match=complaint):
            connect(cluster, "alice", token=token)
    for nonsense in ["hunter2", good[:-1], (cluster.directory / "secret").read_text()]:
        with pytest.raises(ValueError, match="not a token") as caught:
            connect(cluster, "alice", token=nonsense)
        assert nonsense.strip() not in str(caught.value)


def test_the_program_takes_a_token_from_a_file_or_the_environment(cluster, tmp_path):
    file = tmp_path / "token"
    output_of("token", "alice", "-o", file, env={"RANGEWELL_SECRET_FILE": str(cluster.directory / "secret")})
    assert file.stat().st_mode & 0o077 == 0
    read = ["read", "k", "--pool", cluster.address, "--namespace=alice"]
    assert run_program(*read, "--token-file", file).stdout == DATA
    assert run_program(*read, env={"RANGEWELL_TOKEN_FILE": str(file)}).stdout == DATA
    assert run_program(*read, env={"RANGEWELL_TOKEN": file.read_text()}).stdout == DATA
    without = run_program(*read)
    assert (without.returncode, without.stdout) == (3, b"")
    assert b"denied" in without.stderr.lower()


def test_a_secret_that_is_appended_to_a_file_gets_a_line_of_its_own(tmp_path):
    secrets = tmp_path / "secret"
    secrets.write_text("revoke bob")
    with secrets.open("a") as appended:
        subprocess.run([PROGRAM, "secret"], stdout=appended, env=NATIVE_ENVIRONMENT, check=True)
    assert secrets.read_text().splitlines()[0] == "revoke bob"


def test_a_secret_that_is_appended_through_a_pipe_gets_a_line_of_its_own(tmp_path):
    secrets = tmp_path / "secret"
    secrets.write_text("revoke bob")
    subprocess.run(
        ["sh", "-c", '"$0" secret | tee -a "$1"', PROGRAM, secrets], env=NATIVE_ENVIRONMENT, check=True
    )
    assert secrets.read_text().splitlines()[0] == "revoke bob"


def test_a_version_in_hand_opens_nothing(cluster, alices):
    version = version_id(alices.version)
    node, meta = alices.holders[0], servers(cluster)[1]
    attempts = [
        (node, lambda peer: peer.read(alices.version)),
        (node, lambda peer: peer.response(8, version)),  # get_manifest
        (node, lambda peer: peer.response(9, field(1, version))),  # recheck
        (meta, lambda peer: peer.response(10, field(1, field(1, "bob/k")) + field(1, field(1, "alice/k")))),
        (meta, lambda peer: peer.response(19, field(1, "alice/k") + field(2, field(1, version)))),  # spread
    ]
    for token, expected in [
        (make_token(cluster, "read", "alice", "bob"), OK),
        (make_token(cluster, "admin", "bob"), DENIED),
    ]:
        for address, attempt in attempts:
            with RawPeer(address) as peer:
                assert attempt(peer.log_in(token)) == expected


def test_writes_that_go_round_the_client(cluster, alices):
    """If bob could give a key of his own alice's version, removing it would drop her replicas."""
    bob, reader = make_token(cluster, "write", "bob"), make_token(cluster, "read", "alice")
    for token, key in [(bob, "bob/x"), (bob, "alice/x"), (reader, "alice/x")]:
        named = field(1, key) + field(2, version_id(alices.version))
        for address, number in zip(servers(cluster), [6, 13], strict=True):  # write, commit
            with RawPeer(address) as peer:
                assert peer.log_in(token).response(number, named) == DENIED


def test_no_client_can_act_as_a_server(cluster):
    token = make_token(cluster, "admin", "*")
    for address in servers(cluster):
        for number in [20, 21, 22, 23, 24, 25, 30, 31]:  # Heartbeats, attach, inventory, order, losses, sync.
            with RawPeer(address) as peer:
                assert peer.log_in(token).response(number) == DENIED
    assert run_program("token", "--allow=server", "*", env={"RANGEWELL_SECRET": "s" * 32}).returncode == 2


@pytest.mark.parametrize("namespace", ["[*]", "[alice,bob]"])
def test_a_name_in_brackets_gives_no_token_for_other_namespaces(namespace):
    result = run_program("token", namespace, env={"RANGEWELL_SECRET": "s" * 32})
    assert result.returncode == 2 and not result.stdout


def test_only_an_administrator_can_drain(start_pool):
    cluster = start_pool(secure=True)
    node = cluster.processes["node:0"]["listen"]
    with connect(cluster, "a", token=make_token(cluster, "write", "*")) as writer:
        with pytest.raises(rangewell.Denied, match="drain"):
            writer.drain(node, timeout=PATIENCE)
        with RawPeer(node) as peer:
            assert peer.log_in(make_token(cluster, "write", "*")).response(40) == DENIED
        assert not any(listed["draining"] for listed in writer.status(PATIENCE)["nodes"])
        with connect(cluster, "a", token=make_token(cluster, "admin", "a")) as administrator:
            administrator.drain(node, timeout=PATIENCE)


def test_wrong_proofs(cluster):
    token = make_token(cluster, "read", "alice")
    for address in servers(cluster):
        nonce = os.urandom(16)
        with RawPeer(address) as honest:
            overheard = proof(token, "dialer", honest.challenge(token, nonce)[0])
            honest.send(overheard)
            assert honest.call(GET_MAP)
        for forged in [bytes(32), overheard, None]:  # The last is the server's own, sent back.
            with RawPeer(address) as peer:
                servers_own = peer.challenge(token, nonce)[1]
                peer.send((forged or servers_own) + frame(field(GET_MAP, b"")))
                assert peer.receive() == b""
        with RawPeer(address) as peer:
            peer.send(greeting() + frame(field(GET_MAP, b"")))
            assert b"needs a token" in peer.hear_hello()[4]
            assert peer.receive() == b""


def test_a_client_says_nothing_to_an_impostor(cluster, shared_pool):
    token = make_token(cluster, "write", "alice")
    heard_afterwards = []

    def pretend(connection):
        peer = RawPeer(connection)
        peer.hear_hello()
        peer.send(greeting(field(1, bytes(16)) + field(3, bytes(32))))
        heard_afterwards.append(peer.receive())

    with serving(pretend) as address, pytest.raises(rangewell.Denied, match="impostor"):
        rangewell.connect(address, token=token, timeout=PATIENCE)
    assert heard_afterwards == [b""]
    with pytest.raises(rangewell.Denied, match="no secret"):
        connect(shared_pool, "alice", token=token)


def test_a_node_with_another_secret_or_none_cannot_join(start_pool, tmp_path):
    cluster = start_pool(secure=True, nodes=3, metas=1)
    output_of("secret", "-o", tmp_path / "other")
    cluster.kill("node:1", "node:2")
    cluster.processes["node:1"]["argv"][-1] = str(tmp_path / "other")
    del cluster.processes["node:2"]["argv"][-2:]
    cluster.restart("node:1", "node:2")
    eventually(lambda: "another pool's" in logs(cluster)["node:1"])
    eventually(lambda: "--secret-file" in logs(cluster)["node:2"])
    cluster.await_ready(nodes=1)
    assert "turned away" in logs(cluster)["meta:0"]


def test_secrets_stay_off_the_wire_the_logs_and_the_process_list(cluster):
    token = make_token(cluster, "read", "alice")
    seen = []

    def tap(connection):
        with connect_to(servers(cluster)[1]) as server:
            pass_on(connection, server, seen)

    with serving(tap) as address, rangewell.connect(address, token=token, timeout=PATIENCE):
        pass
    assert b"/read/alice" in b"".join(seen)
    with pytest.raises(rangewell.Denied):
        connect(cluster, "alice", token=token.replace("rw1/", "rw1/0"))
    public = b"".join(seen) + "".join(logs(cluster).values()).encode()
    public += (cluster.directory / "cluster.json").read_bytes()
    public += b"".join(Path(f"/proc/{p['pid']}/cmdline").read_bytes() for p in cluster.processes.values())
    for digits in [token[-64:], (cluster.directory / "secret").read_text().strip()]:
        assert digits.encode() not in public
        assert bytes.fromhex(digits) not in public


def test_strangers_are_not_kept(cluster):
    token = make_token(cluster, "read", "alice")
    with contextlib.ExitStack() as stack:
        strangers = []
        for address in servers(cluster):
            silent, halting, unproven, boastful = (stack.enter_context(RawPeer(address)) for _ in range(4))
            halting.send(greeting(bytes(100))[:50])
            unproven.challenge(token)
            boastful.send(greeting(bytes(60_000))[:8])
            strangers += [silent, halting, unproven, boastful]
        member = stack.enter_context(RawPeer(servers(cluster)[1])).log_in(token)
        for stranger in strangers:
            assert len(stranger.receive()) <= len(
                greeting()
            )  # It returns once the server has closed the connection.
        assert member.response(GET_MAP) == OK


def test_a_crowd_of_strangers_keeps_nobody_out(start_pool):
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    cluster = start_pool(secure=True, metas=1)
    with contextlib.ExitStack() as stack:
        crowd = select.poll()
        for _ in range(1500):
            crowd.register(stack.enter_context(connect_to(cluster.address)), select.POLLIN)
        with cluster.connect() as client:
            assert client.put("k", b"x", timeout=PATIENCE)
        assert len(crowd.poll(0)) >= 1500 - 1024


def test_revoking_a_token_ends_its_connections(start_pool):
    cluster = start_pool(secure=True)
    secret = cluster.directory / "secret"
    with connect(cluster, "a", token=make_token(cluster, "write", "a", name="leaked")) as client:
        client.put("k", DATA, timeout=PATIENCE)
        assert client.read("k") == DATA
        replace(secret, secret.read_text(), "revoke leaked")
        eventually(lambda: all("new ones are in use" in log for log in logs(cluster).values()))
        for call in [client.read, client.stat, lambda key: client.put(key + "2", DATA)]:
            with pytest.raises(rangewell.Denied, match="revoked"):
                call("k")
    with cluster.connect("a") as other:
        assert other.read("k") == DATA


def test_the_secret_is_replaced_under_load_without_a_restart(start_pool, tmp_path):
    cluster = start_pool(secure=True)
    secret, token_file = cluster.directory / "secret", tmp_path / "token"
    old, new = secret.read_text().strip(), output_of("secret")
    old_token = make_token(cluster, "write", "a")
    replace(token_file, old_token)
    rounds, failures, stop = [], [], threading.Event()

    def work(client):
        try:
            while not stop.wait(0.005):
                key = str(len(rounds))
                assert client.put(key, key.encode(), timeout=PATIENCE)
                assert client.read(key, timeout=PATIENCE) == key.encode()
                assert client.read("0", timeout=PATIENCE) == b"0"
                rounds.append(key)
        except Exception as error:
            failures.append(error)

    def await_logged(text, before, role=""):
        for name in [name for name in before if name.startswith(role)]:
            eventually(lambda name=name: logs(cluster)[name].count(text) > before[name].count(text))
        done = len(rounds)
        eventually(lambda: failures or len(rounds) > done + 20)

    def change_secrets(*lines, logged="new ones are in use"):
        before = logs(cluster)
        replace(secret, *lines)
        await_logged(logged, before)
        return before

    with connect(cluster, "a", token_file=token_file) as client:
        worker = threading.Thread(target=work, args=[client])
        worker.start()
        try:
            change_secrets("oops", logged="keeping the secrets")
            change_secrets(old, new)
            await_logged("new secret", change_secrets(new, old), "node")
            replace(token_file, make_token(cluster, "write", "a"))
            await_reloaded(token_file)
            change_secrets(new)
        finally:
            stop.set()
            worker.join()
    assert failures == []
    with pytest.raises(rangewell.Denied, match="replaced"):
        connect(cluster, "a", token=old_token)
