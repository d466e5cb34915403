#include "node/store.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cstring>
#include <random>
#include <thread>

#include "node/control/inventory.h"
#include "node/store/room_maker.h"
#include "node/store/use_reports.h"
#include "storage/fifo_policy.h"
#include "wire/fields.h"

namespace rangewell::node {
namespace {

class StoreTest : public testing::Test {
 protected:
  void Start(uint64_t memory, const storage::MakePolicy& policy = {}) {
    arena_ = std::move(*Arena::Reserve(memory));
    store_.emplace(arena_, Store::Hooks{.on_loss = [] {}, .on_wanted = [](const Version&) {}}, policy);
  }

  static std::string KeyFor(uint64_t number) { return fmt::format("space/{}", number); }
  static Version VersionFor(uint64_t number) { return NewVersion(KeyFor(number), {0, Scramble(number)}); }

  bool Put(uint64_t number, uint64_t size, std::string_view attributes = "") {
    const Version version = VersionFor(number);
    const ObjectRef object = store_->Begin(KeyFor(number), version, size);
    if (!object || !store_->Grow(version, *object, size)) return false;
    object->ForEachBuffer(0, size, [&](Buffer room) { std::memset(room.data(), number % 251, room.size()); });
    std::vector<uint32_t> checksums;
    for (size_t part = 0; part < object->parts().count(); ++part) checksums.push_back(object->Mark(part));
    const Manifest::Ptr manifest = Manifest::Make(size, checksums, attributes);
    return store_->Seal(version, *object, manifest) &&
           store_->Publish(KeyFor(number), version, manifest->Digest(), {number, 7}, {{number, 1}, 2, true});
  }

  static bool IsIntact(const StoredObject& object, uint64_t number) {
    bool intact = object.ManifestIntact() && object.name_space() == "space";
    for (size_t part = 0; part < object.parts().count(); ++part) intact &= object.Intact(part);
    object.ForEachBuffer(0, object.size(), [&](Buffer bytes) {
      intact &= std::ranges::count(bytes, std::byte(number % 251)) == std::ssize(bytes);
    });
    return intact;
  }

