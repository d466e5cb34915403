#pragma once

#include "client/operations/change_operation.h"

namespace rangewell::client {

// Asks for a quota, or sets it. A change first learns the revision of the pool's quotas, and then names it,
// so that a call which was held up cannot undo a later one.
class QuotaOperation final : public ChangeOperation {
 public:
  // `quota` gets the namespace's, or 0, before the call succeeds.
  QuotaOperation(Context& context, const wire::QuotaCall& wanted, std::shared_ptr<uint64_t> quota,
                 CallPtr<Result<bool>> call)
      : ChangeOperation(context, wanted.name_space(), std::move(call)),
        wanted_(wanted),
        quota_(std::move(quota)) {
    wanted_.set_follows(kNoRevision);
  }

 private:
  static constexpr uint64_t kNoRevision = UINT64_MAX;

  bool in_doubt() const override { return may_have_set_; }

  void Begin() override {
    wire::Message call;
    *call.mutable_quota_call() = wanted_;
    AskOwner(std::move(call), [this](const wire::Response& response, bool) { Answered(response); });
  }

  void Answered(const wire::Response& response) {
    may_have_set_ |= wanted_.follows() != kNoRevision && response.answer() == wire::RETRY;
    if (response.answer() != wire::OK) return RetryOrFail(response, [this] { Begin(); });
    if (wanted_.set() && (wanted_.follows() == kNoRevision || response.quota() != wanted_.bytes())) {
      wanted_.set_follows(response.quotas_revision());
      return Begin();
    }
    *quota_ = response.quota();
    Conclude(true);
  }

  wire::QuotaCall wanted_;
  const std::shared_ptr<uint64_t> quota_;
  bool may_have_set_ = false;
};

}  // namespace rangewell::client
