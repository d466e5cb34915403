"""The library neither aborts nor hangs the process that it is in."""

import subprocess
import sys
from pathlib import Path

import pytest

from cluster.api.test_exit_and_fork import compile_program
from local_pool import BUILD, PATIENCE, ROOT, run_program, run_python

without_sanitizers = pytest.mark.skipif("san" in BUILD.name, reason="the program is built without them")

NO_ALGORITHMS = "openssl_conf = a\n[a]\nalg_section = b\n[b]\ndefault_properties = provider=absent\n"

CONNECT = """
import sys, rangewell
try:
    rangewell.connect(sys.argv[1], timeout=60, tls_ca_file=sys.argv[2] or None)
except ValueError as error:
    print(error)
"""


@pytest.mark.parametrize("tls", [False, True])
def test_openssls_settings_do_not_abort_the_caller(shared_pool, tmp_path, tls: bool) -> None:
    assert run_program("certs", tmp_path, "127.0.0.1").returncode == 0
    settings = tmp_path / "openssl.cnf"
    settings.write_text(NO_ALGORITHMS)
    authority = tmp_path / "ca.pem" if tls else ""
    assert "OPENSSL_CONF" in run_python(CONNECT, shared_pool.address, authority, OPENSSL_CONF=str(settings))


@pytest.mark.parametrize(
    "command",
    ["secret -o", "certs", "token a --secret-file secret -o", "up --secure --dir", "up --tls --dir"],
)
def test_nor_a_command_that_makes_keys(tmp_path, command: str) -> None:
    assert run_program("secret", "-o", tmp_path / "secret").returncode == 0
    (tmp_path / "openssl.cnf").write_text(NO_ALGORITHMS)
    refused = run_program(*command.split(), "made", env={"OPENSSL_CONF": "openssl.cnf"}, cwd=tmp_path)
    assert (refused.returncode, b"OPENSSL_CONF" in refused.stderr) == (2, True)
    assert not (tmp_path / "made").exists()


@without_sanitizers
def test_nor_do_settings_that_it_changes_after_connecting(start_pool, tmp_path) -> None:
    source = """
#include <dlfcn.h>
#include "rangewell/client.h"
int main(int, char** argv) {
  auto client = rangewell::Client::Connect(
      argv[1], {.connect_timeout = std::chrono::minutes(1), .token_file = argv[2]});
  const auto set = dlsym(RTLD_DEFAULT, "EVP_set_default_properties");
  if (!set || !reinterpret_cast<int (*)(void*, const char*)>(set)(nullptr, "provider=absent")) return 2;
  return !(*client)->Put("k", {}).ok() || !(*client)->Stat("k").ok();
}
"""
    program, cluster = compile_program(source, tmp_path), start_pool(secure=True)
    subprocess.run([program, cluster.address, cluster.directory / "token"], check=True, timeout=PATIENCE)


PLUGIN = """
#include <cstdio>
#include "rangewell/client.h"
static rangewell::Client* client;
extern "C" bool Start(const char* address) {
  auto connected = rangewell::Client::Connect(address, {.connect_timeout = std::chrono::minutes(1)});
  return connected.ok() && (client = connected->release());
}
extern "C" void Flush() {
  const auto stored = client->Put("at exit", {});
  puts(stored.ok() ? "stored" : stored.status().message().c_str());
}
"""
HOST = """
#include <dlfcn.h>
static struct Plugins {
  ~Plugins() { if (flush) flush(); }
  void (*flush)() = nullptr;
} plugins;
int main(int count, char** argv) {
  if (count > 3) {
    const auto start = dlsym(dlopen(argv[3], RTLD_NOW), "OPENSSL_init_crypto");
    reinterpret_cast<int (*)(unsigned long, void*)>(start)(/*OPENSSL_INIT_LOAD_CRYPTO_STRINGS*/ 2, nullptr);
  }
  void* plugin = dlopen(argv[1], RTLD_NOW);
  if (!plugin || !reinterpret_cast<bool (*)(const char*)>(dlsym(plugin, "Start"))(argv[2])) return 2;
  plugins.flush = reinterpret_cast<void (*)()>(dlsym(plugin, "Flush"));
}
"""


