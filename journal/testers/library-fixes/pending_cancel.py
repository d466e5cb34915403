"""A thread whose cancellation is pending gets through every call that does not block, a view's release and a close.

The control cancels nothing.
"""

import os

import lab

SOURCE = r"""
#include <rangewell/client.h>
#include <atomic>
#include <thread>
using namespace rangewell;
using namespace std::chrono_literals;
std::atomic<int> begun, ended;
std::atomic<bool> through;
int main(int argc, char** argv) {
  static std::byte data[1 << 22], into[1 << 22];
  for (int round = 0; round < 100; ++round, through = false) {
    auto client = std::move(*Client::Connect(argv[1], {.shared_memory = round % 2 == 0}));
    (void)client->Put("key", {ConstBuffer(data)});
    std::optional<Result<View>> first(client->OpenView("key", {{0, 99}})), last(client->OpenView("key", {{0, 99}}));
    std::thread([&] {
      if (argc == 2) pthread_cancel(pthread_self());
      std::stop_source stop;
      const auto done = [] { return ++begun, [](auto) { ++ended; }; };
      client->PutAsync("key", {ConstBuffer(data)}, {}, done());
      client->PutManyAsync(std::vector<ObjectPut>(5000, {"", {}, std::string(2000, 'x')}), {}, done());
      client->ReadAsync({{"key", {{0, sizeof into}}, {Buffer(into)}}}, {}, done());
      client->OpenViewAsync("key", {{0, 99}}, {}, done());
      client->StatAsync({"key"}, {.timeout = 0s}, done());
      client->RemoveAsync("absent", 5s, stop.get_token(), done());
      client->PinAsync({"key"}, 1s, 5s, stop.get_token(), done());
      client->ClearPrefixAsync("none/", {}, stop.get_token(), done());
      client->ListAsync({}, done()), client->DescribeAsync(1s, done());
      (void)client->Touch({"key"}), (void)client->counters();
      stop.request_stop(), first.reset(), client.reset(), last.reset();
      through = true;
    }).join();
    if (!through || begun != ended) return printf("round %d: %d begun, %d ended\n", round, +begun, +ended), 1;
  }
}
"""

ends = []
for options in {}, {"secure": True, "tls": True}:
    with lab.pool(nodes=2, **options) as local:
        os.environ.update(lab.environment(local))
        ends.append(lab.run([lab.build(local.scratch, SOURCE, "cc"), local.address] + ["control"] * lab.CONTROL, 60))
lab.verdict(any(code != 0 for code, _ in ends), str(ends))
