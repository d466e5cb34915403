#include "client/operations/resize_operation.h"

#include <fmt/format.h>

#include "client/operations/describe_operation.h"
#include "wire/fields.h"

namespace rangewell::client {
namespace {

constexpr Duration kCallTimeout = 5s;
constexpr Duration kPause = 10ms;  // While transfers or saves are in the way.
constexpr Duration kLookAgainAfter = 250ms;

void Add(ResizeReport::Amount& amount, uint64_t replicas, uint64_t bytes) {
  amount.replicas += replicas;
  amount.bytes += bytes;
}

}  // namespace

void ResizeOperation::Start() {
  timer_ = loop().NewTimer();
  last_heard_ = loop().Now();
  FindNode();
}

void ResizeOperation::FindNode() {
  auto saw = lifetime_.Guard([this](const Result<Described>& pool) {
    if (pool.status().code() == Code::kDenied) return End(pool.status());
    Found(pool.ok() ? pool->status : PoolStatus());
  });
  DescribeOperation::Launch(context_, kCallTimeout, [&home = loop(), saw](Result<Described> pool) {
    home.Post([saw, pool = std::move(pool)]() mutable { saw(pool); });
  });
}

// A server that has just restarted has a partial view of the pool for a moment.
void ResizeOperation::Found(const PoolStatus& pool) {
  const auto node = std::ranges::find(pool.nodes, node_, &NodeStatus::address);
  if (node == pool.nodes.end() && pool.serving) {
    return End(
        {Code::kInvalid,
         fmt::format("the pool has no node at '{}'. `rangewell status` lists their addresses", node_)});
  }
  if (node == pool.nodes.end() || !node->up) {
    if (loop().Now() > last_heard_ + kSilenceLimit)
      return End(
          {Code::kUnavailable, fmt::format("{} is down, or no meta server can say that it is up", node_)});
    return timer_->Set(loop().Now() + kLookAgainAfter, [this] { FindNode(); });
  }
  request_.set_incarnation(node->incarnation);
  report_.memory_before = report_.memory = node->memory;
  last_heard_ = loop().Now();
  Step(0s);
}

void ResizeOperation::Step(Duration delay) {
  timer_->Set(loop().Now() + delay, [this] {
    if (call_->revoked()) return;  // The caller has moved on, and may have asked for another size.
    wire::Message question;
    *question.mutable_resize() = request_;
    question.mutable_resize()->set_listing(pass_ == Pass::kMoveLastCopies ? wire::Resize::LAST_COPIES
                                           : pass_ == Pass::kEvict        ? wire::Resize::NONE
                                                                          : wire::Resize::OTHERS);
    step_.emplace(context_.io_threads.front()->connections(), node_, std::move(question), kCallTimeout,
                  [this](const wire::Response* response) { Stepped(response); });
  });
}

std::string ResizeOperation::SoFar() const {
  return fmt::format("It has {} bytes now, after {} replicas were moved, {} shed and {} evicted",
                     report_.memory, report_.moved.replicas, report_.shed.replicas, report_.evicted.replicas);
}

void ResizeOperation::NoteObstacle(const std::string& obstacle) {
  call_->Set(Status(Code::kTimeout,
                    fmt::format("{} was not resized in time ({}). {}: ask again", node_, obstacle, SoFar())));
}

void ResizeOperation::Stepped(const wire::Response* response) {
  if (response == nullptr) {
    if (loop().Now() > last_heard_ + kLease)
      return End({Code::kUnavailable, fmt::format("{} does not answer. {}", node_, SoFar())});
    NoteObstacle("it does not answer");
    return Step(kLookAgainAfter);
  }
  if (!response->has_resize_step()) {
    const bool unchanged = report_.memory == report_.memory_before && report_.moved.replicas == 0;
    const Code code =
        response->answer() == wire::INVALID ? Code::kInvalid : ObjectCalls::FailureOf(*response).code();
    return End(unchanged ? Status(code, fmt::format("{}: {}", node_, response->reason()))
                         : Status(Code::kUnavailable,
                                  fmt::format("{}: {}. {}", node_, response->reason(), SoFar())));
  }
  last_heard_ = loop().Now();
  const wire::ResizeStep& step = response->resize_step();
  const bool got_further = std::exchange(report_.memory, step.memory()) != step.memory() ||
                           step.left_on_disk() + step.evicted() > 0;
  Add(report_.left_on_disk, step.left_on_disk(), step.left_on_disk_bytes());
  Add(report_.evicted, step.evicted(), step.evicted_bytes());
  if (step.done()) return Finish(*call_, Result<ResizeReport>(report_));
  NoteObstacle("transfers, views or a drive hold its memory");
  if (response->answer() != wire::OK) return Step(got_further ? 0s : kPause);
  Move(step);
}

void ResizeOperation::Move(const wire::ResizeStep& step) {
  request_.set_from_shard(step.next_shard());
  *request_.mutable_from_version() = step.next_version();
  const auto go_on = [this, at_end = !step.has_next_version()] {
    if (at_end) NextPass();
    last_heard_ = loop().Now();
    Step(0s);
  };
  if (step.to_move().empty()) return go_on();
  wire::ObjectCall call;
  call.set_kind(pass_ == Pass::kShed ? wire::ObjectCall::SHED : wire::ObjectCall::MOVE);
  call.set_node(node_);
  std::vector<std::string> keys;
  for (const wire::ResizeStep::Replica& replica : step.to_move()) keys.push_back(replica.key());
  const auto count = [this, listed = step.to_move()](size_t index, const wire::Response& response) {
    if (!ObjectCalls::IsFinal(response)) return NoteObstacle(response.reason());
    if (response.answer() == wire::OK) {
      Add(pass_ == Pass::kShed ? report_.shed : report_.moved, 1, listed[static_cast<int>(index)].size());
    } else if (response.answer() != wire::BUSY && response.answer() != wire::MISS) {
      failure_ = ObjectCalls::FailureOf(response);
    }
  };
  // Nothing is evicted only because nobody could be asked to move it.
  const auto end = [this, go_on] {
    failure_.ok() ? go_on() : End({Code::kUnavailable, fmt::format("{}. {}", failure_.message(), SoFar())});
  };
  KeepItShrinking();
  moves_.emplace(context_, std::move(call), std::move(keys),
                 ObjectCalls::Hooks{[this] { return !call_->revoked(); }, count, end});
}

// A node that is shrinking takes no put for which it would evict, but only for some seconds after each step.
// These steps list nothing, since they begin past the last shard.
void ResizeOperation::KeepItShrinking() {
  timer_->Set(loop().Now() + kHeartbeatInterval, [this] {
    if (call_->revoked()) return;
    wire::Message question;
    *question.mutable_resize() = request_;
    question.mutable_resize()->set_from_shard(std::numeric_limits<uint32_t>::max());
    step_.emplace(context_.io_threads.front()->connections(), node_, std::move(question), kCallTimeout,
                  [](const wire::Response*) {});
    KeepItShrinking();
  });
}

// Puts may fill the room that moves have made, so those go on for as long as anything can be moved.
// The node ends the pass that evicts when it meets a replica that has come since.
void ResizeOperation::NextPass() {
  request_.clear_from_shard();
  request_.clear_from_version();
  const bool again = pass_ == Pass::kEvict ||
                     (pass_ == Pass::kMoveOthers &&
                      std::exchange(moved_before_, report_.moved.replicas) != report_.moved.replicas);
  pass_ = again ? Pass::kMoveLastCopies : static_cast<Pass>(static_cast<int>(pass_) + 1);
}

}  // namespace rangewell::client
