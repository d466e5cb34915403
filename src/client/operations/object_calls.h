// Calls about many objects, each to its own owner. These run on the first I/O thread.
#pragma once

#include <deque>

#include "base/lifetime.h"
#include "client/runtime/backoff.h"
#include "client/runtime/context.h"
#include "rangewell/keeping.h"

namespace rangewell::client {

// Sends a wire::ObjectCall for each key, a few at a time, until its answer is final.
class ObjectCalls {
 public:
  struct Hooks {
    std::function<bool()> wanted;  // Nothing more is sent once this is false.
    std::function<void(size_t index, const wire::Response&)> on_answer;  // Also for RETRY and QUEUED.
    io::Callback on_end;                                                 // It may destroy this.
  };

  // There is at least one key, and all are qualified.
  ObjectCalls(Context& context, wire::ObjectCall call, std::vector<std::string> keys, Hooks hooks);

  static bool IsFinal(const wire::Response& response);
  static Status FailureOf(const wire::Response& response);  // A timeout, unless it is final.

 private:
  // Asks about one key at a time.
  struct Lane {
    std::unique_ptr<io::Timer> timer;
    Backoff backoff = {};
  };

  void TakeNext(Lane& lane);
  void Ask(Lane& lane, size_t index, Duration delay);
  void Answered(Lane& lane, size_t index, const wire::Response& response);

  Context& context_;
  const wire::ObjectCall call_;
  const std::vector<std::string> keys_;
  const Hooks hooks_;
  std::deque<Lane> lanes_;
  size_t begun_ = 0;
  std::deque<size_t> to_retry_;  // They wait behind the keys that have not begun.
  size_t unfinished_ = keys_.size();
  Lifetime lifetime_;
};

// What a key gets for an answer.
void Interpret(const wire::Response& response, Result<bool>& result);
void Interpret(const wire::Response& response, Result<Explanation>& result);

template <typename T>
class ObjectCallsOperation final : public Operation {
 public:
  using Results = std::vector<Result<T>>;

  ObjectCallsOperation(Context& context, wire::ObjectCall request, std::vector<std::string> keys,
                       CallPtr<Results> call)
      : context_(context), request_(std::move(request)), keys_(std::move(keys)), call_(std::move(call)) {}

  void Start() override {
    const auto take = [this](size_t index, const wire::Response& response) {
      call_->Update([&](Results& results) { Interpret(response, results[index]); });
    };
    calls_.emplace(context_, request_, std::move(keys_),
                   ObjectCalls::Hooks{[this] { return !call_->revoked(); }, take, [this] { Finish(); }});
  }
  void End(Status status) override {
    Fail(*call_, status);
    Finish();
  }

 private:
  Context& context_;
  const wire::ObjectCall request_;
  std::vector<std::string> keys_;
  const CallPtr<Results> call_;
  std::optional<ObjectCalls> calls_;
};

}  // namespace rangewell::client
