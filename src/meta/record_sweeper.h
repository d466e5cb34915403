// Deletes the records that an earlier pool kept under shard numbers which this pool does not have. No owner
// would ever load them, and they could keep the ledger full for good.
#pragma once

#include "meta/ledger_keys.h"
#include "meta/record_log.h"

namespace rangewell::meta {

class RecordSweeper {
 public:
  RecordSweeper(io::Loop& loop, ledger::Ledger& ledger, RecordLog& records, uint32_t shard_count)
      : loop_(loop), ledger_(ledger), records_(records), timer_(loop.NewTimer()) {
    scan_.begin = keys::Records(shard_count);
    Sweep();
  }

 private:
  static constexpr Duration kTimeout = 3s;
  static constexpr Duration kRetryAfter = 1s;

  void Sweep() {
    ledger_.Read(scan_, kTimeout, lifetime_.Guard([this](std::optional<ledger::Page> page) {
      if (!page) return timer_->Set(loop_.Now() + kRetryAfter, [this] { Sweep(); });
      for (const ledger::Cell& cell : page->cells) records_.Set({cell.key}, [] {});
      if (!page->more || page->cells.empty()) return;
      scan_.begin = page->cells.back().key + '\0';
      records_.WhenWritten(lifetime_.Guard([this] { Sweep(); }));
    }));
  }

  io::Loop& loop_;
  ledger::Ledger& ledger_;
  RecordLog& records_;
  ledger::Scan scan_ = keys::Under(keys::kRecords);
  std::unique_ptr<io::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
