#include "storage/eviction/eviction_order.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace rangewell::storage {
namespace {

// These are shares of the node's memory, and are compared with how much has been written to it.
constexpr double kMinYouth = 0.1;
constexpr double kPeriod = 0.25;
// Nodes evict at slightly different ages, so a parent needs a lead to outlive children on other nodes. The
// lead grows by this much whenever the number of its followers doubles.
constexpr double kLeadPerDoubling = 0.1;
constexpr uint32_t kMaxFollowers = 255;
// After a time of reads alone, millions may grow old with one write. The rest are still first among the
// young.
constexpr int kMaxAgedAtOnce = 1024;
constexpr size_t kSamplesPerTurnover = 1024;
constexpr size_t kMaxSamples = 16 * kSamplesPerTurnover;

// An object is being read while each request follows the last within this time.
constexpr Duration kLongestPause = 1s;
// Reads at other copies are reported in batches. A steady two a second never let this count fall below 3.
constexpr Duration kReadsFadeOver = 2s;
constexpr double kBeingReadFrom = 3;

uint64_t ShareOf(uint64_t whole, double share) {
  return static_cast<uint64_t>(static_cast<double>(whole) * share);
}

}  // namespace

bool EvictionOrder::Entry::BeingRead(Time now) const {
  return now < in_demand_until_ || reads_.At(now, kReadsFadeOver) >= kBeingReadFrom;
}

void EvictionOrder::Add(Entry& entry, Group& group, const Version& version, size_t pages, Time now,
                        std::optional<Age> of_copy) {
  written_ += std::max<size_t>(pages, 1);
  if (written_by_.empty() || written_ - written_by_.back().second > capacity_ / kSamplesPerTurnover) {
    written_by_.emplace_back(now, written_);
    if (written_by_.size() > kMaxSamples) written_by_.pop_front();
  }
  if (written_ - period_began_ > ShareOf(capacity_, kPeriod)) {
    period_began_ = written_;
    oldest_read_before_ = std::exchange(oldest_read_, 0);
  }
  entry.version_ = version;
  entry.group_ = &group;
  entry.pages_ = pages;
  entry.last_used_ = of_copy ? now - of_copy->unused_for : now;
  entry.followers_ = of_copy ? of_copy->followers : 0;
  const uint64_t used_at = entry.used_at_ = of_copy ? WrittenBy(entry.last_used_) : written_;
  entry.among_all_ = all_.emplace(
      Entry::Place{IsYoung(used_at) ? used_at : 0, used_at + Lead(entry), entry.last_used_}, &entry);
  group.first_ = std::min(group.first_, entry.among_all_->first);
  EndYouths();
}

uint64_t EvictionOrder::WrittenBy(Time time) const {
  const auto later = std::ranges::upper_bound(written_by_, std::pair(time, UINT64_MAX));
  return later == written_by_.begin() ? 0 : std::prev(later)->second;
}

uint64_t EvictionOrder::Lead(const Entry& entry) const {
  if (entry.followers_ == 0) return 0;
  return ShareOf(capacity_, kLeadPerDoubling * std::log2(1 + std::min(entry.followers_, kMaxFollowers)));
}

bool EvictionOrder::IsYoung(uint64_t used_at) const {
  return written_ - used_at <= ShareOf(capacity_, kMinYouth);
}

void EvictionOrder::EndYouths() {
  for (int i = 0; i < kMaxAgedAtOnce; ++i) {
    const auto eldest = all_.lower_bound({.young_since = 1});
    if (eldest == all_.end() || IsYoung(eldest->first.young_since)) return;
    Move(*eldest->second, {.rank = eldest->first.rank, .when = eldest->first.when});
  }
}

void EvictionOrder::Remove(Entry& entry) {
  SetSpare(entry, false);
  all_.erase(entry.among_all_);
}

void EvictionOrder::Read(Entry& entry, uint32_t reads, Time now) {
  oldest_read_ = std::max(oldest_read_, written_ - entry.used_at_);
  entry.reads_.Add(now, kReadsFadeOver, reads);
  if (now < std::exchange(entry.last_read_, now) + kLongestPause)
    entry.in_demand_until_ = now + kLongestPause;
  entry.last_used_ = now;
  Requeue(entry, now);
  RequeueSpare(entry, now);
}

void EvictionOrder::Touch(Entry& entry, uint32_t followers, Time now) {
  entry.followers_ = std::max(entry.followers_, followers);
  entry.last_used_ = now;
  Move(entry,
       {.young_since = entry.among_all_->first.young_since, .rank = written_ + Lead(entry), .when = now});
}

void EvictionOrder::SetSpare(Entry& entry, bool spare) {
  if (spare == entry.spare()) return;
  if (entry.used_at_ < counted_before_) counted_pages_ += spare ? entry.pages_ : -entry.pages_;
  if (spare) {
    entry.among_spares_ = spares_.emplace(std::pair(entry.used_at_, entry.last_used_), &entry);
    entry.group_->first_spare_ = std::min(entry.group_->first_spare_, (*entry.among_spares_)->first);
  } else {
    spares_.erase(*std::exchange(entry.among_spares_, std::nullopt));
  }
}

