// The first entry of the view log, for a ledger in which an earlier release has kept a roster in each shard's
// head. Every server and node of that release has stopped.
//
// It has one view, without servers, of all those heads' members. Every other run that one of them names is
// absent. The rosters may differ, so each owner also judges a node by its own: see
// meta/log/earlier_formats.h.
#pragma once

#include <functional>
#include <map>

#include "meta/log/ledger_scan.h"
#include "meta/views/view_log.h"

namespace rangewell::meta {

class Migration {
 public:
  // `done` may destroy it.
  Migration(io::Loop& loop, ledger::Ledger& ledger, const wire::PoolMap& map,
            std::function<void(ViewLog)> done);

 private:
  void Take(const ledger::Cell& cell);
  ViewLog Finish(uint64_t term) const;

  const uint64_t pool_id_;
  const wire::Generation generation_;
  std::vector<wire::LogHead> heads_;
  std::map<uint64_t, wire::NodeNames> lists_;
  LedgerScan scan_;
};

}  // namespace rangewell::meta
