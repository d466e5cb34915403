#include "node/restart/index_file.h"
#include "node/restart/kept_memory.h"
#include "node/store/disk.h"
#include "node/store/pinning.h"
#include "node/store/quota_account.h"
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
  replica.set_charge(static_cast<uint32_t>(holding.charge));
  replica.set_last_used_ns(holding.last_used.time_since_epoch().count());
}

}  // namespace

// The index is about as large as the records, and a node's limit has no room for both. Only whole pages of
// the heap can be given back, so records go in the order of their addresses, and the trees among them go
// first.
void Store::Surrender(absl::FunctionRef<void(const Replica&, const StoredObject&, Time now)> visit) {
  constexpr uint64_t kTrimsPerCapacity = 128;
  std::lock_guard lock(mutex_);
  surrendered_ = true;
  const Time now = hooks_.now();
  std::vector<std::pair<uintptr_t, Replica*>> by_address;
  by_address.reserve(index_.size());
  index_.ForEach([&](Replica& replica) {
    const auto record = reinterpret_cast<uintptr_t>(&replica);
    const auto tables = replica.memory != nullptr ? reinterpret_cast<uintptr_t>(replica.memory) : record;
    by_address.emplace_back(std::min(record, tables), &replica);
  });
  std::ranges::sort(by_address);
  index_.Forget();
  memory_.ForgetOccupants();
  uint64_t untrimmed = 0;
  for (const auto& [address, replica] : by_address) {
    if (replica->memory != nullptr) visit(*replica, *memory_.Open(*replica), now);
    untrimmed += replica->overhead;
    if (const ObjectRef object = Unlist(*replica, ReplicaEvent::kEvicted)) object->ReleasePages();
    if (untrimmed < std::max(4 * kMiB, capacity() / kTrimsPerCapacity)) continue;
    hooks_.trim_heap();
    untrimmed = 0;
  }
}

Result<KeptMemory> SaveMemory(Store& store, storage::Arena& arena, const std::string& advertise,
                              kept::Control control) {
  kept::Header header;
  if (store.disk() != nullptr) {
    store.disk()->tier().Stop();
    for (storage::KeptLabel& each : store.disk()->LabelsToKeep()) {
      kept::Header::Label& label = each.held ? *header.add_held_labels() : *header.add_labels();
      label.set_drive(each.drive);
      label.set_durable_run(each.durable_run);
      label.set_durable_number(each.durable_number);
      label.set_frame(std::move(each.frame));
    }
  }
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
  for (const auto& [mark, revision] : store.quotas().CopiedUnder()) {
    header.add_marks_with_copies(mark);
    header.add_copied_under(revision);
  }
  if (store.disk() != nullptr) {
    ForEachHolding(store, [&](const Holding& holding) {
      bool in_memory = false;  // Peek would not give one that is held.
      store.Visit(holding.version, [&](const Replica& replica) { in_memory = replica.memory != nullptr; });
      if (in_memory) return;
      const bool shrunk = holding.replica_set.size() < holding.origin.replicas;
      header.mutable_disk_set_sizes()->push_back(static_cast<char>(shrunk ? holding.replica_set.size() : 0));
      if (shrunk)
        header.mutable_disk_set_members()->Add(holding.replica_set.begin(), holding.replica_set.end());
      header.add_disk_versions(holding.version.low);
      header.add_disk_last_used_ns(holding.last_used.time_since_epoch().count());
    });
  }
  header.set_replicas(store.stats().replicas - header.disk_versions_size());
  header.set_capacity(store.capacity());
  header.set_slab_bytes(arena.slab_bytes());
  *header.mutable_control() = std::move(control);

  // It gets a descriptor before any slab does.
  IndexWriter index;
  KeptMemory memory(1);
  for (storage::Arena::SlabMemory& used : arena.TakeSlabsInUse()) {
    kept::Header::Slab& slab = *header.add_slabs();
    slab.set_index(static_cast<uint32_t>(used.index));
    slab.set_bytes(used.bytes);
    slab.set_audience(used.audience);
    memory.push_back(std::move(used.descriptor));
  }

  index.Add(header);
  kept::Replica replica;
  store.Surrender([&](const Replica& record, const StoredObject& object, Time now) {
    Describe(record.ToHolding(), object, arena, replica);
    replica.set_followers(record.followers);
    replica.set_being_read(record.BeingRead(now));
    replica.set_pinned_until_ns(
        record.client_pinned ? store.pinning().PinnedUntil(record).time_since_epoch().count() : 0);
    index.Add(replica);
  });
  Result<io::Descriptor> file = index.Finish();
  if (!file.ok()) return file.status();
  memory.front() = std::move(*file);
  return memory;
}

}  // namespace rangewell::node
