"""An operator who believes that a token is revoked is right, or is told."""

from collections.abc import Callable
from pathlib import Path

import pytest

import rangewell
from cluster.secured import logs, make_token, replace
from local_pool import PATIENCE, TRANSIENT, LocalPool, eventually, run_program

LONG_NAME = "a-name-that-is-as-long-as-a-secret-must-be"


def is_denied(cluster: LocalPool, token: str) -> bool:
    try:
        rangewell.connect(cluster.address, "chat", token=token, timeout=PATIENCE).close()
    except rangewell.Denied:
        return True
    return False


def test_a_revocation_holds_however_it_is_typed(start_pool) -> None:
    cluster = start_pool(secure=True, nodes=1, metas=1, replicas=1)
    names = [*"abcdefghijkmnopq", LONG_NAME, "lost"]
    tokens = {name: make_token(cluster, "read", "chat", name=name) for name in names}
    secret = cluster.directory / "secret"
    replace(
        secret,
        secret.read_text().strip() + "  # made in May",
        "revoke a # lost",
        "revoke b,c",
        'revoke "d", e f',
        "Revoke: g#lost",
        f"revoke {tokens['h']}",
        "revoke\u00a0i",
        f"revoke={LONG_NAME}",
        "revoke j" + "revoke k # stolen",  # Appended where the last newline was missing.
        "revoke q" + f"pool {cluster.id}",
        "revoke m" + "Revoke n",
        "revoke o" + "revoke=p",
        "# not revoked: lost, which is safe to revoke?",
    )
    eventually(lambda: is_denied(cluster, tokens["a"]), despite=TRANSIENT)
    assert [name for name in names if not is_denied(cluster, tokens[name])] == ["lost"]
    assert not any("keeping the secrets" in log for log in logs(cluster).values())


REMARKS = [
    "# (Unrevoke lost in March)",
    "#revoke lost",
    "# next month (revoke lost once it is unused)",
    "# never auto-revoke lost",
    "# unrevoke lost",
    "# do_not_revoke lost",
    "# TODO:revoke lost",
    '# note"revoke lost"',
    "revoke other # but do not revoke lost",
]


def test_a_remark_that_could_be_a_revocation_is_one_until_it_is_reworded(
    start_pool: Callable[..., LocalPool],
) -> None:
    cluster = start_pool(secure=True, nodes=1, metas=1, replicas=1)
    secret = cluster.directory / "secret"
    text = secret.read_text().strip()
    lines = [
        remark.replace("lost", f"lost{number}")
        for number, remark in enumerate([*REMARKS, text + "revoke lost"])
    ]
    doubted = [make_token(cluster, "read", "chat", name=f"lost{number}") for number in range(len(lines))]
    kept = make_token(cluster, "read", "chat", name="kept")
    replace(secret, text, "# kept is in use", *lines)
    eventually(lambda: all(is_denied(cluster, token) for token in doubted), despite=TRANSIENT)
    assert not is_denied(cluster, kept)
    eventually(lambda: all("has `revoke` in a remark" in log for log in logs(cluster).values()))
    replace(secret, text)
    eventually(lambda: not any(is_denied(cluster, token) for token in doubted), despite=TRANSIENT)


@pytest.mark.parametrize("remark", REMARKS)
def test_a_remark_that_could_be_a_revocation_is_refused(tmp_path: Path, remark: str) -> None:
    (tmp_path / "secret").write_text(f"{'s' * 40}\n{remark}\n")
    result = run_program("token", "chat", "--secret-file", tmp_path / "secret")
    assert result.returncode == 2
    assert b"line 2 has `revoke` in a remark" in result.stderr


def test_a_revocation_holds_though_it_is_appended_to_an_open_line(
    start_pool: Callable[..., LocalPool],
) -> None:
    cluster = start_pool(secure=True, nodes=1, metas=1, replicas=1)
    secret = cluster.directory / "secret"
    text = secret.read_text().strip()
    last_lines = ["revoke x # stolen", "# by José", "# see wiki/keys/", "# ---", "# note ", "#", "# (", text]
    tokens = [
        [make_token(cluster, "read", "chat", name=f"{kind}{number}") for kind in ("first", "appended")]
        for number in range(len(last_lines))
    ]
    for number, (last_line, (first, appended)) in enumerate(zip(last_lines, tokens, strict=True)):
        secret.write_text(f"{text}\nrevoke first{number}\n{last_line}")
        eventually(lambda first=first: is_denied(cluster, first), despite=TRANSIENT)
        with secret.open("a") as file:
            file.write(f"revoke appended{number}\n")
        eventually(lambda appended=appended: is_denied(cluster, appended), despite=TRANSIENT)


def test_a_revocation_holds_though_the_rest_of_its_file_is_refused(start_pool) -> None:
    cluster = start_pool(secure=True, nodes=1, metas=1, replicas=1)
    revoked, other = (make_token(cluster, "read", "chat", name=name) for name in ("a", "b"))
    replace(cluster.directory / "secret", "revoke a")  # As after > in place of >>.
    eventually(lambda: is_denied(cluster, revoked), despite=TRANSIENT)
    assert not is_denied(cluster, other)
    eventually(lambda: all("it holds no secret" in log for log in logs(cluster).values()))


@pytest.mark.parametrize("what", ["", "bob@example", "s" * 40])
def test_a_revocation_that_can_match_no_token_is_refused(tmp_path: Path, what: str) -> None:
    (tmp_path / "secret").write_text(f"{'s' * 40}\nrevoke {what}\n")
    result = run_program("token", "chat", "--secret-file", tmp_path / "secret")
    assert result.returncode == 2
    assert b"`revoke" in result.stderr
    assert b"s" * 40 not in result.stderr
