#include "storage/disk/rereads.h"

#include <utility>

namespace rangewell::storage {

void Rereads::Add(std::vector<Drive::Transfer> transfers, Drive::Done done) {
  waiting_.push_back({std::move(transfers), std::move(done)});
}

void Rereads::BeginRound() {
  if (waiting_.empty() || std::exchange(in_round_, true)) return;
  const auto failed = std::make_shared<std::vector<std::pair<Read, int>>>();
  const auto left = std::make_shared<size_t>(waiting_.size());
  for (const Read& read : std::exchange(waiting_, {})) {
    drive_.Submit(read.transfers, [this, read, failed, left](int error) {
      error == 0 ? read.done(0) : void(failed->emplace_back(read, error));
      if (--*left == 0) EndRound(std::move(*failed));
    });
  }
}

void Rereads::EndRound(std::vector<std::pair<Read, int>> failed) {
  Probe(0, [this, failed = std::move(failed)](bool answers) mutable {
    in_round_ = false;
    if (answers) answered_();
    for (auto& [read, error] : failed) {
      read.failures = answers ? read.failures + 1 : 0;
      read.failures < kRoundsToGiveUp ? waiting_.push_back(std::move(read)) : read.done(error);
    }
  });
}

// One of the two may itself be the bad block.
void Rereads::Probe(int slot, std::function<void(bool)> then) {
  const auto block = std::make_shared<BlockBuffer>(1);
  const uint64_t end = Geometry::For(drive_.size(), /*log_id=*/0).EndOfLabel(slot);
  drive_.Submit({{Drive::Transfer::kRead, end - kBlockBytes, block->bytes()}},
                [this, slot, block, then = std::move(then)](int error) {
                  error != 0 && slot == 0 ? Probe(1, then) : then(error == 0);
                });
}

}  // namespace rangewell::storage
