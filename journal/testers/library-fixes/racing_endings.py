"""C++ and Python programs end in ways that race with their calls. Each must exit 0 within 8 s, 12 times.

The control runs the same programs with a plain ending. `--tls` adds tokens and TLS.
"""

import collections
import os
import sys

import lab

SOURCE = r"""
#include <rangewell/client.h>
#include <sys/wait.h>
#include <future>
#include <thread>
using namespace rangewell;
using namespace std::chrono_literals;
std::optional<View> early_view;
std::unique_ptr<Client> client, second;
std::optional<View> late_view;
std::stop_source stop;
struct StopsAtExit { ~StopsAtExit() { stop.request_stop(); } } stops_at_exit;
int main(int, char** argv) {
  const std::string form = argv[2];
  static std::byte* const big = new std::byte[1 << 22]();
  client = std::move(*Client::Connect(argv[1], {.threads = 3}));
  second = std::move(*Client::Connect(argv[1], {.threads = 1}));
  (void)client->Put("big", {ConstBuffer(big, 1 << 22)});
  for (auto* view : {&early_view, &late_view})
    if (auto opened = client->OpenView("big", {{0, 4096}}); opened.ok()) *view = std::move(*opened);
  const auto read = [&](ReadOptions options, Client::Done<Status> done) {
    client->ReadAsync({{"big", {{0, 1 << 22}}, {Buffer(new std::byte[1 << 22], 1 << 22)}}}, options, done);
  };
  for (int i = 0; i < 200; ++i) (i % 2 ? client : second)->RemoveAsync("absent", 5s, stop.get_token(), [](auto) {});
  if (form == "plain") return 0;
  if (form == "many_exits" || form == "exit_and_return")
    for (int i = 0; i < 6; ++i) read({}, [](auto) { exit(0); });
  if (form == "exit_and_return") return std::this_thread::sleep_for(getpid() % 30 * 100us), 0;
  if (form == "exit_in_progress") read({.on_progress = [](auto...) { exit(0); }}, [](auto) {});
  if (form == "exit_in_a_close") {
    for (int i = 0; i < 6; ++i) read({}, [](Status status) { if (!status.ok()) exit(0); });
    return 0;
  }
  if (form == "fork_in_a_callback" || form == "fork_beside_stops") {
    const auto work = [argv] {
      if (fork() == 0) {
        alarm(5);
        auto own = Client::Connect(argv[1]);
        exit(own.ok() && (*own)->Stat("big").ok() ? 0 : 1);
      }
    };
    std::jthread stopper([] { stop.request_stop(); });
    if (form == "fork_beside_stops") work();
    else client->StatAsync({"absent"}, {}, [=](auto) { work(); });
    int status;
    while (wait(&status) < 0) usleep(1000);
    return status != 0;
  }
  std::this_thread::sleep_for(1h);
}
"""

PYTHON = r"""
import asyncio, atexit, os, random, signal, sys, threading, time
import rangewell
address, form = sys.argv[1:]
pool = rangewell.connect(address)
data = bytes(range(256)) * 4096
pool.put("py", data)
atexit.register(lambda: rangewell.connect(address).read("py") == data or os._exit(1))

async def churn():
    own = rangewell.connect(address)
    calls = rangewell.AsyncPool(own)
    tasks = [asyncio.ensure_future(random.choice([lambda: calls.remove("absent"), lambda: calls.pin(["py"], 1),
                                                  lambda: calls.read("py")])()) for _ in range(40)]
    await asyncio.sleep(0)
    closer = threading.Thread(target=own.close, daemon=True)
    closer.start()
    for task in tasks[::2]:
        task.cancel()
    for result in await asyncio.gather(*tasks, return_exceptions=True):
        if isinstance(result, bytes) and result != data:
            os._exit(1)

def work():
    while True:
        asyncio.run(churn())

if form != "plain":
    for _ in range(2):
        threading.Thread(target=work, daemon=True).start()
    time.sleep(0.1 + random.random() / 10)
if form == "python_fork":
    if os.fork() == 0:
        signal.alarm(5)
        sys.exit(0)
    sys.exit(os.wait()[1] != 0)
if form == "python_signal":
    signal.signal(signal.SIGALRM, lambda *_: sys.exit(0))
    signal.setitimer(signal.ITIMER_REAL, 0.02)
    while True:
        pool.read("py", into=bytearray(len(data)))
"""

FORMS = ["many_exits", "exit_and_return", "exit_in_progress", "exit_in_a_close", "fork_in_a_callback",
         "fork_beside_stops", "python_daemons", "python_fork", "python_signal"]
harm = False
with lab.pool(nodes=2, **({"secure": True, "tls": True} if "--tls" in sys.argv else {})) as local:
    os.environ.update(lab.environment(local))
    program = lab.build(local.scratch, SOURCE, "cc")
    for form in FORMS:
        command = [sys.executable, "-c", PYTHON] if form.startswith("python") else [program]
        ends = collections.Counter()
        while ends.total() < 12 and ends.total() - ends[0, ""] < 3:
            code, output = lab.run([*command, local.address, "plain" if lab.CONTROL else form], 8)
            ends[code, output[-300:]] += 1
        print(form, dict(ends), flush=True)
        harm |= any(code != 0 for code, _ in ends)
lab.verdict(harm, "see above")
