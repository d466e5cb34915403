#include "device/transfer.h"

namespace rangewell::device {
namespace {

// The application's event is polled. A stream that was made to wait for it instead would hold up the copies
// of other transfers, and could not be called back when the deadline passes.
constexpr Duration kPollInterval = 200us;

constexpr size_t kMaxTransfers = 1024;

}  // namespace

void Path::Add(std::unique_ptr<Transfer> transfer) {
  if (transfers_.size() >= kMaxTransfers) {
    transfer->Fail({Code::kBusy, "too many transfers are waiting for this GPU"});
  } else {
    transfer->Start();
  }
  transfers_.push_back(std::move(transfer));
  Advance();
}

void Path::Advance() {
  // A transfer that ends may give back slots, so the others are then asked again.
  for (bool again = true; again;) {
    bool may_take_slots = true;
    for (const auto& transfer : transfers_) may_take_slots &= transfer->Advance(may_take_slots);
    again = 0 < transfers_.remove_if([](const auto& transfer) {
      if (!transfer->finished()) return false;
      transfer->End();
      return true;
    });
  }
}

void Transfer::Start() {
  deadline_timer_ = path_.loop().NewTimer();
  poll_timer_ = path_.loop().NewTimer();
  deadline_timer_->Set(transfer_options_.deadline, [this] {
    Fail({Code::kTimeout, event_done_
                              ? "the transfer did not finish in time"
                              : "the work queued earlier on the GPU's stream did not finish in time"});
    path_.Advance();
  });
  PollEvent();
}

void Transfer::PollEvent() {
  const Result<bool> done = transfer_options_.after->Done();
  if (!done.ok()) return Fail(done.status());
  event_done_ = *done;
  if (event_done_) return;
  poll_timer_->Set(path_.loop().Now() + kPollInterval, [this] {
    PollEvent();
    if (event_done_ || !failure_.ok()) path_.Advance();
  });
}

void Transfer::Fail(Status why) {
  if (failure_.ok()) failure_ = std::move(why);
}

std::shared_ptr<Client> Transfer::LockClient() {
  std::shared_ptr<Client> client = transfer_options_.client.lock();
  if (!client) Fail({Code::kUnavailable, "the connection was closed"});
  return client;
}

void Transfer::Copy(CopyQueue::Copy copy, std::function<void(bool)> then) {
  ++under_way_;
  path_.copies().Submit(std::move(copy), transfer_options_.deadline,
                        [this, then = std::move(then)](const Status& status) {
                          --under_way_;
                          if (!status.ok()) Fail(status);
                          then(status.ok());
                          path_.Advance();
                        });
}

}  // namespace rangewell::device
