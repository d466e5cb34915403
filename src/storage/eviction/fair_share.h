// Keeps one namespace's flood of puts from evicting what a smaller one is using. See journal/quotas.md.
//
// A replica need not go while a larger namespace can give way instead, if it has been used in the last 30 s.
// After that, a namespace that is n times smaller keeps an unused replica n times as long, up to 8 times. So
// an idle one loses all its memory in the end, and nothing is ever set aside.
//
// What a namespace's puts under way have taken counts as its own. If it has nothing else to give, no replica
// is chosen, and some of those puts are refused or preempted instead.
#pragma once

#include "storage/eviction/policy.h"
#include "storage/index/namespaces.h"
#include "storage/memory/memory_tier.h"

namespace rangewell::storage {

// Whether the other puts under way in `arriving`'s namespace are larger than the whole of `in_use`'s.
bool PutsGiveWayTo(const Replica& in_use, const Namespaces& namespaces, const MemoryTier& memory,
                   const Replica* arriving);

// As EvictionPolicy::ChooseVictim among all namespaces, and exactly that while there is only one. The pages
// of `arriving`, which may be null, are not held against it, so that an object of any size can be put.
EvictionPolicy::Choice ChooseFairly(EvictionPolicy& policy, Namespaces& namespaces, const MemoryTier& memory,
                                    const Replica* arriving, EvictionPolicy::Search search);

}  // namespace rangewell::storage
