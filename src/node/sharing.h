// What a node keeps track of in order to share memory with the clients on its host.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <tuple>

#include "base/budget.h"
#include "node/stored_object.h"
#include "wire/messages.pb.h"

namespace rangewell::node {

// Safe to use from any thread. A tenant is a token, as wire::Principal has it.
class Sharing {
 public:
  // `run` is random, so that no two runs of any node give their slabs the same ids.
  Sharing(std::shared_ptr<const Arena> arena, uint64_t run);

  const Arena& arena() const { return *arena_; }
  uint64_t IdOf(uint64_t slab_serial) const { return run_ + slab_serial; }
  // The answer to ListSlabs.
  wire::Message ListSlabs(const access::Grant& grant) const;

  // Counts the rings through which clients write.
  const Budget& rings() const { return rings_; }

  // A view has no deadline, and keeps its whole object in memory. So the objects under one client's views may
  // fill a quarter of the node, those under one token's a third, and all together less than half. The result
  // is null beyond that, and otherwise counts the object for as long as it exists.
  std::shared_ptr<void> AdmitView(uint64_t tenant, uint64_t client, const StoredObject& object);

  std::atomic<uint64_t> views = 0;
  std::atomic<uint64_t> bytes_lent = 0;
  std::atomic<uint64_t> bytes_from_rings = 0;

 private:
  struct Viewed {
    size_t views = 0;
    Budget::Reservation of_client;
    Budget::Reservation of_tenant;
  };

  const std::shared_ptr<const Arena> arena_;
  const uint64_t run_;
  const Budget rings_;
  const Budget viewed_by_clients_;
  const Budget viewed_by_tenants_;

  std::mutex mutex_;
  std::map<std::tuple<uint64_t, uint64_t, const StoredObject*>, Viewed> viewed_;
};

}  // namespace rangewell::node
