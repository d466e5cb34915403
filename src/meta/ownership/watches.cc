#include "meta/ownership/watches.h"

#include <algorithm>
#include <utility>

#include "meta/log/cell_checksum.h"
#include "meta/log/ledger_keys.h"
#include "meta/ownership/steadiness.h"

namespace rangewell::meta {

const Watch* Watches::Find(uint64_t member) const {
  const auto found = watches_.find(member);
  return found != watches_.end() ? &found->second : nullptr;
}

void Watches::Follow(const Watch& before, Duration watched, const ViewLog* log, Watch& watch) const {
  const Time now = loop_.Now();
  watch.watched_for = before.watched_for + watched;
  if (before.cell == watch.cell) watch.unchanged_for = before.unchanged_for + watched;
  if (log != nullptr && watch.renewal.has() < log->number() && watch.renewal.has() == before.renewal.has())
    watch.behind_for = before.behind_for + watched;
  const bool gap_ends = watch.unchanged_for == 0s && before.unchanged_for >= Watch::kGap;
  watch.gap_ended = gap_ends ? now : before.gap_ended;
  watch.flaps = watch.unchanged_for >= Watch::kGap &&
                now - watch.unchanged_for < watch.gap_ended + Steadiness::kShortestCalm;
  if (watch.nodes > 0) return;
  watch.without_nodes_for = before.without_nodes_for + watched;
  if (watch.without_nodes_for < kTakeoverWait) watch.nodes = before.nodes;
}

void Watches::Take(const ledger::Page& page, Time asked, const wire::PoolMap& map, const ViewLog* log,
                   uint64_t self, const wire::MemberRenewal& own) {
  const Time now = loop_.Now();
  const Duration watched = std::min(now - std::exchange(last_poll_, now), 2 * kRenewalInterval);
  const Time last_asked = std::exchange(last_asked_, asked);
  const Hearing own_hearing(own, log);
  std::map<uint64_t, Watch> watches;
  read_by_all_ = log != nullptr && !map.members().empty() ? log->number() : 0;
  for (const wire::PoolMap::Member& member : map.members()) {
    const auto cell = std::ranges::find(page.cells, keys::Renewal(member.id()), &ledger::Cell::key);
    if (cell == page.cells.end()) {
      read_by_all_ = 0;
      continue;
    }
    Watch& watch = watches[member.id()] = {cell->value.value_or("")};
    if (!ParseChecked(*cell, watch.renewal)) watch.renewal.Clear();
    watch.nodes = watch.renewal.nodes();
    if (member.id() == self) watch.renewal = own;
    read_by_all_ = std::min(read_by_all_, watch.renewal.has());
    const Watch* before = Find(member.id());
    if (before != nullptr) Follow(*before, watched, log, watch);
    if (member.id() == self) continue;

    const Hearing theirs(watch.renewal, log);
    const RunHashes elsewhere = theirs.Beyond(own_hearing);
    roster_.HeardElsewhere(elsewhere);
    if (before == nullptr) continue;
    watch.lead = before->lead.After(watched, own_hearing, theirs);
    if (before->cell == watch.cell) continue;
    if (watch.renewal.acts()) vouched_at_ = last_asked;
    // Otherwise a server that has just started would hold up misses and puts for a node that is long absent.
    if (watched < 2 * kRenewalInterval && watch.renewal.found() && elsewhere.empty() &&
        own_hearing.Beyond(theirs).empty())
      roster_.NoteFound();
  }
  watches_ = std::move(watches);
  roster_.RenewalsWereRead();

  // The oldest member is the least likely to be still gathering its nodes.
  const auto fitness = [&](const wire::PoolMap::Member& member) {
    const Watch* watch = Find(member.id());
    return std::pair(watch != nullptr && watch->renewal.acts() && watch->unchanged_for < Watch::kGap,
                     !member.cut_off());
  };
  keeper_ = map.members().empty() ? 0 : std::ranges::max_element(map.members(), {}, fitness)->id();
}

}  // namespace rangewell::meta
