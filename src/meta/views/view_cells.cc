#include "meta/views/view_cells.h"

#include "base/limits.h"
#include "meta/log/cell_checksum.h"
#include "meta/log/ledger_keys.h"

namespace rangewell::meta {
namespace {

// Renewals queue in the ledger behind each.
constexpr size_t kPartBytes = 64 * kKiB;

}  // namespace

ledger::Cell HeadCell(const ViewLog& log, wire::ViewLogHead earlier) {
  earlier.set_generation(log.generation().id());
  *earlier.mutable_position() = log.position();
  return CheckedCell(keys::kViewHead, earlier);
}

ledger::Cell DeltaCell(const wire::ViewDelta& delta) {
  return CheckedCell(keys::ViewDelta(delta.position().index()), delta);
}

std::vector<ledger::Cell> SnapshotCells(const ViewLog& log) {
  const std::string bytes = log.Snapshot().SerializeAsString();
  std::vector<ledger::Cell> cells;
  for (size_t at = 0; at < bytes.size(); at += kPartBytes) {
    wire::SnapshotPart part;
    part.set_bytes(bytes.substr(at, kPartBytes));
    cells.push_back(CheckedCell(keys::ViewSnapshot(log.number(), log.position().term(), cells.size()), part));
  }
  return cells;
}

// An entry's number begins with its generation's.
std::vector<ledger::Scan> ObsoleteRanges(const wire::ViewLogHead& head) {
  const uint64_t base = std::max(head.snapshot().index(), head.position().index() >> 32 << 32);
  return {{.begin = keys::kViewDeltas, .end = keys::ViewDelta(base + 1)},
          {.begin = keys::kViewSnapshots, .end = keys::ViewSnapshot(base, 0, 0)}};
}

}  // namespace rangewell::meta
