// A call as its caller sees it, apart from the operation that does the work. Any thread can end it, so it
// ends on time even if the operation's thread is stuck.
//
// Whatever is the caller's is touched only under a Revocable::Use of the call: its buffers, its callbacks and
// its answer. Revoking the call ends it, and `done` runs as soon as no such use is under way.
#pragma once

#include <boost/intrusive/set.hpp>
#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "base/revocable.h"
#include "base/time.h"
#include "rangewell/status.h"

namespace rangewell::client {

class CallTable;

class Call : public Revocable {
 public:
  explicit Call(Time deadline) : deadline_(deadline) {}

  Time deadline() const { return deadline_; }

  // Makes a callback of the caller's do nothing once the call has ended. The call must outlive the result.
  template <typename... Arguments>
  void Guard(std::function<void(Arguments...)>& callback) {
    if (!callback) return;
    callback = [this, inner = std::move(callback)](Arguments... arguments) {
      if (const Use use(this); use) inner(arguments...);
    };
  }

 private:
  friend class CallTable;
  void OnUnused() final;
  virtual void Deliver() = 0;

  Time deadline_;
  CallTable* table_ = nullptr;  // Null for a part of another call, which has no need to end on time.
  boost::intrusive::set_member_hook<> hook_;
  std::shared_ptr<Call> self_;  // From when it enters the table until it is delivered.
};

// It always holds the answer that the caller would get if it ended now, which at first is a timeout.
template <typename T>
class CallFor : public Call {
 public:
  CallFor(Time deadline, T answer, std::function<void(T)> done)
      : Call(deadline), answer_(std::move(answer)), done_(std::move(done)) {}

  // These do nothing once the call has ended. Only one thread uses them.
  template <typename Change>
  void Update(Change change) {
    if (const Use use(this); use) change(answer_);
  }
  void Set(T answer) {
    Update([&](T& held) { held = std::move(answer); });
  }

 protected:
  void Deliver() override { std::exchange(done_, nullptr)(std::move(answer_)); }

  T answer_;  // NOLINT(readability-identifier-naming)

 private:
  std::function<void(T)> done_;
};

template <typename T>
using CallPtr = std::shared_ptr<CallFor<T>>;

template <typename T>
CallPtr<T> NewCall(Time deadline, std::type_identity_t<T> answer,
                   std::type_identity_t<std::function<void(T)>> done) {
  return std::make_shared<CallFor<T>>(deadline, std::move(answer), std::move(done));
}

// Makes `status` the answer. Where there is a result for each key, it goes to those that would time out.
template <typename T>
void Fail(CallFor<T>& call, const Status& status) {
  call.Set(status);
}
template <typename T>
void Fail(CallFor<std::vector<Result<T>>>& call, const Status& status) {
  call.Update([&](std::vector<Result<T>>& results) {
    for (Result<T>& result : results) {
      if (result.status().code() == Code::kTimeout) result = status;
    }
  });
}

}  // namespace rangewell::client
