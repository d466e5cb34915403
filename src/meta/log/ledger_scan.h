// Reads a range of the ledger a page at a time, and keeps trying while the ledger does not answer.
#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "base/lifetime.h"
#include "io/loop.h"
#include "ledger/ledger.h"

namespace rangewell::meta {

class LedgerScan {
 public:
  // `done` may destroy the scan. Neither callback runs inside the constructor.
  LedgerScan(io::Loop& loop, ledger::Ledger& ledger, ledger::Scan range,
             std::function<void(const ledger::Cell&)> on_cell, io::Callback done);
  // Of the heads of a pool's logs, and its lists of nodes. In a large pool those are megabytes, so all but
  // the first few may come without their values.
  struct Logs {
    int shards;
  };
  LedgerScan(io::Loop& loop, ledger::Ledger& ledger, Logs logs,
             std::function<void(const ledger::Cell&)> on_cell, io::Callback done);

 private:
  void ReadPage();

  io::Loop& loop_;
  ledger::Ledger& ledger_;
  ledger::Scan rest_;
  uint32_t largest_page_ = rest_.limit;
  bool of_logs_ = false;
  std::function<void(const ledger::Cell&)> on_cell_;
  io::Callback done_;
  std::unique_ptr<io::Timer> retry_timer_;
  Lifetime lifetime_;
};

// Lets a few scans run at a time. Each has a connection of its own, and with one for every shard the TLS
// handshakes can all time out, again and again.
class ScanTurns {
 public:
  using Turn = std::shared_ptr<void>;  // It ends when it is destroyed.
  void Take(std::function<void(Turn)> start);

 private:
  void StartNext();

  std::deque<std::function<void(Turn)>> waiting_;
  size_t running_ = 0;
  bool starting_ = false;
};

}  // namespace rangewell::meta
