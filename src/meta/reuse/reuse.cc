#include "meta/reuse/reuse.h"

#include <cmath>

#include "base/ids.h"
#include "base/time.h"

namespace rangewell::meta {
namespace {

constexpr Duration kRefreshEvery = 250ms;
constexpr Duration kHalfLife = 1h;
constexpr size_t kMaxNamespaces = 1024;

}  // namespace

// A new pool misses everything at first. So a byte weighs as much as those seen before it, and the latter
// half of the traffic has three quarters of the weight.
void Reuse::Tally::Add(const Counts& added) {
  const double before = std::exchange(seen, seen + added[kRead] + added[kPut]);
  const double kept = before / seen;
  for (size_t i = 0; i < kCounts; ++i) counts[i] = counts[i] * kept + added[i];
}

void Reuse::Tally::Fade(double share) {
  seen *= share;
  for (double& count : counts) count *= share;
}

void Reuse::Tally::CopyTo(wire::ReuseFigures& figures) const {
  figures.set_read(counts[kRead]);
  figures.set_put(counts[kPut]);
  figures.set_lost_at_half(counts[kLostAtHalf]);
  figures.set_spared_at_twice(counts[kSparedAtTwice]);
  figures.set_spared_at_four_times(counts[kSparedAtFourTimes]);
  figures.set_spared_at_all(counts[kSparedAtAll]);
}

void Reuse::Refresh() {
  const Time now = loop_.Now();
  if (now < refreshed_ + kRefreshEvery) return;
  const double share = std::exp2(-1.0 * (now - std::exchange(refreshed_, now)) / kHalfLife);
  all_.Fade(share);
  for (auto& [name, tally] : name_spaces_) tally.Fade(share);
  absl::erase_if(name_spaces_, [](const auto& named) { return named.second.seen < 0.5; });
  room_ = std::max(1.0, ask_room_());
  stack_.Fit(room_);
}

std::optional<double> Reuse::Use(std::string_view key, uint64_t expires_ms) {
  Refresh();
  const std::optional<double> keys = stack_.Use(StableHash(key), expires_ms, loop_.UnixTime() / 1ms);
  return keys ? std::optional(*keys / room_) : std::nullopt;
}

void Reuse::Add(std::string_view key, const Counts& counts) {
  if (counts[kRead] + counts[kPut] == 0) return;
  all_.Add(counts);
  auto named = name_spaces_.find(NamespaceOf(key));
  if (named == name_spaces_.end()) {
    if (name_spaces_.size() == kMaxNamespaces) {
      name_spaces_.erase(
          std::ranges::min_element(name_spaces_, {}, [](const auto& each) { return each.second.seen; }));
    }
    named = name_spaces_.emplace(NamespaceOf(key), Tally()).first;
  }
  named->second.Add(counts);
}

void Reuse::NoteRead(std::string_view key, uint64_t bytes, uint64_t expires_ms) {
  Counts counts = {};
  counts[kRead] = static_cast<double>(bytes);
  if (Use(key, expires_ms).value_or(0) > 0.5) counts[kLostAtHalf] = counts[kRead] * stack_.keys_per_sample();
  Add(key, counts);
}

void Reuse::NotePut(std::string_view key, uint64_t bytes, uint64_t expires_ms) {
  Counts counts = {};
  counts[kPut] = static_cast<double>(bytes);
  if (const std::optional<double> needed = Use(key, expires_ms)) {
    counts[kSparedAtAll] = counts[kPut] * stack_.keys_per_sample();
    if (*needed <= 4) counts[kSparedAtFourTimes] = counts[kSparedAtAll];
    if (*needed <= 2) counts[kSparedAtTwice] = counts[kSparedAtAll];
  }
  Add(key, counts);
}

void Reuse::NoteTouch(std::string_view key) { stack_.Touch(StableHash(key)); }

void Reuse::NoteRemove(std::string_view key) { stack_.Forget(StableHash(key)); }

void Reuse::Describe(const access::Grant& grant, wire::Description& description) {
  Refresh();
  all_.CopyTo(*description.add_reuse());
  for (const auto& [name, tally] : name_spaces_) {
    if (!grant.Allows(access::Right::kWatch, name)) continue;
    wire::ReuseFigures& figures = *description.add_reuse();
    figures.set_name_space(name);
    tally.CopyTo(figures);
  }
}

}  // namespace rangewell::meta
