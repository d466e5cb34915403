// Chooses a ledger from its address.
#pragma once

#include <memory>
#include <string>

#include "access/credentials.h"
#include "io/loop.h"
#include "ledger/ledger.h"
#include "rangewell/status.h"

namespace rangewell::ledger {

// `address` is `sqlite:PATH`, which several processes on one machine may share, or
// `etcd:HOST:PORT,HOST:PORT,...`. Neither need be there yet. etcd is reached by TLS if
// `credentials` have certificates.
// Calls go to the etcd member at `first_member`, counted round the list, until it fails.
Result<std::unique_ptr<Ledger>> Open(io::Loop& loop, const std::string& address,
                                     access::CredentialsPtr credentials = nullptr, uint64_t first_member = 0);

// Makes a SQLite ledger's file, unless a whole one is there. Only `init` and `recover` do. With
// `replace_damaged`, one that is damaged is moved aside, and is not refused.
Status Create(const std::string& address, bool replace_damaged = false);

}  // namespace rangewell::ledger
