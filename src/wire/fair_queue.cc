#include "wire/fair_queue.h"

#include <utility>

namespace rangewell::wire {
namespace {

// The loop's other work may have been a pause, which tenants must not make twice as long. So they get more
// than this only if that work took as long before the last round too.
constexpr Duration kMaxExtra = 20ms;

}  // namespace

void FairQueue::Run(uint64_t id, io::Callback work) {
  if (!RunNow(id, work)) tenants_[id].waiting.push_back(std::move(work));
}

bool FairQueue::RunNow(uint64_t id, const io::Callback& work) {
  Tenant& tenant = tenants_[id];
  round_wanted_ |= working_;
  if (working_ || tenant.used >= slice_ || !tenant.waiting.empty()) return false;
  RunTimed(tenant, work);
  return true;
}

void FairQueue::RunTimed(Tenant& tenant, const io::Callback& work) {
  const Time began = loop_.Now();
  working_ = true;
  work();
  working_ = false;
  const Time now = loop_.Now();
  tenant.used += now - began;
  others_began_ += now - began;
  round_wanted_ |= tenant.used >= slice_;
  if (!std::exchange(round_wanted_, false) || next_round_->pending()) return;
  others_began_ = now;
  next_round_->Set(now, [this] { StartRound(); });
}

void FairQueue::StartRound() {
  std::erase_if(tenants_, [](const auto& entry) { return entry.second.waiting.empty(); });
  // One slice a turn would starve them while other work fills each turn of the loop.
  const Duration others = loop_.Now() - others_began_;
  const Duration extra = std::min(others, std::max(kMaxExtra, std::exchange(others_before_, others)));
  for (auto& [id, tenant] : tenants_) {
    for (tenant.used = -extra / std::ssize(tenants_); tenant.used < slice_ && !tenant.waiting.empty();) {
      const io::Callback work = std::move(tenant.waiting.front());
      tenant.waiting.pop_front();
      RunTimed(tenant, work);
    }
  }
}

}  // namespace rangewell::wire