def build_host_and_plugin(plugin: str, folder: Path) -> list[Path]:
    library = ["-shared", "-fPIC", f"-L{BUILD}", f"-Wl,-rpath,{BUILD}", "-lrangewell"]
    for name, source, flags in ("plugin.so", plugin, library), ("host", HOST, ["-ldl"]):
        command = ["c++", "-std=c++20", f"-I{ROOT}/include", "-xc++", "-", "-o", folder / name, *flags]
        subprocess.run(command, input=source, text=True, check=True)
    return [folder / "host", folder / "plugin.so"]


@without_sanitizers
def test_a_plugins_call_in_an_exit_handler_ends(start_pool, tmp_path) -> None:
    command = [*build_host_and_plugin(PLUGIN, tmp_path), start_pool().address]
    assert subprocess.check_output(command, text=True, timeout=PATIENCE) == "stored\n"
    # A host that has used OpenSSL first has that cleaned up before its own handler.
    assert "exiting" in subprocess.check_output([*command, "libcrypto.so"], text=True, timeout=PATIENCE)


@without_sanitizers
@pytest.mark.parametrize("ending", ["close", "fork"])
def test_calls_that_no_thread_can_run_end_however_often_they_are_retried(
    start_pool, tmp_path, ending: str
) -> None:
    source = """
#include <sys/wait.h>
#include <unistd.h>
#include <cstdio>
#include "rangewell/client.h"
rangewell::Client* client;
int refusals = 0;
void Remove(long tries) {
  client->RemoveAsync("k", std::chrono::hours(1), [=](rangewell::Result<bool> removed) {
    refusals += removed.status().code() == rangewell::Code::kUnavailable;
    if (tries != 1) Remove(tries - 1);
  });
}
int main(int, char** argv) {
  client = rangewell::Client::Connect(argv[1], {.connect_timeout = std::chrono::minutes(1)})->release();
  const bool forks = argv[2][0] == 'f';
  if (int status = 0; forks && fork() != 0) return wait(&status) < 0 || status != 0;
  puts("connected"), fflush(stdout), getchar();
  alarm(30);
  Remove(1000), Remove(-1);
  if (!forks) delete client;
  return refusals <= 1000;
}
"""
    program, cluster = compile_program(source, tmp_path), start_pool(metas=1)
    command = [program, cluster.address, ending]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as caller:
        assert caller.stdout.readline()
        cluster.pause("meta:0")
        caller.communicate(timeout=PATIENCE)
    cluster.resume("meta:0")
    assert caller.returncode == 0


GIVE_UP = """
import asyncio, contextlib, signal, sys, rangewell
pool = rangewell.AsyncPool(rangewell.connect(sys.argv[1], timeout=60))
print(flush=True), sys.stdin.read()
async def give_up():
    with contextlib.suppress(asyncio.TimeoutError):
        sys.exit(f"it gave {await asyncio.wait_for(eval(sys.argv[2]), 0.1)}")
signal.alarm(30)
asyncio.run(give_up())
"""


@pytest.mark.parametrize(
    "call", ["stat('k'", "read('k', [(0, 1 << 20)]", "remove('k'", "view('k', [(0, 1)]", "quota('a'"]
)
def test_a_cancelled_call_holds_up_neither_its_loop_nor_the_exit(start_pool, call: str, monkeypatch) -> None:
    if call.startswith("view"):
        monkeypatch.setenv("RANGEWELL_SHARED_MEMORY", "1")
    cluster = start_pool(metas=1, nodes=1, replicas=1)
    command = [sys.executable, "-c", GIVE_UP, cluster.address, f"pool.{call}, timeout=3600)"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as caller:
        assert caller.stdout.readline()
        cluster.pause("meta:0")
        caller.communicate(timeout=PATIENCE)
    cluster.resume("meta:0")
    assert caller.returncode == 0
