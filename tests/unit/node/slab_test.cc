// Keeping namespaces in slabs of their own must cost neither objects nor much room.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cstring>
#include <map>
#include <random>
#include <set>

#include "base/limits.h"
#include "node/store.h"
#include "server_keys.h"

namespace rangewell::node {
namespace {

class Slabs : public testing::Test {
 protected:
  static constexpr uint64_t kMemory = 32 * kMiB;  // Sixteen slabs.
  static constexpr uint64_t kSize = 100 * kKiB;

  Version Put(const std::string& name_space, uint64_t size = kSize, std::string_view attributes = "") {
    const std::string key = name_space + "/key";
    const Version version = NewVersion(key, {0, ++puts_});
    const ObjectRef object = store_.Begin(key, version, size);
    if (!object || !store_.Grow(version, *object, size)) {
      ADD_FAILURE() << "no room for " << key;
      return version;
    }
    object->ForEachBuffer(0, size,
                          [&](Buffer room) { std::memset(room.data(), FillOf(version), room.size()); });
    std::vector<uint32_t> checksums;
    for (size_t part = 0; part < object->parts().count(); ++part) checksums.push_back(object->Mark(part));
    const Manifest::Ptr manifest = Manifest::Make(size, checksums, attributes);
    EXPECT_TRUE(store_.Seal(version, *object, manifest) &&
                store_.Publish(key, version, manifest->Digest(), {}));
    return version;
  }

  static int FillOf(const Version& version) { return static_cast<int>(version.low % 255 + 1); }

  std::vector<std::pair<Holding, ObjectRef>> Held() {
    std::vector<std::pair<Holding, ObjectRef>> held;
    for (const Holding& holding : store_.List()) held.emplace_back(holding, store_.Peek(holding.version));
    return held;
  }

  void ExpectIntactAndApart() {
    std::map<size_t, std::string> key_in_slab;
    for (const auto& [holding, object] : Held()) {
      for (size_t part = 0; part < object->parts().count(); ++part) ASSERT_TRUE(object->Intact(part));
      for (const PageRun& run : object->runs()) {
        if (!arena_->MayExpose(run.first)) continue;
        ASSERT_EQ(key_in_slab.try_emplace(arena_->SlabOf(run.first), holding.key).first->second, holding.key);
      }
    }
  }

  // Fills the node, and leaves every other object, so that each slab is half used.
  std::vector<Version> FillAndThin(const std::string& name_space) {
    std::vector<Version> all, kept;
    while (all.size() < kMemory / kSize * 95 / 100) all.push_back(Put(name_space));
    for (size_t i = 0; i < all.size(); ++i)
      i % 2 == 0 ? kept.push_back(all[i]) : store_.Drop(name_space + "/key", all[i]);
    return kept;
  }

