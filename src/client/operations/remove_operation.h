#pragma once

#include "client/operations/change_operation.h"
#include "wire/fields.h"

namespace rangewell::client {

// First learns the version, and then removes that one by name, so that asking again after a lost answer
// cannot remove a newer one.
class RemoveOperation final : public ChangeOperation {
 public:
  RemoveOperation(Context& context, std::string key, CallPtr<Result<bool>> call)
      : ChangeOperation(context, std::move(key), std::move(call)) {}

 private:
  bool in_doubt() const override { return may_have_removed_; }

  void Begin() override {
    wire::Message call;
    call.mutable_remove()->set_key(key_);
    if (version_) {
      wire::SetVersion(call.mutable_remove()->mutable_version(), *version_);
      wire::SetStamp(call.mutable_remove()->mutable_found_at(), found_at_);
    }
    AskOwner(std::move(call), [this](const wire::Response& response, bool) { Answered(response); });
  }

  void Answered(const wire::Response& response) {
    if (response.answer() == wire::EXISTS) {
      version_ = wire::VersionOf(response.version());
      found_at_ = wire::StampOf(response.found_at());
      return Begin();
    }
    if (response.answer() != wire::OK && response.answer() != wire::MISS) {
      may_have_removed_ |= version_ && response.answer() == wire::RETRY;
      return RetryOrFail(response, [this] { Begin(); });
    }
    context_.resolver.cache().Forget(key_);
    Conclude(response.answer() == wire::OK);
  }

  std::optional<Version> version_;
  Stamp found_at_;
  bool may_have_removed_ = false;
};

}  // namespace rangewell::client
