#include "meta/reuse/key_stack.h"

#include <algorithm>

namespace rangewell::meta {

void KeyStack::Fit(double objects) {
  while (shift_ > 0 && objects / keys_per_sample() < kMostHeld / 4.0) --shift_;
  if (objects / keys_per_sample() <= kMostHeld) return;
  while (objects / keys_per_sample() > kMostHeld) ++shift_;
  size_t kept = 0;
  for (size_t i = 0; i < size(); ++i) {
    if (!Samples(hashes_[i])) continue;
    hashes_[kept] = hashes_[i];
    records_[kept++] = records_[i];
  }
  hashes_.resize(kept);
  records_.resize(kept);
}

std::optional<KeyStack::Record> KeyStack::Take(uint64_t hash) {
  if (!Samples(hash)) return std::nullopt;
  const auto found = std::ranges::find(hashes_.rbegin(), hashes_.rend(), hash);
  if (found == hashes_.rend()) return std::nullopt;
  const ptrdiff_t depth = found - hashes_.rbegin() + 1;
  Record record = records_.end()[-depth];
  record.needs = std::max(record.needs, static_cast<double>(depth) * keys_per_sample());
  hashes_.erase(hashes_.end() - depth);
  records_.erase(records_.end() - depth);
  return record;
}

void KeyStack::Push(uint64_t hash, Record record) {
  if (size() == kMostKeys) {
    constexpr ptrdiff_t kDroppedAtOnce = 256;
    hashes_.erase(hashes_.begin(), hashes_.begin() + kDroppedAtOnce);
    records_.erase(records_.begin(), records_.begin() + kDroppedAtOnce);
  }
  hashes_.push_back(hash);
  records_.push_back(record);
}

std::optional<double> KeyStack::Use(uint64_t hash, uint64_t expires_ms, uint64_t now_ms) {
  const std::optional<Record> last = Take(hash);
  if (Samples(hash)) Push(hash, {.expires_ms = expires_ms});
  if (!last || (last->expires_ms != 0 && last->expires_ms <= now_ms)) return std::nullopt;
  return last->needs;
}

void KeyStack::Touch(uint64_t hash) {
  if (const std::optional<Record> record = Take(hash)) Push(hash, *record);
}

}  // namespace rangewell::meta
