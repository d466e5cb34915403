#include "meta/repair/moves.h"

#include "meta/index/object_calls.h"
#include "meta/repair/repair_targets.h"
#include "wire/fields.h"

namespace rangewell::meta {
namespace {

wire::Message Later(const char* reason) { return wire::ResponseMessage(wire::QUEUED, reason); }

}  // namespace

// None that is leaving itself, or two could each go on the other's word.
std::vector<NodeInfo*> Moves::Staying(const Entry& entry, NodeId leaver) const {
  std::vector<NodeInfo*> staying;
  for (const Copy& copy : entry.copies) {
    NodeInfo& node = services_.roster[copy.node];
    if (copy.state == Copy::kHeld && !copy.vacating && catalog_.attached(copy.node) && node.stays() &&
        node.address() != services_.roster[leaver].address())
      staying.push_back(&node);
  }
  return staying;
}

bool Moves::HasLeaverReported(const wire::ObjectCall& call) const {
  const NodeInfo* leaver = services_.roster.Find(call.node());
  return leaver != nullptr && catalog_.attached(leaver->id);
}

void Moves::Handle(const wire::ObjectCall& call, Entry& entry, const Respond& respond) {
  NodeInfo* leaver = services_.roster.Find(call.node());
  Copy* copy = entry.CopyOn(leaver->id);
  if (copy == nullptr || copy->state != Copy::kHeld) return respond(wire::ResponseMessage(wire::MISS));
  if (std::ranges::any_of(entry.copies, &Copy::vacating)) return respond(Later("a holder is giving it up"));
  reconciler_.replica_sets().Update(entry);
  const bool sheds = call.kind() == wire::ObjectCall::SHED;
  const size_t needed = sheds ? 1 : std::max<size_t>(entry.wanted(), 1);
  const std::vector<NodeInfo*> staying = Staying(entry, leaver->id);
  if (CountDomains(staying) < needed)
    return respond(sheds ? wire::ResponseMessage(wire::BUSY) : CopyAway(entry, staying));

  // Otherwise its going would pass for an eviction, if the new holder failed or drained just then.
  reconciler_.replica_sets().PassPlaceOn(entry, *leaver, staying);
  // From here on it is nobody's keeper. One that stays must first cease to be a spare, which voids any leave
  // to shed that it has been given.
  copy->vacating = true;
  const auto keeps = [&](const NodeInfo* node) { return entry.CopyOn(node->id)->role == Copy::kKeeps; };
  if (std::ranges::any_of(staying, keeps)) return Vacate(entry, leaver->id, needed, respond);
  catalog_.Order(staying.front()->id, wire::Order::KEEP, entry,
                 [=, this, node = leaver->id](Entry* kept, wire::Response* response) {
                   kept != nullptr&& Confirms(response) ? Vacate(*kept, node, needed, respond)
                                                        : End(kept, node, nullptr, respond);
                 });
}

wire::Message Moves::CopyAway(Entry& entry, const std::vector<NodeInfo*>& staying) {
  reconciler_.spares().Postpone(entry);
  const auto being_made = [&](const Copy& copy) {
    return copy.state == Copy::kOrdered && services_.roster[copy.node].up();
  };
  if (std::ranges::any_of(entry.copies, being_made)) return Later("it is being copied");
  if (!HasRoomFor(catalog_, entry, staying)) {
    if (MayRegainRoomFor(catalog_, entry, staying)) return Later("the only nodes with room do not answer");
    const bool all_known =
        catalog_.tenure().attachments().AllAre(Attachment::kSynced) && !services_.roster.young();
    return all_known ? wire::ResponseMessage(wire::BUSY) : Later("nodes have yet to report");
  }
  if (const NodeInfo* target = ChooseRepairTarget(catalog_, entry, staying, kLongAgo))
    reconciler_.OrderRepair(entry, target->id);
  return Later("it is being copied");
}

// As in a drain, the standby hears of the new holder first.
void Moves::Vacate(Entry& entry, NodeId leaver, size_t needed, const Respond& respond) {
  auto send = [=, this, key = entry.key, serial = entry.serial] {
    Entry* moved = catalog_.Find(key, serial);
    const Copy* copy = moved != nullptr ? moved->CopyOn(leaver) : nullptr;
    if (copy == nullptr || !copy->vacating || moved->phase != Entry::kLive || !catalog_.attached(leaver) ||
        !services_.membership.confirmed() || CountDomains(Staying(*moved, leaver)) < needed)
      return End(moved, leaver, nullptr, respond);
    wire::Order order = Catalog::OrderFor(wire::Order::VACATE, *moved);
    order.set_resizing(true);
    std::set<std::string_view> domains;  // By their number the node tells a move from an eviction.
    for (const NodeInfo* node : Staying(*moved, leaver)) {
      if (domains.insert(node->heartbeat.domain()).second) order.add_sources(node->address());
    }
    catalog_.Order(leaver, std::move(order), [=, this](Entry* left, wire::Response* response) {
      End(left, leaver, response, respond);
    });
  };
  services_.feed.WhenMirrored(catalog_.shard(), lifetime_.Guard(std::move(send)));
}

void Moves::End(Entry* entry, NodeId leaver, const wire::Response* response, const Respond& respond) {
  if (Copy* copy = entry != nullptr ? entry->CopyOn(leaver) : nullptr) {
    copy->vacating = false;
    HandPinOver(catalog_, *entry, leaver, response);
    if (Confirms(response) && copy->state == Copy::kHeld) catalog_.Set(*entry, leaver, Copy::kGone);
    reconciler_.replica_sets().Update(*entry);
    reconciler_.Review(*entry);
  }
  const bool settled =
      Confirms(response) || (response != nullptr && response->answer() == wire::BUSY);  // It must keep it.
  respond(settled ? wire::ResponseMessage(response->answer()) : Later("the node has not given it up yet"));
}

}  // namespace rangewell::meta
