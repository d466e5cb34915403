// What real nodes of earlier releases left opens whole. Each sample has a README.
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <filesystem>
#include <fstream>

#include "node/restart/kept_memory.h"
#include "node/store/disk.h"
#include "storage/fake_drive.h"

namespace rangewell::node {
namespace {

constexpr size_t kObjectBytes = 8192;

class StoredData : public testing::TestWithParam<std::string> {
 protected:
  static std::ifstream Sample(const char* name) {
    return {std::filesystem::path(RANGEWELL_SAMPLES) / ("stored-" + GetParam()) / name, std::ios::binary};
  }
};
INSTANTIATE_TEST_SUITE_P(, StoredData, testing::Values("217af9ec", "af5ea743", "af5ea743/held"));

io::Descriptor SealedMemory(std::ifstream file) {
  const std::string bytes(std::istreambuf_iterator<char>(file), {});
  io::Descriptor memory(memfd_create("test", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  EXPECT_EQ(write(memory.number(), bytes.data(), bytes.size()), std::ssize(bytes));
  EXPECT_EQ(fcntl(memory.number(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_FUTURE_WRITE), 0);
  return memory;
}

std::string BytesOf(const Store::Opened& object, storage::FakeDrive& drive) {
  std::string bytes;
  const auto append = [&](ConstBuffer more) {
    bytes.append(reinterpret_cast<const char*>(more.data()), more.size());
  };
  if (object.in_memory) {
    object.in_memory->ForEachBuffer(0, object.in_memory->size(), append);
    return bytes;
  }
  storage::DiskRead read(object.on_disk, {{0, kObjectBytes}});
  for (drive.Run(); bytes.size() < kObjectBytes && read.ready();) append(read.Next().bytes);
  return bytes;
}

TEST_P(StoredData, TheDiskAndTheKeptMemoryOfAnEarlierReleaseOpenTogether) {
  const auto drive = std::make_shared<storage::FakeDrive>(16 * kMiB);
  std::ifstream blocks = Sample("disk");
  for (uint64_t offset = 0; blocks.read(reinterpret_cast<char*>(&offset), sizeof offset);)
    blocks.read(reinterpret_cast<char*>(&drive->bytes.at(offset)), storage::kBlockBytes);
  KeptMemory memory;
  for (const char* name : {"index", "slab-1"}) memory.push_back(SealedMemory(Sample(name)));

  const std::shared_ptr<Arena> arena = std::move(*Arena::Reserve(128 * kKiB));
  Store store(arena, {.on_loss = [] {}});
  store.AddDrives({{drive}}, /*log_id=*/1);
  const Result<Restored> restored =
      RestoreMemory(std::move(memory), store, arena, "127.7.7.7:17410", nullptr);
  ASSERT_TRUE(restored.ok()) << restored.status().ToString();
  EXPECT_EQ(restored->damaged, 0U);
  store.disk()->Recover([](const std::string&) { return std::vector<Stamp>(); }, [] {});
  drive->Run();

  const Store::Disk::Recovered found = store.disk()->EndRecovery().at(0);
  kept::Control label;
  ASSERT_TRUE(label.ParseFromString(found.control));
  EXPECT_EQ(label.pool().id(), restored->control.pool().id());
  EXPECT_EQ(label.shards_size(), 4);
  EXPECT_EQ(found.replicas, restored->control.disk_replicas());
  // In 217af9ec only a counter ties the two together, so the owners must judge the label.
  EXPECT_EQ(found.kept, GetParam() != "217af9ec");

  std::set<std::string> keys;
  for (const Holding& holding : store.List()) {
    const std::string key = *keys.insert(holding.key.substr(std::string_view("default/").size())).first;
    std::string expected;
    while (expected.size() < kObjectBytes) expected += key + ";";
    expected.resize(kObjectBytes);
    EXPECT_TRUE(BytesOf(store.Open(holding.version, Store::kNoUse), *drive) == expected) << key;
  }
  EXPECT_EQ(keys.size(), 24U);
}

}  // namespace
}  // namespace rangewell::node
