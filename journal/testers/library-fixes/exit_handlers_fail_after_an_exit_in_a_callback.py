"""If a callback calls exit(), the exit handlers' calls fail on a sound pool, or never end.

Promise: "Exit handlers may use a client. ... A callback may call `exit`" (guarantees.md, C7), and every call ends
within 50 ms of its deadline (G8).

Cause: the handlers run on the library's thread that ran the callback, so that thread serves nothing more. The first
I/O thread has all lookups and commits. The timer's thread alone delivers refusals and stats of the cache.

The control has the callback tell the main thread, which then calls exit().
"""

import lab

SOURCE = r"""
#include <rangewell/client.h>
#include <future>
#include <thread>
using namespace rangewell;
using namespace std::chrono_literals;
Client* client;
std::string form;
void Say(const char* call, const Status& status) {
  printf("%s: %s; ", call, std::string(ToString(status.code())).c_str()), fflush(stdout);
}
void AtExit() {
  static const std::byte bytes[100] = {};
  const std::string key = "last-" + std::to_string(getpid());
  const Status put = client->Put(key, {ConstBuffer(bytes)}, {.timeout = 1s}).status();
  Say("put", put);
  if (form == "timeout") Say("stat of the cache", client->Stat(key, {.timeout = 0s}).status());
  _Exit(put.ok() ? 0 : 1);
}
int main(int argc, char** argv) {
  form = argv[2];
  client = Client::Connect(argv[1], {.threads = 4})->release();
  atexit(AtExit);
  std::promise<void> ended;
  const auto done = [&](auto) { argc > 3 ? ended.set_value() : exit(0); };
  client->StatAsync({"absent"}, {.timeout = form == "timeout" ? 1us : 5000000us}, done);
  ended.get_future().wait();
  exit(0);
}
"""

with lab.pool() as local:
    program = lab.build(local.scratch, SOURCE, "cc")
    ends = [(form, *lab.run([program, local.address, form] + ["control"] * lab.CONTROL, 6))
            for form in ("miss", "timeout") for _ in range(3)]
lab.verdict(any(code != 0 for _, code, _ in ends), "".join(f"\n  {end}" for end in ends))
