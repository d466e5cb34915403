// Puts that say when their data's making began, by this host's clock. If a clear of the key has begun since,
// or the pool can no longer tell, such a put stores nothing and is invalid. So a clear also ends what was
// still on its way. They are only for the engines' connectors: see journal/erasing-late-saves.md.
#pragma once

#include "client/operations/put/as_of.h"
#include "rangewell/client.h"

namespace rangewell {

// Otherwise these are as Client's.
struct DatedPuts {
  static void PutAsync(Client& client, std::string_view key, std::vector<ConstBuffer> data,
                       PutOptions options, client::AsOf as_of, Client::Done<Result<bool>> done);
  static void PutManyAsync(Client& client, std::vector<ObjectPut> objects, PutManyOptions options,
                           client::AsOf as_of, Client::Done<std::vector<Result<bool>>> done);
};

}  // namespace rangewell
