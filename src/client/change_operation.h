// What a put and a remove share: a conversation with the key's owner, through failovers, under a deadline.
#pragma once

#include "client/context.h"

namespace rangewell::client {

class ChangeOperation : public Operation {
 public:
  void Start() final;
  void End(Status status) final { Conclude(std::move(status)); }

 protected:
  ChangeOperation(Context& context, std::string key, Time deadline, std::function<void(Result<bool>)> done)
      : context_(context), key_(std::move(key)), deadline_(deadline), done_(std::move(done)) {}

  virtual void Begin() = 0;

  // An earlier attempt may have taken effect, so the call cannot end by saying that nothing changed.
  virtual bool in_doubt() const { return false; }

  // `heard` is false if no verdict came, so that the call may or may not have been carried out.
  void AskOwner(wire::Message call, std::function<void(const wire::Verdict&, bool heard)> answered);

  // For a verdict that is not a success: has `again` called after a pause, or ends the operation.
  void RetryOrFail(const wire::Verdict& verdict, io::Callback again);
  void Pause(std::string reason, io::Callback again);
  void Conclude(Result<bool> result) { Finish(done_, std::move(result)); }

  Context& context_;
  const std::string key_;
  const Time deadline_;

 private:
  std::function<void(Result<bool>)> done_;
  std::string obstacle_;  // Why the latest attempt failed, while waiting to try again.

  Backoff backoff_;
  std::unique_ptr<io::Timer> deadline_timer_;
  std::unique_ptr<io::Timer> pause_timer_;
  Lifetime lifetime_;
};

}  // namespace rangewell::client
