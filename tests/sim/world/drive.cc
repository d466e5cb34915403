#include "world/drive.h"

#include <algorithm>
#include <cerrno>
#include <cstring>

namespace rangewell::sim {

using storage::kBlockBytes;

void Medium::Read(uint64_t offset, Buffer bytes) const {
  std::ranges::fill(bytes, std::byte{});
  for (auto block = blocks_.lower_bound(offset); block != blocks_.lower_bound(offset + bytes.size());
       ++block) {
    if (block->second) std::ranges::copy(*block->second, &bytes[block->first - offset]);
  }
}

void Medium::Write(uint64_t offset, ConstBuffer bytes) {
  for (size_t at = 0; at < bytes.size(); at += kBlockBytes) {
    const auto block = std::make_shared<Block>();
    std::copy_n(&bytes[at], kBlockBytes, block->data());
    unflushed_[offset + at].push_back(std::exchange(blocks_[offset + at], block));
  }
}

void Medium::LosePower(Dice& dice) {
  for (const auto& [offset, earlier] : std::exchange(unflushed_, {})) {
    if (dice.Percent(50)) blocks_[offset] = earlier[dice.Below(earlier.size())];
  }
}

void Medium::RotAFrame(Dice& dice) {
  std::vector<BlockPtr*> frames;
  for (auto& [offset, block] : blocks_) {
    if (block && std::memcmp(&(*block)[kBlockBytes - 4], "RWdk", 4) == 0) frames.push_back(&block);
  }
  if (frames.empty()) return;
  BlockPtr& frame = *frames[dice.Below(frames.size())];
  Block rotten = *frame;
  rotten[kBlockBytes - 1 - dice.Below(32)] ^= std::byte{1} << dice.Below(8);
  frame = std::make_shared<Block>(rotten);
}

void Drive::Stop() {
  stopped_ = true;
  for (const auto& [number, batch] : std::exchange(batches_, {})) {
    for (const auto& [direction, offset, bytes] : batch.first) {
      for (size_t at = 0; direction == Transfer::kWrite && at < bytes.size(); at += kBlockBytes) {
        if (!medium_.stalled && dice_.Percent(50)) medium_.Write(offset + at, bytes.subspan(at, kBlockBytes));
      }
    }
  }
}

void Drive::Submit(std::vector<Transfer> transfers, Done done) {
  if (stopped_) return;
  const Duration delay = transfers.empty()  ? dice_.Magnitude(1us, 100us)
                         : dice_.Percent(1) ? dice_.Magnitude(usual_delay_, 50ms)
                                            : dice_.Magnitude(usual_delay_ / 4, usual_delay_);
  const bool reads = !transfers.empty() && transfers.front().direction == Transfer::kRead;
  batches_.emplace(++last_batch_, std::pair(std::move(transfers), std::move(done)));
  RunAfter(reads ? delay + medium_.slowness : delay, last_batch_);
}

void Drive::RunAfter(Duration delay, uint64_t number) {
  process_.After(delay, [weak = weak_from_this(), number] {
    const auto self = weak.lock();
    if (!self || !self->batches_.contains(number)) return;
    self->medium_.stalled && !self->batches_.at(number).first.empty() ? self->RunAfter(100ms, number)
                                                                      : self->Run(number);
  });
}

void Drive::RunAll() {
  while (!batches_.empty() && !medium_.stalled)
    Run(std::next(batches_.begin(), static_cast<ptrdiff_t>(dice_.Below(batches_.size())))->first);
}

void Drive::Run(uint64_t number) {
  const auto [transfers, done] = std::move(batches_.extract(number).mapped());
  for (const auto& [direction, offset, bytes] : transfers) {
    if (direction == Transfer::kRead && medium_.reads_fail) return done(EIO);
    if (direction == Transfer::kRead) medium_.Read(offset, bytes);
    if (direction == Transfer::kFlush) medium_.Flush();
    if (direction != Transfer::kWrite) continue;
    if (medium_.one_write_fails_in != 0 && dice_.Below(medium_.one_write_fails_in) == 0) {
      medium_.unwritten_ends.insert(offset + bytes.size());
      return done(EIO);
    }
    medium_.unwritten_ends.erase(offset + bytes.size());
    medium_.Write(offset, bytes);
  }
  done(0);
}

}  // namespace rangewell::sim
