// Refuses the puts of those who are filling the ledger with history.
//
// Every record that is written stays in the ledger until a compaction, even if it is deleted at once. So it
// is the namespaces that have written most of late that must wait, and not those that store most.
#pragma once

#include <array>
#include <map>
#include <string>

#include "base/time.h"
#include "ledger/ledger.h"

namespace rangewell::meta {

class HistoryBudget {
 public:
  void NoteWrite(std::string_view name_space, uint64_t bytes, Time now);
  // Each of the pool's `members` may be writing as much as this one.
  bool Admits(std::string_view name_space, const ledger::Space& space, int members, Time now);

 private:
  void Age(Time now);

  std::array<std::map<std::string, uint64_t, std::less<>>, 2> periods_;  // The current one first.
  Time period_ends_ = kLongAgo;
};

}  // namespace rangewell::meta
