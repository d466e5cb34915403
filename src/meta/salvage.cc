#include "meta/salvage.h"

#include <spdlog/spdlog.h>

#include <bit>

#include "wire/fields.h"

namespace rangewell::meta {
namespace {

// Of a record's first bytes, which are its pool's id and its version. Another version of the same namespace
// comes this close about once in 8 billion times.
constexpr int kMostWrongBits = 10;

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

void Salvage::Begin(const RecordLoader::Records& records, uint64_t epoch) {
  epoch_ = epoch;
  if (rebuilding()) {
    leftovers_ = records.leftovers;
  } else {
    for (const std::string& key : records.leftovers)
      services_.records.DeleteAtLeisure(catalog_.shard(), key, [] {});
  }
  unclaimed_ = records.damaged;
  if (!unclaimed_.empty())
    spdlog::error("{} records in the ledger are damaged: they are rebuilt from the nodes", unclaimed_.size());
  for (const ledger::Cell& cell : unclaimed_) catalog_.budget().Add(catalog_.Inherit(cell.key, {}));
  AwaitHolders();
}

// Until the map says otherwise, since a successor that found it so would take the nodes' word again.
bool Salvage::rebuilding() const {
  const auto& shards = services_.membership.map().shards();
  return catalog_.shard() < static_cast<size_t>(shards.size()) &&
         shards[static_cast<int>(catalog_.shard())].rebuilding();
}

Entry* Salvage::BlankAt(const std::string& key) {
  Entry* entry = catalog_.Find(key, Version());
  return entry != nullptr && entry->phase == Entry::kLive ? entry : nullptr;
}

void Salvage::Offer(const wire::Inventory::Item& item, bool in_step) {
  if ((unclaimed_.empty() && !under_way()) || item.state() != wire::Inventory::PUBLISHED) return;
  const Entry* blank = BlankAt(item.key());
  if (blank == nullptr && catalog_.Peek(item.key()) != nullptr) return;
  const bool trusted = awaiting_nodes_ && in_step && item.live();
  wire::Record head;
  head.set_pool_id(services_.membership.map().pool_id());
  wire::SetVersion(head.mutable_version(), wire::VersionOf(item.version()));
  const auto claimed =
      std::ranges::find_if(unclaimed_, [&, head = head.SerializeAsString()](const auto& cell) {
        // A record with a damaged key is not deleted when its object is removed.
        const bool not_removed = cell.key == item.key() ? blank != nullptr : trusted;
        return not_removed && BeginsMuchLike(cell.value.value_or(""), head);
      });
  if (claimed == unclaimed_.end()) {
    if (trusted && rebuilding()) unwritten_.emplace_back(item.key(), Adopt(item));
    return;
  }
  services_.records.Put(catalog_.shard(), item.key(), Adopt(item),
                        lifetime_.Guard([this, key = claimed->key] {
                          if (Entry* misplaced = BlankAt(key)) retirements_.Retire(*misplaced);
                        }));
  unclaimed_.erase(claimed);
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
      unclaimed_.empty() ? catalog_.UnknownCopiesNamedUntil(unknown) : catalog_.InheritedLeasesEnd(unknown);
  awaiting_nodes_ = under_way() && (now < leases_end || (catalog_.InventoryAwaited(unknown) &&
                                                         now < catalog_.taken_over() + kLongestWaitForNodes));
  if (awaiting_nodes_) return timer_->Set(now + kCheckInterval, [this] { AwaitHolders(); });
  if (!unclaimed_.empty())
    spdlog::error("{} damaged records fit no object of any node that is up", unclaimed_.size());
  if (rebuilding()) WriteSome();
}

// A few at a time, since the log's queue is not made for millions.
void Salvage::WriteSome() {
  RecordLog& log = services_.records;
  for (size_t room = ledger::kMaxCells / 4; room > 0; --room) {
    if (!unwritten_.empty()) {
      auto& [key, record] = unwritten_.front();
      const Entry* entry = catalog_.Find(key);
      if (entry != nullptr && entry->phase == Entry::kLive)
        log.Put(catalog_.shard(), key, std::move(record), [] {});
      unwritten_.pop_front();
    } else if (!leftovers_.empty()) {
      if (catalog_.Peek(leftovers_.back()) == nullptr)
        log.DeleteAtLeisure(catalog_.shard(), leftovers_.back(), [] {});
      leftovers_.pop_back();
    }
  }
  log.WhenWritten(lifetime_.Guard([this] {
    if (!unwritten_.empty() || !leftovers_.empty()) return WriteSome();
    leftovers_.shrink_to_fit();
    services_.membership.Rebuilt(catalog_.shard(), epoch_);
  }));
}

}  // namespace rangewell::meta
