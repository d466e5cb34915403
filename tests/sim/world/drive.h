// A drive of a simulated process. Its transfers land in any order, some are very slow, and a few writes fail.
#pragma once

#include <algorithm>
#include <cerrno>
#include <map>

#include "storage/disk/drive.h"
#include "world/dice.h"
#include "world/process.h"

namespace rangewell::sim {

class Drive final : public storage::Drive, public std::enable_shared_from_this<Drive> {
 public:
  Drive(Process& process, Dice& dice, uint64_t size)
      : process_(process), dice_(dice), size_(size), usual_delay_(dice.Magnitude(20us, 5ms)) {}

  std::string name() const override { return "a simulated drive"; }
  uint64_t size() const override { return size_; }
  void Stop() override { stopped_ = true, batches_.clear(); }

  void Submit(std::vector<Transfer> transfers, Done done) override {
    if (stopped_) return;
    const Duration delay = transfers.empty()  ? dice_.Magnitude(1us, 100us)
                           : dice_.Percent(1) ? dice_.Magnitude(usual_delay_, 50ms)
                                              : dice_.Magnitude(usual_delay_ / 4, usual_delay_);
    batches_.emplace(++last_batch_, std::pair(std::move(transfers), std::move(done)));
    process_.After(delay, [weak = weak_from_this(), number = last_batch_] {
      if (const auto self = weak.lock(); self && !self->stopped_) self->Run(number);
    });
  }

 private:
  void Run(uint64_t number) {
    const auto [transfers, done] = std::move(batches_.extract(number).mapped());
    for (const auto& [direction, offset, bytes] : transfers) {
      if (direction == Transfer::kWrite && dice_.Below(500) == 0) return done(EIO);
      for (size_t at = 0; at < bytes.size(); at += storage::kBlockBytes) {
        auto& block = blocks_[offset + at];
        direction == Transfer::kWrite ? std::copy_n(&bytes[at], block.size(), block.data())
                                      : std::copy_n(block.data(), block.size(), &bytes[at]);
      }
    }
    done(0);
  }

  Process& process_;
  Dice& dice_;
  const uint64_t size_;
  const Duration usual_delay_;
  std::map<uint64_t, std::array<std::byte, storage::kBlockBytes>> blocks_;  // By offset.
  std::map<uint64_t, std::pair<std::vector<Transfer>, Done>> batches_;
  uint64_t last_batch_ = 0;
  bool stopped_ = false;
};

}  // namespace rangewell::sim
