#include "client/runtime/call_table.h"

#include "io/memory/kernel_copier.h"

namespace rangewell::client {
namespace {

constexpr Duration kLookAtHeldEvery = 2ms;

}  // namespace

void Call::OnUnused() {
  const std::shared_ptr<Call> self = table_ != nullptr ? table_->Remove(*this) : nullptr;
  Deliver();
}

void CallTable::Add(const std::shared_ptr<Call>& call) {
  call->self_ = call;
  call->table_ = this;
  std::unique_lock lock(mutex_);
  if (ended_) return lock.unlock(), call->Revoke();
  calls_.insert(*call);
  if (call->deadline() >= wake_at_) return;
  wake_at_ = call->deadline();
  lock.unlock();
  loop_.Post([this] { OnTimer(); });
}

void CallTable::Reject(const std::shared_ptr<Call>& call) {
  call->deadline_ = kLongAgo;
  Add(call);
}

std::shared_ptr<Call> CallTable::Remove(Call& call) {
  const std::lock_guard lock(mutex_);
  if (call.hook_.is_linked()) calls_.erase(calls_.iterator_to(call));
  return std::move(call.self_);
}

std::shared_ptr<Call> CallTable::TakeDue(Time now) {
  const std::lock_guard lock(mutex_);
  ended_ |= now == kNever && calls_.empty();
  if (calls_.empty() || calls_.begin()->deadline() > now) return nullptr;
  std::shared_ptr<Call> due = calls_.begin()->self_;
  calls_.erase(calls_.begin());
  return due;
}

void CallTable::OnTimer() {
  const Time now = loop_.Now();
  EndDue(now);
  std::unique_lock lock(mutex_);
  if (wake_at_ <= now) wake_at_ = calls_.empty() ? kNever : calls_.begin()->deadline();
  const Time next = wake_at_;
  lock.unlock();
  if (next < kNever) timer_->Set(std::max(next, now), [this] { OnTimer(); });
}

// It does not tell their operations, which would take the locks of their loops. They have timers of their
// own.
void CallTable::EndDue(Time now) {
  while (const std::shared_ptr<Call> call = TakeDue(now)) {
    call->Revoke();
    if (call->in_use()) held_.push_back(call);
  }
  LookAtHeld();
}

// A copy that is under way may yet be done, and its thread then lose its processor before it can say so.
void CallTable::LookAtHeld() {
  for (const std::shared_ptr<Call>& call : held_) {
    for (io::Loop* worker : workers_) {
      if (io::KernelCopier* copier = worker->copier()) copier->EndIfDone(*call);
    }
  }
  std::erase_if(held_, [](const std::shared_ptr<Call>& call) { return !call->in_use(); });
  if (!held_.empty()) held_timer_->Set(loop_.Now() + kLookAtHeldEvery, [this] { LookAtHeld(); });
}

}  // namespace rangewell::client
