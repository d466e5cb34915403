"""A remark in the secret file looks like a revocation that was appended to it."""

import pytest

from cluster.access.test_revocations import is_denied
from cluster.secured import make_token, replace
from known.harm import known_issue, promise
from local_pool import TRANSIENT, eventually


@known_issue()
@pytest.mark.parametrize(("line", "revokes"), [("# do_not_revoke a", False), ("# note " + "revoke a", True)])
def test_a_remark_is_told_from_a_revocation_that_is_appended_to_it(
    start_pool, line: str, revokes: bool
) -> None:
    cluster = start_pool(secure=True, nodes=1, metas=1, replicas=1)
    token, lost = (make_token(cluster, "read", "chat", name=name) for name in ("a", "lost"))
    secret = cluster.directory / "secret"
    replace(secret, secret.read_text(), line, "revoke lost")
    eventually(lambda: is_denied(cluster, lost), despite=TRANSIENT)
    promise(is_denied(cluster, token) == revokes, "the line was misread")
