#include "meta/log/recall.h"

#include <algorithm>

#include "base/ids.h"

namespace rangewell::meta {
namespace {

// Stamps of two histories that have gone on apart cannot be compared, so neither's tombstones fit the other.
// A backup from before all that the other remembers is no worse than an empty log.
bool AreOrdered(const LogState& other, const LogState& log) {
  return other.Has(log.position()) || EpochThatOverrules(log, other) > other.position().epoch();
}

// The log's first epoch with an entry that the other lacks, or 0 if there is none or that is forgotten.
uint64_t FirstEpochApart(const LogState& log, const LogState& other) {
  uint64_t first = UINT64_MAX;
  bool remembers_parting = log.head.forgotten_epoch() == 0;
  for (const wire::Position& last : log.head.history()) {
    if (other.Has(last)) {
      remembers_parting = true;
    } else {
      first = std::min(first, last.epoch());
    }
  }
  return remembers_parting && first != UINT64_MAX ? first : 0;
}

// Whether one began with a repair, after all of the other. It has then left tombstones for nodes that it
// could not name, as far as its bounds say.
bool BeganAfter(const LogState& later, const LogState& earlier) {
  const uint64_t first = FirstEpochApart(later, earlier);
  return first > earlier.position().epoch() &&
         std::ranges::any_of(later.head.gaps(),
                             [&](const wire::Gap& gap) { return gap.members() > 0 && gap.epoch() == first; });
}

// A fork's tombstones vouch for nobody. But they still end what was put before the log went its own way, and
// the nodes that have followed the log may be serving that.
wire::RecentTombstones RecallFromFork(const wire::Mark& mark, uint64_t apart, Stamp now) {
  wire::RecentTombstones recent;
  if (apart == 0 || !recent.ParseFromString(mark.recent())) return {};
  for (wire::Tombstone& tombstone : *recent.mutable_tombstones())
    wire::SetStamp(tombstone.mutable_stamp(),
                   std::min(wire::StampOf(tombstone.stamp()), StampAt(apart, kLongAgo)));
  wire::SetStamp(recent.mutable_logged(), now);
  recent.clear_in_batch();
  return recent;
}

// What a node or a disk must have seen of one lost history, since no tombstone will tell it.
struct Needs {
  Stamp synced;
  std::optional<Stamp> label;  // Without one, no disk is believed.
};

// `recalled` is null if the mark's tombstones are of no use.
Needs Recall(const LogState& log, const wire::Mark& mark, wire::RecentTombstones* recalled) {
  const Stamp floor = wire::StampOf(mark.floor());
  wire::LogBounds bounds;
  if (!bounds.ParseFromString(mark.bounds()) || !bounds.has_end()) return {floor, {}};  // An older release's.

  wire::TombstonePlace omitted = bounds.end();
  if (wire::RecentTombstones recent; recalled != nullptr && !log.Has(omitted.entry()) &&
                                     recent.ParseFromString(mark.recent()) && recent.has_since()) {
    omitted = recent.since();
    *recalled = std::move(recent);
    *recalled->mutable_logged() = bounds.end().logged();
  }
  const Stamp lost_until = log.Has(omitted.entry()) ? Stamp() : wire::StampOf(omitted.logged());
  // Changes have left no tombstones for the nodes that were struck off, and this log may still name them.
  Stamp struck = wire::StampOf(bounds.unnamed_from());
  if (struck == wire::StampOf(log.head.unnamed_from())) struck = {};

  Needs needs{floor, {}};
  if (recalled != nullptr)
    needs.synced = std::min(floor, std::max({wire::StampOf(bounds.base()), struck, lost_until}));
  if (bounds.has_oldest_label()) needs.label = std::max(wire::StampOf(bounds.oldest_label()), lost_until);
  // But they have for disks, and those serve any node that was synced as lately as a label that is believed.
  if (recalled != nullptr && needs.label) needs.synced = std::min(needs.synced, *needs.label);
  return needs;
}

}  // namespace

std::string DescribeBounds(const LogState& log) {
  wire::LogBounds bounds;
  *bounds.mutable_base() = log.head.base();
  if (log.head.has_checkpoint()) wire::SetStamp(bounds.mutable_oldest_label(), log.oldest_label());
  *bounds.mutable_unnamed_from() = log.head.unnamed_from();
  *bounds.mutable_end() = log.head.end_of_tombstones();
  return bounds.SerializeAsString();
}

std::string DescribeRecent(const LogState& log) {
  wire::RecentTombstones recent;
  *recent.mutable_since() = log.head.end_of_batches();
  if (log.last_batch) {
    recent = *log.last_batch;
    recent.set_in_batch(recent.tombstones_size());
    *recent.mutable_batch_logged() = log.head.end_of_batches().logged();
  }
  recent.mutable_tombstones()->MergeFrom(log.head.tombstones());
  return recent.SerializeAsString();
}

wire::Mark WitnessMarkOf(const LogState& log, Roster& roster) {
  wire::Mark mark = log.DescribePast();
  *mark.mutable_position() = log.position();
  *mark.mutable_floor() = log.head.floor();
  *mark.mutable_views() = log.head.views();
  for (wire::View& view : *mark.mutable_views()) {
    view.clear_gone();
    // The view's list may be lost with the ledger, and a member that restarts can no longer name itself.
    for (const NodeList::Member& member : log.Nodes(view.members()))
      view.add_addresses(StableHash(roster[member.node].address()));
  }
  mark.set_bounds(DescribeBounds(log));
  mark.set_recent(DescribeRecent(log));
  return mark;
}

uint64_t EpochThatOverrules(const LogState& log, const LogState& other) {
  const uint64_t first = FirstEpochApart(log, other);
  const auto opened_by_then = [&](const wire::Gap& gap) { return gap.members() > 0 && gap.epoch() <= first; };
  const bool repaired_by_then =
      log.head.trusted_from() <= first || std::ranges::any_of(log.head.gaps(), opened_by_then);
  const bool logs_all = repaired_by_then && log.HasUnnamed() && log.head.unnamed_from().epoch() < first;
  const bool unchanged = log.head.tombstones().empty() && log.head.first_batch() == log.head.next_batch();
  return logs_all && (unchanged || other.position().epoch() < first) ? first : 0;
}

wire::RecentTombstones MakeUpForLostEntries(LogState& log, std::span<const wire::Mark* const> marks,
                                            uint64_t epoch) {
  const Stamp all = StampAt(epoch, kLongAgo);
  wire::RecentTombstones recalled;
  std::vector<LogState> histories;
  Stamp base, oldest_label;
  for (const wire::Mark* mark : marks) {
    const auto contains = [&](const LogState& each) { return each.Contains(*mark); };
    if (contains(log) || std::ranges::any_of(histories, contains)) continue;
    histories.emplace_back(LogState::Of(*mark)).RaiseFloor(wire::StampOf(mark->floor()));
    const bool joins = histories.size() == 1 && AreOrdered(histories.back(), log);
    const bool ordered = joins || (histories.size() == 1 && BeganAfter(histories.back(), log));
    const Needs needs = Recall(log, *mark, ordered ? &recalled : nullptr);
    if (histories.size() == 1 && !ordered)
      recalled = RecallFromFork(*mark, FirstEpochApart(log, histories.back()), all);
    base = std::max(base, needs.synced);
    // Without a checkpoint, this log's own changes have left no tombstones for disks. A history that goes on
    // from it speaks for those too.
    const bool had_no_disks = histories.size() == 1 && !joins && !log.head.has_checkpoint();
    oldest_label = std::max(oldest_label, had_no_disks ? all : needs.label.value_or(all));
  }
  if (histories.empty()) return {};
  log.RaiseBase(base);
  if (oldest_label < all) log.head.mutable_checkpoint();
  log.BarLabelsBefore(oldest_label);
  return recalled;
}

void AdoptFromOlderRelease(LogState& log) {
  if (log.head.ends_kept_in() == log.position().term()) return;
  log.head.set_drives_unknown(log.head.has_checkpoint());
  log.BarLabelsBefore(StampAt(log.head.trusted_from(), kLongAgo));  // Its repairs recalled nothing.
  if (log.head.tombstones().empty() && log.head.first_batch() == log.head.next_batch()) return;
  wire::TombstonePlace end;
  *end.mutable_entry() = log.position();
  wire::SetStamp(end.mutable_logged(), StampAt(log.position().epoch() + 1, kLongAgo));
  *log.head.mutable_end_of_batches() = *log.head.mutable_end_of_tombstones() = end;
}

}  // namespace rangewell::meta
