#include "meta/ownership/views.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/ids.h"
#include "meta/ownership/absences.h"
#include "wire/absent_nodes.h"
#include "wire/generation.h"

namespace rangewell::meta {
namespace {

// Each view stays in the log for seconds, so hundreds of nodes that start together must share a few.
constexpr Duration kPausePerView = 25ms;
constexpr int kViewsWithoutPause = 4;
constexpr Duration kLogProgressEvery = 1min;
constexpr Duration kSucceededRunsKeptFor = 10min;
constexpr size_t kAbsentNodesKept = 1024;  // Or as many as there are members.

// False if some cannot be named.
bool AllMembers(const LogState& log, const std::function<bool(NodeId)>& passes) {
  return std::ranges::all_of(log.head.views(), [&](const wire::View& view) {
    return view.members() != 0 &&
           std::ranges::all_of(log.Nodes(view.members()), passes, &NodeList::Member::node);
  });
}

void RemoveFromViews(LogState& log, NodeLists& lists, const std::function<bool(NodeId)>& chosen) {
  for (wire::View& view : *log.head.mutable_views()) {
    NodeList::Members rest = log.Nodes(view.members());
    const size_t count =
        std::erase_if(rest, [&](const NodeList::Member& member) { return chosen(member.node); });
    if (count == 0) continue;
    view.set_gone(static_cast<uint32_t>(view.gone() + count));
    view.set_members(log.Keep(lists.Make(std::move(rest))));
  }
}

}  // namespace

Views::Views(Services& services, ShardLog& log, Attachments& attachments, Tombstones& tombstones,
             io::Callback on_change)
    : services_(services),
      log_(log),
      attachments_(attachments),
      tombstones_(tombstones),
      on_change_(std::move(on_change)),
      standby_(services, log, on_change_) {}

void Views::Begin() {
  began_ = services_.loop.Now();
  Recount();
}

// A node that the draft has taken off the roster needs tombstones until that counts.
void Views::Recount() {
  const std::vector<Listed> before =
      std::exchange(places_, std::vector<Listed>(services_.roster.nodes().size()));
  const Place unnamed_before = std::exchange(unnamed_, kStranger);
  const auto note = [&](const LogState& log, uint64_t list, Place place, bool forgotten = false) {
    if (list == 0) unnamed_ = place;
    for (const NodeList::Member& member : log.Nodes(list))
      places_[member.node] = {place, &log == &log_.draft(), forgotten};
  };
  for (const LogState* log : {&log_.counted(), &log_.draft()}) {
    for (const auto& absence : log->head.absences())
      note(*log, absence.nodes(), kAbsent, absence.forgotten());
    for (const wire::View& view : log->head.views())
      note(*log, view.members(), log == &log_.draft() ? kMember : kAbsent);
  }
  for (NodeId node = 0; node < places_.size(); ++node) {
    const Listed was = node < before.size() ? before[node] : Listed();
    changes_ += places_[node].place != was.place || places_[node].forgotten != was.forgotten ? 1 : 0;
  }
  changes_ += unnamed_ != unnamed_before ? 1 : 0;
  retire_at_ = kLongAgo;
  on_change_();
}

void Views::Changed() {
  Recount();
  log_.WhenCounted([this] { Recount(); });
}

bool Views::IsAmongUnnamed(Stamp synced) const {
  return log_.draft().HasUnnamed() && synced >= wire::StampOf(log_.draft().head.unnamed_from());
}

// One that the draft has struck off will soon get no tombstones.
bool Views::IsOnRoster(const NodeInfo& node, Stamp synced) const {
  return IsWelcome(node.id) || IsAmongUnnamed(synced);
}

bool Views::Advance() {
  Roster& roster = services_.roster;
  if (std::exchange(goodbyes_, roster.goodbyes()) != roster.goodbyes()) {
    StrikeOff([&](NodeId node) { return roster[node].farewell == NodeInfo::kGoodbye; });
  }
  const bool settled = Propose();
  if (const wire::View* current = log_.CurrentView(log_.counted())) {
    Announce(*current);
    Release(*current);
    Retire(*current);
  }
  EndSucceededRuns();
  DropForgotten();
  Trim();
  return !settled || log_.draft().head.views_size() > 1;
}

// A member that only other servers hear stays, so that the standby can renew its lease.
NodeList::Members Views::WantedMembers() const {
  const LogState& log = log_.draft();
  NodeList::Members members;
  for (const NodeInfo& node : services_.roster.nodes()) {
    if (attachments_.StateOf(node.id) >= Attachment::kReported && !attachments_.IsStuck(node.id))
      members.push_back({node.id});
  }
  if (log.head.views().empty()) return members;
  for (const NodeList::Member& member : log.Nodes(log.head.views().rbegin()->members())) {
    if (attachments_.StateOf(member.node) < Attachment::kReported && !attachments_.IsStuck(member.node) &&
        services_.roster.HeardOfLate(services_.roster[member.node]))
      members.insert(std::ranges::lower_bound(members, member), member);
  }
  return members;
}

// Says whether the latest view is as it should be, and all its members are attached.
bool Views::Propose() {
  const Time now = services_.loop.Now();
  const wire::View::Server* standby = standby_.Choose();
  const uint32_t outage_limit = wire::OutageLimitOf(services_.membership.map()) / 1s;
  const wire::View* last = log_.CurrentView(log_.draft());
  const bool had_standby = last != nullptr && last->servers_size() > 1;
  const bool same_terms =
      last != nullptr && had_standby == (standby != nullptr) && last->outage_limit_s() == outage_limit;
  if (same_terms && complete_at_ == services_.roster.changes()) {
    standby_.Logged();
    return true;
  }

  NodeList::Members members = WantedMembers();
  const bool all_attached = members.size() == attachments_.CountFrom(Attachment::kReported);
  if (last != nullptr) {
    if (same_terms && last->size() == members.size() && log_.draft().Nodes(last->members()) == members) {
      if (all_attached && members.size() == services_.roster.count_up())
        complete_at_ = services_.roster.changes();
      standby_.Logged();
      return all_attached;
    }
    const Duration pause = kPausePerView * (log_.draft().head.views_size() - kViewsWithoutPause);
    const bool changes_wait = had_standby && standby == nullptr;
    if (!changes_wait && now < proposed_ + pause) return false;
    if (log_.IsInDraftOnly(last->id())) return false;  // A view goes by the entry that logs it.
  }

  proposed_ = now;
  LogState& log = log_.Amend();
  EndAbsences(log, services_.lists, [&](NodeId node) {
    return std::ranges::binary_search(members, node, {}, &NodeList::Member::node);
  });
  wire::View& view = *log.head.add_views();
  *view.mutable_id() = log.position();
  view.set_size(static_cast<uint32_t>(members.size()));
  view.set_members(log.Keep(services_.lists.Make(std::move(members))));
  view.set_outage_limit_s(outage_limit);
  wire::View::Server& self = *view.add_servers();
  self.set_id(services_.membership.id());
  self.set_address(services_.membership.address());
  if (standby != nullptr) *view.add_servers() = *standby;
  standby_.Logged();
  Changed();
  // Until three quarters of the members have it, no poll can succeed.
  log_.WhenCounted([this] {
    for (const auto state : {Attachment::kReported, Attachment::kListing, Attachment::kSynced})
      attachments_.Prompt(state);
  });
  return all_attached;
}

void Views::Announce(const wire::View& current) {
  const Time now = services_.loop.Now();
  const uint64_t index = current.id().index();
  services_.polls.Adopt(log_.shard(), current, services_.membership.id());
  adopted_[services_.membership.address()] = index;

  for (const wire::View& view : log_.counted().head.views()) {
    const auto closing = closings_.find(wire::TagOf(view));
    if (closing != closings_.end() && closing->second.closed != kNever) continue;
    for (const wire::View::Server& server : view.servers()) {
      const std::string& address = server.address();
      if (adopted_[address] >= index || HasLeft(server, view)) continue;
      auto& [told_index, told_at] = told_[address];
      if (told_index == index && now < told_at + Announcer::kTimeout / 2) continue;
      told_[address] = {index, now};
      services_.announcer.Tell(address, log_.shard(), current, lifetime_.Guard([this, address, index] {
        adopted_[address] = std::max(adopted_[address], index);
        on_change_();
      }));
    }
  }
}

// Whether it is older than the view that this owner logged at that index, if that is not 0.
bool Views::IsBefore(const wire::View& view, uint64_t index) const {
  return index > (view.id().term() == log_.term() ? view.id().index() : 0);
}

bool Views::HasLeft(const wire::View::Server& server, const wire::View& view) const {
  const auto adopted = adopted_.find(server.address());
  return (adopted != adopted_.end() && IsBefore(view, adopted->second)) ||
         std::ranges::count(services_.membership.map().stopped(), server.id()) > 0;
}

bool Views::IsClosed(const wire::View& view, Time superseded) {
  if (services_.loop.Now() >= superseded + WithClockMargin(std::chrono::seconds(view.outage_limit_s())) ||
      std::ranges::all_of(view.servers(), [&](const auto& server) { return HasLeft(server, view); }))
    return true;
  const auto moved_on = [&](NodeId node) {
    return IsBefore(view, attachments_[node].view_held) ||
           services_.roster.IsReplaced(services_.roster[node]);
  };
  const size_t moved =
      std::ranges::count_if(log_.draft().Nodes(view.members()), moved_on, &NodeList::Member::node);
  return moved + view.gone() >= MembersToClose(view);
}

// Whether every lease under the superseded view at that place in the draft has. If not, notes how far it is.
bool Views::HasRunOut(int place, bool leaves_any, Time last_lease) {
  const Time now = services_.loop.Now();
  const wire::View& view = log_.draft().head.views(place);
  const Duration waited = std::chrono::seconds(view.waited_s());
  Closing& closing = closings_.try_emplace(wire::TagOf(view), Closing{now - waited}).first->second;
  if (closing.closed == kNever && IsClosed(view, closing.superseded)) closing.closed = now;
  if (closing.closed != kNever) {
    // Few deaths could keep a later owner from closing such a view again. Without servers, it is closed.
    const bool fragile = view.size() < log_.draft().head.views().rbegin()->size();
    if (fragile && !view.servers().empty()) log_.Amend().head.mutable_views(place)->clear_servers();
    const Time runs_out =
        std::max(closing.closed + kRenewalWait, leaves_any ? last_lease + kLeaseWait : kLongAgo);
    retire_at_ = std::min(retire_at_, runs_out);
    return now >= runs_out;
  }
  retire_at_ = kLongAgo;

  // So that a takeover does not begin the count again.
  if (now >= closing.superseded + waited + kLogProgressEvery)
    log_.Amend().head.mutable_views(place)->set_waited_s((now - closing.superseded) / 1s);
  if (leaves_any && now >= std::max(closing.superseded, began_) + kLeaseWait) {
    for (const wire::View::Server& server : view.servers()) {
      if (!HasLeft(server, view)) awaited_servers_.insert(server.address());
    }
  }
  return false;
}

// A member that has resigned has no lease to wait for, so it is absent as soon as no view would give it one.
void Views::Release(const wire::View& current) {
  if (log_.draft().head.views_size() == 1) return;
  const auto may_get_lease = [&](NodeId node) {
    return std::ranges::any_of(log_.draft().head.views(), [&](const wire::View& view) {
      return !IsBefore(view, current.id().index()) &&
             std::ranges::binary_search(log_.draft().Nodes(view.members()), node, {},
                                        &NodeList::Member::node);
    });
  };
  NodeList::Members leaving;
  Time granted = began_;
  for (NodeId node = 0; node < attachments_.all().size(); ++node) {
    if (!attachments_[node].resigned || PlaceOf(node) != kMember || may_get_lease(node)) continue;
    leaving.push_back({node});
    granted = std::max(granted, attachments_[node].granted);
  }
  if (leaving.empty()) return;

  LogState& log = log_.Amend();
  RemoveFromViews(log, services_.lists, [&](NodeId node) {
    return std::ranges::binary_search(leaving, node, {}, &NodeList::Member::node);
  });
  AddAbsence(log, services_.lists, leaving, StampAt(log_.epoch(), granted + 1ns), Leaving::kResigned);
  Changed();
}

bool Views::HasResigned(NodeId node) const {
  return std::ranges::any_of(log_.draft().head.absences(), [&](const wire::LogHead::Absence& absence) {
    return absence.resigned() &&
           std::ranges::binary_search(log_.draft().Nodes(absence.nodes()), node, {}, &NodeList::Member::node);
  });
}

void Views::Retire(const wire::View& current) {
  if (services_.loop.Now() < retire_at_) return;
  retire_at_ = kNever;
  awaited_servers_.clear();
  if (log_.draft().head.views_size() == 1) return;
  std::vector<bool> in_later_view(places_.size());
  bool retired = false;
  for (int i = log_.draft().head.views_size() - 1; i >= 0; --i) {
    const wire::View& view = log_.draft().head.views(i);
    NodeList::Members leaving;
    Time last_lease = began_;
    for (const NodeList::Member& member : log_.draft().Nodes(view.members())) {
      if (in_later_view[member.node]) continue;
      leaving.push_back(member);
      last_lease = std::max(last_lease, attachments_[member.node].granted);
    }
    const bool leaves_any = !leaving.empty() || view.members() == 0;

    if (IsBefore(view, current.id().index()) && HasRunOut(i, leaves_any, last_lease)) {
      LogState& log = log_.Amend();
      if (view.members() != 0 ? leaves_any : wire::Inherits(services_.membership.map().generation()))
        AddAbsence(log, services_.lists, leaving, StampAt(log_.epoch(), last_lease + 1ns), Leaving::kSilent);
      closings_.erase(wire::TagOf(view));
      log.head.mutable_views()->DeleteSubrange(i, 1);
      retired = true;
      continue;
    }
    for (const NodeList::Member& member : leaving) in_later_view[member.node] = true;
  }
  if (retired) Changed();
}

void Views::StrikeOff(const std::function<bool(NodeId)>& gone) {
  const auto struck = [&](NodeId node) { return !services_.roster[node].up() && gone(node); };
  bool any = false;
  for (NodeId node = 0; node < places_.size(); ++node) any |= PlaceOf(node) != kStranger && struck(node);
  if (!any) return;

  LogState& log = log_.Amend();
  RemoveFromViews(log, services_.lists, struck);
  EndAbsences(log, services_.lists, struck);
  Changed();
}

// A run that left only its disks has ended, and is awaited only until they are back. Any other may be the
// original of a clone, so it stays absent for a while, unless it would crowd nodes that are only away out of
// the log. Its drives stay named either way.
void Views::EndSucceededRuns() {
  Roster& roster = services_.roster;
  const Time now = services_.loop.Now();
  if (now < runs_seen_to_ + kHeartbeatInterval / 2) return;
  runs_seen_to_ = now;
  const auto has_ended = [&](NodeId node) {
    const NodeInfo* successor = roster.SuccessorOf(roster[node]);
    return roster[node].farewell == NodeInfo::kLeftDisks && IsWelcome(node) && successor != nullptr &&
           attachments_.StateOf(successor->id) == Attachment::kSynced && !successor->heartbeat.awaits_drive();
  };
  if (std::ranges::any_of(roster.succeeded(), has_ended)) StrikeOff(has_ended);

  const bool crowded = 2 * CountAbsent(log_.draft()) > MostAbsent();
  const auto is_overdue = [&](NodeId node) {
    return PlaceOf(node) == kAbsent && IsWelcome(node) && roster[node].succeeded() &&
           (crowded || now >= roster[node].succeeded_at + kSucceededRunsKeptFor) &&
           now >= roster.UnheardForALeaseAt(roster[node]);
  };
  if (std::ranges::none_of(roster.succeeded(), is_overdue)) return;
  NoteLapsed(log_.Amend(), is_overdue);
  ForgetNodes(is_overdue);
}

size_t Views::MostAbsent() const {
  const auto& views = log_.draft().head.views();
  return std::max<size_t>(kAbsentNodesKept, views.empty() ? 0 : views.rbegin()->size());
}

bool Views::Names(const std::string& address) const {
  if (address == wire::kAbsentNodes)
    return !std::ranges::all_of(log_.draft().head.absences(), &wire::LogHead::Absence::forgotten);
  const auto node_there = [&](const NodeInfo& node) {
    return node.address() == address && PlaceOf(node.id) != kStranger && !IsForgotten(node.id);
  };
  const auto server_there = [&](const wire::View& view) {
    return std::ranges::count(view.servers(), address, &wire::View::Server::address) > 0;
  };
  return std::ranges::any_of(services_.roster.nodes(), node_there) ||
         std::ranges::any_of(log_.draft().head.views(), server_there);
}

bool Views::Forget(const std::string& address) {
  const bool absent = address == wire::kAbsentNodes;
  const auto named = [&](NodeId node) {
    return absent ? PlaceOf(node) == kAbsent : services_.roster[node].address() == address;
  };
  for (const NodeInfo& node : services_.roster.nodes()) {
    if (!node.up() && IsWelcome(node.id) && named(node.id)) NoteGivenUp(log_.Amend(), node.incarnation());
  }
  ForgetNodes(named);
  if (absent) return ForgetUnnamed();
  for (int i = 0; i < log_.draft().head.views_size(); ++i) {
    const wire::View& view = log_.draft().head.views(i);
    const auto server = std::ranges::find(view.servers(), address, &wire::View::Server::address);
    if (server != view.servers().end()) log_.Amend().head.mutable_views(i)->mutable_servers()->erase(server);
  }
  on_change_();
  return true;
}

// They share one absence with those that were forgotten before.
void Views::ForgetNodes(const std::function<bool(NodeId)>& named) {
  const auto chosen = [&](NodeId node) {
    return places_[node].in_draft && (IsForgotten(node) || (!services_.roster[node].up() && named(node)));
  };
  NodeList::Members nodes;
  Stamp left;
  for (NodeId node = 0; node < places_.size(); ++node) {
    if (!chosen(node)) continue;
    nodes.push_back({node});
    if (PlaceOf(node) == kMember)
      left = std::max(left, StampAt(log_.epoch(), std::max(began_, attachments_[node].granted) + 1ns));
  }
  if (nodes.empty()) return;

  LogState& log = log_.Amend();
  for (const auto& absence : log.head.absences()) {
    if (std::ranges::any_of(log.Nodes(absence.nodes()), chosen, &NodeList::Member::node))
      left = std::max(left, wire::StampOf(absence.left()));
  }
  RemoveFromViews(log, services_.lists, chosen);
  EndAbsences(log, services_.lists, chosen);
  AddAbsence(log, services_.lists, nodes, left, Leaving::kForgotten);
  ShutOutStrangers();
  Changed();
  DropForgotten();
}

// A node that has been let in as one of them needs their tombstones until it is in a view.
bool Views::ForgetUnnamed() {
  if (unnamed_ != kAbsent) return true;
  for (NodeId node = 0; node < attachments_.all().size(); ++node) {
    if (attachments_.StateOf(node) >= Attachment::kReported &&
        (PlaceOf(node) == kStranger || IsForgotten(node)))
      return false;
  }
  for (auto& absence : *log_.Amend().head.mutable_absences()) {
    if (absence.nodes() == 0) absence.set_forgotten(true);
  }
  ShutOutStrangers();
  Changed();
  DropForgotten();
  return true;
}

// A node hangs up on a silent owner, so it has all but the last few of the leases that it was sent.
bool Views::OthersWereSyncedSince(Stamp stamp) const {
  const LogState& log = log_.draft();
  const auto synced = [&](NodeId node) {
    const Attachment& attachment = attachments_[node];
    if (attachment.state != Attachment::kSynced) return false;
    const Time received = attachment.granted - kSilenceLimit;
    return attachment.synced >= stamp ||
           (received >= attachment.listed && StampAt(log_.epoch(), received) >= stamp);
  };
  return std::ranges::all_of(log.head.absences(), &wire::LogHead::Absence::forgotten) &&
         AllMembers(log, synced);
}

bool Views::MembersWereSynced() const {
  return AllMembers(log_.draft(), [&](NodeId node) { return attachments_[node].listed != kNever; });
}

// Changes leave no tombstones for them from then on. If one returns after all, to a log that has been lost
// meanwhile, only the floor in the other nodes' marks shows that it has missed some. That floor would also
// shut out a node that fell asleep before them, so they stay until it is back, or a tombstone has passed them
// all.
void Views::DropForgotten() {
  const LogState& log = log_.draft();
  std::optional<Stamp> left;
  for (const auto& absence : log.head.absences()) {
    if (absence.forgotten()) left = std::max(left.value_or(Stamp()), wire::StampOf(absence.left()));
  }
  if (!left) return;
  const bool needs_room = tombstones_.full() || 2 * CountAbsent(log) > MostAbsent();
  if (*left > log.floor() && !needs_room && !OthersWereSyncedSince(*left)) return;
  log_.Amend().RaiseFloor(*left);
  DropForgottenUpToFloor(log_.Amend());
  Changed();
}

// From now on changes leave no tombstones for a node that the log does not name.
void Views::ShutOutStrangers() {
  if (!log_.draft().HasUnnamed())
    wire::SetStamp(log_.Amend().head.mutable_unnamed_from(), StampAt(log_.epoch(), services_.loop.Now()));
}

// The base stays a lease behind, so that it passes no node that is in touch.
void Views::Trim() {
  const Time before = services_.loop.Now() - kLeaseWait;
  if (before < began_) return;
  const LogState& log = log_.draft();
  Stamp limit = StampAt(log_.epoch(), before);
  const auto wanted_base = [&] {
    const bool too_many = CountAbsent(log) > MostAbsent();
    return std::max(tombstones_.BaseToFit(limit),
                    too_many && EarliestAbsence(log) <= limit ? EarliestAbsence(log) : Stamp());
  };
  if (wanted_base() > log.base()) {
    for (const Attachment& attachment : attachments_.all()) {
      if (attachment.state == Attachment::kListing &&
          (attachment.synced < log.floor() || attachment.from_disk))
        limit = std::min(limit, attachment.synced);
    }
  }
  const Stamp base = wanted_base();
  if (base > log.base()) log_.Amend().RaiseBase(base);
  tombstones_.DropUpToBase();
  if (log.head.absences().empty() || EarliestAbsence(log) > log.base()) return;
  DropAbsencesUpToBase(log_.Amend());
  ShutOutStrangers();
  Changed();
}

}  // namespace rangewell::meta
