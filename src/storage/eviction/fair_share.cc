#include "storage/eviction/fair_share.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace rangewell::storage {
namespace {

constexpr Duration kInUseFor = 30s;
constexpr double kMaxAdvantage = 8;
constexpr size_t kMaxNamespacesTried = 4;
// Finding that out takes a pass over all of the namespace's replicas.
constexpr Duration kTrustAllBeingReadFor = 100ms;

size_t PagesOfOtherPuts(const MemoryTier& memory, uint64_t mark, const Replica* arriving) {
  const auto found = memory.filling().find(mark);
  if (found == memory.filling().end()) return 0;
  const bool its_own = arriving != nullptr && !arriving->published() && arriving->mark() == mark;
  return found->second - (its_own ? arriving->pages : 0);
}

}  // namespace

bool PutsGiveWayTo(const Replica& in_use, const Namespaces& namespaces, const MemoryTier& memory,
                   const Replica* arriving) {
  if (arriving == nullptr || arriving->mark() == in_use.mark()) return false;
  const uint64_t mark = arriving->mark();
  const uint64_t other_puts = namespaces.FootprintWith(mark, PagesOfOtherPuts(memory, mark, arriving)) -
                              namespaces.FootprintWith(mark, 0);
  return other_puts > namespaces.FootprintWith(in_use.mark(), 0);
}

EvictionPolicy::Choice ChooseFairly(EvictionPolicy& policy, Namespaces& namespaces, const MemoryTier& memory,
                                    const Replica* arriving, EvictionPolicy::Search search) {
  const EvictionPolicy::Choice oldest = policy.ChooseVictim(search);
  if (oldest.replica == nullptr) return oldest;
  const Time now = search.now;
  const Duration unused = now - oldest.replica->last_used;
  const auto size_of = [&](uint64_t mark) {
    return namespaces.FootprintWith(mark, PagesOfOtherPuts(memory, mark, arriving));
  };
  const uint64_t own = size_of(oldest.replica->mark());
  absl::InlinedVector<std::pair<uint64_t, uint64_t>, 2 * kMaxNamespacesTried> by_size;
  for (const uint64_t mark : memory.filling() | std::views::keys) by_size.emplace_back(size_of(mark), mark);
  for (const uint64_t mark : namespaces.LargestFirst() | std::views::take(kMaxNamespacesTried)) {
    if (!memory.filling().contains(mark)) by_size.emplace_back(size_of(mark), mark);
  }
  std::ranges::sort(by_size, std::greater());

  bool puts_give_way = false;
  search.in_place_of_oldest = true;
  for (const auto& [size, mark] : by_size | std::views::take(kMaxNamespacesTried)) {
    if (size <= own) break;
    const uint64_t evictable = namespaces.FootprintWith(mark, 0);
    puts_give_way |= size - evictable > own;
    if (evictable == 0) continue;
    Namespaces::Entry& larger = namespaces.At(mark);
    if (now < larger.all_being_read_until) continue;
    search.mark = mark;
    const EvictionPolicy::Choice instead = policy.ChooseVictim(search);
    if (instead.unfinished) return instead;
    if (instead.replica == nullptr) continue;
    if (search.IsBeingRead(*instead.replica)) {
      larger.all_being_read_until = now + kTrustAllBeingReadFor;
      continue;
    }
    const double advantage = std::min(kMaxAdvantage, static_cast<double>(size) / static_cast<double>(own));
    return unused < kInUseFor || unused < advantage * (now - instead.replica->last_used) ? instead : oldest;
  }
  return puts_give_way && unused < kInUseFor ? EvictionPolicy::Choice() : oldest;
}

}  // namespace rangewell::storage
