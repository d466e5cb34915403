"""A process may exit or fork at any moment, whatever the library's threads are doing."""

import os
import pathlib
import subprocess
from collections.abc import Iterator

import pytest

from local_pool import BUILD, PATIENCE, ROOT, LocalPool, run_python


@pytest.fixture(scope="module")
def secured(tmp_path_factory) -> Iterator[list[object]]:
    """The address of a pool that uses TLS, and the files of its token and its authority."""
    cluster = LocalPool(tmp_path_factory.mktemp("pool"), metas=1, nodes=2, secure=True, tls=True)
    yield [cluster.address, cluster.directory / "token", cluster.directory / "ca.pem"]
    cluster.stop()


PRELUDE = """
import hashlib  # It loads OpenSSL first, which then frees everything at exit.
import os, signal, sys, threading, time, rangewell
def connect(timeout=60):
    address, token, authority = sys.argv[1:]
    return rangewell.connect(address, threads=2, timeout=timeout, token_file=token, tls_ca_file=authority)
def in_background(work):
    def repeat():
        while True:
            work()
    threading.Thread(target=repeat, daemon=True).start()
"""


def test_exit_while_daemon_threads_save_and_connect(secured):
    script = """
pool, data = connect(), bytes(20_000)
in_background(lambda: pool.put_many({os.urandom(8): data for _ in range(500)}))
in_background(lambda: connect().close())
while pool.counters()["bytes_sent"] == 0:
    time.sleep(0.001)
"""
    for _ in range(8):
        run_python(PRELUDE + script, *secured)


@pytest.mark.parametrize("argument", ["keys()", "[('k', Tensor())]"])
def test_exit_while_a_daemon_thread_runs_python_inside_a_call(secured, argument):
    """Python ends such a thread when it next asks for the interpreter, by unwinding its stack."""
    script = f"""
def dawdle():
    inside.set()
    while True:
        time.sleep(0.001)
def keys():
    yield dawdle()
class Tensor:
    def __dlpack__(self, **options):
        dawdle()
class SlowToGo:
    def __del__(self, sleep=time.sleep):
        sleep(0.2)
pool, inside, sys.slow_to_go = connect(), threading.Event(), SlowToGo()
in_background(lambda: pool.put_many({argument}))
inside.wait()
"""
    run_python(PRELUDE + script, *secured)


def compile_program(source: str, folder: pathlib.Path) -> pathlib.Path:
    link = [f"-L{BUILD}", f"-Wl,-rpath,{BUILD}", "-lrangewell", "-o", folder / "program"]
    subprocess.run(
        ["c++", "-std=c++20", f"-I{ROOT}/include", "-xc++", "-", *link], input=source, text=True, check=True
    )
    return folder / "program"


@pytest.mark.skipif("san" in BUILD.name, reason="the program is built without the sanitizer")
def test_a_cpp_program_uses_one_client_as_it_exits_and_leaves_another_busy(secured, tmp_path):
    source = """
#include <cstdlib>
#include <thread>
#include "rangewell/client.h"
using rangewell::Client;

struct Global {
  ~Global() {
    if (!client->Put("at exit", {}).ok()) std::_Exit(1);
  }
  std::unique_ptr<Client> client;
} global;

int main(int, char** argv) {
  const auto connect = [=] {
    rangewell::ClientOptions options{.threads = 2, .token_file = argv[2], .tls_ca_file = argv[3]};
    options.connect_timeout = std::chrono::minutes(1);
    return std::move(*Client::Connect(argv[1], options));
  };
  global.client = connect();
  std::thread([=] {
    for (;;) (void)connect()->Put("busy", {});
  }).detach();
}
"""
    program = compile_program(source, tmp_path)
    for _ in range(5):
        subprocess.run([program, *secured], check=True, timeout=PATIENCE)


@pytest.mark.skipif("san" in BUILD.name, reason="the program is built without the sanitizer")
def test_a_cpp_child_replaces_what_it_inherited_and_exits(secured, tmp_path):
    source = """
#include <sys/wait.h>
#include <unistd.h>
#include <cstdlib>
#include "rangewell/client.h"
using rangewell::Client;

std::unique_ptr<Client> client;

int main(int, char** argv) {
  const auto connect = [=] {
    rangewell::ClientOptions options{.threads = 2, .token_file = argv[2], .tls_ca_file = argv[3]};
    options.connect_timeout = std::chrono::minutes(1);
    return std::move(*Client::Connect(argv[1], options));
  };
  client = connect();
  const char data[] = "viewed";
  if (!client->Put("inherited", {std::as_bytes(std::span(data))}).ok()) return 1;
  rangewell::View view = std::move(*client->OpenView("inherited", {{0, 6}}));
  for (const bool replace : {false, true}) {
    if (fork() == 0) {
      alarm(30);
      view = {};
      if (replace) client = connect();
      std::exit(replace && !client->Stat("inherited").ok());
    }
    if (int status = 0; wait(&status) < 0 || status != 0) return 1;
  }
}
"""
    sharing = os.environ | {"RANGEWELL_SHARED_MEMORY": "1"}  # Its view needs that.
    subprocess.run([compile_program(source, tmp_path), *secured], check=True, timeout=PATIENCE, env=sharing)


@pytest.mark.skipif("san" in BUILD.name, reason="a sanitizer's own locks do not survive a fork")
def test_a_child_connects_whatever_its_parents_threads_were_doing(secured):
    script = """
for _ in range(3):
    in_background(lambda: connect().close())
for _ in range(100):
    if os.fork() == 0:
        signal.alarm(30)
        connect()
        os._exit(0)
    assert os.wait()[1] == 0
"""
    run_python(PRELUDE + script, *secured)


def test_connect_ends_even_if_it_is_stuck(secured, tmp_path):
    """A pipe that nobody writes stands for a lock that some other library's thread held at a fork."""
    os.mkfifo(tmp_path / "token")
    script = """
signal.alarm(30)
try:
    connect(timeout=0.1)
except rangewell.Unavailable as error:
    print(error, flush=True)
os._exit(0)
"""
    assert "fork" in run_python(PRELUDE + script, secured[0], tmp_path / "token", secured[2])


def test_a_token_file_that_blocks_holds_up_neither_a_close_nor_a_fork(secured, tmp_path):
    """A pipe whose writer is silent stands for a file on a dead mount."""
    script = """
import shutil, time
signal.alarm(30)
token, pipe = shutil.copy(sys.argv[2], FOLDER + "/token"), FOLDER + "/pipe"
sys.argv[2] = token
pool = connect()
os.mkfifo(pipe)
os.rename(pipe, token)
writer = os.open(token, os.O_WRONLY)  # This returns once the client is reading it.
pool.close()
try:
    connect(timeout=0.1)
except rangewell.Unavailable:
    pass
longest = []
for _ in range(5):
    began = time.monotonic()
    if os.fork() == 0:
        os._exit(0)
    longest.append(time.monotonic() - began)
    os.wait()
print(min(longest), flush=True)
os._exit(0)
"""
    fork_took = float(run_python(f"{PRELUDE}\nFOLDER = {str(tmp_path)!r}{script}", *secured))
    assert fork_took < 2, "every fork waited until it gave up on the library's threads"
