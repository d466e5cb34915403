#include "meta/salvage.h"

#include <spdlog/spdlog.h>

#include <bit>

#include "meta/record_sum.h"
#include "wire/fields.h"

namespace rangewell::meta {
namespace {

// Of a record's first bytes, which are its pool's id and its version. Another version of the same namespace
// comes this close about once in 8 billion times.
constexpr int kMostWrongBits = 10;

// For all shards together. The log's queue is not made for millions, and puts wait behind what is in it.
constexpr size_t kWritesAtOnce = 1024;

constexpr Duration kCheckInterval = 50ms;
// A node that only other servers hear must not keep a shard closed for good.
constexpr Duration kLongestWaitForNodes = 1min;

bool BeginsMuchLike(const std::string& value, const std::string& head) {
  if (value.size() < head.size()) return false;
  int wrong = 0;
  for (size_t i = 0; i < head.size(); ++i) wrong += std::popcount(static_cast<uint8_t>(value[i] ^ head[i]));
  return wrong <= kMostWrongBits;
}

}  // namespace

void Salvage::Begin(const RecordLoader::Records& records) {
  missing_ = records.sum.value_or(0);
  services_.records.set_sum(catalog_.shard(), missing_);
  for (const auto& [key, record] : records.current)
    missing_ ^= TermOf(key, wire::VersionOf(record.version()));
  inheriting_ = !records.sum && services_.membership.map().inherits();
  incomplete_ = inheriting_ || missing_ != 0;
  leftovers_ = records.leftovers;
  unclaimed_ = records.damaged;
  if (!unclaimed_.empty()) {
    spdlog::error("{} records in the ledger are damaged: they are rebuilt from the nodes", unclaimed_.size());
  } else if (incomplete_ && !inheriting_) {
    spdlog::error("records of shard {} are missing from the ledger: they are rebuilt from the nodes",
                  catalog_.shard());
  }
  for (const ledger::Cell& cell : unclaimed_) catalog_.budget().Add(catalog_.Inherit(cell.key, {}));
  incomplete_ ? AwaitHolders() : SweepSome();
}

Entry* Salvage::BlankAt(const std::string& key) {
  Entry* entry = catalog_.Find(key, Version());
  return entry != nullptr && entry->phase == Entry::kLive ? entry : nullptr;
}

void Salvage::Offer(const wire::Inventory::Item& item, bool in_step) {
  if ((unclaimed_.empty() && !awaiting_nodes_) || item.state() != wire::Inventory::PUBLISHED) return;
  if (BlankAt(item.key()) == nullptr && catalog_.Peek(item.key()) != nullptr) return;
  const uint64_t term = TermOf(item.key(), wire::VersionOf(item.version()));
  const bool known_to_exist = awaiting_nodes_ && (term == missing_ || (in_step && item.live()));
  if (!Claim(item, known_to_exist) && !known_to_exist) return;
  // The sum has been put right without it, or is about to be.
  if (!awaiting_nodes_) return services_.records.Put(catalog_.shard(), item.key(), Adopt(item), term, [] {});
  missing_ ^= term;
  unwritten_.emplace_back(item.key(), Adopt(item));
}

// Whether one of the damaged records is the item's.
bool Salvage::Claim(const wire::Inventory::Item& item, bool known_to_exist) {
  wire::Record head;
  head.set_pool_id(services_.membership.map().pool_id());
  wire::SetVersion(head.mutable_version(), wire::VersionOf(item.version()));
  const auto claimed =
      std::ranges::find_if(unclaimed_, [&, head = head.SerializeAsString()](const auto& cell) {
        // A record with a damaged key is not deleted when its object is removed.
        const bool not_removed = cell.key == item.key() ? BlankAt(item.key()) != nullptr : known_to_exist;
        return not_removed && BeginsMuchLike(cell.value.value_or(""), head);
      });
  if (claimed == unclaimed_.end()) return false;
  if (Entry* misplaced = BlankAt(claimed->key)) {
    catalog_.budget().Remove(*misplaced);
    catalog_.Erase(*misplaced);
    if (awaiting_nodes_) leftovers_.push_back(claimed->key);
  }
  unclaimed_.erase(claimed);
  return true;
}

wire::Record Salvage::Adopt(const wire::Inventory::Item& item) {
  if (Entry* blank = BlankAt(item.key())) {
    catalog_.budget().Remove(*blank);
    catalog_.Erase(*blank);
  }
  wire::Record record;
  wire::SetVersion(record.mutable_version(), wire::VersionOf(item.version()));
  record.set_size(item.size());
  record.set_digest(item.digest());
  *record.mutable_replica_set() = item.replica_set();
  record.set_sequence(catalog_.budget().NextSequence());
  Entry& entry = catalog_.Inherit(item.key(), record);
  catalog_.budget().Add(entry);
  // A holder that has reported before, and was not believed, has been told to drop it. That is no eviction.
  for (Incarnation member : entry.replica_set) {
    const NodeInfo* node = services_.roster.FindIncarnation(member);
    if (node == nullptr) continue;
    catalog_.Set(entry, node->id, Copy::kGone);
    entry.CopyOn(node->id)->failed = true;
  }
  return record;
}

// As for any inherited entry, a holder may be yet to report, and leases may name it.
void Salvage::AwaitHolders() {
  const Entry unknown = Entry::Unknown();
  const Time now = services_.loop.Now();
  const Time leases_end =
      inheriting_ ? catalog_.UnknownCopiesNamedUntil(unknown) : catalog_.InheritedLeasesEnd(unknown);
  const auto reporting = [&](const NodeInfo& node) {
    return !catalog_.ever_attached(node.id) && (node.up() || now < node.down_since + kLease);
  };
  const bool may_turn_up =
      now < leases_end || std::ranges::any_of(services_.roster.nodes(), reporting) ||
      (catalog_.InventoryAwaited(unknown) && now < catalog_.taken_over() + kLongestWaitForNodes);
  awaiting_nodes_ = may_turn_up && (inheriting_ || missing_ != 0);
  if (awaiting_nodes_) return timer_->Set(now + kCheckInterval, [this] { AwaitHolders(); });
  if (missing_ != 0 && !inheriting_)
    spdlog::error("damaged or missing records of shard {} fit no object of any node that is up",
                  catalog_.shard());
  WriteSome();
}

size_t Salvage::BatchSize() const {
  return 1 + kWritesAtOnce / std::max(1, services_.membership.map().shards_size());
}

// The sum comes last, so that a successor goes on where this owner fails. It leaves out what is still
// missing, whose key may be removed from then on.
void Salvage::WriteSome() {
  RecordLog& log = services_.records;
  for (size_t room = BatchSize(); room > 0 && !unwritten_.empty(); --room, unwritten_.pop_front()) {
    auto& [key, record] = unwritten_.front();
    const Entry* entry = catalog_.Peek(key);
    if (entry != nullptr && entry->phase == Entry::kLive)
      log.Put(catalog_.shard(), key, std::move(record), /*change=*/0, [] {});
  }
  if (!unwritten_.empty()) return log.WhenWritten(lifetime_.Guard([this] { WriteSome(); }));
  log.ChangeSum(catalog_.shard(), missing_, lifetime_.Guard([this] {
    incomplete_ = false;
    SweepSome();
  }));
}

void Salvage::SweepSome() {
  if (leftovers_.empty()) return leftovers_.shrink_to_fit();
  for (size_t room = BatchSize(); room > 0 && !leftovers_.empty(); --room, leftovers_.pop_back()) {
    if (catalog_.Peek(leftovers_.back()) == nullptr)
      services_.records.DeleteAtLeisure(catalog_.shard(), leftovers_.back(), /*change=*/0, [] {});
  }
  services_.records.WhenWritten(lifetime_.Guard([this] { SweepSome(); }));
}

}  // namespace rangewell::meta
