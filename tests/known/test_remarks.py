"""A remark in the secret file looks like a revocation that was appended to it."""

from cluster.access.test_revocations import is_denied
from cluster.secured import make_token, replace
from known.harm import known_issue, promise
from local_pool import TRANSIENT, eventually


@known_issue()
def test_a_remark_revokes_nothing(start_pool) -> None:
    cluster = start_pool(secure=True, nodes=1, metas=1, replicas=1)
    kept, lost = (make_token(cluster, "read", "chat", name=name) for name in ("kept", "lost"))
    secret = cluster.directory / "secret"
    replace(secret, secret.read_text(), "# do_not_revoke kept", "revoke lost")
    eventually(lambda: is_denied(cluster, lost), despite=TRANSIENT)
    promise(not is_denied(cluster, kept), "the remark revoked the token")
