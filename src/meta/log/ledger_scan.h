// Reads a range of the ledger a page at a time, and keeps trying while the ledger does not answer.
#pragma once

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

 private:
  void ReadPage();

  io::Loop& loop_;
  ledger::Ledger& ledger_;
  ledger::Scan rest_;
  std::function<void(const ledger::Cell&)> on_cell_;
  io::Callback done_;
  std::unique_ptr<io::Timer> retry_timer_;
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
