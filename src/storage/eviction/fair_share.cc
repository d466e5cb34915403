#include "storage/eviction/fair_share.h"

namespace rangewell::storage {
namespace {

constexpr Duration kInUseFor = 30s;
constexpr double kMaxAdvantage = 8;
constexpr size_t kMaxNamespacesTried = 4;
// Finding that out takes a pass over all of the namespace's replicas.
constexpr Duration kTrustAllBeingReadFor = 100ms;

}  // namespace

EvictionPolicy::Choice ChooseFairly(EvictionPolicy& policy, Namespaces& namespaces,
                                    EvictionPolicy::Search search) {
  const EvictionPolicy::Choice oldest = policy.ChooseVictim(search);
  if (oldest.replica == nullptr) return oldest;
  const Time now = search.now;
  const Duration unused = now - oldest.replica->last_used;
  const uint64_t own = namespaces.At(oldest.replica->mark()).footprint;
  search.in_place_of_oldest = true;
  for (const uint64_t mark : namespaces.LargestFirst() | std::views::take(kMaxNamespacesTried)) {
    Namespaces::Entry& larger = namespaces.At(mark);
    if (larger.footprint <= own) break;
    if (now < larger.all_being_read_until) continue;
    search.mark = mark;
    const EvictionPolicy::Choice instead = policy.ChooseVictim(search);
    if (instead.unfinished) return instead;
    if (instead.replica == nullptr) continue;
    if (instead.replica->BeingRead(now)) {
      larger.all_being_read_until = now + kTrustAllBeingReadFor;
      continue;
    }
    const double advantage =
        std::min(kMaxAdvantage, static_cast<double>(larger.footprint) / static_cast<double>(own));
    return unused < kInUseFor || unused < advantage * (now - instead.replica->last_used) ? instead : oldest;
  }
  return oldest;
}

}  // namespace rangewell::storage
