#include "wire/fair_queue.h"

namespace rangewell::wire {
namespace {

// The loop's other work may have been a pause, which tenants must not make twice as long.
constexpr Duration kMaxExtra = 20ms;

}  // namespace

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
  const Time now = loop_.Now();
  tenant.used += now - began;
  others_began_ += now - began;
  if (tenant.used < kSlice || next_round_->pending()) return;
  others_began_ = now;
  next_round_->Set(now, [this] { StartRound(); });
}

void FairQueue::StartRound() {
  std::erase_if(tenants_, [](const auto& entry) { return entry.second.waiting.empty(); });
  // In a takeover, nodes' messages fill each turn of a meta server's loop. One slice a turn would starve
  // lookups.
  const Duration extra = std::min<Duration>(loop_.Now() - others_began_, kMaxExtra);
  for (auto& [id, tenant] : tenants_) {
    for (tenant.used = -extra / std::ssize(tenants_); tenant.used < kSlice && !tenant.waiting.empty();) {
      const io::Callback work = std::move(tenant.waiting.front());
      tenant.waiting.pop_front();
      RunTimed(tenant, work);
    }
  }
}

}  // namespace rangewell::wire
