#include "storage/disk/rereads.h"

#include <utility>

namespace rangewell::storage {

void Rereads::Add(std::vector<Drive::Transfer> transfers, Drive::Done done) {
  waiting_.push_back(std::make_shared<Read>(Read{std::move(transfers), std::move(done)}));
}

void Rereads::BeginRound() {
  if (waiting_.empty() || std::exchange(in_round_, true)) return;
  const auto failed = std::make_shared<Reads>();
  const auto left = std::make_shared<size_t>(waiting_.size());
  for (const auto& read : std::exchange(waiting_, {})) {
    Retry(read, [this, read, failed, left] {
      read->transfers.empty() ? read->done(0) : failed->push_back(read);
      if (--*left == 0) EndRound(std::move(*failed));
    });
  }
}

void Rereads::Retry(const std::shared_ptr<Read>& read, const std::function<void()>& then) {
  const auto left = std::make_shared<size_t>(read->transfers.size());
  for (const Drive::Transfer& transfer : std::exchange(read->transfers, {})) {
    drive_.Submit({transfer}, [read, transfer, left, then](int error) {
      if (error != 0) read->error = error, read->transfers.push_back(transfer);
      if (--*left == 0) then();
    });
  }
}

void Rereads::EndRound(Reads failed) {
  Probe(0, [this, failed = std::move(failed)](bool answers) {
    in_round_ = false;
    if (answers) answered_();
    for (const auto& read : failed) {
      read->failures = answers ? read->failures + 1 : 0;
      read->failures < kRoundsToGiveUp ? waiting_.push_back(read) : read->done(read->error);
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
