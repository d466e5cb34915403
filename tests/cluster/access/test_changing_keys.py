"""A running client follows its key files, and gets round one server whose keys it cannot accept."""

import os
from pathlib import Path

import pytest

import rangewell
from cluster.secured import await_reloaded, make_token, replace, spoil_certificate
from cluster.workload import fill
from local_pool import PATIENCE, TRANSIENT, eventually


def test_a_new_token_reaches_the_connections_that_are_open(start_pool, tmp_path: Path) -> None:
    cluster = start_pool(secure=True, nodes=1, metas=1, replicas=1)
    fill(cluster, count=1)
    replace(token := tmp_path / "token", make_token(cluster, "read", "default"))
    with rangewell.connect(cluster.address, token_file=token, threads=1, timeout=PATIENCE) as pool:
        assert pool.read("k0", timeout=PATIENCE)
        with pytest.raises(rangewell.Denied):
            pool.put("new", b"x", timeout=PATIENCE)
        replace(token, make_token(cluster, "write", "default"))
        await_reloaded(token)
        assert pool.put("new", b"x", timeout=PATIENCE)


def test_a_relative_token_file_is_followed_from_another_folder(
    start_pool, tmp_path: Path, monkeypatch
) -> None:
    cluster = start_pool(secure=True, nodes=1, metas=1, replicas=1)
    replace(tmp_path / "token", make_token(cluster, "read", "default"))
    monkeypatch.chdir(tmp_path)
    with rangewell.connect(cluster.address, token_file="token", timeout=PATIENCE) as pool:
        monkeypatch.chdir("/")
        replace(tmp_path / "token", make_token(cluster, "write", "default"))
        eventually(lambda: [pool.put("k", b"x")], despite=(rangewell.Denied, *TRANSIENT))


def test_a_changed_file_that_once_failed_to_load_is_tried_again(start_pool, tmp_path: Path) -> None:
    cluster = start_pool(secure=True, nodes=1, metas=1, replicas=1)
    new = make_token(cluster, "write", "default")
    replace(token := tmp_path / "token", make_token(cluster, "read", "default"))

    def lay_pipe() -> None:
        os.mkfifo(tmp_path / "pipe")
        (tmp_path / "pipe").rename(token)

    with rangewell.connect(cluster.address, token_file=token, timeout=PATIENCE) as pool:
        lay_pipe()
        with token.open("w") as look:  # Each opens when the client does.
            lay_pipe()
            look.write(new)
        with token.open("w") as load:
            replace(token, new)
            load.write("damaged")
        eventually(lambda: [pool.put("k", b"x")], despite=(rangewell.Denied, *TRANSIENT))


def test_reads_get_round_a_meta_server_with_a_bad_certificate(start_pool) -> None:
    cluster = start_pool(tls=True)
    keys = [f"k{i}" for i in range(300)]
    with cluster.connect() as pool:
        assert pool.put_many(dict.fromkeys(keys, b"x"), PATIENCE) == [True] * len(keys)
    with spoil_certificate(cluster, "meta:0") as pool:
        # A stat uses no cached placement. The standby may have yet to get its mirror.
        eventually(lambda: all(map(pool.stat, keys)), despite=(rangewell.Denied, *TRANSIENT))
        assert all(eventually(lambda key=key: pool.read(key), despite=TRANSIENT) == b"x" for key in keys)


def test_changes_and_misses_get_round_a_meta_server_with_a_bad_certificate(start_pool) -> None:
    with spoil_certificate(start_pool(tls=True), "meta:0") as pool:
        assert pool.put_many({f"many{i}": b"x" for i in range(600)}, PATIENCE) == [True] * 600
        for key in (f"k{i}" for i in range(40)):
            assert pool.put(key, b"x", timeout=PATIENCE)
            assert pool.remove(key, timeout=PATIENCE)
            with pytest.raises(rangewell.Miss):
                pool.read(key, timeout=PATIENCE)


def test_puts_get_round_a_node_with_a_bad_certificate(start_pool) -> None:
    cluster = start_pool(tls=True, nodes=4, share_memory=False)
    with spoil_certificate(cluster, "node:0") as pool:
        for key in map(str, range(20)):
            eventually(lambda key=key: [pool.put(key, b"x")], despite=TRANSIENT)
