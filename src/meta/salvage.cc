#include "meta/salvage.h"

#include <spdlog/spdlog.h>

#include <bit>

#include "base/ids.h"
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
// A node that only other servers hear, or whose inventory gets no further, is not awaited for good.
constexpr Duration kLongestWaitForNodes = 1min;
constexpr size_t kMostChangesRemembered = 16384;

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
  services_.records.set_sum_withheld(catalog_.shard(), inheriting_);
  closed_ = incomplete_ = inheriting_ || missing_ != 0;
  leftovers_ = records.leftovers;
  unclaimed_ = records.damaged;
  if (!unclaimed_.empty()) {
    spdlog::error("{} records in the ledger are damaged: they are rebuilt from the nodes", unclaimed_.size());
  } else if (incomplete_ && !inheriting_) {
    spdlog::error("records of shard {} are missing from the ledger: they are rebuilt from the nodes",
                  catalog_.shard());
  }
  for (const ledger::Cell& cell : unclaimed_) catalog_.budget().Add(catalog_.Inherit(cell.key, {}));
  loaded_ = services_.loop.Now();
  incomplete_ ? AwaitHolders() : SweepSome();
}

Entry* Salvage::BlankAt(const std::string& key) {
  Entry* entry = catalog_.Find(key, Version());
  return entry != nullptr && entry->phase == Entry::kLive ? entry : nullptr;
}

void Salvage::Offer(const wire::Inventory::Item& item, bool in_step) {
  if ((unclaimed_.empty() && !awaiting_nodes_) || item.state() != wire::Inventory::PUBLISHED) return;
  if (BlankAt(item.key()) == nullptr && catalog_.Peek(item.key()) != nullptr) return;
  if (changed_.contains(StableHash(item.key()))) return;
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
  const bool bound = now < leases_end || Held();
  const bool may_turn_up =
      bound || (catalog_.InventoryAwaited(unknown) && (Patient() || now < last_repeat_ + kLease));
  awaiting_nodes_ = may_turn_up && (inheriting_ || missing_ != 0) && changed_.size() < kMostChangesRemembered;
  const bool overdue = !bound && now >= AskingSince() + Roster::kReconnectTime;
  if (inheriting_ && (!awaiting_nodes_ || overdue)) closed_ = false;
  if (awaiting_nodes_) return timer_->Set(now + kCheckInterval, [this] { AwaitHolders(); });
  if (missing_ != 0 && !inheriting_)
    spdlog::error("damaged or missing records of shard {} fit no object of any node that is up",
                  catalog_.shard());
  progress_.clear();
  changed_ = {};
  if (inheriting_) services_.records.ChangeSum(catalog_.shard(), std::exchange(missing_, 0), [] {});
  WriteSome();
}

// No node is asked for its inventory while this server is unconfirmed.
Time Salvage::AskingSince() const {
  return std::max(loaded_, std::min(services_.membership.confirmed_since(), services_.loop.Now()));
}

bool Salvage::Patient() const {
  return services_.loop.Now() < std::max(last_advance_, AskingSince()) + kLongestWaitForNodes;
}

// Whether a node that is yet to report may still rely on the word of HeldFor.
bool Salvage::Held() const {
  return std::ranges::any_of(progress_, [&](const auto& of_node) {
    return !catalog_.ever_attached(of_node.first) &&
           services_.loop.Now() < of_node.second.advanced + kSilenceLimit + kLeaseWait;
  });
}

bool Salvage::HeldFor(NodeId node) const {
  const auto found = progress_.find(node);
  return closed_ && found != progress_.end() && services_.loop.Now() < found->second.advanced + kSilenceLimit;
}

bool Salvage::MayTurnUp(const std::string& key) const {
  return closed_ || (awaiting_nodes_ && !changed_.contains(StableHash(key)));
}

void Salvage::NoteChange(const std::string& key) {
  if (awaiting_nodes_) changed_.insert(StableHash(key));
}

void Salvage::NoteProgress(const NodeInfo& node) {
  if (!awaiting_nodes_ || catalog_.ever_attached(node.id)) return;
  Progress& progress = progress_[node.id];
  if (progress.stream != node.stream)
    progress = {node.stream, 0, progress.furthest, Patient(), progress.advanced};
  if (++progress.on_stream > progress.furthest) {
    progress.furthest = progress.on_stream;
    last_advance_ = progress.advanced = services_.loop.Now();
  } else if (progress.began_in_time) {
    last_repeat_ = services_.loop.Now();
  }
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
    if (entry != nullptr && entry->phase == Entry::kLive &&
        entry->version == wire::VersionOf(record.version()))
      log.Put(catalog_.shard(), key, std::move(record), /*change=*/0, [] {});
  }
  log.WhenWritten(lifetime_.Guard([this] { unwritten_.empty() ? WriteSum() : WriteSome(); }));
}

void Salvage::WriteSum() {
  services_.records.set_sum_withheld(catalog_.shard(), false);
  services_.records.ChangeSum(catalog_.shard(), missing_, lifetime_.Guard([this] {
    incomplete_ = closed_ = false;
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
