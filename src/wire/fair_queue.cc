#include "wire/fair_queue.h"

namespace rangewell::wire {

void FairQueue::Run(uint64_t id, io::Callback work) {
  if (!RunNow(id, work)) tenants_[id].waiting.push_back(std::move(work));
}

bool FairQueue::RunNow(uint64_t id, const io::Callback& work) {
  Tenant& tenant = tenants_[id];
  if (tenant.used >= kSlice || !tenant.waiting.empty()) return false;
  RunTimed(tenant, work);
  return true;
}

void FairQueue::RunTimed(Tenant& tenant, const io::Callback& work) {
  const Time began = loop_.Now();
  work();
  tenant.used += loop_.Now() - began;
  if (tenant.used >= kSlice && !next_round_->pending())
    next_round_->Set(loop_.Now(), [this] { StartRound(); });
}

void FairQueue::StartRound() {
  std::erase_if(tenants_, [](const auto& entry) { return entry.second.waiting.empty(); });
  for (auto& [id, tenant] : tenants_) {
    for (tenant.used = {}; tenant.used < kSlice && !tenant.waiting.empty();) {
      const io::Callback work = std::move(tenant.waiting.front());
      tenant.waiting.pop_front();
      RunTimed(tenant, work);
    }
  }
}

}  // namespace rangewell::wire
