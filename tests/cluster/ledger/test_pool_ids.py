"""Only `init` founds a pool, every server is told its id, and nothing of another pool's is touched."""

import re
import subprocess
from pathlib import Path

import pytest

import rangewell
from cluster.ledger.mishaps import (
    BAD_INPUT,
    DONE,
    META,
    NODE,
    ONE_OF_EACH,
    StartPool,
    assert_no_puts,
    await_puts,
    await_words,
    option,
    set_option,
)
from cluster.secured import output_of
from cluster.workload import assert_readable, assert_readable_again, await_miss, fill
from local_pool import (
    ANY_ID,
    NATIVE_ENVIRONMENT,
    PATIENCE,
    TRANSIENT,
    LocalPool,
    eventually,
    free_address,
    run_program,
)


def refusal(*arguments: object) -> str:
    result = run_program(*arguments)
    assert result.returncode == BAD_INPUT, result
    return result.stderr.decode()


def drop_flag(cluster: LocalPool, name: str, flag: str) -> None:
    argv = cluster.processes[name]["argv"]
    del argv[argv.index(flag) : argv.index(flag) + 2]


def test_init_prints_the_id_and_can_be_run_again_with_it(tmp_path: Path) -> None:
    ledger = f"--ledger=sqlite:{tmp_path}/ledger.db"
    pool_id = output_of("init", ledger)
    assert re.fullmatch("[0-9a-f]{16}", pool_id)
    assert output_of("init", ledger, f"--pool-id={pool_id}") == pool_id
    assert pool_id in refusal("init", ledger)
    assert pool_id in refusal("init", ledger, f"--pool-id={ANY_ID}")
    assert output_of("pool-id", ledger) == pool_id


@pytest.mark.parametrize("command", [["init", "--replace"], ["pool-id"], ["recover", "--yes"]])
def test_a_mistyped_path_is_refused_and_nothing_is_made_there(tmp_path: Path, command: list[str]) -> None:
    assert re.search("is missing|holds no pool", refusal(*command, f"--ledger=sqlite:{tmp_path}/mistyped.db"))
    assert not list(tmp_path.iterdir())


def test_a_server_without_an_id_is_told_how_to_find_it(tmp_path: Path) -> None:
    for command in (
        ["meta", f"--ledger=sqlite:{tmp_path}/db"],
        ["node", f"--pool={free_address()}", "--memory=8MiB"],
    ):
        assert "rangewell pool-id --ledger" in refusal(*command, "--listen=127.0.0.1:0")
        assert "not a pool's id" in refusal(*command, "--pool-id=7")


def test_two_settings_that_disagree_are_refused_with_both_ids() -> None:
    message = refusal(
        "node",
        f"--pool={'a' * 16}@{free_address()}",
        f"--pool-id={ANY_ID}",
        "--memory=8MiB",
        "--listen=127.0.0.1:0",
    )
    assert "a" * 16 in message and ANY_ID in message


def test_a_node_takes_the_id_from_its_pools_address(start_pool: StartPool) -> None:
    cluster = start_pool(**ONE_OF_EACH)
    cluster.terminate(NODE)
    drop_flag(cluster, NODE, "--pool-id")
    set_option(cluster, NODE, "--pool", f"{cluster.id}@{cluster.address}")
    cluster.restart(NODE)
    await_puts(cluster)


def test_a_secret_and_its_tokens_carry_the_id(start_pool: StartPool, tmp_path: Path) -> None:
    cluster = start_pool(secure=True, **ONE_OF_EACH)
    secret, ledger = cluster.directory / "secret", f"sqlite:{tmp_path}/new.db"
    cluster.kill(META, NODE)
    secret.write_text(secret.read_text().strip())  # With no last newline.
    pool_id = output_of("init", f"--ledger={ledger}", f"--secret-file={secret}")
    assert output_of("init", f"--ledger={ledger}", f"--secret-file={secret}") == pool_id
    set_option(cluster, META, "--ledger", ledger)
    for name in META, NODE:
        drop_flag(cluster, name, "--pool-id")
    cluster.restart(META, NODE)
    await_puts(cluster)  # With the token from before.

    token = output_of("token", "*", f"--secret-file={secret}")
    with rangewell.connect(cluster.address, token=token, timeout=PATIENCE) as pool:
        assert pool.status(PATIENCE)["pool_id"] == pool_id
    with pytest.raises(ValueError, match=f"{ANY_ID}.*{pool_id}"):
        rangewell.connect(f"{ANY_ID}@{cluster.address}", token=token)
    secret.write_text(secret.read_text().replace(pool_id, ANY_ID))
    with pytest.raises(ValueError, match=f"{pool_id}, not {ANY_ID}"):
        rangewell.connect(cluster.address, token=output_of("token", "*", f"--secret-file={secret}"))


def test_a_server_on_another_pools_ledger_halts_and_harms_neither(start_pool: StartPool) -> None:
    ours, theirs = start_pool(**ONE_OF_EACH), start_pool(**ONE_OF_EACH)
    objects, own_ledger = fill(ours), option(ours, META, "--ledger")
    ours.kill(META)
    set_option(ours, META, "--ledger", option(theirs, META, "--ledger"))
    ours.restart(META)
    reason = ours.await_halt()
    assert ours.id in reason and theirs.id in reason
    assert ours.recover().returncode == BAD_INPUT
    await_puts(theirs)
    ours.kill(META)
    set_option(ours, META, "--ledger", own_ledger)
    ours.restart(META)
    assert_readable_again(ours, objects)


