"""A server's certificate is renewed badly, or not at all."""

import shutil
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import pytest

import rangewell
from cluster.secured import logs, replace
from local_pool import NATIVE_ENVIRONMENT, PATIENCE, TRANSIENT, LocalPool, eventually

META = "meta:0"
SETTINGS = """
[ca]
default_ca = own
[own]
database = index
new_certs_dir = .
rand_serial = yes
unique_subject = no
default_md = sha256
policy = names
[names]
commonName = supplied
[req]
distinguished_name = names
[authority]
basicConstraints = critical,CA:true
[both]
subjectAltName = IP:127.0.0.1
extendedKeyUsage = serverAuth,clientAuth
[server]
subjectAltName = IP:127.0.0.1
extendedKeyUsage = serverAuth
"""


class Issuer:
    """An authority that the pool trusts. It gives one meta server's `flag` files of their own."""

    def __init__(self, cluster: LocalPool, flag: str = "--tls") -> None:
        self.cluster, self.folder = cluster, cluster.directory / "issuer"
        self.folder.mkdir()
        (self.folder / "settings").write_text(SETTINGS)
        (self.folder / "index").touch()
        self._issue("root", "authority", by="")
        self._issue("intermediate", "authority")
        argv = cluster.processes[META]["argv"]
        trusted = self._trusted = Path(argv[argv.index(f"{flag}-ca") + 1])
        replace(trusted, trusted.read_text(), self._text("root.pem"), self._text("intermediate.pem"))
        for name in "cert", "key":
            at = argv.index(f"{flag}-{name}") + 1
            argv[at] = str(shutil.copy(argv[at], self.folder / name))
        cluster.terminate(META)
        cluster.restart(META)
        cluster.await_page(META, "/readyz")

    def renew(self, use: str = "both", chain: bool = False, **options: object) -> int:
        """Gives the length of the server's log before that."""
        self._issue("new", use, **options)
        before = len(logs(self.cluster)[META])
        replace(self.folder / "key", self._text("new.key"))
        replace(self.folder / "cert", self._text("new.pem"), self._text("intermediate.pem") * chain)
        return before

    def show(self, *names: str) -> int:
        """The same for another chain with the same key."""
        before = len(logs(self.cluster)[META])
        replace(self.folder / "cert", *map(self._text, names))
        return before

    def trust_new_root(self, name: str, seconds: int) -> None:
        self._issue(name, "authority", by="", seconds=seconds)
        before = len(logs(self.cluster)[META])
        replace(self._trusted, self._trusted.read_text(), self._text(f"{name}.pem"))
        self.await_verdict(before)

    def cross_sign_root(self) -> None:
        """Makes cross.pem, which has expired, by an authority that nobody trusts."""
        self._issue("former", "authority", by="")
        self._openssl("req -new -key root.key -subj /CN=root -out request")
        self._sign("cross", "authority", "-cert former.pem -keyfile former.key", seconds=-60, begin=-120)

    def await_verdict(self, since: int) -> str:
        def verdicts() -> list[str]:
            lines = logs(self.cluster)[META][since:].splitlines()
            return [line for line in lines if "new ones are in use" in line or "would refuse" in line]

        return eventually(verdicts)[0]

    def _text(self, name: str) -> str:
        return (self.folder / name).read_text()

    def _issue(self, name: str, use: str, by: str = "root", curve: str = "P-256", **dates: int) -> None:
        self._openssl(
            f"req -newkey ec -pkeyopt ec_paramgen_curve:{curve} -nodes -keyout {name}.key -subj /CN={name} "
            "-out request"
        )
        self._sign(
            name,
            use,
            f"-cert {by}.pem -keyfile {by}.key" if by else f"-selfsign -keyfile {name}.key",
            **dates,
        )

    def _sign(self, name: str, use: str, signer: str, seconds: int = 86400, begin: int = 0) -> None:
        start, end = (
            time.strftime("%y%m%d%H%M%SZ", time.gmtime(time.time() + at)) for at in (begin, seconds)
        )
        dates = f"-startdate {start} -enddate {end}"
        self._openssl(f"ca -batch -notext -in request {signer} -extensions {use} {dates} -out {name}.pem")

    def _openssl(self, command: str) -> None:
        argv = ["openssl", *command.split(), "-config", "settings"]
        subprocess.run(argv, cwd=self.folder, env=NATIVE_ENVIRONMENT, check=True, timeout=PATIENCE)


