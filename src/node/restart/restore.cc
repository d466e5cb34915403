#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "node/restart/index_file.h"
#include "node/restart/kept_memory.h"
#include "node/restart/placing.h"
#include "node/store/disk.h"
#include "node/store/quota_account.h"
#include "wire/fields.h"

namespace rangewell::node {
namespace {

// As promise 13 has it, what was used while the node took in this share of its memory is young.
constexpr uint64_t kYoungOneIn = 10;

struct KeptReplica : KeptObject {
  int64_t last_used_ns = 0;
  ConstBuffer place = {};  // In the index, which is read again once it has pages.
  bool spare = false;      // Another node should have it too, and it is neither young nor being read.
  bool pinned = false;
  bool adopted = false;
};

// Works for a kept::Replica and a kept::Failure.
Holding HoldingOf(const auto& record, Stage stage) {
  return {record.key(), StableHash(record.key()), wire::VersionOf(record.version()), stage, record.digest()};
}

// A slab that is not as the header says is left out, and costs the replicas that lie in it.
KeptSlabs SlabsOf(const kept::Header& header, std::span<io::Descriptor> descriptors) {
  KeptSlabs slabs{header.slab_bytes()};
  for (size_t i = 0; i < std::min<size_t>(header.slabs_size(), descriptors.size()); ++i) {
    const kept::Header::Slab& slab = header.slabs(static_cast<int>(i));
    if (slab.bytes() > header.slab_bytes() || io::SealedSize(descriptors[i]) != slab.bytes()) continue;
    slabs.by_index[slab.index()] = {slab.index(), slab.bytes(), slab.audience(), std::move(descriptors[i])};
  }
  return slabs;
}

// It has no pages yet. Null if the record is damaged.
ObjectRef ObjectOf(kept::Replica& record, const std::shared_ptr<storage::Arena>& arena) {
  Manifest::Ptr manifest = Manifest::ParseIfDigest(std::move(*record.mutable_manifest()), record.digest());
  if (!manifest || !IsQualifiedKey(record.key())) return nullptr;
  auto object = std::make_shared<StoredObject>(arena, storage::PageRuns(), manifest->size(),
                                               std::string(NamespaceOf(record.key())));
  object->set_manifest(std::move(manifest));
  return object;
}

std::optional<KeptObject> Measure(kept::Replica& record, const KeptSlabs& slabs,
                                  const std::shared_ptr<storage::Arena>& arena,
                                  std::set<std::string>& name_spaces) {
  const ObjectRef object = ObjectOf(record, arena);
  if (!object) return std::nullopt;
  KeptObject kept{*name_spaces.insert(object->name_space()).first, object->size()};
  uint64_t bytes = 0;
  for (int i = 0; i + 1 < record.extents_size(); i += 2) {
    if (!slabs.Hold(kept.extents.emplace_back(Extent{record.extents(i), record.extents(i + 1)})))
      return std::nullopt;
    bytes += record.extents(i + 1);
  }
  if (bytes < kept.size) return std::nullopt;
  kept.overhead = storage::Allowance::OverheadOf(record.key(), storage::MemoryTier::TablesOf(*object));
  return kept;
}

kept::Replica RecordOf(const KeptReplica& kept, IndexReader& index) {
  kept::Replica record;
  index.GoBackTo(kept.place);
  RW_CHECK(index.Next(record));  // The index is sealed.
  return record;
}

// For one that has been placed.
void Adopt(KeptReplica& kept, kept::Replica record, Store& store,
           const std::shared_ptr<storage::Arena>& arena) {
  ObjectRef object = ObjectOf(record, arena);
  object->AddPages(kept.pages);
  kept.adopted = true;
  Holding holding = HoldingOf(record, Stage::kPublished);
  holding.replica_set.assign(record.replica_set().begin(), record.replica_set().end());
  holding.size = object->size();
  holding.origin = wire::OriginOf(record.origin());
  holding.charge = static_cast<storage::Charge>(
      std::min(record.charge(), static_cast<uint32_t>(storage::Charge::kWaived)));
  holding.last_used = Time(Duration(record.last_used_ns()));
  if (const std::span marks(record.marks().data(), record.marks().size());
      marks.size() == object->marks().size()) {
    object->SetTables(marks, object->manifest(), object->manifest_checksum());
  } else {  // A release with other marks left it.
    for (size_t part = 0; part < object->parts().count(); ++part) object->Mark(part);
  }
  store.Adopt(holding, std::move(object), record.followers(), record.being_read(),
              kept.fits && kept.pinned ? Time(Duration(record.pinned_until_ns())) : kLongAgo);
}

void TellOfDrives(const kept::Header& header, Store::Disk& disk) {
  std::vector<storage::KeptLabel> labels;
  for (const bool held : {false, true}) {
    for (const kept::Header::Label& label : held ? header.held_labels() : header.labels())
      labels.push_back({label.drive(), label.durable_run(), label.durable_number(), label.frame(), held});
  }
  disk.ExpectLabels(std::move(labels));
  std::span members(header.disk_set_members().data(), header.disk_set_members().size());
  for (int i = 0; i < std::min(header.disk_versions_size(), header.disk_last_used_ns_size()); ++i) {
    const uint8_t size = i < std::ssize(header.disk_set_sizes()) ? header.disk_set_sizes()[i] : 0;
    const std::span set = members.first(std::min<size_t>(size, members.size()));
    members = members.subspan(set.size());
    disk.Expect(header.disk_versions(i),
                {Time(Duration(header.disk_last_used_ns(i))), {set.begin(), set.end()}});
  }
}

// `replicas` have the least recently used first.
std::vector<KeptObject*> InOrderOfGivingUp(std::vector<KeptReplica>& replicas, uint64_t old_capacity) {
  uint64_t newer = 0;
  for (auto kept = replicas.rbegin(); kept != replicas.rend() && newer < old_capacity / kYoungOneIn; ++kept) {
    kept->spare = false;
    newer += kept->size;
  }
  std::vector<KeptObject*> order;
  order.reserve(replicas.size());
  for (const bool spare : {true, false}) {
    for (KeptReplica& kept : replicas) {
      if (kept.spare == spare && !kept.pinned) order.push_back(&kept);
    }
  }
  for (KeptReplica& kept : replicas) {
    if (kept.pinned) order.push_back(&kept);
  }
  return order;
}

void SaveOverflow(std::vector<KeptReplica>& replicas, IndexReader& index, const KeptSlabs& slabs,
                  Store& store, const std::shared_ptr<storage::Arena>& arena, const Overflow::Hooks& drives) {
  for (const KeptReplica& kept : replicas) {
    const kept::Replica record = RecordOf(kept, index);
    store.disk()->Expect(
        wire::VersionOf(record.version()).low,
        {Time(Duration(kept.last_used_ns)), {record.replica_set().begin(), record.replica_set().end()}});
  }
  Overflow overflow(store, drives);
  for (const bool spare : {false, true}) {
    for (KeptReplica& kept : replicas) {
      if (kept.fits || kept.spare != spare) continue;
      kept::Replica record = RecordOf(kept, index);
      const Version version = wire::VersionOf(record.version());
      if (store.Find(version) || !overflow.AwaitRoom(kept.size, /*last_copy=*/!spare)) continue;
      // Other namespaces may have the slabs.
      if (!PlaceOne(kept, slabs, arena) && !(overflow.Finish(), PlaceOne(kept, slabs, arena))) continue;
      Adopt(kept, std::move(record), store, arena);
      store.disk()->SendOut(version);
    }
  }
  overflow.Finish();
}

}  // namespace

uint64_t PoolOf(const KeptMemory& memory) {
  if (memory.empty()) return 0;
  Result<IndexReader> index = IndexReader::Open(memory.front());
  kept::Header header;
  return index.ok() && index->Next(header) ? header.control().pool().id() : 0;
}

Result<Restored> RestoreMemory(KeptMemory memory, Store& store, const std::shared_ptr<storage::Arena>& arena,
                               const std::string& advertise, const ReplicaObserver& observer,
                               const Overflow::Hooks& drives) {
  Result<IndexReader> index = IndexReader::Open(memory.front());
  if (!index.ok()) return index.status();
  kept::Header header;
  if (!index->Next(header) || header.slab_bytes() == 0 || header.control().shards().empty() ||
      header.control().shards_size() > static_cast<int>(kMaxShards))
    return Status(Code::kCorrupt, "its index is damaged");
  if (header.advertise() != advertise) {
    return Status(Code::kInvalid,
                  fmt::format("the pool knows it as {}, and this node as {}", header.advertise(), advertise));
  }
  store.SetShardCount(header.control().shards_size());
  store.SetIncarnation(header.control().incarnation());
  for (int i = 0; i < std::min(header.marks_with_copies_size(), header.copied_under_size()); ++i)
    store.quotas().SetCopiedUnder(header.marks_with_copies(i), header.copied_under(i));
  if (store.disk() != nullptr) TellOfDrives(header, *store.disk());
  KeptSlabs slabs = SlabsOf(header, std::span(memory).subspan(1));

  std::set<std::string> name_spaces;
  std::vector<KeptReplica> replicas;
  kept::Replica record;
  while (!index->at_end()) {
    const ConstBuffer place = index->place();
    if (!index->Next(record)) continue;
    if (std::optional<KeptObject> kept = Measure(record, slabs, arena, name_spaces)) {
      replicas.push_back(
          {std::move(*kept), record.last_used_ns(), place,
           record.replica_set_size() > 1 && wire::OriginOf(record.origin()).may_shed && !record.being_read(),
           record.pinned_until_ns() != 0});
    } else if (observer) {
      observer({ReplicaEvent::kDamaged, record.key(), wire::VersionOf(record.version()), {}});
    }
  }
  memory.clear();
  std::ranges::stable_sort(replicas, {}, &KeptReplica::last_used_ns);
  PlaceObjects(InOrderOfGivingUp(replicas, header.capacity()), std::move(slabs), arena,
               /*smaller=*/store.capacity() < header.capacity(), [&](const KeptSlabs& old_slabs) {
                 if (store.disk() != nullptr) SaveOverflow(replicas, *index, old_slabs, store, arena, drives);
               });

  Restored restored{std::move(*header.mutable_control()), header.replicas(),
                    header.replicas() - std::min<uint64_t>(header.replicas(), replicas.size())};
  for (KeptReplica& kept : replicas) {
    record = RecordOf(kept, *index);
    if (kept.fits || store.Find(wire::VersionOf(record.version()))) {
      restored.bytes += kept.size;
    } else {
      ++restored.evicted;
      if (!kept.adopted) store.CountEvictedAtStart(HoldingOf(record, Stage::kPublished));
    }
    if (kept.fits) Adopt(kept, std::move(record), store, arena);
  }
  std::vector<Holding> failures;
  for (const kept::Failure& failure : header.failures())
    failures.push_back(HoldingOf(failure, Stage::kPublished));  // For all that is known.
  store.EndAdopting(std::move(failures));
  return restored;
}

}  // namespace rangewell::node
