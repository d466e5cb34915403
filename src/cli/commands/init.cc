#include "cli/commands/init.h"

#include <fmt/core.h>

#include <future>
#include <thread>

#include "io/loop_threads.h"
#include "ledger/open.h"
#include "meta/ownership/founding.h"

namespace rangewell::cli {

Status FoundPool(const InitOptions& options, const std::function<Status()>& keep_trying) {
  const auto keys = access::KeyWatcher::Start({.tls = options.tls});
  if (!keys.ok()) return keys.status();
  io::LoopThreads threads(1, "init");
  io::Loop& loop = *threads.loops().front();
  auto ledger = ledger::Open(loop, options.ledger, keys->credentials());
  if (!ledger.ok()) return ledger.status();
  threads.Start();

  using enum meta::Ground;
  const meta::Ground ground = options.replace ? kReplace : options.just_created ? kJustCreated : kEmpty;
  const Time deadline = loop.Now() + FromSeconds(options.timeout);
  Status status;
  for (bool in_doubt = false;; in_doubt |= status.code() == Code::kTimeout) {
    auto done = std::make_shared<std::promise<Status>>();
    loop.Post([&, done] {
      meta::FoundPool(loop, **ledger, options.shards,
                      std::chrono::system_clock::now().time_since_epoch() / 1us, ground,
                      [done](Status outcome) { done->set_value(std::move(outcome)); });
    });
    status = done->get_future().get();
    // A write that got no answer may have landed, and then the next attempt finds a pool.
    if (status.code() == Code::kInvalid && in_doubt) status = {};
    if (status.ok() || status.code() == Code::kInvalid || loop.Now() >= deadline) break;
    if (status = keep_trying(); !status.ok()) break;
    std::this_thread::sleep_for(20ms);
  }
  threads.Stop();
  return status;
}

Status Init(const InitOptions& options) {
  if (options.replace && options.just_created) return {Code::kInvalid, "--just-created excludes --replace"};
  const Status status = FoundPool(options, [] { return Status(); });
  if (status.ok()) fmt::print("{} holds a pool; start meta servers on it\n", options.ledger);
  return status;
}

}  // namespace rangewell::cli
