#include "meta/log/ledger_sweeper.h"

#include <utility>

#include "meta/log/cell_checksum.h"
#include "meta/log/ledger_keys.h"
#include "meta/views/view_cells.h"

namespace rangewell::meta {
namespace {

constexpr Duration kSweepEvery = 20s;
constexpr Duration kPageTimeout = 3s;
// Millions of deletions in a row would crowd out the logs, and fill the ledger with history.
constexpr Duration kPauseBetweenPages = 20ms;

}  // namespace

LedgerSweeper::LedgerSweeper(io::Loop& loop, ledger::Ledger& ledger, const Membership& membership,
                             const NodeLists& lists, LogWriter& writer)
    : loop_(loop),
      ledger_(ledger),
      membership_(membership),
      lists_(lists),
      writer_(writer),
      timer_(loop.NewTimer()) {
  Rest();
}

void LedgerSweeper::Rest() {
  timer_->Set(loop_.Now() + kSweepEvery, [this] { membership_.confirmed() ? FindUnusedLists() : Rest(); });
}

bool LedgerSweeper::SweepsForOthers() const {
  const wire::PoolMap& map = membership_.map();
  return membership_.confirmed() && !map.shards().empty() && map.shards(0).owner() == membership_.id();
}

void LedgerSweeper::FindUnusedLists() {
  auto look = [this](const ledger::Cell& cell) {
    if (cell.key.starts_with(keys::kLists)) return void(candidates_.insert(cell.key));
    const bool key_is_damaged = cell.key != keys::Head(static_cast<uint32_t>(keys::LastNumberOf(cell.key)));
    if (key_is_damaged && cell.key.starts_with(keys::kHeads) && SweepsForOthers()) writer_.Write({cell.key});
    wire::LogHead head;
    if (!ParseChecked(cell, head)) return;
    referred_to_.insert(head.drives());
    for (const wire::LogHead::View& view : head.views()) referred_to_.insert(view.members());
    for (const auto& absence : head.absences()) referred_to_.insert(absence.nodes());
  };
  scan_.emplace(loop_, ledger_, LedgerScan::Logs{membership_.map().shards_size()}, look,
                [this] { DeleteUnusedLists(); });
}

// Only a list's maker begins to refer to it. So one that its maker had given up before this sweep began, and
// to which no head refers now, is never needed again.
void LedgerSweeper::DeleteUnusedLists() {
  const std::set<std::string> unused_before = std::exchange(unused_, {});
  for (const std::string& key : std::exchange(candidates_, {})) {
    const uint64_t id = keys::LastNumberOf(key);
    const uint64_t maker = keys::MakerOfList(key);
    const bool given_up = maker == membership_.id()
                              ? !lists_.InUse(id)
                              : SweepsForOthers() && wire::FindMember(membership_.map(), maker) == nullptr;
    if (!given_up || referred_to_.contains(id)) continue;
    unused_before.contains(key) ? writer_.Write({key}) : void(unused_.insert(key));
  }
  referred_to_.clear();
  if (!SweepsForOthers()) return Rest();

  const auto shards = static_cast<uint32_t>(membership_.map().shards_size());
  std::vector<ledger::Scan> ranges = ObsoleteRanges(membership_.views().head());
  ranges.insert(ranges.end(),
                {keys::Under(keys::kOldRecords),
                 keys::Under(keys::kOldRegistries),
                 {.begin = keys::Head(shards), .end = keys::Under(keys::kHeads).end},
                 {.begin = keys::Tombstones(shards), .end = keys::Under(keys::kTombstones).end}});
  DeleteRanges(std::move(ranges));
}

void LedgerSweeper::DeleteRanges(std::vector<ledger::Scan> ranges) {
  if (ranges.empty() || !SweepsForOthers() || ledger_.space().share_used() >= ledger::Space::kNearlyFull)
    return Rest();
  ranges.back().limit = ledger::kMaxCells - 1;
  ledger::Scan scan = ranges.back();
  auto answered = [this, ranges = std::move(ranges)](std::optional<ledger::Page> page) mutable {
    if (!page) return Rest();
    for (const ledger::Cell& cell : page->cells) writer_.Write({cell.key});
    if (page->more && !page->cells.empty()) {
      ranges.back().begin = page->cells.back().key + '\0';
    } else {
      ranges.pop_back();
    }
    writer_.WhenWritten(lifetime_.Guard([this, ranges] {
      timer_->Set(loop_.Now() + kPauseBetweenPages, [this, ranges] { DeleteRanges(ranges); });
    }));
  };
  ledger_.Read(std::move(scan), kPageTimeout, lifetime_.Guard(std::move(answered)));
}

}  // namespace rangewell::meta
