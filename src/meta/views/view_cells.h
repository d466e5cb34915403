// The view log as the ledger holds it: a head, which every server polls, a delta for each entry, and now and
// then a snapshot, after which the deltas before it are swept.
#pragma once

#include <vector>

#include "ledger/ledger.h"
#include "meta/views/view_log.h"

namespace rangewell::meta {

// The head for a log whose last entry is `log`, with the snapshot that `earlier` names.
ledger::Cell HeadCell(const ViewLog& log, wire::ViewLogHead earlier = {});
ledger::Cell DeltaCell(const wire::ViewDelta& delta);
std::vector<ledger::Cell> SnapshotCells(const ViewLog& log);

// What no reader of that head, or of a later one, needs.
std::vector<ledger::Scan> ObsoleteRanges(const wire::ViewLogHead& head);

}  // namespace rangewell::meta
