#include "meta/log/ledger_scan.h"

#include <algorithm>
#include <utility>

#include "meta/log/ledger_keys.h"

namespace rangewell::meta {
namespace {

constexpr Duration kPageTimeout = 1500ms;
constexpr Duration kRetryAfter = 50ms;
// A page that is too large to arrive in time would be asked for again for ever, and load the ledger each
// time. So pages shrink while they fail, and grow again while they arrive.
constexpr uint32_t kMinPageCells = 16;
constexpr uint32_t kMaxPageCells = 1000;
constexpr size_t kMaxRunning = 4;
constexpr uint32_t kListsWithTheHeads = 48;  // A small pool has no more, and so needs only one call.

ledger::Scan RangeOf(LedgerScan::Logs logs) {
  ledger::Scan range = keys::Under(keys::kLogs);
  const uint32_t cells = logs.shards + kListsWithTheHeads;
  range.limit = cells / (cells / kMaxPageCells + 1);
  return range;
}

}  // namespace

LedgerScan::LedgerScan(io::Loop& loop, ledger::Ledger& ledger, ledger::Scan range,
                       std::function<void(const ledger::Cell&)> on_cell, io::Callback done)
    : loop_(loop),
      ledger_(ledger),
      rest_(std::move(range)),
      on_cell_(std::move(on_cell)),
      done_(std::move(done)),
      retry_timer_(loop.NewTimer()) {
  ReadPage();
}

LedgerScan::LedgerScan(io::Loop& loop, ledger::Ledger& ledger, Logs logs,
                       std::function<void(const ledger::Cell&)> on_cell, io::Callback done)
    : LedgerScan(loop, ledger, RangeOf(logs), std::move(on_cell), std::move(done)) {
  of_logs_ = true;
}

void LedgerScan::ReadPage() {
  ledger_.Read(rest_, kPageTimeout, lifetime_.Guard([this](std::optional<ledger::Page> page) {
    rest_.limit = std::clamp(page ? rest_.limit * 2 : rest_.limit / 8, kMinPageCells, largest_page_);
    if (!page) return retry_timer_->Set(loop_.Now() + kRetryAfter, [this] { ReadPage(); });
    for (const ledger::Cell& cell : page->cells) on_cell_(cell);
    if (!page->more || page->cells.empty()) return std::exchange(done_, nullptr)();
    rest_.begin = page->cells.back().key + '\0';
    rest_.keys_only = of_logs_ && rest_.begin >= keys::kLists;
    if (rest_.keys_only) largest_page_ = kMaxPageCells;
    ReadPage();
  }));
}

void ScanTurns::Take(std::function<void(Turn)> start) {
  waiting_.push_back(std::move(start));
  StartNext();
}

void ScanTurns::StartNext() {
  if (std::exchange(starting_, true)) return;
  while (running_ < kMaxRunning && !waiting_.empty()) {
    const auto start = std::move(waiting_.front());
    waiting_.pop_front();
    ++running_;
    start(Turn(this, [](ScanTurns* turns) {
      --turns->running_;
      turns->StartNext();
    }));
  }
  starting_ = false;
}

}  // namespace rangewell::meta
