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
  for (const ledger::Cell& cell : damaged) cells_.push_back(cell.key);
  unclaimed_ = std::move(damaged);
  Advance();
}

void Salvage::Offer(const wire::Inventory::Item& item, bool in_step) {
  if (unclaimed_.empty() || item.state() != wire::Inventory::PUBLISHED ||
      catalog_.Peek(item.key()) != nullptr)
    return;
  wire::Record record;
  record.set_pool_id(services_.membership.map().pool_id());
  wire::SetVersion(record.mutable_version(), wire::VersionOf(item.version()));
  const auto claimed =
      std::ranges::find_if(unclaimed_, [&, head = record.SerializeAsString()](const auto& cell) {
        // A record with a damaged key is not deleted when its object is removed.
        return (cell.key == item.key() || in_step) && BeginsMuchLike(cell.value.value_or(""), head);
      });
  if (claimed == unclaimed_.end()) return;
  unclaimed_.erase(claimed);

  record.set_size(item.size());
  record.set_digest(item.digest());
  *record.mutable_replica_set() = item.replica_set();
  record.set_sequence(catalog_.budget().NextSequence());
  catalog_.budget().Add(catalog_.Inherit(item.key(), record));
  services_.records.Put(catalog_.shard(), item.key(), std::move(record), [] {});
  if (unclaimed_.empty()) Advance();
}

void Salvage::Advance() {
  // Like any inherited entry, an unclaimed record may have a holder that is yet to report, and leases.
  Entry unknown;
  unknown.inherited = true;
  const Time now = services_.loop.Now();
  if (!unclaimed_.empty() &&
      (now < catalog_.InheritedLeasesEnd(unknown) || catalog_.InventoryAwaited(unknown)))
    return timer_->Set(now + kBeatInterval, [this] { Advance(); });

  timer_->Cancel();
  if (!unclaimed_.empty()) spdlog::error("{} damaged records fit no object of any node", unclaimed_.size());
  unclaimed_.clear();
  // The new records land first. A damaged one must not outlast a remove, or it would bring its version back.
  services_.records.WhenWritten(lifetime_.Guard([this] {
    for (const std::string& key : cells_) {
      if (catalog_.Peek(key) == nullptr) services_.records.Delete(catalog_.shard(), key, [] {});
    }
    services_.records.WhenWritten(lifetime_.Guard([this] { cells_.clear(); }));
  }));
}

}  // namespace rangewell::meta
