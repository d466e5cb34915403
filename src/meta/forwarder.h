// Passes a client's call on to another meta server, which that client cannot reach.
//
// Nothing else would help it. The nodes and the ledger may reach that server perfectly well, and shards do
// not move on a client's word, since it may be hostile or the only one with the trouble.
#pragma once

#include <map>

#include "meta/ownership/membership.h"
#include "meta/services.h"
#include "wire/caller.h"

namespace rangewell::meta {

class Forwarder {
 public:
  Forwarder(io::Loop& loop, access::CredentialsPtr credentials)
      : loop_(loop), credentials_(std::move(credentials)) {}

  // The call has passed the checks of its tenant's rights, and goes on with this server's. `respond` is given
  // a message with no body if no answer came.
  void Forward(const wire::PoolMap& map, const wire::Message& call, uint64_t tenant, const Respond& respond);

 private:
  io::Loop& loop_;
  access::CredentialsPtr credentials_;
  Budget under_way_{16 * kMiB};
  std::map<uint64_t, wire::Caller> callers_;  // By member.
};

}  // namespace rangewell::meta
