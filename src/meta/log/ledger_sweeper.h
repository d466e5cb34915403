// Deletes the cells that nobody will read again.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "meta/log/ledger_scan.h"
#include "meta/log/node_lists.h"

namespace rangewell::meta {

// Each server deletes the lists of nodes that it has made. The first shard's owner also deletes those of
// former members, the logs of shards that only an earlier pool had, the view log from before its snapshot,
// and the records of release 0.1.
class LedgerSweeper {
 public:
  LedgerSweeper(io::Loop& loop, ledger::Ledger& ledger, const Membership& membership, const NodeLists& lists,
                LogWriter& writer);

 private:
  bool SweepsForOthers() const;
  void FindUnusedLists();
  void DeleteUnusedLists();
  void DeleteRanges(std::vector<ledger::Scan> ranges);
  void Rest();

  io::Loop& loop_;
  ledger::Ledger& ledger_;
  const Membership& membership_;
  const NodeLists& lists_;
  LogWriter& writer_;
  std::optional<LedgerScan> scan_;
  std::set<uint64_t> referred_to_;
  std::set<std::string> candidates_;
  std::set<std::string> unused_;  // In the last sweep.
  std::unique_ptr<io::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
