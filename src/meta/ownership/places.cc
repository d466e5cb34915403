#include "meta/ownership/places.h"

#include <algorithm>
#include <utility>

namespace rangewell::meta {
namespace {

bool HasForgotten(const ViewLog* views, RunHash hash) {
  const ViewLog::Run* run = views != nullptr ? views->Find(hash) : nullptr;
  return run != nullptr && run->forgotten;
}

}  // namespace

void Places::Begin() {
  began_ = services_.loop.Now();
  inherited_stays_ = services_.grants.latest()->number();
  ++changes_;
}

// A node whose lease has outlasted `recover` begins its first stay with its shards current.
void Places::FollowViews() {
  ++changes_;
  if (began_ != kNever && place_of_nameless() == kMember && services_.grants.latest() != nullptr)
    inherited_stays_ = std::max(inherited_stays_, services_.grants.latest()->number());
}

// A run that has said farewell serves no more, which is true before any log says so.
Places::Record Places::RecordOf(NodeId node) const {
  const Record& record = services_.grants.RecordOf(node);
  const NodeInfo::Farewell farewell = services_.roster[node].farewell;
  if (farewell == NodeInfo::kNone) return record;
  if (farewell == NodeInfo::kGoodbye || attachments_[node].disks_are_back) return {};
  return {.place = std::min(record.place, Grants::kAbsent), .resigned = true};
}

// For a run that is in a live view. One that has come in with the nameless has no absence of its own to be
// judged by.
bool Places::MayBeCurrent(NodeId node, const Record& record) const {
  if (record.stay <= inherited_stays_ || record.stay == attachments_[node].synced_in) return true;
  return record.as_nameless && record.absent_since == 0;
}

Places::Place Places::PlaceBy(const LogState& log, NodeId node) const {
  const Record record = RecordOf(node);
  const Attachment& attachment = attachments_[node];
  // What it has listed already is not held against a later tombstone.
  if (record.place == Grants::kMember &&
      (attachment.state >= Attachment::kListing || MayBeCurrent(node, record)))
    return kMember;
  // What it has brought is awaited from when it first reports, though the views have yet to name it.
  if (attachment.state >= Attachment::kReported) return kAbsent;
  // No owner has given a newcomer anything, and what it brings is judged as a stranger's.
  const bool newcomer = record.on_roster_since > inherited_stays_ && !record.as_nameless;
  if (record.place == Grants::kStranger || (newcomer && !attachment.has_reported)) return kStranger;
  const bool has_begun_to_list = record.stay != 0 && record.stay == attachment.listed_in;
  const bool left_disks = services_.roster[node].farewell == NodeInfo::kLeftDisks;
  return record.absent_since > log.head.passed() || has_begun_to_list || left_disks ? kAbsent : kStranger;
}

Places::Place Places::NamelessBy(const LogState& log) const {
  const Record& record = services_.grants.nameless();
  if (record.place == Grants::kMember) return kMember;
  return record.absent_since > log.head.passed() ? kAbsent : kStranger;
}

bool Places::IsWelcome(NodeId node) const {
  return PlaceBy(log_.draft(), node) != kStranger && !IsForgotten(node);
}

bool Places::WelcomesNameless() const {
  return NamelessBy(log_.draft()) != kStranger && !HasForgotten(services_.grants.counted(), kNameless);
}

bool Places::IsForgotten(NodeId node) const {
  return attachments_.StateOf(node) < Attachment::kReported && services_.grants.RecordOf(node).stay == 0 &&
         HasForgotten(services_.grants.counted(), services_.roster[node].name_hash);
}

bool Places::HasResigned(NodeId node) const { return PlaceOf(node) == kAbsent && RecordOf(node).resigned; }

// Of a node that it has given no lease, an owner knows only that no earlier one has synced it since.
Stamp Places::AboveLastSyncOf(Time granted) const {
  return StampAt(log_.epoch(), std::max(began_, granted) + 1ns);
}

Places::Moves Places::Advance() {
  EndRunsThatLeftDisks();
  PassThoseBelowBase();
  Moves moves;
  if (std::exchange(looked_at_, changes()) == changes()) return moves;
  noted_.resize(services_.roster.id_limit());
  for (const NodeInfo& node : services_.roster.nodes()) {
    // One that is attached holds nothing up, whatever the views say.
    const Place place = attachments_.StateOf(node.id) == Attachment::kSynced ? kMember : PlaceOf(node.id);
    if (std::exchange(noted_[node.id], place) == place) continue;
    moves.nodes.push_back(node.id);
    if (place == kStranger) strangers_left_ = std::max(strangers_left_, AboveLastSyncOf(node.granted));
  }
  moves.nameless = std::exchange(noted_nameless_, place_of_nameless()) != place_of_nameless();
  return moves;
}

// Such a run is awaited only until its disks are back. Its drives stay named.
void Places::EndRunsThatLeftDisks() {
  Roster& roster = services_.roster;
  for (const NodeId node : roster.succeeded()) {
    if (roster[node].farewell != NodeInfo::kLeftDisks || attachments_[node].disks_are_back) continue;
    const NodeInfo* successor = roster.SuccessorOf(roster[node]);
    if (successor == nullptr || attachments_.StateOf(successor->id) != Attachment::kSynced ||
        successor->heartbeat.awaits_drive())
      continue;
    attachments_[node].disks_are_back = true;
    ++changes_;
  }
}

// They drop the shard if they return, so they need no more tombstones. But every change then passes them by.
void Places::PassThoseBelowBase() {
  const LogState& log = log_.draft();
  if (log.base() < AboveLastSyncOf(kLongAgo)) return;
  uint64_t last_below = 0;
  uint64_t first_above = UINT64_MAX;
  const auto note = [&](uint64_t absent_since, Time granted) {
    if (absent_since <= log.head.passed()) return;
    if (AboveLastSyncOf(granted) <= log.base()) {
      last_below = std::max(last_below, absent_since);
    } else {
      first_above = std::min(first_above, absent_since);
    }
  };
  note(services_.grants.nameless_absent_since(), kLongAgo);
  for (const NodeInfo& node : services_.roster.nodes()) {
    const Record& record = services_.grants.RecordOf(node.id);
    if (record.stay == 0 || !MayBeCurrent(node.id, record)) note(record.absent_since, node.granted);
  }
  const uint64_t passed = std::min(last_below, first_above - 1);
  if (passed <= log.head.passed()) return;
  if (passed > services_.grants.floor()) return services_.grants.WantFloor();
  log_.Amend().head.set_passed(passed);
  ++changes_;
  log_.WhenCounted(lifetime_.Guard([this] { ++changes_; }));
}

}  // namespace rangewell::meta
