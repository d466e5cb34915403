#include "meta/salvage.h"

#include <spdlog/spdlog.h>

#include <bit>

#include "wire/fields.h"

namespace rangewell::meta {
namespace {

// Of a record's first bytes, which are its pool's id and its version. Another version of the same namespace
// comes this close about once in 8 billion times.
constexpr int kMostWrongBits = 10;

bool BeginsMuchLike(const std::string& value, const std::string& head) {
  if (value.size() < head.size()) return false;
  int wrong = 0;
  for (size_t i = 0; i < head.size(); ++i) wrong += std::popcount(static_cast<uint8_t>(value[i] ^ head[i]));
  return wrong <= kMostWrongBits;
}

}  // namespace

void Salvage::Begin(std::vector<ledger::Cell> damaged) {
  if (damaged.empty()) return;
  spdlog::error("{} records in the ledger are damaged: they are rebuilt from the nodes", damaged.size());
  for (const ledger::Cell& cell : damaged) catalog_.budget().Add(catalog_.Inherit(cell.key, {}));
  unclaimed_ = std::move(damaged);
  AwaitHolders();
}

Entry* Salvage::BlankAt(const std::string& key) {
  Entry* entry = catalog_.Find(key, Version());
  return entry != nullptr && entry->phase == Entry::kLive ? entry : nullptr;
}

void Salvage::Offer(const wire::Inventory::Item& item, bool in_step) {
  if (unclaimed_.empty() || item.state() != wire::Inventory::PUBLISHED) return;
  Entry* blank = BlankAt(item.key());
  if (blank == nullptr && catalog_.Peek(item.key()) != nullptr) return;
  wire::Record record;
  record.set_pool_id(services_.membership.map().pool_id());
  wire::SetVersion(record.mutable_version(), wire::VersionOf(item.version()));
  const auto claimed =
      std::ranges::find_if(unclaimed_, [&, head = record.SerializeAsString()](const auto& cell) {
        // A record with a damaged key is not deleted when its object is removed.
        const bool not_removed = cell.key == item.key() ? blank != nullptr : under_way_ && in_step;
        return not_removed && BeginsMuchLike(cell.value.value_or(""), head);
      });
  if (claimed == unclaimed_.end()) return;

  if (blank != nullptr) {
    catalog_.budget().Remove(*blank);
    catalog_.Erase(*blank);
  }
  record.set_size(item.size());
  record.set_digest(item.digest());
  *record.mutable_replica_set() = item.replica_set();
  record.set_sequence(catalog_.budget().NextSequence());
  catalog_.budget().Add(catalog_.Inherit(item.key(), record));
  services_.records.Put(catalog_.shard(), item.key(), std::move(record),
                        lifetime_.Guard([this, key = claimed->key] {
                          if (Entry* misplaced = BlankAt(key)) retirements_.Retire(*misplaced);
                        }));
  unclaimed_.erase(claimed);
}

// As for any inherited entry, a holder may be yet to report, and leases may name it.
void Salvage::AwaitHolders() {
  if (unclaimed_.empty()) return;
  Entry unknown;
  unknown.inherited = true;
  const Time now = services_.loop.Now();
  under_way_ = now < catalog_.InheritedLeasesEnd(unknown) || catalog_.InventoryAwaited(unknown);
  if (under_way_) return timer_->Set(now + kBeatInterval, [this] { AwaitHolders(); });
  spdlog::error("{} damaged records fit no object of any node that is up", unclaimed_.size());
}

}  // namespace rangewell::meta
