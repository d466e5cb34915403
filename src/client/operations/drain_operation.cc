#include "client/operations/drain_operation.h"

#include <fmt/format.h>

#include <map>

#include "base/limits.h"
#include "client/operations/describe_operation.h"

namespace rangewell::client {
namespace {

constexpr Duration kCallTimeout = 2s;
constexpr Duration kLongestPause = 500ms;  // Each look costs every meta server a pass over its objects.
constexpr Duration kAnswerTimeout = 1s;
constexpr size_t kMaxAsked = 2 * kMaxReplicas;
// If the meta servers reach a node for this long while the caller cannot, the fault is the caller's.
constexpr Duration kMetasNoticeWithin = 20s;

using Domains = std::map<std::string_view, std::vector<const NodeStatus*>>;

Domains DomainsWithout(const std::string& leaver, const PoolStatus& pool) {
  Domains domains;
  for (const NodeStatus& node : pool.nodes) {
    if (node.up && node.reached && !node.draining && node.address != leaver)
      domains[node.domain].push_back(&node);
  }
  return domains;
}

// Without this, a drain would make every put fail, and still not finish.
Status CheckRoomWithout(const std::string& leaver, const PoolStatus& pool) {
  const Domains domains = DomainsWithout(leaver, pool);
  if (domains.size() >= pool.replicas) return {};
  return {
      Code::kUnavailable,
      fmt::format("{} cannot be drained, and is left as it was: objects have {} replicas, each in its own "
                  "failure domain, and the other nodes span only {}. Add a node first",
                  leaver, pool.replicas, domains.size())};
}

}  // namespace

void DrainOperation::Start() {
  order_ = loop().Random() | 1;
  look_timer_ = loop().NewTimer();
  connections_.emplace(loop(), context_.credentials, kMaxAsked);
  Look();
}

void DrainOperation::Look() {
  auto saw = lifetime_.Guard(
      [this](const Result<PoolStatus>& pool) { pool.ok() ? Saw(*pool) : EndIfItLasts(pool.status()); });
  DescribeOperation::Launch(context_, kCallTimeout, [&home = loop(), saw](Result<PoolStatus> pool) {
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
    if (begins_drain_ && loop().Now() - kMetasNoticeWithin < first_asked_)
      return BeginIfOthersAnswer(pool, *node);
    Tell(pool, *node, order_, cancel_);
    return LookSoon();
  }
  if (cancel_) return End({});
  const bool same_run = node->incarnation == obeyed_->incarnation;
  if (same_run && node->clock_ns < obeyed_->clock_ns) return LookSoon();
  if (same_run && node->draining) return Follow(*node);
  EndIfItLasts({Code::kUnavailable,
                fmt::format("{} was restarted, or its drain cancelled, before it was empty", node_)});
}

// The meta servers take some seconds to notice that a node has been cut off, so the nodes are asked too.
void DrainOperation::BeginIfOthersAnswer(const PoolStatus& pool, const NodeStatus& node) {
  struct Round {
    PoolStatus pool;
    NodeStatus node;
    size_t ended = 0;
    size_t answered = 0;
  };
  const auto heard =
      lifetime_.Guard([this, round = std::make_shared<Round>(pool, node)](wire::Response* response) {
        round->answered += response != nullptr ? 1 : 0;
        const bool enough = round->answered >= round->pool.replicas;
        if (++round->ended < questions_.size() && !enough) return;
        questions_.clear();
        if (enough) Tell(round->pool, round->node, order_, /*cancel=*/false);
        LookSoon();
      });
  first_asked_ = std::min(first_asked_, loop().Now());
  wire::Message question;  // Any answer will do, and every token may ask this.
  question.mutable_list_slabs();
  for (const auto& [domain, nodes] : DomainsWithout(node_, pool)) {
    if (questions_.size() == kMaxAsked) break;
    questions_.push_back(std::make_unique<transfer::NodeRequest>(
        *connections_, nodes[loop().Random() % nodes.size()]->address, question, kAnswerTimeout, heard));
  }
  if (questions_.empty()) LookSoon();
}

// If the other drain withdraws too, chance decides which of the two asks again first.
void DrainOperation::Withdraw(const PoolStatus& pool, const NodeStatus& node) {
  Tell(pool, node, loop().Random() | 1, /*cancel=*/true);
  look_timer_->Set(loop().Now() + kLongestPause * (1 + loop().Random() % 100) / 100, [this] { Look(); });
}

// Through every meta server, since some may be out of touch with the node. Its heartbeat is the confirmation.
// Even a node that is draining is told, since that voids any older order to cancel that is on its way.
void DrainOperation::Tell(const PoolStatus& pool, const NodeStatus& node, uint64_t order, bool cancel) {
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
void DrainOperation::Follow(const NodeStatus& node) {
  progress_.replicas_left = node.replicas + node.incoming;
  progress_.bytes_left = node.object_bytes;
  progress_.replicas = std::max(progress_.replicas, progress_.replicas_left);
  progress_.bytes = std::max(progress_.bytes, progress_.bytes_left);
  call_->Set(
      {Code::kTimeout, fmt::format("{} still holds {} replicas. The drain goes on: ask again to wait for it",
                                   node_, progress_.replicas_left)});
  if (options_.on_progress) options_.on_progress(progress_);
  if (progress_.replicas_left == 0) return End({});
  if (node.stranded >= progress_.replicas_left) {
    return EndIfItLasts(
        {Code::kUnavailable,
         fmt::format(
             "the drain cannot finish: {0} replicas on {1} have nowhere to go, since every other node "
             "is full, is too small or shares a failure domain with another replica. They stay where they "
             "are, so "
             "do not stop it. Add a node and ask again, "
             "or give up with `rangewell drain --cancel {1}`",
             node.stranded, node_)});
  }
  obstructed_since_ = kNever;
  LookSoon();
}

// A server that has just restarted has a partial view of the pool for a moment.
void DrainOperation::EndIfItLasts(Status obstacle) {
  obstructed_since_ = std::min(obstructed_since_, loop().Now());
  if (obstacle.code() == Code::kDenied || loop().Now() - obstructed_since_ >= kSilenceLimit) {
    return End(std::move(obstacle));
  }
  LookSoon();
}

}  // namespace rangewell::client
