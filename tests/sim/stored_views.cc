#include "stored_views.h"

#include "meta/log/cell_checksum.h"
#include "meta/log/ledger_keys.h"

namespace rangewell::sim {
namespace {

using meta::ViewLog;

template <typename Message>
std::optional<Message> Parse(const LedgerService::Contents& ledger, const std::string& key) {
  const auto cell = ledger.cells.find(key);
  Message message;
  if (cell == ledger.cells.end() || !meta::ParseChecked({key, cell->second}, message)) return std::nullopt;
  return message;
}

std::optional<ViewLog> SnapshotOf(const LedgerService::Contents& ledger, const wire::ViewLogHead& head,
                                  const wire::Generation& generation) {
  if (!head.has_snapshot()) return ViewLog::FirstOf(generation);
  std::string bytes;
  for (uint32_t part = 0; part < head.snapshot_parts(); ++part) {
    const std::string key = meta::keys::ViewSnapshot(head.snapshot().index(), head.snapshot().term(), part);
    bytes += Parse<wire::SnapshotPart>(ledger, key).value_or(wire::SnapshotPart()).bytes();
  }
  wire::ViewSnapshot snapshot;
  return snapshot.ParseFromString(bytes) ? ViewLog::Of(generation, snapshot) : std::nullopt;
}

}  // namespace

const ViewLog* StoredViews::In(const LedgerService::Contents& ledger, const wire::Generation& generation) {
  const auto cell = ledger.cells.find(meta::keys::kViewHead);
  if (cell == ledger.cells.end()) return nullptr;
  if (std::exchange(head_, cell->second) != cell->second) {
    const auto head = Parse<wire::ViewLogHead>(ledger, cell->first);
    log_ = head ? SnapshotOf(ledger, *head, generation) : std::nullopt;
    while (head && log_ && log_->number() < head->position().index()) {
      const auto delta = Parse<wire::ViewDelta>(ledger, meta::keys::ViewDelta(log_->number() + 1));
      log_ = delta ? log_->After(*delta) : std::nullopt;
    }
  }
  return log_ ? &*log_ : nullptr;
}

}  // namespace rangewell::sim
