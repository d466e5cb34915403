"""What the client library does to the process that it is in, and with its arguments."""

import signal
import subprocess
import sys

from known.harm import known_issue, promise
from local_pool import BUILD, NATIVE_ENVIRONMENT, PATIENCE, ROOT, contents, run_program

CONNECT = """
import resource, sys, rangewell
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
try:
    rangewell.connect(sys.argv[1], timeout=1, tls_ca_file=sys.argv[2])
except (rangewell.Error, ValueError):
    pass
"""


@known_issue(certain=False)  # This host's OpenSSL may have a FIPS provider.
def test_openssls_settings_do_not_abort_the_caller(shared_pool, tmp_path) -> None:
    assert run_program("certs", tmp_path, "127.0.0.1").returncode == 0
    settings = tmp_path / "openssl.cnf"
    settings.write_text("openssl_conf = a\n[a]\nalg_section = b\n[b]\ndefault_properties = fips=yes\n")
    command = [sys.executable, "-c", CONNECT, shared_pool.address, tmp_path / "ca.pem"]
    ended = subprocess.run(
        command, env=NATIVE_ENVIRONMENT | {"OPENSSL_CONF": str(settings)}, timeout=PATIENCE
    )
    promise(ended.returncode != -signal.SIGABRT, "the process was aborted")
    assert ended.returncode == 0


PLUGIN = """
#include <cstdio>
#include "rangewell/client.h"
static rangewell::Client* client;
extern "C" bool Start(const char* address) {
  auto connected = rangewell::Client::Connect(address, {.connect_timeout = std::chrono::minutes(1)});
  return connected.ok() && (client = connected->release());
}
extern "C" void Flush() {
  fputs("calling\\n", stderr);
  (void)client->Put("at exit", {}, {.timeout = std::chrono::milliseconds(100)});
}
"""
HOST = """
#include <dlfcn.h>
static struct Plugins {
  ~Plugins() { if (flush) flush(); }
  void (*flush)() = nullptr;
} plugins;
int main(int, char** argv) {
  void* plugin = dlopen(argv[1], RTLD_NOW);
  if (!plugin || !reinterpret_cast<bool (*)(const char*)>(dlsym(plugin, "Start"))(argv[2])) return 2;
  plugins.flush = reinterpret_cast<void (*)()>(dlsym(plugin, "Flush"));
}
"""


@known_issue(certain=False)  # The call races the library's threads as they are parked.
def test_a_plugins_call_in_an_exit_handler_ends(start_pool, tmp_path) -> None:
    library = ["-shared", "-fPIC", f"-L{BUILD}", f"-Wl,-rpath,{BUILD}", "-lrangewell"]
    for name, source, flags in ("plugin.so", PLUGIN, library), ("host", HOST, ["-ldl"]):
        command = ["c++", "-std=c++20", f"-I{ROOT}/include", "-xc++", "-", "-o", tmp_path / name, *flags]
        subprocess.run(command, input=source, text=True, check=True)
    command = [tmp_path / "host", tmp_path / "plugin.so", start_pool().address]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as host:
        try:
            assert "calling\n" in host.stderr
            assert host.wait(timeout=3) == 0
        except subprocess.TimeoutExpired:
            promise(False, "a put of 0.1 s has not ended after 3 s")
        finally:
            host.kill()


@known_issue()
def test_ranges_that_a_small_read_accepts_are_accepted_in_a_large_one(pool) -> None:
    data = contents(100_000, "ranges")
    assert pool.put("k", data, timeout=PATIENCE)
    for count in 10, 50_000:
        try:
            read = pool.read("k", [iter((2 * i, 1)) for i in range(count)], timeout=PATIENCE)
        except ValueError as error:
            promise(False, f"{count} ranges: {error}")
        assert read == data[: 2 * count : 2]
