#include "client/call_table.h"

namespace rangewell::client {

void Call::OnUnused() {
  const std::shared_ptr<Call> self = std::move(self_);
  table_->Remove(*this);
  Deliver();
}

bool CallTable::Add(const std::shared_ptr<Call>& call, Time deadline, io::Loop* loop, Queue queue,
                    Duration timeout) {
  std::unique_lock lock(mutex_);
  if (queue != Queue::kNone) {
    Admission& admission = queue == Queue::kReads ? reads_ : puts_;
    const auto ticket = admission.Admit(timeout, loop_.Now());
    if (!ticket) return false;
    call->admission_ = &admission;
    call->ticket_ = *ticket;
  }
  call->self_ = call;
  call->table_ = this;
  call->key_ = {deadline, ++added_};
  call->loop_ = loop;
  calls_.emplace(call->key_, call);
  if (deadline >= wake_at_) return true;
  wake_at_ = deadline;
  lock.unlock();
  loop_.Post([this] { OnTimer(); });
  return true;
}

void CallTable::Remove(const Call& call) {
  const std::lock_guard lock(mutex_);
  calls_.erase(call.key_);
  if (call.admission_ != nullptr) call.admission_->Leave(call.ticket_, loop_.Now());
}

void CallTable::OnTimer() {
  const Time now = loop_.Now();
  EndDue(now);
  const std::lock_guard lock(mutex_);
  if (wake_at_ <= now) wake_at_ = calls_.empty() ? kNever : calls_.begin()->first.first;
  if (wake_at_ < kNever) timer_->Set(std::max(wake_at_, now), [this] { OnTimer(); });
}

void CallTable::EndDue(Time now) {
  std::vector<std::shared_ptr<Call>> due;
  {
    const std::lock_guard lock(mutex_);
    for (; !calls_.empty() && calls_.begin()->first.first <= now; calls_.erase(calls_.begin()))
      due.push_back(std::move(calls_.begin()->second));
  }
  for (const auto& call : due) call->Revoke();
  // Only now, since a thread that is woken may take this one's processor.
  for (const auto& call : due) {
    if (call->loop_ == nullptr) continue;
    call->loop_->Post([call] {
      if (call->abandon) std::exchange(call->abandon, nullptr)();
    });
  }
}

}  // namespace rangewell::client
