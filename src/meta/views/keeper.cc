#include "meta/views/keeper.h"

#include <spdlog/spdlog.h>

#include "meta/log/ledger_keys.h"
#include "meta/views/proposal.h"
#include "meta/views/view_cells.h"
#include "wire/generation.h"
#include "wire/pool_mark.h"

namespace rangewell::meta {
namespace {

constexpr Duration kCallTimeout = 1s;
constexpr Duration kStalledAfter = 8s;
// A node's restart takes two entries and should be quick, but nodes that start by the thousand must share
// them.
constexpr Duration kPausePerEntry = 500ms;
constexpr int kEntriesWithoutPause = 16;
constexpr uint64_t kEntriesPerSnapshot = 256;
constexpr Duration kSucceededRunsKeptFor = 10min;

}  // namespace

// Any server carries out an operator's order itself.
bool Keeper::IsKeeper() const {
  const Watch* own = membership_.watches().Find(membership_.id());
  return membership_.confirmed() && own != nullptr && own->renewal.acts() &&
         (membership_.watches().keeper() == membership_.id() || !forget_.empty());
}

bool Keeper::stalled() const { return IsKeeper() && loop_.Now() - kStalledAfter > failing_since_; }

void Keeper::Advance() {
  if (loop_.Now() >= forget_until_) forget_.clear();
  if (!IsKeeper()) failing_since_ = kNever;
  if (writing_ || !IsKeeper()) return;
  const ViewReader& views = membership_.views();
  if (!views.latest()) return Migrate();
  const ViewLog& log = *views.latest();
  const uint64_t base = std::max({views.head().snapshot().index(), wire::EntriesStartOf(log.generation()),
                                  log.Has(snapshot_.snapshot()) ? snapshot_.snapshot().index() : 0});
  if (!writing_snapshot_ && log.number() >= base + kEntriesPerSnapshot)
    WriteSnapshot(log, [this](const wire::ViewLogHead& written) { snapshot_ = written; });

  const Time now = loop_.Now();
  if (views.current_at() < written_at_ || now < paced_until_ - kEntriesWithoutPause * kPausePerEntry) return;
  wire::ViewDelta delta = ProposeEntry(membership_, roster_, forget_);
  if (delta.ByteSizeLong() > 0) return Write(std::move(delta));
  failing_since_ = kNever;
}

void Keeper::Write(wire::ViewDelta delta) {
  const ViewReader& views = membership_.views();
  const ViewLog& log = *views.latest();
  const uint64_t number = log.number() + 1;
  if (std::exchange(last_tried_, number) >= number || term_ != log.position().term())
    term_ = loop_.Random() | 1;
  delta.mutable_position()->set_term(term_);
  delta.mutable_position()->set_index(number);
  delta.set_follows(log.position().term());
  const std::optional<ViewLog> next = log.After(delta);
  // Every server would halt at it.
  if (!next)
    return spdlog::error("an entry of the view log does not fit, and is left out: please report this");

  const bool has_snapshot = snapshot_.snapshot().index() > views.head().snapshot().index() &&
                            snapshot_.generation() == log.generation().id() && log.Has(snapshot_.snapshot());
  paced_until_ = std::max(paced_until_, loop_.Now()) + kPausePerEntry;
  Commit({DeltaCell(delta), HeadCell(*next, has_snapshot ? snapshot_ : views.head())}, views.head_cell());
}

// Whatever the outcome, the next poll shows what happened.
void Keeper::Commit(std::vector<ledger::Cell> writes, ledger::Cell guard) {
  writing_ = true;
  failing_since_ = std::min(failing_since_, loop_.Now());
  ledger_.Apply({.guards = {{keys::Membership(membership_.id()), keys::kPresent}, std::move(guard)},
                 .writes = std::move(writes),
                 .urgent = true},
                kCallTimeout, lifetime_.Guard([this](ledger::Commit commit) {
                  writing_ = false;
                  written_at_ = loop_.Now();
                  if (commit.outcome != ledger::Outcome::kUnknown) failing_since_ = kNever;
                  if (commit.outcome == ledger::Outcome::kCommitted) membership_.PollNow();
                }));
}

// A member of an earlier release could still be writing heads.
void Keeper::Migrate() {
  if (migration_ || writing_snapshot_ || membership_.views().current_at() < written_at_ ||
      std::ranges::any_of(membership_.watches().all(), [](const auto& watch) {
        return watch.second.renewal.control_version() != wire::kControlVersion;
      }))
    return;
  auto read = [this, guard = membership_.views().head_cell()](const ViewLog& first) {
    WriteSnapshot(first, [this, first, guard](const wire::ViewLogHead& written) {
      Commit({HeadCell(first, written)}, guard);
    });
    migration_.reset();
  };
  migration_.emplace(loop_, ledger_, membership_.map(), std::move(read));
}

void Keeper::WriteSnapshot(const ViewLog& log, std::function<void(const wire::ViewLogHead&)> done) {
  std::vector<ledger::Cell> parts = SnapshotCells(log);
  wire::ViewLogHead written;
  written.set_generation(log.generation().id());
  *written.mutable_snapshot() = log.position();
  written.set_snapshot_parts(static_cast<uint32_t>(parts.size()));
  WriteParts(std::move(parts), [written, done = std::move(done)] { done(written); });
}

void Keeper::WriteParts(std::vector<ledger::Cell> parts, io::Callback done) {
  writing_snapshot_ = !parts.empty();
  if (parts.empty()) return done();
  ledger::Transaction part{.guards = {{keys::Membership(membership_.id()), keys::kPresent}},
                           .writes = {std::move(parts.back())}};
  parts.pop_back();
  auto landed = [this, parts = std::move(parts), done = std::move(done)](ledger::Commit commit) mutable {
    writing_snapshot_ = false;
    if (commit.outcome == ledger::Outcome::kCommitted) WriteParts(std::move(parts), std::move(done));
  };
  ledger_.Apply(std::move(part), 2 * kCallTimeout, lifetime_.Guard(std::move(landed)));
}

// A run that left only its disks has ended, and is awaited only until they are back. Any other may be the
// original of a clone, so it stays absent for a while, unless it would crowd nodes that are only away out of
// the log. Its drives stay named either way.
void Keeper::Describe(wire::MemberRenewal& renewal) const {
  const ViewLog* log = membership_.views().latest().get();
  if (log == nullptr || roster_.succeeded().empty()) return;
  const Time now = loop_.Now();
  const bool crowded = IsCrowded(*log);
  for (const NodeId id : roster_.succeeded()) {
    const NodeInfo& node = roster_[id];
    const ViewLog::Run* run = log->Find(node.name_hash);
    if (run == nullptr || !run->absent() || run->forgotten) continue;
    const NodeInfo* successor = roster_.SuccessorOf(node);
    const bool disks_are_back = run->ended() && successor != nullptr &&
                                !successor->heartbeat.awaits_drive() && has_synced_(successor->id);
    const bool overdue = node.succeeded() && (crowded || now >= node.succeeded_at + kSucceededRunsKeptFor) &&
                         now >= roster_.UnheardForALeaseAt(node);
    if (disks_are_back || overdue) renewal.add_done_with(node.name_hash);
  }
}

void Keeper::Forget(const std::string& address) {
  forget_ = address;
  forget_until_ = loop_.Now() + 2 * kRenewalInterval;
  membership_.RenewSoon();
}

}  // namespace rangewell::meta
