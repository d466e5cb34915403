#include "storage/index/replica.h"

#include <algorithm>
#include <array>
#include <bit>

#include "base/check.h"

namespace rangewell::storage {
namespace {

// An object is being read while each read follows the last within this time.
constexpr Duration kLongestPause = 1s;
// A long read that is silent for longer has probably lost its process.
constexpr Duration kLongestPauseInARead = 5s;
// Reads at other copies are reported in batches. A steady two a second never let this count fall below 3.
constexpr Duration kReadsFadeOver = 2s;
constexpr double kBeingReadFrom = 3;

// One word names up to four long reads that are under way, by part of their random ids. 0 is a free place.
using Tags = std::array<uint16_t, 4>;
uint16_t TagOf(uint64_t id) { return std::max<uint16_t>(static_cast<uint16_t>(id), 1); }

}  // namespace

void ReadHistory::Add(uint32_t reads, Time now, uint64_t long_read, Time deadline) {
  if (long_read != 0) {
    Tags tags = now < long_read_until_ ? std::bit_cast<Tags>(long_read_) : Tags();
    auto* place = std::ranges::find(tags, TagOf(long_read));
    if (place == tags.end()) place = std::ranges::min_element(tags);
    // A read that it displaces keeps its time, since its end would go unnoticed.
    if (*place != 0 && *place != TagOf(long_read))
      in_demand_until_ = std::max(in_demand_until_, long_read_until_);
    *place = TagOf(long_read);
    long_read_ = std::bit_cast<uint64_t>(tags);
    long_read_until_ = std::max(long_read_until_, std::min(deadline, now + kLongestPauseInARead));
  }
  if (reads == 0) return;
  reads_.Add(now, kReadsFadeOver, reads);
  if (now < std::exchange(last_read_, now) + kLongestPause)
    in_demand_until_ = std::max(in_demand_until_, now + kLongestPause);
}

void ReadHistory::EndLongRead(uint64_t id) {
  auto tags = std::bit_cast<Tags>(long_read_);
  std::ranges::replace(tags, TagOf(id), uint16_t{0});
  long_read_ = std::bit_cast<uint64_t>(tags);
  if (long_read_ == 0) long_read_until_ = kLongAgo;
}

void ReadHistory::Expect(Time until) { in_demand_until_ = std::max(in_demand_until_, until); }

double ReadHistory::recent(Time now) const { return reads_.At(now, kReadsFadeOver); }

bool ReadHistory::BeingRead(Time now, Time heard_until) const {
  if (now < std::max(in_demand_until_, long_read_until_)) return true;
  // If its readers went only elsewhere, the silence may be that of a node which is cut off from the owner.
  if (heard_until >= last_read_ + kLongestPause && last_read_ < last_read_here_ + kReadsFadeOver)
    return false;
  // A high count takes many seconds to fade, and says nothing once the reads have stopped.
  return now < last_read_ + kReadsFadeOver && recent(now) >= kBeingReadFrom;
}

Replica::Ptr Replica::Make(std::string_view key, const Version& version) {
  RW_CHECK(key.size() <= UINT16_MAX);
  auto* memory = static_cast<char*>(operator new(sizeof(Replica) + key.size()));
  std::ranges::copy(key, memory + sizeof(Replica));
  return Ptr(new (memory) Replica(version, key.size()));
}

void Replica::Deleter::operator()(Replica* replica) const {
  replica->~Replica();
  operator delete(replica);
}

void Replica::set_digest(std::string_view digest) {
  RW_CHECK(digest.size() == digest_.size());
  std::ranges::copy(digest, digest_.begin());
}

void Replica::set_origin(const Origin& origin) {
  stamp_ = origin.stamp;
  replicas_ = origin.replicas;
  may_shed_ = origin.may_shed;
  expires_ms_ = origin.expires_ms;
}

Replica::Ptr Replica::From(const Holding& holding) {
  Ptr record = Make(holding.key, holding.version);
  record->size = holding.size;
  record->set_digest(holding.digest);
  record->replica_set = holding.replica_set;
  record->set_origin(holding.origin);
  record->last_used = holding.last_used;
  record->charge = holding.charge;
  return record;
}

Holding Replica::ToHolding() const {
  return {.key = std::string(key()),
          .key_hash = key_hash(),
          .version = version,
          .stage = stage,
          .digest = std::string(stage != Stage::kFilling ? digest() : ""),
          .replica_set = replica_set,
          .size = size,
          .origin = origin(),
          .last_used = last_used,
          .charge = charge};
}

void Replica::NoteReads(uint32_t count, Time now, uint64_t long_read, Time deadline) {
  if (!reads_) reads_ = std::make_unique<ReadHistory>();
  reads_->Add(count, now, long_read, deadline);
  last_used = now;
}

void Replica::ExpectReads(Time until) {
  if (!reads_) reads_ = std::make_unique<ReadHistory>();
  reads_->Expect(until);
}

void Replica::EndLongRead(uint64_t id) {
  if (reads_) reads_->EndLongRead(id);
}

void Replica::NoteFollowers(uint32_t count) {
  followers = static_cast<uint16_t>(std::clamp<uint32_t>(count, followers, UINT16_MAX));
}

}  // namespace rangewell::storage
