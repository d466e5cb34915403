// What a put and a remove share: a conversation with the key's owner, through failovers.
#pragma once

#include "client/runtime/context.h"

namespace rangewell::client {

// `obstacle` is why the latest attempt failed, if one has.
Status ChangeTimedOut(const std::string& obstacle = "");

class ChangeOperation : public Operation {
 public:
  void Start() final;
  void End(Status status) final { Conclude(std::move(status)); }

 protected:
  ChangeOperation(Context& context, std::string key, CallPtr<Result<bool>> call)
      : context_(context), key_(std::move(key)), call_(std::move(call)) {}

  virtual void Begin() = 0;

  // An earlier attempt may have taken effect, so the call cannot end by saying that nothing changed.
  virtual bool in_doubt() const { return false; }

  // `heard` is false if no response came, so that the call may or may not have been carried out.
  void AskOwner(wire::Message call, std::function<void(const wire::Response&, bool heard)> answered);

  // For a response that is not a success: has `again` called after a pause, or ends the operation.
  void RetryOrFail(const wire::Response& response, io::Callback again);
  void Pause(const std::string& reason, io::Callback again);
  void Conclude(Result<bool> result) { Finish(*call_, std::move(result)); }

  Context& context_;
  const std::string key_;

 private:
  const CallPtr<Result<bool>> call_;
  Backoff backoff_;
  std::unique_ptr<io::Timer> pause_timer_;
  Lifetime lifetime_;
};

}  // namespace rangewell::client