void EvictionOrder::Move(Entry& entry, Entry::Place place) {
  auto node = all_.extract(entry.among_all_);
  node.key() = place;
  entry.group_->first_ = std::min(entry.group_->first_, place);
  entry.among_all_ = all_.insert(std::move(node));
}

void EvictionOrder::Requeue(Entry& entry, Time now) {
  Move(entry, {.young_since = written_, .rank = written_ + Lead(entry), .when = now});
}

void EvictionOrder::RequeueSpare(Entry& entry, Time now) {
  if (entry.spare() && entry.used_at_ < counted_before_) counted_pages_ -= entry.pages_;
  entry.used_at_ = written_;
  if (!entry.spare()) return;
  auto place = spares_.extract(*entry.among_spares_);
  place.key() = {written_, now};
  entry.among_spares_ = spares_.insert(spares_.end(), std::move(place));
}

uint64_t EvictionOrder::PagesAhead(const Entry& entry) const {
  const uint64_t rank = entry.among_all_->first.rank;
  return rank - std::min(rank, all_.begin()->first.rank);
}

std::vector<Version> EvictionOrder::LeastReadFirst(Time now) const {
  std::multimap<double, Version> by_reads;
  for (const auto& [place, entry] : all_) {
    if (entry->last_read_ != kLongAgo)
      by_reads.emplace(entry->reads_.At(now, kReadsFadeOver), entry->version_);
  }
  std::vector<Version> versions;
  for (const auto& [reads, version] : by_reads) versions.push_back(version);
  return versions;
}

// It looks only at the spares that have become old, or young again, since the last call.
size_t EvictionOrder::PagesOfOldSpares() {
  if (spares_.empty()) return 0;
  const uint64_t old_before = written_ - std::min(written_, YouthOfSpares());
  const auto end = spares_.lower_bound({std::max(old_before, counted_before_), kLongAgo});
  for (auto spare = spares_.lower_bound({std::min(old_before, counted_before_), kLongAgo}); spare != end;
       ++spare)
    counted_pages_ += spare->second->used_at_ < old_before ? spare->second->pages_ : -spare->second->pages_;
  counted_before_ = old_before;
  return counted_pages_;
}

// Shedding a spare makes room for an older object, and risks the reads of a younger one. If the oldest third
// of what the node holds is never read, that is a bad trade, so spares stay for as long as reads still come.
uint64_t EvictionOrder::YouthOfSpares() const {
  const uint64_t least = ShareOf(capacity_, kMinYouth);
  const uint64_t oldest_read = std::max(oldest_read_, oldest_read_before_);
  const uint64_t oldest_held = written_ - std::min(written_, all_.begin()->first.rank);
  return oldest_read > oldest_held * 2 / 3 ? least : std::max(least, oldest_read + oldest_read / 10);
}

// Here and below, a replica that is passed over goes to the back, so that it is not looked at for every page.
std::optional<Version> EvictionOrder::ChooseSpare(const IsPinned& pinned, Time now, Group* among) {
  auto next = among != nullptr ? spares_.lower_bound(among->first_spare_) : spares_.begin();
  while (next != spares_.end() && written_ - next->second->used_at_ > YouthOfSpares()) {
    if (among != nullptr) among->first_spare_ = next->first;
    Entry& entry = *next++->second;
    if (among != nullptr && entry.group_ != among) continue;
    if (!entry.BeingRead(now) && !pinned(entry.version_)) return entry.version_;
    RequeueSpare(entry, now);
  }
  return std::nullopt;
}

std::optional<Version> EvictionOrder::ChooseLeastRecent(const IsPinned& pinned, Time now, Group* among) {
  Entry* coldest =
      nullptr;  // Readers must not be able to keep writers out, so it goes if all are being read.
  double fewest_reads = INFINITY;
  std::vector<Entry*> passed_over;
  for (auto next = among != nullptr ? all_.lower_bound(among->first_) : all_.begin(); next != all_.end();
       ++next) {
    const auto& [place, entry] = *next;
    if (among != nullptr && entry->group_ != among) continue;
    if (among != nullptr) among->first_ = place;
    const double reads = pinned(entry->version_) ? INFINITY : entry->reads_.At(now, kReadsFadeOver);
    const bool idle = reads < INFINITY && !entry->BeingRead(now);
    if (idle || reads < fewest_reads) coldest = entry, fewest_reads = reads;
    if (idle) break;
    passed_over.push_back(entry);
  }
  for (Entry* entry : passed_over) Requeue(*entry, now);
  return coldest != nullptr ? std::optional(coldest->version_) : std::nullopt;
}

}  // namespace rangewell::storage
