"""etcd 3.5.0 to 3.5.7 speak no later TLS than 1.2."""

import http.server
import ssl
import threading
from pathlib import Path

from cluster.secured import output_of
from local_pool import PATIENCE, run_program


class EmptyEtcd(http.server.BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        body = b'{"header": {"cluster_id": "1", "raft_term": "1", "revision": "1"}}'
        self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))

    do_GET = do_POST


def test_an_etcd_that_speaks_only_tls_1_2_is_read(tmp_path: Path) -> None:
    output_of("certs", tmp_path, "127.0.0.1")
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile=tmp_path / "ca.pem")
    context.load_cert_chain(tmp_path / "cert.pem", tmp_path / "key.pem")
    context.maximum_version, context.verify_mode = ssl.TLSVersion.TLSv1_2, ssl.CERT_REQUIRED
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), EmptyEtcd) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        tls = [f"--tls-{name}={tmp_path}/{name}.pem" for name in ("ca", "cert", "key")]
        ledger = f"--ledger=etcd:127.0.0.1:{server.server_port}"
        result = run_program("pool-id", ledger, f"--timeout={PATIENCE / 2}", *tls)
        server.shutdown()
    assert b"the ledger is empty" in result.stderr
