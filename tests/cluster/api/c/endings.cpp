// Ways for a C++ program to end a client while one of its callbacks runs. The arguments are endings.c's.
#include <atomic>
#include <csignal>
#include <cstdlib>
#include <future>
#include <thread>

#include "rangewell/client.h"

using namespace std::chrono_literals;

namespace {

std::unique_ptr<rangewell::Client> client;

// Only `stop` can end the second call, since the client's only thread waits for `go_on`.
void StallThenRemove(const std::shared_future<void>& go_on, const std::stop_token& stop,
                     const std::function<void()>& done) {
  const auto stalled = std::make_shared<std::promise<void>>();
  const std::future<void> in_callback = stalled->get_future();
  client->RemoveAsync("stalls", 1h, [stalled, go_on](auto) {
    stalled->set_value();
    go_on.wait();
  });
  in_callback.wait();
  client->RemoveAsync("stopped", 1h, stop, [done](auto) { done(); });
}

// A `done` may call again. So the client must outlast it, and end that call too.
bool CloseDuringAStop() {
  std::promise<void> stopping, closed;
  std::atomic<bool> outlasted = false, ended = false;
  std::stop_source stop;
  const std::shared_future<void> in_done = stopping.get_future();
  StallThenRemove(in_done, stop.get_token(), [&, same = client.get()] {
    stopping.set_value();
    outlasted = closed.get_future().wait_for(300ms) == std::future_status::timeout;
    if (outlasted) same->RemoveAsync("again", 1h, [&](auto) { ended = true; });
  });
  const std::jthread stopper([&] { stop.request_stop(); });
  in_done.wait();
  client.reset();
  const bool ended_by_the_close = ended;
  closed.set_value();
  return outlasted && ended_by_the_close;
}

// Its worker is in a call, or about to be, when a callback exits. So is an exit handler.
void PrepareForExit() {
  static std::jthread worker([] {
    while (client->Stat("absent", {.timeout = 1h}).status().code() == rangewell::Code::kMiss) {
    }
  });
  std::atexit([] {
    for (const auto timeout : {0h, 1h}) {
      if (client->Put("last", {}, {.timeout = timeout}).status().code() != rangewell::Code::kUnavailable)
        std::_Exit(1);
    }
  });
}

}  // namespace

int main(int, char** words) {
  const std::string name = words[1];
  client = std::move(*rangewell::Client::Connect(
      words[2], {.threads = 1, .connect_timeout = 1min, .token_file = words[3], .tls_ca_file = words[4]}));
  if (name == "close_during_a_stop") return !CloseDuringAStop();
  if (name == "exit_in_a_callback" || name == "exit_in_a_refusal") PrepareForExit();
  if (name == "signal_in_a_callback") {
    std::signal(SIGTERM, [](int) { std::_Exit(0); });
    client->RemoveAsync("absent", 1h, [](auto) { std::raise(SIGTERM), std::_Exit(1); });
  }
  if (name == "exit_in_a_callback") client->RemoveAsync("absent", 1h, [](auto) { std::exit(0); });
  if (name == "exit_in_a_refusal") client->RemoveAsync("", 1h, [](auto) { std::exit(0); });
  if (name == "exit_in_a_stop") {
    std::promise<void> stopping;
    std::stop_source stop;
    StallThenRemove(stopping.get_future(), stop.get_token(), [&] { stopping.set_value(), std::exit(0); });
    stop.request_stop();
  }
  std::this_thread::sleep_for(1h);
}
