// The PoolMap as the ledger holds it.
#pragma once

#include <optional>
#include <string>

#include "ledger/ledger.h"
#include "meta/log/ledger_keys.h"
#include "wire/messages.pb.h"

namespace rangewell::meta {

struct StoredMap {
  // Of all that is watched, with the ledger's identity.
  static ledger::Scan Scan();
  static StoredMap In(const ledger::Page& page);

  bool absent() const { return !cell.value && !stamp.value; }
  bool Is(const wire::PoolMap& other) const;  // Bit for bit.
  // Whether the map is in another ledger than the one in which it was made, or in a restored one.
  bool IsACopy() const;
  // Why no server of that pool may go by it, for people. Empty if it is that pool's, whole and no copy.
  std::string FaultFor(uint64_t pool_id) const;

  // Makes `transaction` replace this with `next`, unless someone else has replaced it first. It gives `next`
  // the ledger's identity if that has none, and a later version.
  void Replace(wire::PoolMap next, uint64_t random, ledger::Transaction& transaction) const;

  std::optional<wire::PoolMap> map = {};  // None if it is absent or damaged.
  ledger::Cell cell = {keys::kMap};
  ledger::Cell stamp = {keys::kMapStamp};
  ledger::Cell views = {keys::kViewHead};
  std::string knock = {};
  ledger::Identity identity = {};
  std::string fault = {};  // As in the page.
};

}  // namespace rangewell::meta
