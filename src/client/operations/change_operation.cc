#include "client/operations/change_operation.h"

namespace rangewell::client {

Status ChangeTimedOut(const std::string& obstacle) {
  const std::string because = obstacle.empty() ? "" : " (" + obstacle + ")";
  return {Code::kTimeout, "it did not finish in time" + because + ", and may or may not take effect"};
}

void ChangeOperation::Start() { Begin(); }

void ChangeOperation::AskOwner(wire::Message call,
                               std::function<void(const wire::Response&, bool)> answered) {
  if (call_->revoked()) return;  // The caller has moved on, and the operation is about to be abandoned.
  // The answer is always posted, since the router may give it at once, and it may end the operation.
  Router::Answered post_home = [&home = loop(), answered = lifetime_.Guard(std::move(answered))](
                                   wire::Response response, bool heard) mutable {
    home.Post([answered = std::move(answered), response = std::move(response), heard]() mutable {
      answered(response, heard);
    });
  };
  if (&loop() == &context_.meta_loop()) return context_.router.AskOwner(key_, call, std::move(post_home));
  context_.meta_loop().Post(
      [&router = context_.router, key = key_, call = std::move(call),
       post_home = std::move(post_home)]() mutable { router.AskOwner(key, call, std::move(post_home)); });
}

void ChangeOperation::RetryOrFail(const wire::Response& response, io::Callback again) {
  switch (response.answer()) {
    case wire::RETRY:
      return Pause(response.reason(), std::move(again));
    case wire::NO_LEDGER:
      if (!response.reason().empty()) return End({Code::kUnavailable, response.reason()});
      return End({Code::kUnavailable,
                  "the pool's ledger has lost its quorum or is too slow to reach, so nothing can be changed "
                  "for now"});
    case wire::BUSY:
      return End({in_doubt() ? Code::kUnavailable : Code::kBusy, response.reason()});
    case wire::INVALID:
      return End({in_doubt() ? Code::kUnavailable : Code::kInvalid, response.reason()});
    case wire::DENIED:
      return End({in_doubt() ? Code::kUnavailable : Code::kDenied, response.reason()});
    case wire::CORRUPT:
      return End({in_doubt() ? Code::kUnavailable : Code::kCorrupt, response.reason()});
    default:
      return End({Code::kUnavailable, response.reason()});
  }
}

void ChangeOperation::Pause(const std::string& reason, io::Callback again) {
  call_->Set(ChangeTimedOut(reason));
  if (!pause_timer_) pause_timer_ = loop().NewTimer();
  pause_timer_->Set(loop().Now() + backoff_.Next(loop()), std::move(again));
}

}  // namespace rangewell::client
