#include <fmt/format.h>

#include <algorithm>
#include <deque>

#include "node/restart/index_file.h"
#include "node/restart/kept_memory.h"
#include "node/restart/placing.h"
#include "node/store_disk.h"
#include "wire/fields.h"

namespace rangewell::node {
namespace {

struct KeptReplica : KeptObject {
  Holding holding;
  uint32_t followers = 0;
  bool has_marks = false;  // Unless a release with other marks left it.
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

std::optional<KeptReplica> Parse(kept::Replica& record, const KeptSlabs& slabs,
                                 const std::shared_ptr<storage::Arena>& arena) {
  Manifest::Ptr manifest = Manifest::ParseIfDigest(std::move(*record.mutable_manifest()), record.digest());
  if (!manifest || !IsQualifiedKey(record.key())) return std::nullopt;
  KeptReplica replica{.holding = HoldingOf(record, Stage::kPublished), .followers = record.followers()};
  uint64_t bytes = 0;
  for (int i = 0; i + 1 < record.extents_size(); i += 2) {
    if (!slabs.Hold(replica.extents.emplace_back(record.extents(i), record.extents(i + 1))))
      return std::nullopt;
    bytes += record.extents(i + 1);
  }
  if (bytes < manifest->size()) return std::nullopt;
  replica.holding.replica_set.assign(record.replica_set().begin(), record.replica_set().end());
  replica.holding.size = manifest->size();
  replica.holding.origin = wire::OriginOf(record.origin());
  replica.holding.charge = static_cast<storage::Charge>(
      std::min(record.charge(), static_cast<uint32_t>(storage::Charge::kWaived)));
  replica.holding.last_used = Time(Duration(record.last_used_ns()));
  replica.object = std::make_shared<StoredObject>(arena, storage::PageRuns(), manifest->size(),
                                                  std::string(NamespaceOf(record.key())));
  StoredObject& object = *replica.object;
  object.set_manifest(std::move(manifest));
  const std::span marks(record.marks().data(), record.marks().size());
  replica.has_marks = marks.size() == object.marks().size();
  if (replica.has_marks) object.SetTables(marks, object.manifest(), object.manifest_checksum());
  replica.overhead = storage::Allowance::OverheadOf(record.key(), storage::MemoryTier::TablesOf(object));
  return replica;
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

  std::deque<KeptReplica> replicas;
  std::vector<KeptObject*> oldest_first;
  for (kept::Replica record; !index->at_end();) {
    if (!index->Next(record)) continue;
    if (std::optional<KeptReplica> replica = Parse(record, slabs, arena)) {
      oldest_first.push_back(&replicas.emplace_back(std::move(*replica)));
    } else {
      Report(observer, ReplicaEvent::kDamaged, HoldingOf(record, Stage::kPublished));
    }
  }
  memory.clear();
  std::ranges::stable_sort(
      oldest_first, {}, [](KeptObject* kept) { return static_cast<KeptReplica*>(kept)->holding.last_used; });
  PlaceObjects(oldest_first, std::move(slabs), *arena, /*smaller=*/store.capacity() < header.capacity());

  for (KeptObject* kept : oldest_first) {
    auto& replica = static_cast<KeptReplica&>(*kept);
    if (!replica.object) {
      Report(observer, ReplicaEvent::kEvicted, replica.holding);
      if (observer && store.disk() != nullptr) store.disk()->NoteEvictedAtStart(replica.holding.version);
      continue;
    }
    for (size_t part = 0; !replica.has_marks && part < replica.object->parts().count(); ++part)
      replica.object->Mark(part);
    store.Adopt(replica.holding, std::move(replica.object), replica.followers);
  }
  std::vector<Holding> failures;
  for (const kept::Failure& failure : header.failures())
    failures.push_back(HoldingOf(failure, Stage::kPublished));  // For all that is known.
  store.EndAdopting(std::move(failures));
  return Restored{std::move(*header.mutable_control()), header.replicas(),
                  header.replicas() - std::min<uint64_t>(header.replicas(), replicas.size())};
}

}  // namespace rangewell::node
