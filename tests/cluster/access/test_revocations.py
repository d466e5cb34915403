"""An operator who believes that a token is revoked is right, or is told."""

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
    names = [*"abcdefghijklmnopqrs", LONG_NAME, "lost"]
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
        "revoke j" + "revoke k # stolen" + "revoke l",  # Appended where the last newline was missing.
        "revoke m" + "Revoke n",
        "revoke o" + "revoke=p",
        "# by José" + "revoke q",
        "# see wiki/keys/" + "revoke r",
        "# ---" + "revoke s",
        "# (Unrevoke lost in March)",
        "#revoke lost",
        "# next month (revoke lost once it is unused)",
        "# never auto-revoke lost",
        "# unrevoke lost",
    )
    eventually(lambda: is_denied(cluster, tokens["a"]), despite=TRANSIENT)
    assert [name for name in names if not is_denied(cluster, tokens[name])] == ["lost"]
    assert not any("keeping the secrets" in log for log in logs(cluster).values())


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