@pytest.mark.parametrize("names_custodian", [True, False])
def test_a_node_refuses_another_pools_kept_memory_and_leaves_it_kept(
    start_pool: StartPool, names_custodian: bool
) -> None:
    cluster = start_pool(disk_size="16MiB", **ONE_OF_EACH)
    objects = fill(cluster)
    cluster.terminate(NODE)
    argv = [ANY_ID if word == cluster.id else word for word in cluster.processes[NODE]["argv"]]
    if not names_custodian:
        del argv[argv.index("--custodian") : argv.index("--custodian") + 2]
    for _ in range(2):
        result = subprocess.run(
            argv, capture_output=True, text=True, env=NATIVE_ENVIRONMENT, timeout=PATIENCE
        )
        assert result.returncode == BAD_INPUT and f"{cluster.id}, and not of {ANY_ID}" in result.stderr
    cluster.restart(NODE)
    cluster.await_ready()
    assert_readable_again(cluster, objects)


def test_a_node_that_is_sent_to_another_pool_keeps_its_objects(start_pool: StartPool) -> None:
    ours, theirs = start_pool(**ONE_OF_EACH), start_pool(**ONE_OF_EACH)
    objects = fill(ours)
    ours.terminate(NODE)
    set_option(ours, NODE, "--pool", theirs.address)
    ours.restart(NODE)
    await_words(ours, NODE, ours.id, theirs.id)
    ours.terminate(NODE)
    set_option(ours, NODE, "--pool", ours.address)
    ours.restart(NODE)
    ours.await_ready()
    assert_readable_again(ours, objects)


def test_a_new_node_that_hears_another_pool_first_joins_only_its_own(start_pool: StartPool) -> None:
    ours, theirs = start_pool(metas=1), start_pool(**ONE_OF_EACH)
    ours.pause(META)
    set_option(ours, NODE, "--pool", f"{ours.address},{theirs.address}")
    ours.add_node("node:3")
    await_words(ours, "node:3", ours.id, theirs.id)
    ours.resume(META)
    ours.await_ready()
    with theirs.connect() as pool:
        assert len(pool.status(PATIENCE)["nodes"]) == 1


def test_a_server_on_a_mistyped_ledger_founds_nothing(start_pool: StartPool, tmp_path: Path) -> None:
    cluster = start_pool(**ONE_OF_EACH)
    objects, own_ledger = fill(cluster), option(cluster, META, "--ledger")
    cluster.kill(META)
    set_option(cluster, META, "--ledger", f"sqlite:{tmp_path / 'mistyped.db'}")
    cluster.restart(META)
    assert "mistyped.db is missing" in cluster.await_halt()
    assert_no_puts(cluster)
    assert not (tmp_path / "mistyped.db").exists()
    cluster.kill(META)
    set_option(cluster, META, "--ledger", own_ledger)
    cluster.restart(META)
    assert_readable_again(cluster, objects)


def test_a_server_that_sleeps_through_a_replacement_brings_no_old_object_back(start_pool: StartPool) -> None:
    cluster = start_pool(nodes=1, replicas=1, metas=2)
    fill(cluster, count=1)
    with cluster.connect() as pool:
        cluster.pause(META)  # The command waits until the other has given it up.
        result = cluster.run("init", "--replace", f"--timeout={PATIENCE}", *cluster.ledger_flags())
        assert result.returncode == DONE, result.stderr
        cluster.resume(META)
        with pytest.raises((rangewell.Miss, *TRANSIENT)):
            pool.read("k0", timeout=1)
        await_miss(pool, "k0")
    await_puts(cluster, "k0")
    assert_readable(cluster, {"k0": b"data"})


def test_no_old_object_is_read_once_init_has_replaced_the_pool(start_pool: StartPool) -> None:
    cluster = start_pool(**ONE_OF_EACH)
    objects = fill(cluster, count=1)
    with cluster.connect() as pool:
        assert eventually(lambda: pool.read("k0"), despite=TRANSIENT) == objects["k0"]  # It is now cached.
        cluster.pause(META)  # To the command, it may as well be renewing leases beyond a partition.
        result = cluster.run("init", "--replace", "--timeout=2", *cluster.ledger_flags())
        assert result.returncode == 3 and b"nothing was changed" in result.stderr, result.stderr
        assert cluster.processes[META]["listen"] in result.stderr.decode()
        cluster.resume(META)
        assert_readable_again(cluster, objects)
        assert eventually(lambda: pool.read("k0"), despite=TRANSIENT) == objects["k0"]

        cluster.kill(META)  # So only the end of its lease stops the node.
        result = cluster.run("init", "--replace", f"--timeout={PATIENCE}", *cluster.ledger_flags())
        assert (result.returncode, result.stdout.decode().strip()) == (DONE, cluster.id), result.stderr
        with pytest.raises((rangewell.Miss, *TRANSIENT)):
            pool.read("k0", timeout=1)
        cluster.restart(META)
        await_miss(pool, "k0")
    await_puts(cluster, "k0")
    assert_readable(cluster, {"k0": b"data"})
