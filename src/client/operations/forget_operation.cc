#include "client/operations/forget_operation.h"

#include "wire/fields.h"
#include "wire/pool_map.h"

namespace rangewell::client {
namespace {

constexpr Duration kCallTimeout = 2s;

}  // namespace

void ForgetOperation::Start() {
  context_.router.Reach(kCallTimeout, lifetime_.Guard([this](Status status) {
    if (status.code() == Code::kUnavailable) return StartOver(status.message());
    status.ok() ? CallAll(Round::kAsk) : End(std::move(status));
  }));
}

void ForgetOperation::CallAll(Round round) {
  const auto members = context_.router.map().members();
  if (members.empty()) return StartOver("the pool has no meta server");
  const auto responses = std::make_shared<std::vector<wire::Response>>();
  const auto answered = [this, round, responses, all = members.size()](wire::Message* answer) {
    const bool heard = answer != nullptr && answer->has_response();
    responses->push_back(
        (heard ? *answer : wire::ResponseMessage(wire::RETRY, "a meta server is silent")).response());
    if (std::ssize(*responses) == all) Conclude(round, *responses);
  };
  for (const wire::Member& member : members) {
    wire::Message call;
    call.mutable_forget()->set_address(address_);
    call.mutable_forget()->set_dry_run(round == Round::kAsk);
    context_.router.Call(context_.router.CallerFor(member.address()), call, kCallTimeout,
                         lifetime_.Guard(answered));
  }
}

void ForgetOperation::Conclude(Round round, const std::vector<wire::Response>& responses) {
  for (const wire::Response& response : responses) {
    if (response.answer() == wire::INVALID) return End({Code::kInvalid, response.reason()});
    if (response.answer() == wire::NO_LEDGER) return End({Code::kUnavailable, response.reason()});
    if (response.answer() == wire::DENIED) return End({Code::kDenied, response.reason()});
  }
  for (const wire::Response& response : responses) {
    if (response.answer() == wire::MISS) continue;
    if (response.answer() != wire::OK) return StartOver(response.reason());
    known_ = true;
  }
  if (known_ && round == Round::kAsk && !dry_run_) return CallAll(Round::kOrder);
  Finish(*call_, Result<bool>(known_));
}

void ForgetOperation::StartOver(const std::string& why) {
  call_->Set(Status(Code::kUnavailable, why));
  if (!timer_) timer_ = context_.meta_loop().NewTimer();
  timer_->Set(context_.meta_loop().Now() + backoff_.Next(context_.meta_loop()), [this] { Start(); });
}

}  // namespace rangewell::client
