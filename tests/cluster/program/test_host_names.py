"""One host name for several meta servers works while any of them does."""

import contextlib
import socket
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from local_pool import BUILD, LocalPool, eventually, run_python

# Gives "meta.test" the addresses 127.0.0.3, .2 and .1, in that order.
NAME_SERVER = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <string.h>
int getaddrinfo(const char* name, const char* port, const struct addrinfo* hints, struct addrinfo** found) {
  typeof(&getaddrinfo) real = dlsym(RTLD_NEXT, "getaddrinfo");
  if (!name || strcmp(name, "meta.test") || hints->ai_flags & AI_NUMERICHOST)
    return real(name, port, hints, found);
  return real("127.0.0.3", port, hints, found) || real("127.0.0.2", port, hints, &(*found)->ai_next) ||
         real("127.0.0.1", port, hints, &(*found)->ai_next->ai_next);
}
"""

# Several, since each begins with an address of its own choice.
CLIENTS = """
import sys, rangewell
from concurrent.futures import ThreadPoolExecutor
def count_metas(_):
    with rangewell.connect(sys.argv[1], threads=1, timeout=60) as pool:
        return len(pool.status(60)["metas"])
print(sum(ThreadPoolExecutor(8).map(count_metas, range(8))))
"""

# Two in three begin with a server that hangs.
HASTY_CLIENTS = """
import sys, rangewell
from concurrent.futures import ThreadPoolExecutor
threads = ThreadPoolExecutor(12)
tries = [threads.submit(rangewell.connect, sys.argv[1], threads=1, timeout=1.4) for _ in range(12)]
print(not any([each.exception() for each in tries]))
"""


@pytest.mark.skipif("san" in BUILD.name, reason="a sanitizer must see the calls that this replaces")
@pytest.mark.parametrize(("others", "secure"), [("stopped", False), ("without power", True), ("hung", False)])
def test_new_clients_and_nodes_find_the_one_live_server(
    start_pool: Callable[..., LocalPool], tmp_path: Path, others: str, secure: bool
) -> None:
    cluster, library = start_pool(nodes=1, replicas=1, metas=1, secure=secure), tmp_path / "names.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=NAME_SERVER, text=True, check=True
    )
    port = int(cluster.address.split(":")[1])
    name = f"meta.test:{port}"
    with contextlib.ExitStack() as sockets:
        for address in ("127.0.0.2", port), ("127.0.0.3", port):
            server = sockets.enter_context(socket.socket())
            server.bind(address)
            if others == "hung":
                server.listen(4096)
            elif others == "without power":  # A listener whose queue is full answers nothing.
                server.listen(0)
                sockets.enter_context(socket.create_connection(address))

        cluster.kill("node:0")
        argv = cluster.processes["node:0"]["argv"]
        argv[argv.index("--pool") + 1] = name
        argv[:0] = ["env", f"LD_PRELOAD={library}"]
        cluster.restart("node:0")
        token = str(cluster.directory / "token") if secure else ""
        assert run_python(CLIENTS, name, LD_PRELOAD=str(library), RANGEWELL_TOKEN_FILE=token) == "8\n"
        cluster.await_page("node:0", "/readyz")
        if others == "hung":
            eventually(lambda: run_python(HASTY_CLIENTS, name, LD_PRELOAD=str(library)) == "True\n")
