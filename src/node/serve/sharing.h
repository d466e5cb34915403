// What a node keeps track of in order to share memory with the clients on its host.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>

#include "base/budget.h"
#include "node/storage_names.h"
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

  // A view has no deadline, and keeps its whole object in memory. Where namespaces are kept apart, it also
  // keeps the object's slabs from every other. So what one client's views hold may come to a quarter of the
  // node, one token's to a third, and all together to less than half. The result is null beyond that, and
  // otherwise counts the view for as long as it exists. Its attributes and checksums are limited likewise.
  std::shared_ptr<void> AdmitView(uint64_t tenant, uint64_t client, const StoredObject& object);
  // No eviction frees what is viewed.
  bool ViewsLeaveRoomFor(uint64_t bytes) const;

  std::atomic<uint64_t> views = 0;
  std::atomic<uint64_t> bytes_lent = 0;
  std::atomic<uint64_t> bytes_from_rings = 0;

 private:
  using Viewer = std::pair<uint64_t, uint64_t>;  // A tenant and a client.

  // For an object or a slab. A viewer pays for each once, however many views it has there.
  struct Charge {
    size_t users = 0;
    Budget::Reservation of_client;
    Budget::Reservation of_tenant;
    Budget::Reservation overhead;  // Of an object.
    std::vector<size_t> slabs;     // Of an object, if those are what is paid for.
  };

  bool Pay(Viewer viewer, size_t pages, Charge& charge) const;
  bool PayForSlabs(Viewer viewer, const StoredObject& object, Charge& charge);
  void EndView(Viewer viewer, const StoredObject* object);

  const std::shared_ptr<const Arena> arena_;
  const uint64_t run_;
  const Budget rings_;
  const Budget viewed_by_clients_;
  const Budget viewed_by_tenants_;
  const Budget viewed_overhead_;

  std::atomic<size_t> viewed_pages_ = 0;
  std::mutex mutex_;
  std::map<std::pair<Viewer, const StoredObject*>, Charge> objects_;
  std::map<std::pair<Viewer, size_t>, Charge> slabs_;
};

}  // namespace rangewell::node
