#include "node/restart/index_file.h"
#include "node/restart/kept_memory.h"
#include "node/store_disk.h"
#include "wire/fields.h"

namespace rangewell::node {
namespace {

// A list of them all could outgrow the node's limit.
template <typename F>
void ForEachHolding(const Store& store, F visit) {
  for (uint32_t shard = 0; shard < store.shard_count(); ++shard)
    std::ranges::for_each(store.ListShard(shard), visit);
}

void Describe(const Holding& holding, const StoredObject& object, const storage::Arena& arena,
              kept::Replica& replica) {
  replica.set_key(holding.key);
  wire::SetVersion(replica.mutable_version(), holding.version);
  replica.set_digest(holding.digest);
  replica.set_manifest(object.manifest()->bytes());
  wire::SetOrigin(replica.mutable_origin(), holding.origin);
  replica.mutable_replica_set()->Assign(holding.replica_set.begin(), holding.replica_set.end());
  replica.clear_extents();
  for (const storage::PageRun& run : object.runs()) {
    replica.add_extents(uint64_t{run.first} << arena.page_shift());
    replica.add_extents(uint64_t{run.count} << arena.page_shift());
  }
  replica.mutable_marks()->Assign(object.marks().begin(), object.marks().end());
  replica.set_last_used_ns(holding.last_used.time_since_epoch().count());
}

}  // namespace

Result<KeptMemory> SaveMemory(Store& store, const storage::Arena& arena, const std::string& advertise,
                              kept::Control control) {
  kept::Header header;
  if (store.disk() != nullptr) store.disk()->tier().Stop();
  // Their puts have not been acknowledged. As failures, they are made good if another holder has committed.
  if (store.stats().unpublished > 0) {
    ForEachHolding(store, [&](const Holding& holding) {
      if (holding.stage != Stage::kPublished) store.Drop(holding.key, holding.version);
    });
  }
  for (const Holding& holding : store.RecentFailures()) {
    kept::Failure& failure = *header.add_failures();
    failure.set_key(holding.key);
    wire::SetVersion(failure.mutable_version(), holding.version);
    failure.set_digest(holding.digest);
  }
  header.set_advertise(advertise);
  uint64_t only_on_disk = 0;
  if (store.disk() != nullptr)
    ForEachHolding(store,
                   [&](const Holding& holding) { only_on_disk += store.Peek(holding.version) ? 0 : 1; });
  header.set_replicas(store.stats().replicas - only_on_disk);
  header.set_slab_bytes(arena.slab_bytes());
  *header.mutable_control() = std::move(control);

  KeptMemory memory(1);
  for (storage::Arena::SlabMemory& used : arena.SlabsInUse()) {
    kept::Header::Slab& slab = *header.add_slabs();
    slab.set_index(static_cast<uint32_t>(used.index));
    slab.set_bytes(used.bytes);
    slab.set_audience(used.audience);
    memory.push_back(std::move(used.descriptor));
  }

  IndexWriter index;
  index.Add(header);
  kept::Replica replica;
  ForEachHolding(store, [&](const Holding& holding) {
    const Pin object = store.Peek(holding.version);
    if (!object) return;
    Describe(holding, *object, arena, replica);
    replica.set_followers(store.AgeOf(holding.version).followers);
    index.Add(replica);
  });
  Result<io::Descriptor> file = index.Finish();
  if (!file.ok()) return file.status();
  memory.front() = std::move(*file);
  return memory;
}

}  // namespace rangewell::node
