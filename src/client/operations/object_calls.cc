#include "client/operations/object_calls.h"

#include "wire/fields.h"

namespace rangewell::client {
namespace {

constexpr size_t kKeysAtOnce = 32;  // Lookups wait behind them.

}  // namespace

ObjectCalls::ObjectCalls(Context& context, wire::ObjectCall call, std::vector<std::string> keys, Hooks hooks)
    : context_(context), call_(std::move(call)), keys_(std::move(keys)), hooks_(std::move(hooks)) {
  while (lanes_.size() < std::min(keys_.size(), kKeysAtOnce))
    TakeNext(lanes_.emplace_back(context_.meta_loop().NewTimer()));
}

bool ObjectCalls::IsFinal(const wire::Response& response) {
  return response.answer() != wire::RETRY && response.answer() != wire::QUEUED;
}

Status ObjectCalls::FailureOf(const wire::Response& response) {
  switch (response.answer()) {
    case wire::RETRY:
    case wire::QUEUED:
      return {Code::kTimeout, "it did not finish in time (" + response.reason() + ")"};
    case wire::MISS:
      return {wire::ReasonOf(response.whereabouts().fate()), response.reason()};
    case wire::BUSY:
      return {Code::kBusy, response.reason()};
    case wire::DENIED:
      return {Code::kDenied, response.reason()};
    default:
      return {Code::kUnavailable,
              response.reason().empty() ? "the pool's ledger is away" : response.reason()};
  }
}

// The pauses are the lane's, so that however many keys are told to retry, they are asked about at one pace.
void ObjectCalls::TakeNext(Lane& lane) {
  if (begun_ < keys_.size()) return Ask(lane, begun_++, 0s);
  if (to_retry_.empty()) return;
  Ask(lane, to_retry_.front(), lane.backoff.Next(context_.meta_loop()));
  to_retry_.pop_front();
}

void ObjectCalls::Ask(Lane& lane, size_t index, Duration delay) {
  lane.timer->Set(context_.meta_loop().Now() + delay, [this, &lane, index] {
    if (!hooks_.wanted()) return;
    wire::Message message;
    *message.mutable_object_call() = call_;
    message.mutable_object_call()->set_key(keys_[index]);
    context_.router.AskOwner(StableHash(keys_[index]), message,
                             lifetime_.Guard([this, &lane, index](const wire::Response& response, bool) {
                               Answered(lane, index, response);
                             }));
  });
}

// A key whose work is under way keeps its lane, which limits that work. One that waits for a server does not.
void ObjectCalls::Answered(Lane& lane, size_t index, const wire::Response& response) {
  hooks_.on_answer(index, response);
  if (response.answer() == wire::QUEUED) return Ask(lane, index, lane.backoff.Next(context_.meta_loop()));
  if (IsFinal(response)) {
    lane.backoff = {};
    if (--unfinished_ == 0) return io::Callback(hooks_.on_end)();
  } else {
    to_retry_.push_back(index);
  }
  TakeNext(lane);
}

void Interpret(const wire::Response& response, Result<bool>& result) {
  result = response.answer() == wire::OK ? Result<bool>(true) : ObjectCalls::FailureOf(response);
}

void Interpret(const wire::Response& response, Result<Explanation>& result) {
  if (response.answer() != wire::OK && response.answer() != wire::MISS) {
    result = ObjectCalls::FailureOf(response);
    return;
  }
  const wire::Whereabouts& found = response.whereabouts();
  Explanation explanation{
      .present = response.answer() == wire::OK, .size = found.size(), .reason = wire::ReasonOf(found.fate())};
  if (found.ttl_ms() != 0) explanation.ttl = std::chrono::milliseconds(found.ttl_ms());
  if (found.has_gone_for_s()) explanation.gone_for = std::chrono::seconds(found.gone_for_s());
  for (const wire::Whereabouts::Holder& holder : found.holders()) {
    const Tier tier = holder.in_memory() ? Tier::kMemory : Tier::kDisk;
    explanation.holders.push_back({holder.address(), holder.has_in_memory() ? tier : Tier::kUnknown,
                                   wire::FromPinMillis(holder.pinned_ms())});
  }
  result = std::move(explanation);
}

}  // namespace rangewell::client
