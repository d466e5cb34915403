"""A signal that a callback raises is lost, and whatever it starts ignores SIGTERM. Both worked at 9042ab2a.

Promise: programs that follow the earlier documents keep working. client.h forbids a `done` only to block and to
destroy the client.

Forms: `raise` is a `done` that asks its program to shut down with raise(SIGTERM). `pipe` prints from a `done` to a
pipe whose reader has gone, as in `program | head`. `spawn` starts a helper, which the program later stops.
`main_ends` has the main thread end with pthread_exit(), and the process is then sent SIGTERM.

Cause: the library's threads block every signal (io/interruptions.h), and the program's callbacks run on them.

The control does each on the main thread, and for `main_ends` keeps that thread.
"""

import lab

SOURCE = r"""
#include <rangewell/client.h>
#include <spawn.h>
#include <sys/wait.h>
#include <csignal>
#include <future>
#include <thread>
using namespace rangewell;
using namespace std::chrono_literals;
int main(int argc, char** argv) {
  const std::string form = argv[2];
  Client* client = Client::Connect(argv[1])->release();
  const auto run = [&](auto work) {
    if (argc > 3) return work();
    std::promise<void> ended;
    client->StatAsync({"absent"}, {}, [&](auto) { work(), ended.set_value(); });
    ended.get_future().wait();
  };
  pid_t child = 0;
  int ends[2];
  if (form == "raise") run([] { raise(SIGTERM); });
  if (form == "pipe" && pipe(ends) == 0) close(ends[0]), run([&] { (void)!write(ends[1], "x", 1); });
  if (form == "spawn") {
    const char* words[] = {"sleep", "2", nullptr};
    run([&] { posix_spawnp(&child, "sleep", nullptr, nullptr, const_cast<char**>(words), environ); });
    kill(child, SIGTERM);
    int status;
    waitpid(child, &status, 0);
    return WIFSIGNALED(status) ? 0 : (puts("the helper ignored SIGTERM"), 1);
  }
  if (form == "main_ends") {
    const pid_t self = getpid();
    if (fork() == 0) usleep(500000), kill(self, SIGTERM), _exit(0);
    if (argc == 3) pthread_exit(nullptr);
  }
  std::this_thread::sleep_for(2s);
  return puts("still running after 2 s"), 1;
}
"""

EXPECTED = {"raise": -15, "pipe": -13, "spawn": 0, "main_ends": -15}

with lab.pool() as local:
    program = lab.build(local.scratch, SOURCE, "cc")
    ends = [(form, *lab.run([program, local.address, form] + ["control"] * lab.CONTROL, 4))
            for form in EXPECTED for _ in range(2)]
lab.verdict(any(code != EXPECTED[form] for form, code, _ in ends), "".join(f"\n  {end}" for end in ends))
