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

  std::string why_halted;  // Empty if the ledger is sound. Only `unproved` is then filled in.
  // The next generation's first map. It lacks the generation's id, and the names of the stocks that it
  // admits.
  wire::PoolMap map;
  Proof proof;
  std::vector<Unproved> unproved;  // Those that have replicas.
};

// Fails if the pool cannot be recovered as it stands. `operators_word` is as for Prove.
Result<Decision> Decide(const Survey& survey, bool operators_word);

// What was found, in lines.
std::string Explain(const Survey& survey, const Decision& decision);

}  // namespace rangewell::meta
