// What `rangewell recover` makes of one survey, and how it tells an operator.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "meta/recovery/proof.h"

namespace rangewell::meta {

struct Decision {
  struct Unproved {
    std::string node;
    wire::Stock stock;
  };

  std::string why_halted;  // Empty if the ledger is sound. It then has no proof, and the map that is stored.
  // The next generation's first map. It lacks the generation's id, and the names of the stocks that it
  // admits.
  wire::PoolMap map;
  Proof proof;
  std::vector<Unproved> unproved;  // Those that have replicas.
  std::vector<Unproved> replaced;  // Likewise. They are emptied with no further order.
};

// What the next generation is given if nobody who answers remembers the pool.
struct Guess {
  uint32_t generation =
      0;  // Best if it is above that of any node that comes later, or that will halt the pool.
  uint32_t shards = 0;
};

// Fails if the pool cannot be recovered as it stands. `operators_word` is as for Prove.
Result<Decision> Decide(const Survey& survey, bool operators_word, Guess guess);

// What was found, in lines.
std::string Explain(const Survey& survey, const Decision& decision);

}  // namespace rangewell::meta
