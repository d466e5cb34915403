// The PoolMap as the ledger holds it.
//
// It is stored with the control version of whoever wrote it, and no release touches a ledger of a later
// version than its own. So the first map that a release writes shuts all earlier ones out.
#pragma once

#include <optional>
#include <string>

#include "ledger/ledger.h"
#include "meta/log/ledger_keys.h"
#include "wire/generation.h"
#include "wire/messages.pb.h"

namespace rangewell::meta {

struct StoredMap {
  // Of all that is watched, with the ledger's identity.
  static ledger::Scan Scan();
  static StoredMap In(const ledger::Page& page);

  bool absent() const { return !cell.value && !stamp.value; }
  bool Is(const wire::PoolMap& other) const;  // Bit for bit.
  bool OfEarlierRelease() const { return map && control_version < wire::kControlVersion; }
  bool OfLaterRelease() const { return control_version > wire::kControlVersion; }
  // Whether the map is in another ledger than the one in which it was made, or in a restored one.
  bool IsACopy() const;
  // Why no server of that pool may go by it, for people. Empty if it is that pool's, whole and no copy.
  std::string FaultFor(uint64_t pool_id) const;

  // Makes `transaction` replace this with `next`, unless someone else has replaced it first. It gives `next`
  // the ledger's identity if that has none, and a later version. The members of an earlier release lose
  // their right to renew. It must be the last to add to `transaction`.
  void Replace(wire::PoolMap next, uint64_t random, ledger::Transaction& transaction) const;

  std::optional<wire::PoolMap> map = {};  // None if it is absent, damaged, or of a later release.
  uint32_t control_version = 0;
  ledger::Cell cell = {keys::kMap};
  ledger::Cell stamp = {keys::kMapStamp};
  ledger::Cell views = {keys::kViewHead};
  std::string knock = {};
  ledger::Identity identity = {};
  std::string fault = {};  // As in the page.
};

}  // namespace rangewell::meta
