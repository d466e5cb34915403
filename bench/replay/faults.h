#pragma once

#include "pool/pool.h"
#include "workload/workload.h"

namespace rangewell::bench {

// The server that `fault` is to hit. `earlier` are the faults carried out so far.
Target ChooseTarget(const Fault& fault, std::span<const Fault> earlier, const Workload& workload, Pool& pool,
                    Client& client);

void Inflict(const Fault& fault, Pool& pool);

}  // namespace rangewell::bench
