// Declares a process dead to every meta server. It first asks them all whether they would accept that, so
// that none forgets a process which another still hears. Runs on the first I/O thread.
#pragma once

#include "client/runtime/backoff.h"
#include "client/runtime/context.h"

namespace rangewell::client {

class ForgetOperation final : public Operation {
 public:
  ForgetOperation(Context& context, std::string address, bool dry_run, CallPtr<Result<bool>> call)
      : context_(context), address_(std::move(address)), dry_run_(dry_run), call_(std::move(call)) {}

  void Start() override;
  void End(Status status) override { Finish(*call_, std::move(status)); }

 private:
  enum class Round { kAsk, kOrder };

  void CallAll(Round round);
  void Conclude(Round round, const std::vector<wire::Response>& responses);
  void StartOver(const std::string& why);

  Context& context_;
  const std::string address_;
  const bool dry_run_;
  const CallPtr<Result<bool>> call_;
  bool known_ = false;
  Backoff backoff_;
  std::unique_ptr<io::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace rangewell::client
