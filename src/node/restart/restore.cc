#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "node/restart/index_file.h"
#include "node/restart/kept_memory.h"
#include "node/restart/placing.h"
#include "node/store_disk.h"
#include "wire/fields.h"

namespace rangewell::node {
namespace {

struct KeptReplica : KeptObject {
  int64_t last_used_ns = 0;
  ConstBuffer place = {};  // In the index, which is read again once it has pages.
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
Pin ObjectOf(kept::Replica& record, const std::shared_ptr<storage::Arena>& arena) {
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
  const Pin object = ObjectOf(record, arena);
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

void Adopt(const kept::Replica& record, Pin object, Store& store) {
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
  store.Adopt(holding, std::move(object), record.followers(), record.being_read());
}

void TellOfDrives(const kept::Header& header, Store::Disk& disk) {
  std::vector<storage::KeptLabel> labels;
  for (const kept::Header::Label& label : header.labels())
    labels.push_back({label.drive(), label.durable_run(), label.durable_number(), label.frame()});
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

void Report(const ReplicaObserver& observer, ReplicaEvent::Kind kind, const Holding& holding) {
  if (observer) observer({kind, holding.key, holding.version, {}});
}

}  // namespace

uint64_t PoolOf(const KeptMemory& memory) {
  if (memory.empty()) return 0;
  Result<IndexReader> index = IndexReader::Open(memory.front());
  kept::Header header;
  return index.ok() && index->Next(header) ? header.control().pool().id() : 0;
}

Result<Restored> RestoreMemory(KeptMemory memory, Store& store, const std::shared_ptr<storage::Arena>& arena,
                               const std::string& advertise, const ReplicaObserver& observer) {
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
    store.SetCopiedUnder(header.marks_with_copies(i), header.copied_under(i));
  if (store.disk() != nullptr) TellOfDrives(header, *store.disk());
  KeptSlabs slabs = SlabsOf(header, std::span(memory).subspan(1));

  std::set<std::string> name_spaces;
  std::vector<KeptReplica> replicas;
  kept::Replica record;
  while (!index->at_end()) {
    const ConstBuffer place = index->place();
    if (!index->Next(record)) continue;
    if (std::optional<KeptObject> kept = Measure(record, slabs, arena, name_spaces)) {
      replicas.push_back({std::move(*kept), record.last_used_ns(), place});
    } else {
      Report(observer, ReplicaEvent::kDamaged, HoldingOf(record, Stage::kPublished));
    }
  }
  memory.clear();
  std::vector<KeptObject*> oldest_first;
  oldest_first.reserve(replicas.size());
  for (KeptReplica& replica : replicas) oldest_first.push_back(&replica);
  std::ranges::stable_sort(oldest_first, {},
                           [](KeptObject* kept) { return static_cast<KeptReplica*>(kept)->last_used_ns; });
  PlaceObjects(oldest_first, std::move(slabs), arena, /*smaller=*/store.capacity() < header.capacity());

  for (KeptObject* kept : oldest_first) {
    index->GoBackTo(static_cast<KeptReplica*>(kept)->place);
    RW_CHECK(index->Next(record));  // The index is sealed.
    if (kept->fits) {
      Pin object = ObjectOf(record, arena);
      object->AddPages(kept->pages);
      Adopt(record, std::move(object), store);
    } else if (observer) {
      Report(observer, ReplicaEvent::kEvicted, HoldingOf(record, Stage::kPublished));
      if (store.disk() != nullptr) store.disk()->NoteEvictedAtStart(wire::VersionOf(record.version()));
    }
  }
  std::vector<Holding> failures;
  for (const kept::Failure& failure : header.failures())
    failures.push_back(HoldingOf(failure, Stage::kPublished));  // For all that is known.
  store.EndAdopting(std::move(failures));
  return Restored{std::move(*header.mutable_control()), header.replicas(),
                  header.replicas() - std::min<uint64_t>(header.replicas(), replicas.size())};
}

}  // namespace rangewell::node
