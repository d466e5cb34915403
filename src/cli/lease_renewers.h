// The meta servers that may renew leases by polls, for `init --replace`. One that is cut off from the ledger
// goes on doing that, whatever is written there.
#pragma once

#include <set>
#include <string>

#include "cli/ledger_session.h"

namespace rangewell::cli {

using Addresses = std::set<std::string>;

// None if the ledger has no pool that could be replaced.
Result<Addresses> FindLeaseRenewers(LedgerSession& session, const KeepTrying& keep_trying);

// Waits until each has renewed in the ledger's present generation, or nothing listens at its address. Gives
// those of which neither is known in the end.
Addresses AwaitInTouchOrStopped(LedgerSession& session, Addresses servers, const KeepTrying& keep_trying);

}  // namespace rangewell::cli
