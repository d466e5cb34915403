"""A meta server that knows etcd's members by name."""

import subprocess

import pytest

from cluster.workload import outlast_confirmations
from local_pool import BUILD, TRANSIENT, eventually

# While the file exists, a name is resolved only after the test's patience has run out.
NAME_SERVER = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int getaddrinfo(const char* name, const char* port, const struct addrinfo* hints, struct addrinfo** found) {
  if (name && strstr(name, ".test") && !(hints->ai_flags & AI_NUMERICHOST)) {
    if (strstr(name, "hangs") || access(getenv("STALLED"), F_OK) == 0) sleep(300);
    name = "127.0.0.1";
  }
  return ((typeof(&getaddrinfo))dlsym(RTLD_NEXT, "getaddrinfo"))(name, port, hints, found);
}
"""


@pytest.mark.skipif("san" in BUILD.name, reason="a sanitizer must see the calls that this replaces")
@pytest.mark.parametrize("first_member", ["etcd.test", "hangs.test"])
def test_a_name_server_that_hangs_keeps_no_meta_server_from_etcd(start_pool, tmp_path, first_member):
    cluster = start_pool(ledger="etcd", insecure=True, metas=1)
    library, stalled = tmp_path / "names.so", tmp_path / "stalled"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=NAME_SERVER, text=True, check=True
    )
    cluster.terminate("meta:0")
    argv = cluster.processes["meta:0"]["argv"]
    ledger = argv.index("--ledger") + 1
    argv[ledger] = argv[ledger].replace("127.0.0.1", first_member, 1).replace("127.0.0.1", "etcd.test")
    argv[:0] = ["env", f"LD_PRELOAD={library}", f"STALLED={stalled}"]
    cluster.restart("meta:0")

    with eventually(cluster.connect, despite=TRANSIENT) as pool:
        eventually(lambda: [pool.put("before", b"x")], despite=TRANSIENT)
        stalled.touch()
        cluster.kill(*cluster.names("etcd"))
        cluster.restart(*cluster.names("etcd"))
        outlast_confirmations()
        eventually(lambda: [pool.put("after", b"x")], despite=TRANSIENT)
    cluster.terminate("meta:0")