@pytest.mark.parametrize(
    ("fault", "reason"), [({"curve": "secp256k1"}, "TLS 1.3"), ({"by": "intermediate"}, "intermediates")]
)
def test_one_that_cannot_work_is_not_taken_up(
    start_pool: Callable[..., LocalPool], fault: dict[str, str], reason: str
) -> None:
    cluster = start_pool(nodes=1, replicas=1, metas=1, tls=True)
    issuer = Issuer(cluster)
    assert reason in issuer.await_verdict(issuer.renew(**fault))
    cluster.connect().close()
    assert "are in use" in issuer.await_verdict(issuer.renew("server", by="intermediate", chain=True))
    cluster.connect().close()


def test_nor_is_the_same_one_without_its_intermediate(start_pool: Callable[..., LocalPool]) -> None:
    issuer = Issuer(start_pool(nodes=1, replicas=1, metas=1, tls=True))
    assert "are in use" in issuer.await_verdict(issuer.renew(by="intermediate", chain=True))
    assert "intermediates" in issuer.await_verdict(issuer.show("new.pem"))


def test_nor_an_expired_one_after_a_start_with_one_that_was_not_yet_valid(
    start_pool: Callable[..., LocalPool],
) -> None:
    issuer = Issuer(cluster := start_pool(nodes=1, replicas=1, metas=1, tls=True))
    cluster.kill(META)
    issuer.renew(begin=3600)
    cluster.restart(META)
    cluster.await_page(META, "/healthz")
    assert "expired" in issuer.await_verdict(issuer.renew(begin=-120, seconds=-60))
    assert "not yet valid" in issuer.await_verdict(issuer.renew(begin=7200))


def test_nor_is_one_that_etcd_would_refuse(start_pool: Callable[..., LocalPool]) -> None:
    issuer = Issuer(start_pool(nodes=1, replicas=1, metas=1, ledger="etcd"), "--ledger-tls")
    assert "clientAuth" in issuer.await_verdict(issuer.renew("server"))
    assert "are in use" in issuer.await_verdict(issuer.renew())


def expire(issuer: Issuer, seconds: int = 5) -> None:
    if "are in use" not in issuer.await_verdict(issuer.renew(seconds=seconds)):
        return expire(issuer, 2 * seconds)  # The server was too slow to see it valid.
    time.sleep(seconds + 1)


def test_a_meta_server_owns_no_shards_while_its_certificate_has_expired(
    start_pool: Callable[..., LocalPool],
) -> None:
    cluster = start_pool(nodes=1, replicas=1, metas=2, tls=True)
    expire(issuer := Issuer(cluster))
    with cluster.connect() as pool:
        for key in map(str, range(40)):
            eventually(lambda key=key: [pool.put(key, b"x")], despite=(rangewell.Denied, *TRANSIENT))
    assert "certificate has expired" in cluster.get(META, "/readyz")[1]
    issuer.renew()
    cluster.await_page(META, "/readyz")


def test_it_is_not_ready_once_its_authority_has_expired(start_pool: Callable[..., LocalPool]) -> None:
    issuer = Issuer(cluster := start_pool(nodes=1, replicas=1, metas=1, tls=True))
    for seconds in 10, 20, 50:  # A slow server may not see the first valid.
        issuer.trust_new_root(f"brief{seconds}", seconds)
        if "are in use" in issuer.await_verdict(issuer.renew(by=f"brief{seconds}")):
            break
    eventually(lambda: "certificate has expired" in cluster.get(META, "/readyz")[1])


def test_it_is_ready_though_its_chain_ends_in_an_expired_one_that_no_peer_needs(
    start_pool: Callable[..., LocalPool],
) -> None:
    issuer = Issuer(cluster := start_pool(nodes=1, replicas=1, metas=1, tls=True))
    cluster.terminate(META)
    issuer.renew()
    issuer.cross_sign_root()
    issuer.show("new.pem", "cross.pem")
    cluster.restart(META)
    cluster.await_page(META, "/readyz")


def test_but_the_only_one_keeps_them(start_pool: Callable[..., LocalPool]) -> None:
    cluster = start_pool(nodes=1, replicas=1, metas=1, tls=True)
    expire(Issuer(cluster))
    time.sleep(5)  # Longer than a server waits before it gives them up.
    assert "is given no shards" not in logs(cluster)[META]