  std::shared_ptr<access::Credentials> credentials_ = std::make_shared<access::Credentials>(ServerKeys());
  std::shared_ptr<Arena> arena_ = std::move(*Arena::Reserve(kMemory, credentials_));
  Store store_{arena_, {[] {}, [](const Version&) {}}};
  uint64_t puts_ = 0;
};

TEST_F(Slabs, FreePagesPassToAnotherNamespaceWithoutAnEviction) {
  FillAndThin("first");
  Put("second", kMemory * 4 / 10);
  EXPECT_EQ(store_.stats().evictions, 0U);
  EXPECT_GT(store_.stats().moved_bytes, 0U);
  ExpectIntactAndApart();
}

TEST_F(Slabs, PinnedPagesAreNotMoved) {
  const ObjectRef referenced = store_.Peek(FillAndThin("first").back());
  const std::vector<PageRun> before(referenced->runs().begin(), referenced->runs().end());
  Put("second", kMemory * 4 / 10);
  EXPECT_TRUE(std::ranges::equal(referenced->runs(), before));
  ExpectIntactAndApart();
}

TEST_F(Slabs, AWriteThatPinnedSlabsKeepOutEvictsHardlyAnything) {
  std::vector<ObjectRef> refs;
  for (size_t i = 0; i < kMemory / kSize * 95 / 100; ++i) {
    const Version version = Put("first");
    if (i % 8 == 0) refs.push_back(store_.Peek(version));
  }
  const Version version = NewVersion("second/key", {});
  const ObjectRef next = store_.Begin("second/key", version, 4 * kMiB);
  EXPECT_FALSE(store_.Grow(version, *next, 4 * kMiB));
  EXPECT_GT(store_.stats().object_bytes, kMemory * 2 / 3);
}

TEST_F(Slabs, ViewsInNearlyEmptySlabsKeepNoPutOut) {
  std::vector<ObjectRef> viewed;
  std::vector<Version> padding;
  for (int i = 0; i < 2; ++i) {
    ++viewed.emplace_back(store_.Peek(Put("first", 4096)))->views;
    padding.push_back(Put("first", 2 * kMiB));
  }
  for (const Version& version : padding) store_.Drop("first/key", version);
  for (size_t i = 0; i < kMemory / kSize && !HasFailure(); ++i) Put("second");
  EXPECT_GT(store_.stats().object_bytes, kMemory * 3 / 4);
}

TEST_F(Slabs, ReadsThatKeepASlabFromAnotherNamespaceAreCutOffAndNothingIsEvicted) {
  std::vector<ObjectRef> reads;
  for (const Version& version : FillAndThin("first")) reads.push_back(store_.Use(version));
  credentials_->Replace(ServerKeys("revoke someone"));
  const Version version = NewVersion("first/key", {});
  const ObjectRef next = store_.Begin("first/key", version, 2 * kMiB);
  ASSERT_FALSE(store_.Grow(version, *next, 2 * kMiB));
  std::erase_if(reads, [](const ObjectRef& read) { return read->preemptions() > 0; });
  EXPECT_TRUE(store_.Grow(version, *next, 2 * kMiB));
  EXPECT_EQ(store_.stats().evictions, 0U);
}

TEST_F(Slabs, ReadersWhoComeBackAtOnceKeepNoSlabFromAnotherNamespace) {
  const std::vector<Version> kept = FillAndThin("first");
  const Version large = Put("first", kMemory * 45 / 100);
  for (size_t i = 0; i < kept.size(); i += 2) store_.Drop("first/key", kept[i]);
  const Version version = NewVersion("second/key", {});
  const ObjectRef next = store_.Begin("second/key", version, 6 * kMiB);
  ObjectRef read = store_.Use(large);
  for (int slabs = 0; !store_.Grow(version, *next, 6 * kMiB); ++slabs) {
    ASSERT_LT(slabs, 16);
    Put("first");  // It must not be given the pages that the slow reader has.
    for (size_t part = 0; part < read->parts().count(); ++part) ASSERT_TRUE(read->Intact(part));
    read = store_.Use(large);
  }
  EXPECT_EQ(store_.stats().evictions, 0U);
  store_.Drop("second/key", version);
  ExpectIntactAndApart();
}

TEST_F(Slabs, AMovedObjectsPagesAreFreedOnceAndOnlyAfterItsLastReader) {
  const std::vector<Version> kept = FillAndThin("first");
  const Version large = Put("first", kMemory * 45 / 100);
  for (const Version& version : kept) store_.Drop("first/key", version);
  ObjectRef read = store_.Use(large);
  const Version version = NewVersion("second/key", {});
  const ObjectRef next = store_.Begin("second/key", version, 6 * kMiB);
  ASSERT_FALSE(store_.Grow(version, *next, 6 * kMiB));
  ASSERT_NE(store_.Peek(large), read);
  const uint64_t moved = store_.stats().moved_bytes;
  EXPECT_FALSE(store_.Grow(version, *next, 6 * kMiB));
  EXPECT_EQ(store_.stats().moved_bytes, moved);
  store_.Drop("first/key", large);
  Put("first", kMemory * 45 / 100);
  for (size_t part = 0; part < read->parts().count(); ++part) ASSERT_TRUE(read->Intact(part));
  read.reset();
  store_.Clear();
  EXPECT_EQ(arena_->free_pages(), arena_->page_count());
}

// Evicting could empty no slab.
TEST_F(Slabs, OneObjectInUseInEverySlabCostsTheOthersNothing) {
  for (const std::string use : {"written", "removed", "viewed"}) {
    store_.Clear();
    const std::vector<Version> kept = FillAndThin("first");
    const Version large = NewVersion("first/key", {1, ++puts_});
    const uint64_t size = kMemory * 45 / 100;
    const ObjectRef ref =
        use == "written" ? store_.Begin("first/key", large, size) : store_.Use(Put("first", size));
    ASSERT_TRUE(use != "written" || store_.Grow(large, *ref, size));
    if (use == "removed") store_.Drop("first/key", NewVersion("first/key", {0, puts_}));
    ref->views = use == "viewed" ? 1 : 0;
    for (size_t i = 0; i < kept.size(); i += 2) store_.Drop("first/key", kept[i]);
    const Version version = NewVersion("second/key", {0, ++puts_});
    const ObjectRef next = store_.Begin("second/key", version, 4 * kMiB);
    EXPECT_FALSE(store_.Grow(version, *next, 4 * kMiB));
    EXPECT_EQ(store_.stats().evictions, 0U) << use;
  }
}

TEST_F(Slabs, APutThatWaitsForARemovedObjectsReaderEvictsNothingThatIsRead) {
  const Version removed = Put("first", kMemory / 2), hot = Put("first", kMemory / 8);
  Put("first", kMemory / 4);
  const ObjectRef slow_read = store_.Use(removed);
  store_.Drop("first/key", removed);
  store_.Use(hot);
  ASSERT_FALSE(store_.Begin("first/key", NewVersion("first/key", {}), kMemory * 3 / 4));
  EXPECT_GT(slow_read->preemptions(), 0U);
  EXPECT_TRUE(store_.Peek(hot));
}

TEST_F(Slabs, ReadersOfLargeAttributesKeepNoPutOut) {
  const std::string attributes(256 * kKiB, 'a');
  std::vector<ObjectRef> reads;
  while (reads.size() * attributes.size() < storage::Allowance::BaseFor(kMemory))
    reads.push_back(store_.Use(Put("first", 1, attributes)));
  const Version version = NewVersion("first/key", {});
  const ObjectRef next = store_.Begin("first/key", version, 1);
  ASSERT_FALSE(store_.Grow(version, *next, 1));
  std::erase_if(reads, [](const ObjectRef& read) { return read->preemptions() > 0; });
  EXPECT_TRUE(store_.Grow(version, *next, 1));
}

TEST_F(Slabs, ASlabHoldsNothingOfItsLastNamespace) {
  store_.Drop("first/key", Put("first", kMemory));
  const Version version = NewVersion("second/key", {});
  const ObjectRef next = store_.Begin("second/key", version, kMemory);
  ASSERT_TRUE(store_.Grow(version, *next, kMemory));
  next->ForEachBuffer(0, kMemory, [](Buffer bytes) {
    ASSERT_EQ(static_cast<size_t>(std::ranges::count(bytes, std::byte{0})), bytes.size());
  });
}

TEST_F(Slabs, AfterARevocationNewObjectsGoInNewSlabsAndOldOnesStay) {
  const std::vector<Version> old = FillAndThin("first");
  credentials_->Replace(ServerKeys("revoke someone"));
  const ObjectRef fresh = store_.Peek(Put("first", kMemory * 4 / 10));
  std::set<size_t> its_slabs;
  for (const PageRun& run : fresh->runs()) its_slabs.insert(arena_->SlabOf(run.first));
  for (const Version& version : old) {
    const ObjectRef object = store_.Peek(version);
    ASSERT_TRUE(object);
    for (const PageRun& run : object->runs()) ASSERT_FALSE(its_slabs.contains(arena_->SlabOf(run.first)));
  }
}

TEST_F(Slabs, AddingASecretRevokesNothingAndDroppingOneDoes) {
  credentials_->Replace(ServerKeys(std::string(32, 't')));
  EXPECT_EQ(credentials_->revocations(), 0U);
  credentials_->Replace(ServerKeys());
  EXPECT_EQ(credentials_->revocations(), 1U);
}

TEST_F(Slabs, NamespacesBeyondTheLimitAreStoredButNeverLent) {
  for (int i = 0; i < 100; ++i) Put(fmt::format("tenant{}", i));
  EXPECT_EQ(store_.stats().evictions, 0U);
  const auto held = Held();
  EXPECT_EQ(std::ranges::count_if(held, [](const auto& entry) { return entry.second->MayLend(); }), 2);
  ExpectIntactAndApart();
}

TEST_F(Slabs, NamespacesThatChurnTogetherKeepTheNodeFull) {
  std::mt19937 random(1);
  for (int i = 0; i < 1500; ++i) {
    Put(fmt::format("tenant{}", random() % 4), 1 + random() % (2 * kSize));
    if (i % 500 == 499) credentials_->Replace(ServerKeys(fmt::format("revoke token{}", i)));
  }
  EXPECT_GT(store_.stats().object_bytes, kMemory * 3 / 4);
  ExpectIntactAndApart();
}

}  // namespace
}  // namespace rangewell::node
