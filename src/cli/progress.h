// One line on standard error that follows a long transfer.
#pragma once

#include <fmt/core.h>
#include <unistd.h>

#include <atomic>
#include <future>
#include <memory>
#include <string>

#include "base/time.h"
#include "cli/remark.h"
#include "cli/settings/units.h"
#include "rangewell/client.h"

namespace rangewell::cli {

// The library's threads only count. Drawing could block on the terminal, so the waiting thread does it.
template <typename Outcome>
class Progress {
 public:
  // Unless `always`, it shows only on a terminal, and only once the transfer has taken a while.
  Progress(uint64_t total, bool always) : total_(total), always_(always) {}

  void Update(uint64_t bytes) { bytes_ = bytes; }

  Client::Done<Outcome> done() {
    return [outcome = outcome_](Outcome value) { outcome->set_value(std::move(value)); };
  }

  Outcome Wait() {
    std::future<Outcome> outcome = outcome_->get_future();
    bool shown = always_;
    while (outcome.wait_for(200ms) != std::future_status::ready) {
      shown = always_ || isatty(STDERR_FILENO) != 0;
      if (shown) Draw("");
    }
    if (shown) Draw("\n");
    return outcome.get();
  }

 private:
  void Draw(std::string_view end) const {
    const uint64_t bytes = bytes_;
    const auto rate = static_cast<uint64_t>(bytes / Seconds(std::chrono::steady_clock::now() - start_));
    Remark("\r{:3}%  {} of {}  {}/s    {}", total_ == 0 ? 100 : bytes * 100 / total_, FormatSize(bytes),
           FormatSize(total_), FormatSize(rate), end);
  }

  const uint64_t total_;
  const bool always_;
  const std::chrono::steady_clock::time_point start_ = std::chrono::steady_clock::now();
  std::atomic<uint64_t> bytes_ = 0;
  std::shared_ptr<std::promise<Outcome>> outcome_ = std::make_shared<std::promise<Outcome>>();
};

}  // namespace rangewell::cli
