// Keeps one namespace's flood of puts from evicting what a smaller one is using. See journal/quotas.md.
//
// A replica need not go while a larger namespace can give way instead, if it has been used in the last 30 s.
// After that, a namespace that is n times smaller keeps an unused replica n times as long, up to 8 times. So
// an idle one loses all its memory in the end, and nothing is ever set aside.
#pragma once

#include "storage/eviction/policy.h"
#include "storage/index/namespaces.h"

namespace rangewell::storage {

// As EvictionPolicy::ChooseVictim among all namespaces, and exactly that while there is only one.
EvictionPolicy::Choice ChooseFairly(EvictionPolicy& policy, Namespaces& namespaces,
                                    EvictionPolicy::Search search);

}  // namespace rangewell::storage
