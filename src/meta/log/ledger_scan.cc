#include "meta/log/ledger_scan.h"

#include <utility>

namespace rangewell::meta {
namespace {

constexpr Duration kPageTimeout = 1500ms;
constexpr Duration kRetryAfter = 50ms;
constexpr size_t kMaxRunning = 4;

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

void LedgerScan::ReadPage() {
  ledger_.Read(rest_, kPageTimeout, lifetime_.Guard([this](std::optional<ledger::Page> page) {
    if (!page) return retry_timer_->Set(loop_.Now() + kRetryAfter, [this] { ReadPage(); });
    for (const ledger::Cell& cell : page->cells) on_cell_(cell);
    if (!page->more || page->cells.empty()) return std::exchange(done_, nullptr)();
    rest_.begin = page->cells.back().key + '\0';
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
