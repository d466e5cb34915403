#include "client/operations/drain_operation.h"

#include <fmt/format.h>

#include <set>

#include "base/drive_limits.h"
#include "base/limits.h"
#include "client/operations/describe_operation.h"

namespace rangewell::client {
namespace {

constexpr Duration kCallTimeout = 2s;
constexpr Duration kLongestPause = 500ms;  // Each look costs every meta server a pass over its objects.

// Without this, a drain would make every put fail, and still not finish.
Status CheckRoomWithout(const std::string& leaver, const PoolStatus& pool) {
  std::set<std::string_view> domains;
  for (const NodeStatus& node : pool.nodes) {
    if (node.up && node.reached && !node.draining && node.address != leaver) domains.insert(node.domain);
  }
  if (domains.size() >= pool.replicas) return {};
  return {
      Code::kUnavailable,
      fmt::format("{} cannot be drained, and is left as it was: objects have {} replicas, each in its own "
                  "failure domain, and the other nodes span only {}. Add a node first",
                  leaver, pool.replicas, domains.size())};
}

Status Unproved(const std::string& node) {
  return {
      Code::kUnavailable,
      fmt::format("the drain cannot finish: {} has objects that may have been removed, and those cannot be "
                  "copied. Run `rangewell recover` to keep or to drop them, and ask again",
                  node)};
}

}  // namespace

void DrainOperation::Start() {
  order_ = loop().Random() | 1;
  look_timer_ = loop().NewTimer();
  Look();
}

void DrainOperation::Look() {
  if (call_->revoked()) return Finish();
  auto saw = lifetime_.Guard(
      [this](const Result<Described>& pool) { pool.ok() ? Saw(pool->status) : EndIfItLasts(pool.status()); });
  DescribeOperation::Launch(context_, kCallTimeout, [&home = loop(), saw](Result<Described> pool) {
    home.Post([saw, pool = std::move(pool)]() mutable { saw(pool); });
  });
}

void DrainOperation::LookSoon() {
  pause_ = std::min(2 * pause_, kLongestPause);
  look_timer_->Set(loop().Now() + pause_, [this] { Look(); });
}

void DrainOperation::Saw(const PoolStatus& pool) {
  auto node =
      std::ranges::find_if(pool.nodes, [&](const NodeStatus& listed) { return listed.address == node_; });
  if (node == pool.nodes.end() && pool.serving && !obeyed_) {
    return End(
        {Code::kInvalid,
         fmt::format("the pool has no node at '{}'. `rangewell status` lists their addresses", node_)});
  }
  if (node != pool.nodes.end() && !node->up && node->unproved) return EndIfItLasts(Unproved(node_));
  if (node == pool.nodes.end() || !node->up) {
    return EndIfItLasts({Code::kUnavailable, fmt::format("{} is down, so nothing can be moved from it. What "
                                                         "has a replica elsewhere is repaired by itself",
                                                         node_)});
  }
  // Only a report that shows this call's order is known to be newer than the call.
  if (!obeyed_ && node->drain_order == order_) {
    // Another drain may have begun on the same report as this one.
    if (begins_drain_ && !CheckRoomWithout(node_, pool).ok()) {
      withdrawn_ = std::exchange(order_, loop().Random() | 1);
    } else {
      obeyed_ = *node;
    }
  }
  if (!obeyed_ && node->drain_order == withdrawn_) return Withdraw(pool, *node);
  if (!obeyed_) {
    Status room = cancel_ || node->draining ? Status() : CheckRoomWithout(node_, pool);
    if (!room.ok()) return EndIfItLasts(std::move(room));
    begins_drain_ = !cancel_ && !node->draining;
    if (begins_drain_) return BeginIfOthersAnswer(pool, *node);
    Tell(pool, *node, order_, cancel_);
    return LookSoon();
  }
  if (cancel_) return End({});
  const bool same_run = node->incarnation == obeyed_->incarnation;
  if (same_run && node->clock_ns < obeyed_->clock_ns) return LookSoon();
  if (same_run && node->draining) return Follow(pool, *node);
  EndIfItLasts({Code::kUnavailable,
                fmt::format("{} was restarted, or its drain cancelled, before it was empty", node_)});
}

// The report may be seconds old, so each meta server first asks the nodes that the drain counts on.
void DrainOperation::BeginIfOthersAnswer(const PoolStatus& pool, const NodeStatus& node) {
  struct Round {
    PoolStatus pool;
    NodeStatus node;
    size_t waiting = 0;
    std::optional<std::string> doubter = {};
  };
  const auto round = std::make_shared<Round>(pool, node);
  for (const MetaStatus& meta : pool.metas) {
    if (!meta.up) continue;
    ++round->waiting;
    wire::Message call;
    call.mutable_drain()->set_node(node_);
    call.mutable_drain()->set_dry_run(true);
    const auto answered = [this, round, server = meta.address](wire::Message* answer) {
      const wire::Answer code = answer != nullptr ? answer->response().answer() : wire::RETRY;
      if (code == wire::DENIED) return End({Code::kDenied, answer->response().reason()});
      if (code != wire::OK) round->doubter = server;
      if (--round->waiting > 0) return;
      if (round->doubter) {
        return EndIfItLasts({Code::kUnavailable,
                             fmt::format("{} cannot be drained, and is left as it was: too few of the other "
                                         "nodes answer the meta server {}",
                                         node_, *round->doubter)});
      }
      Tell(round->pool, round->node, order_, /*cancel=*/false);
      LookSoon();
    };
    context_.router.Call(context_.router.CallerFor(meta.address), call, kCallTimeout,
                         lifetime_.Guard(answered));
  }
}

// If the other drain withdraws too, chance decides which of the two asks again first.
void DrainOperation::Withdraw(const PoolStatus& pool, const NodeStatus& node) {
  Tell(pool, node, loop().Random() | 1, /*cancel=*/true);
  look_timer_->Set(loop().Now() + kLongestPause * (1 + loop().Random() % 100) / 100, [this] { Look(); });
}

// Through every meta server, since some may be out of touch with the node. Its heartbeat is the confirmation.
// Even a node that is draining is told, since that voids any older order to cancel that is on its way.
void DrainOperation::Tell(const PoolStatus& pool, const NodeStatus& node, uint64_t order, bool cancel) {
  if (call_->revoked()) return;  // The caller has moved on, and may have given another order.
  // It must see its order obeyed before another call's replaces it, or the two would take turns for good.
  if (std::exchange(followed_, node.drain_order) != node.drain_order) pause_ = kShortestPause;
  for (const MetaStatus& meta : pool.metas) {
    wire::Message call;
    call.mutable_drain()->set_node(node_);
    call.mutable_drain()->set_cancel(cancel);
    call.mutable_drain()->set_id(order);
    call.mutable_drain()->set_follows(node.drain_order);
    context_.router.Call(context_.router.CallerFor(meta.address), call, kCallTimeout,
                         lifetime_.Guard([this](wire::Message* answer) {
                           if (answer != nullptr && answer->response().answer() == wire::DENIED) {
                             End({Code::kDenied, answer->response().reason()});
                           }
                         }));
  }
}

// A draining node takes nothing new, so once it says that it is empty it stays so.
void DrainOperation::Follow(const PoolStatus& pool, const NodeStatus& node) {
  const uint64_t left_before = std::exchange(progress_.replicas_left, node.replicas + node.incoming);
  progress_.bytes_left = node.object_bytes;
  progress_.replicas = std::max(progress_.replicas, progress_.replicas_left);
  progress_.bytes = std::max(progress_.bytes, progress_.bytes_left);
  call_->Set(
      {Code::kTimeout, fmt::format("{} still holds {} replicas. The drain goes on: ask again to wait for it",
                                   node_, progress_.replicas_left)});
  if (options_.on_progress) options_.on_progress(progress_);
  if (node.drive_left_out) {
    return EndIfItLasts(
        {Code::kUnavailable,
         fmt::format(
             "the drain cannot finish: the pool awaits a drive that may be one of {}'s. Start a node with "
             "it, "
             "and any other node that is down, so that no object is "
             "left behind. `rangewell forget absent` gives up the objects of every absent drive and node",
             node_)});
  }
  if (progress_.replicas_left == 0) {
    if (std::ranges::any_of(pool.metas, [](const MetaStatus& meta) { return meta.shards > 0; }))
      return End({});
    call_->Set(
        {Code::kTimeout, fmt::format("{} holds nothing, but no meta server is serving, so none can say "
                                     "whether one of its drives is left out",
                                     node_)});
    obstructed_since_ = kNever;
    return LookSoon();
  }
  if (node.unproved && progress_.replicas_left == left_before) return EndIfItLasts(Unproved(node_));
  if (node.stranded >= progress_.replicas_left) {
    return EndIfItLasts(
        {Code::kUnavailable,
         fmt::format(
             "the drain cannot finish: {0} replicas on {1} have nowhere to go, since every other node "
             "is full, is too small or shares a failure domain with another replica. They stay where they "
             "are, so "
             "do not stop it. Add a node and ask again, "
             "or give up with `rangewell drain --cancel {1}`",
             node.stranded, node_)},
        pool.tiers.size() > 1 ? kDriveRestsFor : 0s);
  }
  obstructed_since_ = kNever;
  LookSoon();
}

// A server that has just restarted has a partial view of the pool for a moment.
// A drive offers no room while it rests.
void DrainOperation::EndIfItLasts(Status obstacle, Duration longer) {
  obstructed_since_ = std::min(obstructed_since_, loop().Now());
  if (obstacle.code() == Code::kDenied || loop().Now() - obstructed_since_ >= kSilenceLimit + longer) {
    return End(std::move(obstacle));
  }
  LookSoon();
}

}  // namespace rangewell::client
