// A meta::Recovery whose steps block, for `recover` and `up`.
#pragma once

#include "cli/ledger_session.h"
#include "ledger/open.h"
#include "meta/recovery/recovery.h"

namespace rangewell::cli {

class RecoveryRun {
 public:
  RecoveryRun(LedgerSession& session, meta::RecoveryOptions options) : session_(session) {
    options.ledger = session.address();
    options.open_ledger = [&session](const std::string& address) { return session.OpenAnother(address); };
    recovery_ = std::make_unique<meta::Recovery>(session.loop(), session.ledger(), std::move(options));
  }
  RecoveryRun(const RecoveryRun&) = delete;
  ~RecoveryRun() {
    session_.Await<bool>([this](const auto& done) {
      recovery_.reset();
      done(true);
    });
  }

  Result<meta::RecoveryPlan> Plan() {
    return session_.Await<Result<meta::RecoveryPlan>>([this](const auto& done) { recovery_->Plan(done); });
  }

  Status CarryOut(const meta::RecoveryPlan& plan) {
    if (plan.halted) {
      if (Status created = ledger::Create(session_.address(), /*replace_damaged=*/true); !created.ok())
        return created;
    }
    return session_.Await<Status>([this](auto done) { recovery_->CarryOut(std::move(done)); });
  }

 private:
  LedgerSession& session_;
  std::unique_ptr<meta::Recovery> recovery_;  // Used on the session's loop.
};

}  // namespace rangewell::cli
