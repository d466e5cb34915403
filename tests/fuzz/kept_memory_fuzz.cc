// The index of kept memory may hold anything, with or without sound checksums. What a node takes from it
// lies in its own memory, on pages that nothing else has, and can be handed on again.
#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include "fuzzing.h"
#include "node/control/shard_table.h"
#include "node/restart/index_file.h"
#include "node/restart/kept_memory.h"

namespace rangewell::fuzz {
namespace {

constexpr char kAddress[] = "node:1";
constexpr uint64_t kMemory = 256 * kKiB;

struct Process {
  explicit Process(uint64_t memory) : arena(std::move(*storage::Arena::Reserve(memory, nullptr))) {}

  std::shared_ptr<storage::Arena> arena;
  node::Store store{arena, {.on_loss = [] {}, .on_wanted = [](const Version&) {}}};
};

node::KeptMemory MakeSound() {
  Process process(kMemory);
  for (const uint64_t size : {0, 100, 9000}) {
    const std::string key = "space/" + std::to_string(size);
    const Version version = NewVersion(key, {1, size});
    const node::ObjectRef object = process.store.Begin(key, version, size);
    RW_CHECK(process.store.Grow(version, *object, size));
    std::vector<uint32_t> checksums;
    while (checksums.size() < object->parts().count()) checksums.push_back(object->Mark(checksums.size()));
    const Manifest::Ptr manifest = Manifest::Make(size, checksums, "");
    RW_CHECK(process.store.Seal(version, *object, manifest) &&
             process.store.Publish(key, version, manifest->Digest(), {7}));
  }
  kept::Control control;
  control.add_shards();
  return std::move(*SaveMemory(process.store, *process.arena, kAddress, control));
}

void Change(std::string& bytes, Input& input) {
  for (uint64_t changes = input.UpTo(3); changes > 0; --changes) {
    char& changed = bytes[input.UpTo(bytes.size() - 1)];
    changed = static_cast<char>(input.UpTo(255));
  }
  bytes += input.Take(input.UpTo(63));
}

template <typename Record>
void ChangeRecord(node::IndexReader& from, Input& input, node::IndexWriter& to) {
  Record record;
  RW_CHECK(from.Next(record));
  std::string bytes = record.SerializeAsString();
  Change(bytes, input);
  if (record.ParseFromString(bytes)) to.Add(record);
}

// Sound but for what the input changes, since no random index would be.
io::Descriptor ChangeIndex(const io::Descriptor& sound, Input& input) {
  node::IndexReader reader = std::move(*node::IndexReader::Open(sound));
  node::IndexWriter writer;
  ChangeRecord<kept::Header>(reader, input, writer);
  while (!reader.at_end()) ChangeRecord<kept::Replica>(reader, input, writer);
  const auto mapped = io::MappedRange::Map(*writer.Finish(), io::MappedRange::Access::kRead).value();
  std::string bytes(reinterpret_cast<const char*>(mapped.bytes().data()), mapped.bytes().size());
  Change(bytes, input);
  bytes.resize(bytes.size() - input.UpTo(bytes.size()));

  io::Descriptor index(memfd_create("fuzz", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  RW_CHECK(write(index.number(), bytes.data(), bytes.size()) == std::ssize(bytes) &&
           fcntl(index.number(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_FUTURE_WRITE) == 0);
  return index;
}

void CheckPages(Process& process) {
  std::vector<bool> taken(process.arena->page_count());
  for (const node::Holding& holding : process.store.List()) {
    const node::ObjectRef object = process.store.Peek(holding.version);
    RW_CHECK(object && object->size() == holding.size);
    for (size_t part = 0; part < object->parts().count(); ++part) object->Intact(part);
    for (const storage::PageRun& run : object->runs()) {
      for (size_t page = run.first; page < run.end(); ++page) {
        RW_CHECK(!taken.at(page));
        taken[page] = true;
      }
    }
  }
  RW_CHECK(static_cast<size_t>(std::ranges::count(taken, false)) == process.arena->free_pages());
}

}  // namespace

void Fuzz(Input input) {
  static const google::protobuf::LogSilencer silencer;
  spdlog::set_level(spdlog::level::off);
  static const node::KeptMemory sound = MakeSound();
  Process heir(std::array{kMemory, kMemory / 2, 2 * kMemory}[input.UpTo(2)]);
  node::KeptMemory memory;
  memory.push_back(ChangeIndex(sound.front(), input));
  for (const io::Descriptor& slab : std::span(sound).subspan(1)) memory.push_back(slab.Duplicate());

  const auto restored = RestoreMemory(std::move(memory), heir.store, heir.arena, kAddress, nullptr);
  while (heir.arena->ThawOne()) continue;
  CheckPages(heir);
  RW_CHECK(restored.ok() || heir.store.List().empty());
  if (!restored.ok()) return;

  kept::Control control;
  node::ShardTable(restored->control, restored->damaged > 0).Save(control);
  Process next(kMemory);
  const uint64_t replicas = heir.store.stats().replicas;
  const auto again = RestoreMemory(std::move(*SaveMemory(heir.store, *heir.arena, kAddress, control)),
                                   next.store, next.arena, kAddress, nullptr);
  RW_CHECK(again.ok() && again->damaged == 0 && next.store.stats().replicas == replicas);
}

}  // namespace rangewell::fuzz
