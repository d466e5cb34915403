#include "meta/ownership/named_drives.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

#include "base/ids.h"
#include "wire/absent_nodes.h"

namespace rangewell::meta {
namespace {

bool IsDrained(const NodeInfo& node) {
  return node.draining() && node.heartbeat.replicas() + node.heartbeat.incoming() == 0;
}

bool SaidGoodbye(const NodeInfo& node) { return !node.up() && node.farewell == NodeInfo::kGoodbye; }

NodeList::Drive PlaceholderFor(const NodeInfo& node) {
  const uint64_t address = StableHash(node.address());
  return {address, address, node.incarnation()};
}

bool IsPlaceholder(const NodeList::Drive& drive) { return drive.id == drive.address; }

// A stream's first heartbeat names no drives.
bool HasNamedAllItsDrives(const NodeInfo& node) {
  const wire::NodeHeartbeat& said = node.heartbeat;
  return node.stream != 0 && said.unread_drives() == 0 && (!said.has_disks() || !said.drives().empty());
}

NodeList::Drives DrivesOf(Roster& roster, const std::function<bool(const NodeInfo&)>& chosen) {
  NodeList::Drives drives;
  for (const NodeInfo& node : roster.nodes()) {
    if (node.heartbeat.drives().empty() || !chosen(node)) continue;
    const uint64_t address = StableHash(node.address());
    for (const uint64_t id : node.heartbeat.drives()) drives.push_back({id, address, node.incarnation()});
  }
  std::ranges::sort(drives);
  return drives;
}

bool Has(const NodeList::Drives& drives, uint64_t id) {
  return std::ranges::binary_search(drives, id, {}, &NodeList::Drive::id);
}

std::pair<uint64_t, uint64_t> PlaceOf(const NodeList::Drive& drive) { return {drive.id, drive.address}; }

// Copies of a drive share its id, so each of `found` accounts for only one of `named`: that which was at its
// address, or else any, since it may have moved. Gives the rest.
NodeList::Drives Unaccounted(const NodeList::Drives& named, const NodeList::Drives& found) {
  NodeList::Drives gone, come, rest;
  std::ranges::set_difference(named, found, std::back_inserter(gone), {}, PlaceOf, PlaceOf);
  std::ranges::set_difference(found, named, std::back_inserter(come), {}, PlaceOf, PlaceOf);
  std::ranges::set_difference(gone, come, std::back_inserter(rest), {}, &NodeList::Drive::id,
                              &NodeList::Drive::id);
  return rest;
}

// Drives that are left behind follow one that has moved, since their node may only have a new address.
void FollowMoves(const NodeList::Drives& before, NodeList::Drives& after) {
  NodeList::Drives gone, come;
  std::ranges::set_difference(before, after, std::back_inserter(gone), {}, PlaceOf, PlaceOf);
  std::ranges::set_difference(after, before, std::back_inserter(come), {}, PlaceOf, PlaceOf);
  for (const NodeList::Drive& arrived : come) {
    const auto left = std::ranges::find(gone, arrived.id, &NodeList::Drive::id);
    if (left == gone.end()) continue;
    for (NodeList::Drive& fellow : after) {
      if (fellow.address == left->address && Has(before, fellow.id) && !Has(come, fellow.id))
        fellow.address = arrived.address;
    }
  }
  std::ranges::sort(after);
}

// Whether it may be a node of which the pool knows drives under another address.
bool MayHaveLostDrives(const NodeInfo& node) {
  return !node.heartbeat.has_disks() || node.heartbeat.blank_drive();
}

}  // namespace

const NodeList::Drives& NamedDrives::Named() const {
  static const NodeList::Drives none;
  const LogState& log = log_.draft();
  return log.head.drives() != 0 ? log.lists.at(log.head.drives())->drives : none;
}

// A drive that a running node has may have been taken from one that is down.
NodeList::Drives NamedDrives::Present() const {
  const auto of_nodes = [&](bool up) {
    return DrivesOf(services_.roster, [&](const NodeInfo& node) {
      return node.up() == up && !IsDrained(node) && !SaidGoodbye(node) && counts_(node);
    });
  };
  const NodeList::Drives running = of_nodes(true);
  const NodeList::Drives unmoved = Unaccounted(Named(), running);
  NodeList::Drives stopped = of_nodes(false), present;
  std::erase_if(stopped, [&](const Drive& drive) {
    const bool known = Has(running, drive.id) || Has(Named(), drive.id);
    return known && !std::ranges::binary_search(unmoved, PlaceOf(drive), {}, PlaceOf);
  });
  stopped.erase(std::ranges::unique(stopped, {}, PlaceOf).begin(), stopped.end());  // Runs at one address.
  std::ranges::merge(running, stopped, std::back_inserter(present));
  return present;
}

// A drain may have been cancelled since this server last heard of it.
NodeList::Drives NamedDrives::Emptied() const {
  const Time lately = services_.loop.Now() - kSilenceLimit;
  return DrivesOf(services_.roster, [&](const NodeInfo& node) {
    return SaidGoodbye(node) || (IsDrained(node) && node.heartbeat_at > lately);
  });
}

// A node may have been upgraded together with the server, which then never hears its older run.
void NamedDrives::AddPlaceholders() {
  LogState& log = log_.Amend();
  log.head.clear_drives_unknown();
  NodeList::Drives named = Named();
  const auto add = [&](uint64_t list) {
    for (const NodeList::Member& member : log.Nodes(list)) {
      const NodeInfo& node = services_.roster[member.node];
      const Drive placeholder = PlaceholderFor(node);
      if (std::ranges::count(named, placeholder.address, &Drive::address) == 0) named.push_back(placeholder);
    }
  };
  for (const auto& view : std::views::reverse(log.head.views())) add(view.members());
  for (const auto& absence : log.head.absences()) {
    if (!absence.forgotten()) add(absence.nodes());
  }
  std::ranges::sort(named);
  Log(std::move(named));
}

// A later run may have made a new file where a drive should have been mounted. With kept memory, it has the
// same incarnation.
bool NamedDrives::IsNeedless(const Drive& drive) const {
  return IsPlaceholder(drive) && std::ranges::any_of(services_.roster.nodes(), [&](const NodeInfo& node) {
           if (node.heartbeat.blank_drive() && node.heartbeat.kept_disks()) return false;
           return HasNamedAllItsDrives(node) &&
                  (node.incarnation() == drive.incarnation || (node.up() && !node.heartbeat.blank_drive() &&
                                                               StableHash(node.address()) == drive.address));
         });
}

void NamedDrives::Update() {
  if (log_.draft().head.drives_unknown()) AddPlaceholders();
  const NodeList::Drives present = Present();
  const NodeList::Drives emptied = Emptied();
  const auto before = std::exchange(left_out_since_, {});
  NodeList::Drives named = present;
  hold_checkpoint_ = false;
  for (const Drive& drive : Unaccounted(Named(), present)) {
    if (std::ranges::binary_search(emptied, drive) || IsNeedless(drive)) continue;
    const Time since = before.contains(drive.id) ? before.at(drive.id) : services_.loop.Now();
    const std::optional<Stamp> issued = receipts_.IssuedFor(drive.id);
    const bool passed = issued.value_or(StampAt(log_.epoch(), since)) < log_.draft().base();
    if (passed && !issued) continue;
    hold_checkpoint_ |= !passed;
    left_out_since_[drive.id] = since;
    named.push_back(drive);
  }
  std::ranges::sort(named);
  FollowMoves(Named(), named);
  Log(std::move(named));
}

std::vector<uint64_t> NamedDrives::LongLeftOut() const {
  std::vector<uint64_t> ids;
  if (left_out_since_.empty()) return ids;
  for (const Drive& drive : ToForget(std::string(wire::kAbsentNodes))) {
    const auto since = left_out_since_.find(drive.id);
    if (since != left_out_since_.end() && since->second + kLease / 2 <= services_.loop.Now())
      ids.push_back(drive.id);
  }
  return ids;
}

// Just after a restart, the node's earlier run may still count as up, and the last update is out of date.
bool NamedDrives::OutlastsDrainOf(const NodeInfo& node) const {
  if (!node.up() || !IsDrained(node)) return false;
  const bool may_lack_one = node.heartbeat.unread_drives() > 0 || node.heartbeat.blank_drive();
  if (may_lack_one && places_.WelcomesNameless()) return true;  // A lost log named it.
  const NodeList::Drives running = DrivesOf(services_.roster, [&](const NodeInfo& each) {
    return &each == &node ||
           (each.up() && each.address() != node.address() && each.heartbeat_at > node.started);
  });
  const auto was_anothers = [&](const Drive& drive) {
    return std::ranges::any_of(services_.roster.nodes(), [&](const NodeInfo& other) {
      return other.heartbeat_at > node.started && StableHash(other.address()) == drive.address;
    });
  };
  // After a loss of power, a drive that has moved may pass for a clone, and so also keep its earlier name.
  const auto has = [&](const Drive& drive) {
    return std::ranges::count(node.heartbeat.drives(), drive.id) > 0;
  };
  const auto was_beside_its_own = [&](const Drive& drive) {
    return !has(drive) && std::ranges::any_of(Named(), [&](const Drive& fellow) {
      return fellow.address == drive.address && has(fellow);
    });
  };
  return std::ranges::any_of(Unaccounted(Named(), running), [&](const Drive& drive) {
    return (drive.address == StableHash(node.address()) || was_beside_its_own(drive) ||
            node.heartbeat.unread_drives() > 0 || (MayHaveLostDrives(node) && !was_anothers(drive))) &&
           !IsNeedless(drive);
  });
}

// A node that has never dialed this server may still have the drives that were at its address.
NodeList::Drives NamedDrives::ToForget(const std::string& address) const {
  std::set<uint64_t> unheard;
  for (const NodeInfo& node : services_.roster.nodes()) {
    if (node.stream == 0 && counts_(node)) unheard.insert(StableHash(node.address()));
  }
  NodeList::Drives chosen;
  std::ranges::copy_if(Unaccounted(Named(), Present()), std::back_inserter(chosen), [&](const Drive& drive) {
    return !unheard.contains(drive.address) &&
           (address == wire::kAbsentNodes || drive.address == StableHash(address));
  });
  return chosen;
}

bool NamedDrives::Names(const std::string& address) const { return !ToForget(address).empty(); }

void NamedDrives::Forget(const std::string& address) {
  NodeList::Drives rest;
  std::ranges::set_difference(Named(), ToForget(address), std::back_inserter(rest));
  Log(std::move(rest));
  Update();
}

void NamedDrives::Log(NodeList::Drives drives) {
  if (drives == Named()) return;
  LogState& log = log_.Amend();
  log.head.set_drives(drives.empty() ? 0 : log.Keep(services_.lists.Make({}, std::move(drives))));
}

}  // namespace rangewell::meta
