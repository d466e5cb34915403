"""Every kind of call is stopped, cancelled and closed at random, while servers are paused, killed and restarted.

It checks that each `done` runs once, and before the close returns; that reads are exact; and that no buffer is
touched after its call. The control leaves out the faults, stops and cancellations. `--tls` adds tokens and TLS.
"""

import random
import subprocess
import sys
import time

import lab

SOURCE = r"""
#include <rangewell/client.h>
#include <rangewell/rangewell.h>
#include <algorithm>
#include <atomic>
#include <cstring>
#include <future>
#include <random>
#include <thread>
using namespace rangewell;
using namespace std::chrono_literals;
constexpr size_t kSize = 300000;
bool control;
std::atomic<long> rounds, calls, exact, cancels;
void Fail(const char* what) { printf("%s, in round %ld\n", what, +rounds), fflush(stdout), _Exit(1); }
std::vector<std::byte> Bytes(int n) {
  std::vector<std::byte> bytes(kSize);
  for (size_t i = 0; i < kSize; ++i) bytes[i] = std::byte(i * 7 + i / 251 + n);
  return bytes;
}
std::vector<std::vector<std::byte>> objects;
struct Slot { std::atomic<int> ran = 0; std::vector<std::byte> into; };
struct Worker { Client* client; std::vector<std::byte> into{kSize}; unsigned seed; };
void* Work(void* given) {
  Worker& w = *static_cast<Worker*>(given);
  for (std::mt19937 random(w.seed); !control;) {
    const int n = random() % objects.size();
    const std::string key = std::to_string(n);
    switch (random() % 5) {
      case 0: (void)w.client->Put(key, {objects[n]}, {.timeout = 50ms}); break;
      case 1: (void)w.client->OpenView(key, {{0, kSize}}, {.timeout = 50ms}); break;
      case 2: (void)w.client->Touch({key}); break;
      default:
        if (w.client->Read(key, {{0, kSize}}, w.into, {.timeout = 50ms}).ok() && (++exact, w.into != objects[n]))
          Fail("wrong bytes");
    }
  }
  return nullptr;
}
void Round(const char* address, std::mt19937& random) {
  auto made = Client::Connect(address, {.threads = int(1 + random() % 3), .connect_timeout = 300ms,
                                        .shared_memory = random() % 2 == 0});
  if (!made.ok()) return;
  Client* c = made->get();
  Worker worker{.client = c, .seed = unsigned(random())};
  pthread_t thread;
  pthread_create(&thread, nullptr, Work, &worker);
  std::this_thread::sleep_for(random() % 4000 * 1us);
  if (!control) pthread_cancel(thread), ++cancels;
  pthread_join(thread, nullptr);
  std::ranges::fill(worker.into, std::byte(0xEE));
  std::stop_source stops[2];
  std::vector<Slot> slots(100);
  std::atomic<int> nested = 0;
  std::mutex mutex;
  std::vector<View> views;
  for (Slot& slot : slots) {
    const int n = random() % objects.size(), again = random() % 4;
    const std::string key = std::to_string(n);
    const std::stop_token stop = stops[random() % 2].get_token();
    const Duration time = random() % 3 ? Duration(5s) : random() % 2000 * 1us;
    const auto done = [&, c, again, stop](auto&&) {
      const auto back = [&](auto&&) { --nested; };
      if (again == 0) ++nested, c->RemoveAsync("absent", 5s, stop, back);
      if (again == 1) ++nested, c->StatAsync({"absent"}, {}, back);
      if (again == 2 && !control && &slot == &slots[50]) stops[1].request_stop();
      ++slot.ran;
    };
    switch (random() % 12) {
      case 0: c->PutAsync(key, {objects[n]}, {.timeout = time}, done); break;
      case 1: c->RemoveAsync(random() % 8 ? "absent" : key, time, stop, done); break;
      case 2: c->ExplainAsync({key, "absent"}, time, stop, done); break;
      case 3: c->PinAsync({key}, 1s, time, stop, done); break;
      case 4: c->PrefetchAsync({key}, time, stop, done); break;
      case 5: c->ClearPrefixAsync("none/", {.timeout = time}, stop, done); break;
      case 6: c->DescribeAsync(time, done); break;
      case 7: c->ListAsync({.timeout = time}, done); break;
      case 8: c->QuotaAsync("default", time, done); break;
      case 9: c->PutManyAsync({{key, {objects[n]}}}, {.timeout = time}, done); break;
      case 10:
        c->OpenViewAsync(key, {{0, kSize}}, {.timeout = time}, [&, done](Result<View> view) {
          if (const std::lock_guard lock(mutex); view.ok()) views.push_back(std::move(*view));
          done(0);
        });
        break;
      default:
        slot.into.resize(kSize);
        c->ReadAsync({{key, {{0, kSize}}, {slot.into}}}, {.timeout = time}, [&, n, done](Status status) {
          if (status.ok() && (++exact, slot.into != objects[n])) Fail("wrong bytes");
          std::ranges::fill(slot.into, std::byte(0xEE));
          done(0);
        });
    }
  }
  std::vector<std::future<void>> stoppers;
  for (auto& stop : stops)
    if (!control) stoppers.push_back(std::async(std::launch::async, [&, pause = random() % 3000 * 1us] {
      std::this_thread::sleep_for(pause), stop.request_stop();
    }));
  std::this_thread::sleep_for(random() % 3000 * 1us);
  made->reset();
  for (Slot& slot : slots) if (slot.ran != 1) Fail("a done had not run exactly once at the close");
  if (nested != 0) Fail("a done's own call had not ended at the close");
  for (auto& each : stoppers) if (each.wait_for(10s) != std::future_status::ready) Fail("a stop hangs");
  const auto touched = [](auto& bytes) { return std::ranges::count(bytes, std::byte(0xEE)) != ssize(bytes); };
  for (Slot& slot : slots) if (slot.ran != 1 || touched(slot.into)) Fail("a call went on after its end");
  if (touched(worker.into)) Fail("a cancelled thread's buffer was touched");
  ++rounds, calls += slots.size();
}
int main(int argc, char** argv) {
  control = argc > 2;
  for (int n = 0; n < 40; ++n) objects.push_back(Bytes(n));
  const auto end = std::chrono::steady_clock::now() + 45s;
  std::vector<std::jthread> threads;
  for (int t = 0; t < 3; ++t) threads.emplace_back([&] {
    for (std::mt19937 random(std::random_device{}()); std::chrono::steady_clock::now() < end;) Round(argv[1], random);
  });
  threads.clear();
  printf("%ld closes, %ld cancelled threads, %ld calls, %ld exact reads\n", +rounds, +cancels, +calls, +exact);
}
"""

with lab.pool(**({"secure": True, "tls": True} if "--tls" in sys.argv else {})) as local:
    program = lab.build(local.scratch, SOURCE, "cc")
    process = subprocess.Popen([program, local.address] + ["control"] * lab.CONTROL, text=True,
                               env=lab.environment(local), stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    end, faults = time.monotonic() + 75, 0
    while time.sleep(5) or (process.poll() is None and time.monotonic() < end):
        name = random.choice(local.names("node") + local.names("meta"))
        if not lab.CONTROL:
            begin, undo = random.choice([(local.pause, local.resume), (local.kill, local.restart)])
            begin(name), time.sleep(1), undo(name)
            faults += 1
    process.kill()
    output = process.communicate()[0].strip()
lab.verdict(process.returncode != 0, f"exit {process.returncode}, {faults} faults: {output}")
