#include "meta/views/view_reader.h"

#include <utility>

#include "meta/log/cell_checksum.h"
#include "meta/log/ledger_keys.h"

namespace rangewell::meta {
namespace {

constexpr Duration kCallTimeout = 1s;
constexpr uint64_t kDeltasPerPage = 64;
constexpr char kDamaged[] = "the pool's log of views is missing or damaged";
constexpr char kLostEntries[] = "the ledger has lost writes";

ViewLogPtr Shared(std::optional<ViewLog> log) {
  return log ? std::make_shared<const ViewLog>(std::move(*log)) : nullptr;
}

}  // namespace

void ViewReader::Read(const StoredMap& stored, Done done) {
  done_ = std::move(done);
  generation_ = stored.map->generation();  // NOLINT(bugprone-unchecked-optional-access): It has one.
  found_ = {.cell = stored.views};
  if (latest() && latest()->generation().id() == generation_.id()) found_.log = latest();
  if (!ParseChecked(found_.cell, found_.head) || found_.head.generation() != generation_.id()) {
    found_.head.Clear();
    // NOLINTNEXTLINE(bugprone-unchecked-optional-access)
    return found_.log || stored.map->has_view_log() ? Suspect(kDamaged) : End(found_);
  }
  if (found_.head.snapshot().index() > (found_.log ? found_.log->number() : 0)) return ReadSnapshot(0, "");
  if (!found_.log) found_.log = Shared(ViewLog::FirstOf(generation_));
  ReadDeltas();
}

void ViewReader::ReadSnapshot(uint32_t part, std::string bytes) {
  const wire::Position& at = found_.head.snapshot();
  if (part == found_.head.snapshot_parts()) {
    wire::ViewSnapshot snapshot;
    const ViewLogPtr log =
        snapshot.ParseFromString(bytes) ? Shared(ViewLog::Of(generation_, snapshot)) : nullptr;
    if (!log) return Suspect(kDamaged);
    if (found_.log && !log->Has(found_.log->position())) return End(Found{.finding = kLostEntries});
    found_.log = log;
    return ReadDeltas();
  }
  auto read = [this, part, bytes = std::move(bytes)](const std::optional<ledger::Page>& page) mutable {
    if (!page) return End(std::nullopt);
    wire::SnapshotPart stored;
    if (page->cells.empty() || !ParseChecked(page->cells.front(), stored)) return Suspect(kDamaged);
    ReadSnapshot(part + 1, std::move(bytes) + stored.bytes());
  };
  ledger::Scan scan = keys::Only(keys::ViewSnapshot(at.index(), at.term(), part));
  scan.urgent = true;
  ledger_.Read(std::move(scan), kCallTimeout, lifetime_.Guard(std::move(read)));
}

void ViewReader::ReadDeltas() {
  const wire::Position& last = found_.head.position();
  const uint64_t has = found_.log->number();
  if (has >= last.index()) {
    const bool same = has == last.index() && found_.log->position().term() == last.term();
    return End(same ? found_ : Found{.finding = kLostEntries});
  }
  auto read = [this](const std::optional<ledger::Page>& page) {
    if (!page) return End(std::nullopt);
    if (page->cells.empty()) return Suspect(kDamaged);
    for (const ledger::Cell& cell : page->cells) {
      wire::ViewDelta delta;
      if (!ParseChecked(cell, delta) || delta.position().index() != found_.log->number() + 1)
        return Suspect(kDamaged);
      found_.log = Shared(found_.log->After(delta));
      if (!found_.log) return Suspect(kLostEntries);
    }
    ReadDeltas();
  };
  ledger_.Read({.begin = keys::ViewDelta(has + 1),
                .end = keys::ViewDelta(std::min(last.index(), has + kDeltasPerPage) + 1),
                .urgent = true},
               kCallTimeout, lifetime_.Guard(read));
}

// The cells may only have been swept, or a generation begun, since the head was read. The next poll tells.
void ViewReader::Suspect(std::string finding) {
  const bool again = std::exchange(suspected_, true);
  std::exchange(done_, nullptr)(again ? std::optional(Found{.finding = std::move(finding)}) : std::nullopt);
}

void ViewReader::End(std::optional<Found> found) {
  suspected_ &= !found;
  std::exchange(done_, nullptr)(std::move(found));
}

void ViewReader::Take(Found found, Time asked) {
  if (!latest() || !found.log || found.log->generation().id() != latest()->generation().id())
    current_at_ = kLongAgo;
  taken_ = std::move(found);
  current_at_ = std::max(current_at_, asked);
}

}  // namespace rangewell::meta
