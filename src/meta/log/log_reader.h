// Reads the heads of the shards' logs, in one pass for all the shards that a server takes over together.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "meta/log/ledger_scan.h"
#include "meta/log/log_state.h"

namespace rangewell::meta {

std::set<uint64_t> ListsOf(const wire::LogHead& head);  // The ids of all that it refers to.

class LogReader {
 public:
  // None if it is missing, damaged or another generation's.
  using Found = std::optional<LogState>;

  LogReader(io::Loop& loop, ledger::Ledger& ledger, const Membership& membership, NodeLists& lists)
      : loop_(loop), ledger_(ledger), membership_(membership), lists_(lists), timer_(loop.NewTimer()) {}

  // Gives the log as it is at some time after this call.
  void Read(uint32_t shard, std::function<void(Found)> done);

 private:
  struct Request {
    uint32_t shard;
    std::function<void(Found)> done;
  };
  struct StoredList {
    ledger::Cell cell;
    NodeListPtr parsed = nullptr;
    ScanTurns::Turn turn = nullptr;
    std::unique_ptr<LedgerScan> scan = nullptr;
  };

  void Begin();
  void ReadLists(const std::vector<Request>& requests);
  void Finish(const std::vector<Request>& requests);
  Found Assemble(uint32_t shard);
  bool AddList(LogState& log, uint64_t id);

  io::Loop& loop_;
  ledger::Ledger& ledger_;
  const Membership& membership_;
  NodeLists& lists_;
  std::vector<Request> waiting_;  // For the next pass.
  std::optional<LedgerScan> scan_;
  std::map<std::string, ledger::Cell> heads_;
  ScanTurns turns_;
  size_t lists_awaited_ = 0;
  std::map<uint64_t, StoredList> stored_lists_;
  std::unique_ptr<io::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
