// Tells a bad block from a drive that fails for a while. Each transfer of a read that has failed is tried
// until it succeeds, each time beside a read of the drive's labels. The read is given up only if one transfer
// goes on failing while those can be read.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "storage/disk/format.h"

namespace rangewell::storage {

// Only the drive's callbacks use it.
class Rereads {
 public:
  static constexpr int kRoundsToGiveUp = 40;

  // `answered` is called whenever a round finds that the drive can be read.
  Rereads(Drive& drive, std::function<void()> answered) : drive_(drive), answered_(std::move(answered)) {}

  // `done` is given an error only for blocks that are bad.
  void Add(std::vector<Drive::Transfer> transfers, Drive::Done done);
  void BeginRound();  // Unless the last is still under way.

 private:
  struct Read {
    std::vector<Drive::Transfer> transfers;  // Those that have yet to succeed.
    Drive::Done done;
    int failures = 0;
    int error = 0;
  };
  using Reads = std::vector<std::shared_ptr<Read>>;

  void Probe(int slot, std::function<void(bool)> then);
  void Retry(const std::shared_ptr<Read>& read, const std::function<void()>& then);
  void EndRound(Reads failed);

  Drive& drive_;
  const std::function<void()> answered_;
  Reads waiting_;
  bool in_round_ = false;
};

}  // namespace rangewell::storage