  std::shared_ptr<Arena> arena_;
  std::optional<Store> store_;
};

TEST_F(StoreTest, OnlyFrequentReadsAreReportedEarlyAndEachReadOnce) {
  Start(16 * kMiB);
  ASSERT_TRUE(Put(1, kKiB) && Put(2, kKiB));
  using Reads = std::vector<std::pair<std::string, uint32_t>>;
  const auto reads_in = [](const std::vector<Usage>& usage) {
    Reads reads;
    for (const Usage& use : usage) reads.emplace_back(use.key, use.reads);
    return reads;
  };
  for (const uint64_t number : {1, 2, 2, 2}) store_->Open(VersionFor(number), Store::kRead);
  EXPECT_EQ(reads_in(store_->uses().TakeFrequentUsage()), (Reads{{KeyFor(2), 3}}));
  EXPECT_EQ(reads_in(store_->uses().TakeFrequentUsage()), Reads());
  store_->Open(VersionFor(2), Store::kRead);
  EXPECT_EQ(reads_in(store_->uses().TakeUsage()), (Reads{{KeyFor(1), 1}, {KeyFor(2), 1}}));
  EXPECT_EQ(reads_in(store_->uses().TakeFrequentUsage()), Reads());
}

TEST_F(StoreTest, AnObjectIsTheSameEachTimeItIsOpened) {
  Start(16 * kMiB);
  const std::vector<uint64_t> sizes = {0, 1, 255, 256, 257, 4096, 4097, 64 * kKiB, 64 * kKiB + 1};
  for (uint64_t i = 0; i < sizes.size(); ++i) ASSERT_TRUE(Put(i, sizes[i], std::string(i * i * 21, 'a')));
  for (uint64_t i = 0; i < 3 * sizes.size(); ++i) {
    const uint64_t number = i % sizes.size();
    const ObjectRef object = store_->Use(VersionFor(number));
    EXPECT_EQ(object->size(), sizes[number]);
    EXPECT_EQ(object->manifest()->attributes(), std::string(number * number * 21, 'a'));
    EXPECT_TRUE(IsIntact(*object, number));
  }
  store_->Clear();
  EXPECT_EQ(arena_->free_pages(), arena_->page_count());
}

TEST_F(StoreTest, ARepairFitsInTheRoomThatWasReported) {
  Start(kMiB);
  for (uint64_t number = 1; number < 40; ++number) {
    ASSERT_TRUE(Put(number, 100));
    const uint64_t room = store_->room_maker().room().free;
    const ObjectRef object = store_->Begin(KeyFor(0), VersionFor(0), room, Arrival::kRepair);
    ASSERT_TRUE(object && store_->Grow(VersionFor(0), *object, room, Arrival::kRepair)) << room;
    store_->Drop(KeyFor(0), VersionFor(0));
  }
  EXPECT_EQ(store_->stats().evictions, 0U);
}

TEST_F(StoreTest, DamageStillShowsAfterAnObjectHasBeenPacked) {
  Start(16 * kMiB);
  ASSERT_TRUE(Put(0, 1000, "attributes"));
  const std::weak_ptr<StoredObject> unpacked = store_->Peek(VersionFor(0));
  const_cast<char&>(unpacked.lock()->manifest()->bytes().back()) ^= 1;
  *unpacked.lock()->At(500, 501).data() ^= std::byte{1};
  for (uint64_t i = 1; !unpacked.expired(); ++i) ASSERT_TRUE(i < 10 && Put(i, 1));
  EXPECT_FALSE(store_->Peek(VersionFor(0))->ManifestIntact());
  EXPECT_FALSE(store_->Peek(VersionFor(0))->Intact(0));
}

TEST_F(StoreTest, ReadersSeeWholeObjectsWhileOthersEvictAndDrop) {
  Start(1 * kMiB);
  std::atomic<uint64_t> written = 1;
  std::atomic<bool> done = false;
  std::vector<std::jthread> readers;
  for (int i = 0; i < 3; ++i) {
    readers.emplace_back([&, random = std::mt19937(i)]() mutable {
      while (!done) {
        const uint64_t number = written - 1 - random() % std::min<uint64_t>(written, 600);
        const ObjectRef object = store_->Use(VersionFor(number));
        if (random() % 16 == 0) store_->Drop(KeyFor(number), VersionFor(number));
        if (object) {
          ASSERT_TRUE(IsIntact(*object, number));
        }
      }
    });
  }
  for (; written < 20'000; ++written) EXPECT_TRUE(Put(written, Scramble(written) % 5000));
  done = true;
  readers.clear();
  store_->Clear();
  EXPECT_EQ(store_->stats().used, 0U);
}

TEST_F(StoreTest, AnotherPolicyDecidesWhatGoes) {
  Start(1 * kMiB, [](size_t) { return std::make_unique<storage::FifoPolicy>(); });
  ASSERT_TRUE(Put(0, 100 * kKiB) && Put(1, 100 * kKiB));
  const ObjectRef referenced = store_->Use(VersionFor(0));
  for (uint64_t i = 2; store_->stats().evictions == 0; ++i) {
    store_->Use(VersionFor(1));
    ASSERT_TRUE(Put(i, 100 * kKiB));
  }
  EXPECT_EQ(store_->TakeLosses().at(0).version, VersionFor(1));
}

TEST_F(StoreTest, AnInventoryCostsOnlyItsShardsAndListsEachReplicaThatStaysOnce) {
  constexpr size_t kShards = 100;
  constexpr uint64_t kObjects = 40'000;
  Start(64 * kMiB);
  ASSERT_TRUE(Put(0, 10));
  store_->SetShardCount(kShards);
  const std::map<uint32_t, uint64_t> asked = {{3, 1}, {50, 1}, {ShardOf(StableHash(KeyFor(0)), kShards), 1}};
  std::map<std::string, uint64_t> expected;
  for (uint64_t i = 0; i < kObjects; ++i) {
    ASSERT_TRUE(i == 0 || Put(i, i % 100));
    if (asked.contains(ShardOf(StableHash(KeyFor(i)), kShards))) expected[KeyFor(i)] = i;
  }
  const size_t most_messages = expected.size() / 512 + 3;

  InventoryStream stream;
  size_t messages = 0;
  stream.Add(asked);
  for (; const wire::Message* message = stream.Next(*store_, Time()); stream.Answered(), ++messages) {
    for (const wire::Inventory::Item& item : message->inventory().items()) {
      if (item.state() == wire::Inventory::FAILED) continue;
      const auto listed = expected.extract(item.key());
      ASSERT_TRUE(listed) << item.key();
      EXPECT_EQ(wire::VersionOf(item.version()), VersionFor(listed.mapped()));
      EXPECT_EQ(item.digest(), store_->Peek(VersionFor(listed.mapped()))->manifest()->Digest());
      EXPECT_EQ(ReplicaSet(item.replica_set().begin(), item.replica_set().end()),
                (ReplicaSet{listed.mapped(), 7}));
      EXPECT_EQ(item.origin().stamp().epoch(), listed.mapped());
      store_->Drop(item.key(), VersionFor(listed.mapped()));
    }
  }
  EXPECT_TRUE(expected.empty());
  EXPECT_LE(messages, most_messages);
}

}  // namespace
}  // namespace rangewell::node
