// The part of a Server that answers operators: status, drains, `forget` and `recover`.
#include "meta/figures.h"
#include "meta/server.h"
#include "meta/views/proposal.h"
#include "wire/absent_nodes.h"

namespace rangewell::meta {
namespace {

constexpr Duration kListDownNodesFor = 10min;
constexpr Duration kReleaseNodesAfter = 1min;
constexpr Duration kForgetWithin = 1500ms;  // Then the caller asks again.
constexpr size_t kNodesPerStep = 64;
constexpr size_t kMaxInquiries = 16;  // Any more are answered in one step, so that they cannot pile up.

}  // namespace

// A node that has been cut off is missed only after some seconds.
void Server::CheckDrain(const wire::Drain& drain, const Respond& respond) {
  if (membership_->cut_off() || !membership_->OwnsShards(membership_->map()))
    return respond(wire::ResponseMessage(wire::OK));
  address_checks_.CheckOthers(drain.node(), wire::ReplicasOf(membership_->map()), [respond](bool enough) {
    respond(wire::ResponseMessage(enough ? wire::OK : wire::UNAVAILABLE));
  });
}

wire::Message Server::Drain(const wire::Drain& drain) {
  const NodeInfo* node = roster_.Find(drain.node());
  if (node == nullptr || !node->up()) return wire::ResponseMessage(wire::UNAVAILABLE, "the node is not up");
  // It may be a twin, whose empty drain would pass for that of the node at the address.
  if (node->reach != NodeInfo::kReached)
    return wire::ResponseMessage(wire::UNAVAILABLE, "the node does not answer at its address");
  wire::Message order;
  order.mutable_drain()->set_node(node->address());
  order.mutable_drain()->set_cancel(drain.cancel());
  order.mutable_drain()->set_id(drain.id());
  order.mutable_drain()->set_follows(drain.follows());
  node->channel->Send(order);
  return wire::ResponseMessage(wire::OK);
}

// Any server can have the roster forget it. Each then sees to its own shards, so the operator asks them all.
void Server::Forget(const wire::Forget& forget, const Respond& respond, Time asked) {
  const std::string& dead = forget.address();
  if (roster_.AnyRunAt(dead, [&](const NodeInfo& run) { return roster_.HeardOfLate(run); }) ||
      std::ranges::count(membership_->map().members(), dead, &wire::Member::address) > 0)
    return respond(wire::ResponseMessage(wire::INVALID, dead + " has just been heard from: stop it first"));
  if (membership_->ledger_lost())
    return respond(membership_->halted()
                       ? NoLedger()
                       : wire::ResponseMessage(wire::NO_LEDGER, "the ledger does not answer"));
  const ViewLog* counted = grants_->counted();
  if (!shards_->AllOpen() || counted == nullptr)
    return respond(wire::ResponseMessage(wire::RETRY, "shards are changing hands"));
  const NodeInfo* listed = roster_.Find(dead);
  const bool known =
      Names(*counted, dead) || shards_->Names(dead) || (listed != nullptr && IsListed(*listed));
  if (forget.dry_run()) return respond(wire::ResponseMessage(known ? wire::OK : wire::MISS));
  // The operator may be wrong, and a node that is only paused would serve on when it wakes.
  const auto may_have_lease = [&](const NodeInfo& run) {
    return run.farewell == NodeInfo::kNone && loop_.Now() < run.heartbeat_at + kLeaseWait;
  };
  if (roster_.AnyRunAt(dead, may_have_lease))
    return respond(wire::ResponseMessage(wire::RETRY, "the node's last lease has yet to run out"));
  if (Awaits(*counted, roster_, dead) || Awaits(*grants_->latest(), roster_, dead)) {
    if (loop_.Now() > asked + kForgetWithin)
      return respond(wire::ResponseMessage(wire::RETRY, "the log of views has yet to forget it"));
    keeper_->Forget(dead);
    return membership_->AfterNextPoll([this, forget, respond, asked](bool read) {
      read ? Forget(forget, respond, asked)
           : respond(wire::ResponseMessage(wire::RETRY, "the ledger does not answer"));
    });
  }

  for (NodeInfo& node : roster_.nodes()) {
    node.forgotten |= node.address() == dead;
    if (dead != wire::kAbsentNodes && node.address() != dead) continue;
    if (std::exchange(node.back_by, kLongAgo) != kLongAgo) shards_->ReviewEntriesOf(node.id);
  }
  shards_->Forget(dead, [respond] { respond(wire::ResponseMessage(wire::OK)); });
}

void Server::CallRoll(const wire::RollCall& call, const Respond& respond) {
  if (call.peer() != 0) return nodes_->CallRoll(call.peer(), respond);
  if (roster_.young()) return respond(wire::ResponseMessage(wire::RETRY, "nodes are still connecting to it"));
  if (call.fence() != 0 && !membership_->confirmed()) {
    membership_->HaltPool("`rangewell recover` has begun, and has not finished", call.fence());
    polls_->StopBefore(call.fence());
  }
  wire::Message message;
  wire::ServerRoll& roll = *message.mutable_server_roll();
  roll.set_pool_id(config_.pool_id);
  roll.set_control_version(wire::kControlVersion);
  roll.set_address(address());
  roll.set_confirmed(membership_->confirmed());
  *roll.mutable_map() = membership_->map();
  roll.set_halted(membership_->halt().why());
  if (const ViewLog* counted = grants_->counted()) roll.set_counted(counted->number());
  roll.set_knock(membership_->knock());
  roll.set_next_generation(membership_->next_generation());
  nodes_->AddTo(roll);
  for (const NodeInfo& node : roster_.nodes()) {
    if (!node.up() && IsListed(node)) roll.add_nodes_down(node.address());
  }
  respond(std::move(message));
}

// An address is listed once, by the run that has it. One that is down stays for as long as it costs every
// change a tombstone, so that it can be forgotten.
bool Server::IsListed(const NodeInfo& node) const {
  if (node.displaced || node.forgotten) return false;
  if (node.up() || loop_.Now() < node.down_since + kListDownNodesFor) return true;
  return roster_.AnyRunAt(node.address(), [&](const NodeInfo& run) {
    const ViewLog::Run* listed =
        grants_->latest() != nullptr ? grants_->latest()->Find(run.name_hash) : nullptr;
    return listed != nullptr && !listed->forgotten && shards_->Costs(run.id);
  });
}

void Server::ReleaseDeparted() {
  release_timer_->Set(loop_.Now() + kReleaseNodesAfter / 4, [this] { ReleaseDeparted(); });
  std::vector<NodeId> departed;
  for (const NodeInfo& node : roster_.nodes()) {
    if (node.name_hash != 0 && !roster_.HeardOfLate(node) && node.repairs == 0 &&
        loop_.Now() > node.down_since + kReleaseNodesAfter && !IsListed(node))
      departed.push_back(node.id);
  }
  shards_->Release(std::move(departed));
}

struct Server::Inquiry {
  Figures figures;
  std::function<void(wire::Description)> done;
  google::protobuf::RepeatedPtrField<wire::Description::Node> nodes = {};
  NodeId next = 0;
  size_t step = kNodesPerStep;
};

void Server::DescribeTo(const access::Grant& grant, std::function<void(wire::Description)> done) {
  shards_->RefreshCensuses([this, inquiry = std::make_shared<Inquiry>(Figures(grant), std::move(done))] {
    if (++inquiries_ > kMaxInquiries) inquiry->step = kMaxNodes;
    ContinueInquiry(inquiry);
  });
}

// Monitors ask often, and in a pool of hundreds of nodes one pass over them all would be the lookups' tail.
void Server::ContinueInquiry(const std::shared_ptr<Inquiry>& inquiry) {
  const size_t end = std::min(roster_.id_limit(), inquiry->next + inquiry->step);
  for (; inquiry->next < end; ++inquiry->next) {
    const NodeInfo& node = roster_[inquiry->next];
    if (node.up()) inquiry->figures.Add(node);
    if (IsListed(node)) DescribeNode(node, *inquiry->nodes.Add());
  }
  if (end < roster_.id_limit())
    return shards_->background().Run(Services::kPasses, [this, inquiry] { ContinueInquiry(inquiry); });
  --inquiries_;
  wire::Description description = Describe();
  description.mutable_nodes()->Swap(&inquiry->nodes);
  inquiry->figures.MoveTo(description, membership_->map());
  shards_->reuse().Describe(inquiry->figures.grant(), description);
  inquiry->done(std::move(description));
}

void Server::DescribeNode(const NodeInfo& node, wire::Description::Node& listed) const {
  *listed.mutable_heartbeat() = node.heartbeat;
  listed.set_up(node.up());
  listed.set_reached(node.answering());
  listed.set_restarting(loop_.Now() < node.back_by);
  if (!node.draining()) return;
  shards_->ForEach([&](Shard& shard) {
    const auto& stranded = shard.census().stranded;
    if (const auto found = stranded.find(node.id); found != stranded.end())
      listed.set_stranded(listed.stranded() + found->second);
    if (shard.tenure().open() && shard.tenure().checkpoints().drives().OutlastsDrainOf(node))
      listed.set_drive_left_out(true);
  });
}

wire::Description Server::Describe() {
  wire::Description description;
  *description.mutable_map() = PublicMap();
  description.set_default_replicas(wire::ReplicasOf(membership_->map()));
  description.set_repairs(stats_.repairs);
  description.set_lookups(stats_.lookups);
  description.set_halted(membership_->WhyHalted());
  for (const std::string& node : UnprovedNodes()) description.add_unproved(node);
  shards_->RefreshCensuses([] {});
  std::set<uint64_t> left_out;
  shards_->ForEach([&](Shard& shard) {
    bool served = membership_->confirmed() && !logs_stalled() && shard.Serves();
    description.set_shards_served(description.shards_served() + (served ? 1 : 0));
    description.set_objects(description.objects() + shard.objects());
    description.set_under_replicated(description.under_replicated() + shard.census().under_replicated);
    description.set_single_copy(description.single_copy() + shard.census().single_copies);
    for (const uint64_t drive : shard.tenure().checkpoints().drives().LongLeftOut()) left_out.insert(drive);
  });
  description.mutable_drives_left_out()->Assign(left_out.begin(), left_out.end());
  const std::set<std::string>& awaited = membership_->closings().awaited_servers();
  description.mutable_awaited_servers()->Assign(awaited.begin(), awaited.end());
  return description;
}

}  // namespace rangewell::meta
