// The meta servers that may renew leases by polls, for `init --replace`. One that is cut off from the ledger
// goes on doing that, whatever is written there.
#pragma once

#include <set>
#include <string>

#include "cli/ledger_session.h"

namespace rangewell::cli {

using Addresses = std::set<std::string>;

struct Renewers {
  Addresses in_touch;  // With the ledger's present generation.
  Addresses unknown;   // They are not known to have stopped either.
};

// Both wait until none is unknown, or they may keep trying no longer.

// It finds none if the ledger has no pool that could be replaced.
Result<Renewers> FindRenewers(LedgerSession& session, const KeepTrying& keep_trying);
Renewers FindRenewersAgain(LedgerSession& session, Addresses servers, const KeepTrying& keep_trying);

}  // namespace rangewell::cli
