#include "client/operations/put/put_doubt.h"

#include "wire/fields.h"

namespace rangewell::client {
namespace {

constexpr Duration kWithdrawalTimeout = 2s;

}  // namespace

PutDoubt::~PutDoubt() {
  for (const auto& holder : holders_) holder->Release();
}

void PutDoubt::Clear(transfer::ConnectionPool& connections, const std::string& key,
                     const std::function<void(Status)>& done) {
  if (stored_)
    return done({Code::kUnavailable, "it was stored, and then removed or evicted before it was complete"});
  withdrawals_.clear();
  answered_ = withdrawn_ = 0;
  undecided_ = false;
  wire::Message question;
  question.mutable_withdraw()->set_key(key);
  wire::SetVersion(question.mutable_withdraw()->mutable_version(), version_);
  const auto answered = [this, done](const wire::Response* response) {
    const bool withdrawn = response != nullptr && response->answer() == wire::OK;
    proven_ |= withdrawn && ((written_once_ && response->aborted()) || ++withdrawn_ == holders_.size());
    undecided_ |= response != nullptr && response->answer() == wire::RETRY;
    // The others are awaited all the same, or they would keep their replicas until the put's deadline.
    if (++answered_ < holders_.size()) return;
    done(proven_ ? Status()
                 : Status(Code::kUnavailable,
                          "a server failed during the put, and the key is empty: put it again"));
  };
  for (const auto& holder : holders_) {
    withdrawals_.push_back(std::make_unique<transfer::NodeRequest>(connections, holder->node(), question,
                                                                   kWithdrawalTimeout, answered));
  }
}

}  // namespace rangewell::client
