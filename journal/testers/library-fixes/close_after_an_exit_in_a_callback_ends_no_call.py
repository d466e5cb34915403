"""If a callback calls exit(), the close of a global client ends none of its calls, and the exit hangs.

Promise: "Destroying a Client ends the calls in flight as kUnavailable", `done` runs exactly once, and every call ends
by its timeout (client.h, C2, G8). "A callback may call `exit`" (guarantees.md).

Trigger: a global object closes its client and then joins its worker, which is in a blocking call.

Cause: with `closed_by_own_thread`, ~Client stops every loop and the timer, and returns before EndCalls
(src/client/client.cc). Nothing is left that could end a call.

The control has the callback tell the main thread, which then calls exit().
"""

import lab

SOURCE = r"""
#include <rangewell/client.h>
#include <future>
#include <thread>
using namespace rangewell;
using namespace std::chrono_literals;
struct Cache {
  std::thread worker;
  std::unique_ptr<Client> client;
  ~Cache() {
    client.reset();  // This ends the worker's call.
    printf("closed; "), fflush(stdout);
    worker.join();
  }
} cache;
int main(int argc, char** argv) {
  cache.client = std::move(*Client::Connect(argv[1], {.threads = 2}));
  printf("connected\n"), fflush(stdout), getchar();
  cache.worker = std::thread([] {
    const Status status = cache.client->Remove("key", 2s).status();
    printf("the worker's remove: %s", std::string(ToString(status.code())).c_str()), fflush(stdout);
  });
  std::promise<void> ended;
  cache.client->StatAsync({"key"}, {.timeout = 300ms}, [&](auto) { argc > 2 ? ended.set_value() : exit(0); });
  ended.get_future().wait();
  exit(0);
}
"""

import subprocess

ends = []
with lab.pool(metas=1) as local:
    program = lab.build(local.scratch, SOURCE, "cc")
    for _ in range(3):
        process = subprocess.Popen([program, local.address] + ["control"] * lab.CONTROL, text=True,
                                   stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        if process.stdout.readline() != "connected\n":
            lab.not_reached("no connection")
        local.pause("meta:0")  # So that both calls are in flight.
        try:
            ends.append((process.communicate("\n", timeout=6)[0], process.returncode))
        except subprocess.TimeoutExpired:
            process.kill()
            ends.append((process.communicate()[0], "hung"))
        local.resume("meta:0")
lab.verdict(any(code != 0 for _, code in ends), str(ends))
