// Tells a bad block from a drive that fails for a while. A read that has failed is tried again and again,
// each time beside a read of the drive's labels. It is given up only if it goes on failing while those can be
// read.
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
    std::vector<Drive::Transfer> transfers;
    Drive::Done done;
    int failures = 0;
  };

  void Probe(int slot, std::function<void(bool)> then);
  void EndRound(std::vector<std::pair<Read, int>> failed);

  Drive& drive_;
  const std::function<void()> answered_;
  std::vector<Read> waiting_;
  bool in_round_ = false;
};

}  // namespace rangewell::storage
