"""Tells routers where a prompt's state is, and pins, prefetches and erases it. See docs/prompts.md.

It has no token of its own. If the pool has a secret, each caller sends one, as `Authorization: Bearer TOKEN`.
"""

import argparse
import logging
import os
import socket
import ssl
import sys

import rangewell
from rangewell import _native
from rangewell._pool import default_address


def main() -> int:
    parser = argparse.ArgumentParser("python -m rangewell.prompts", description=__doc__)
    parser.add_argument("--pool", help="the meta servers; by default $RANGEWELL_POOL, or a local pool")
    parser.add_argument("--namespace", default="default", help="that of the engines")
    parser.add_argument("--listen", default="127.0.0.1:7600", metavar="HOST:PORT")
    parser.add_argument("--timeout", type=float, default=2.0, metavar="SECONDS", help="for a match (2)")
    parser.add_argument("--tls-cert", metavar="FILE", help="serve HTTPS with this certificate")
    parser.add_argument("--tls-key", metavar="FILE")
    # It lets other users and hosts use a pool that has no secret. It is off because they could then erase any
    # salt that they know, and learn who has sent which prompt. Turn it on where the pool itself is
    # --insecure. See journal/engines-prompts.md.
    parser.add_argument("--insecure", action="store_true", help="ask other users and hosts for no token")
    flags = parser.parse_args()
    if not 0 < flags.timeout <= 3600:
        parser.error("--timeout must be over 0, and at most 3600")
    try:
        from aiohttp import web

        from rangewell.prompts.callers import Callers
        from rangewell.prompts.routes import application
    except ImportError as error:
        parser.error(f"{error}. Install the extra `prompts`: pip install 'rangewell[prompts]'")
    try:
        pool = flags.pool or default_address()
        _native.check_pool(pool, flags.namespace)
        tls = _tls(flags.tls_cert, flags.tls_key)
        listener = _listen(flags.listen)
    except (ValueError, OSError, rangewell.Error) as error:
        parser.error(str(error))

    for name in (
        "RANGEWELL_TOKEN",
        "RANGEWELL_TOKEN_FILE",
    ):  # Or a caller without a token would get this one.
        os.environ.pop(name, None)
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    host, port = listener.getsockname()[:2]
    callers = Callers(pool, flags.namespace, flags.timeout, insecure=flags.insecure)
    url = f"{'https' if tls else 'http'}://{f'[{host}]' if ':' in host else host}:{port}"
    print(f"Serving the prompts of the namespace {flags.namespace} at {url}", flush=True)
    web.run_app(application(callers), sock=listener, ssl_context=tls, access_log=None, print=None)
    return 0


def _listen(address: str) -> socket.socket:
    host, _, port = address.rpartition(":")
    if not host or not port.isdecimal() or int(port) > 65535:
        raise ValueError(f"--listen must be like 127.0.0.1:7600, not {address!r}")
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    return socket.create_server((host.strip("[]"), int(port)), family=family)


def _tls(certificate: str | None, key: str | None) -> ssl.SSLContext | None:
    if not (certificate or key):
        return None
    if not (certificate and key):
        raise ValueError("give both --tls-cert and --tls-key")
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    try:
        context.load_cert_chain(certificate, key)
    except OSError as error:
        raise ValueError(f"can't use {certificate} and {key}: {error}") from None
    return context


if __name__ == "__main__":
    sys.exit(main())
