#include "node/restart/kept_memory.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <filesystem>
#include <fstream>
#include <random>
#include <thread>

#include "base/limits.h"

namespace rangewell::node {
namespace {

constexpr char kAddress[] = "10.0.0.1:7410";

// The sample depends on these bytes.
std::string ContentsOf(uint64_t number, size_t size) {
  std::string bytes(size, '\0');
  std::ranges::generate(bytes, [random = std::minstd_rand(number)]() mutable { return random() >> 8; });
  return bytes;
}

std::string BytesOf(const io::Descriptor& memory) {
  const auto mapped = io::MappedRange::Map(memory, io::MappedRange::Access::kRead);
  return {reinterpret_cast<const char*>(mapped->bytes().data()), mapped->bytes().size()};
}

io::Descriptor MemoryWith(const std::string& bytes) {
  io::Descriptor memory(memfd_create("test", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  EXPECT_EQ(write(memory.number(), bytes.data(), bytes.size()), std::ssize(bytes));
  EXPECT_EQ(fcntl(memory.number(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_FUTURE_WRITE), 0);
  return memory;
}

// One process's memory. Objects go by numbers from 1, and odd and even ones are in two namespaces.
struct Process {
  explicit Process(uint64_t memory, bool apart = false)
      : arena(std::move(*Arena::Reserve(memory, apart ? Secured() : nullptr))) {}

  static access::CredentialsPtr Secured() {
    return std::make_shared<access::Credentials>(
        access::Keys::OfServer(*access::Secrets::Parse(std::string(32, 's'))));
  }
  static std::string KeyOf(uint64_t number) {
    return (number % 2 ? "odd/" : "even/") + std::to_string(number);
  }
  static Version VersionOf(uint64_t number) { return NewVersion(KeyOf(number), {0, number}); }

  bool Put(uint64_t number, size_t size, bool publish = true) {
    now += 1s;
    const Version version = VersionOf(number);
    const ObjectRef object = store.Begin(KeyOf(number), version, size);
    if (!object || !store.Grow(version, *object, size)) {
      store.Drop(KeyOf(number), version);
      return false;
    }
    const std::string bytes = ContentsOf(number, size);
    size_t done = 0;
    object->ForEachBuffer(
        0, size, [&](Buffer to) { done += bytes.copy(reinterpret_cast<char*>(to.data()), to.size(), done); });
    std::vector<uint32_t> checksums;
    while (checksums.size() < object->parts().count()) checksums.push_back(object->Mark(checksums.size()));
    const Manifest::Ptr manifest = Manifest::Make(size, checksums, attributes);
    return store.Seal(version, *object, manifest) &&
           (!publish ||
            store.Publish(KeyOf(number), version, manifest->Digest(), {7, number}, {{3, 4}, 2, true}));
  }

  // Objects of all sizes, some of them in several pieces.
  void Churn(size_t largest) {
    std::minstd_rand random(1);
    for (uint64_t number = 1; number <= 600; ++number) {
      ASSERT_TRUE(Put(number, number % 50 == 0 ? 0 : random() % (number % 3 == 0 ? 2000 : largest)));
      store.Use(VersionOf(1 + random() % number));
    }
  }

  // Each call gives the same memory.
  KeptMemory Save() {
    kept::Control control;
    control.set_incarnation(42);
    control.add_shards()->set_epoch(3);
    if (saved.empty()) saved = std::move(*SaveMemory(store, *arena, kAddress, control));
    KeptMemory memory;
    for (const io::Descriptor& each : saved) memory.push_back(each.Duplicate());
    return memory;
  }

  Result<Restored> Restore(KeptMemory&& memory, const std::string& address = kAddress) {
    return RestoreMemory(std::move(memory), store, arena, address, nullptr);
  }

  // The numbers of its objects, each of which is checked, the least recently used first.
  std::vector<uint64_t> Sound() {
    std::vector<Holding> holdings = store.List();
    std::ranges::sort(holdings, {}, [](const Holding& one) { return std::pair(one.last_used, one.version); });
    std::vector<uint64_t> numbers;
    for (const Holding& holding : holdings) {
      const uint64_t number = numbers.emplace_back(std::stoul(holding.key.substr(holding.key.find('/') + 1)));
      const ObjectRef object = store.Peek(VersionOf(number));
      std::string bytes;
      object->ForEachBuffer(0, object->size(), [&](Buffer from) {
        bytes.append(reinterpret_cast<const char*>(from.data()), from.size());
      });
      EXPECT_TRUE(bytes == ContentsOf(number, holding.size)) << holding.key;
      for (size_t part = 0; part < object->parts().count(); ++part) EXPECT_TRUE(object->Intact(part));
      EXPECT_EQ(object->manifest()->attributes(), "attributes");
      EXPECT_EQ(holding.replica_set, (ReplicaSet{7, number}));
      EXPECT_EQ(holding.origin.stamp, (Stamp{3, 4}));
    }
    return numbers;
  }

  void Thaw() {
    while (arena->ThawOne()) continue;
  }

  Time now;
  std::string attributes = "attributes";  // Of the next put.
  KeptMemory saved;
  std::shared_ptr<Arena> arena;
  std::function<size_t()> trim_heap = storage::TrimHeap;
  Store store{arena,
              {.on_loss = [] {},
               .on_wanted = [](const Version&) {},
               .now = [this] { return now; },
               .trim_heap = [this] { return trim_heap(); }}};
};

struct Settings {
  uint64_t memory;
  bool apart;
};

class KeptMemoryBetween : public testing::TestWithParam<std::tuple<Settings, Settings>> {};

const auto kSettings = testing::Values(Settings{8 * kMiB, false}, Settings{8 * kMiB, true},
                                       Settings{20 * kMiB, false}, Settings{20 * kMiB, true});
INSTANTIATE_TEST_SUITE_P(, KeptMemoryBetween, testing::Combine(kSettings, kSettings));

TEST_P(KeptMemoryBetween, AnySettingsKeepWhatFits) {
  const auto [before, after] = GetParam();
  Process old(before.memory, before.apart);
  old.Churn(150'000);
  const std::vector<uint64_t> held = old.Sound();
  Process successor(after.memory, after.apart);
  const Result<Restored> restored = successor.Restore(old.Save());
  ASSERT_TRUE(restored.ok());
  EXPECT_EQ(restored->replicas_left, held.size());
  EXPECT_EQ(restored->damaged, 0);
  const std::vector<uint64_t> kept = successor.Sound();
  if (after.memory > before.memory || (after.memory == before.memory && before.apart >= after.apart)) {
    EXPECT_EQ(kept, held);
  } else {
    EXPECT_GT(successor.store.stats().object_bytes, after.memory * 0.85);
    EXPECT_TRUE(std::equal(kept.end() - 100, kept.end(), held.end() - 100));
  }

  successor.Thaw();
  EXPECT_EQ(successor.Sound(), kept);
  successor.now = old.now;
  for (uint64_t number = 1000; number < 1400; ++number) ASSERT_TRUE(successor.Put(number, 100'000));
  EXPECT_GE(successor.Sound().front(), 1000);
  successor.store.Clear();
  EXPECT_EQ(successor.arena->free_pages(), successor.arena->page_count());
}

TEST(KeptMemory, WhatWasBeingReadStaysUntilItsReadersHaveHadTimeToReturn) {
  for (const Duration pause : {1s, 60s}) {
    Process old(8 * kMiB), successor(8 * kMiB);
    for (uint64_t number = 1; number <= 7; ++number) old.Put(number, kMiB);
    for (int i = 0; i < 8; ++i) old.now += 250ms, old.store.Open(Process::VersionOf(1), Store::kRead);
    successor.now = old.now + 1min;
    ASSERT_TRUE(successor.Restore(old.Save()).ok());
    successor.Thaw();
    successor.now += pause;
    for (uint64_t number = 8; number <= 11; ++number) ASSERT_TRUE(successor.Put(number, 3 * kMiB));
    EXPECT_EQ(successor.store.Find(Process::VersionOf(1)).has_value(), pause == 1s);
  }
}

TEST(KeptMemory, TheOrderOfEvictionIsKept) {
  Process old(8 * kMiB), successor(8 * kMiB);
  for (uint64_t number = 1; number <= 7; ++number) old.Put(number, kMiB);
  old.now += 1s;
  old.store.Use(Process::VersionOf(1));
  ASSERT_TRUE(successor.Restore(old.Save()).ok());
  successor.Thaw();
  successor.now = old.now + 1min;
  successor.Put(8, 2 * kMiB);
  EXPECT_TRUE(successor.store.Peek(Process::VersionOf(1)));
  EXPECT_FALSE(successor.store.Peek(Process::VersionOf(2)));
}

TEST(KeptMemory, TheOldMemoryIsNeitherWrittenNorShown) {
  Process old(8 * kMiB, /*apart=*/true), successor(8 * kMiB, /*apart=*/true);
  old.Churn(150'000);
  const KeptMemory mapped_by_a_client = old.Save();
  std::vector<std::string> seen;
  for (const io::Descriptor& slab : mapped_by_a_client) seen.push_back(BytesOf(slab));
  ASSERT_TRUE(successor.Restore(old.Save()).ok());
  const ObjectRef object = successor.store.Peek(Process::VersionOf(599));
  const auto shown = [&] {
    return successor.arena->SharedSlabAt(object->At(0, 1).data(), access::Grant::Everything());
  };
  EXPECT_FALSE(shown() || object->MayLend());
  const uint64_t replicas = successor.store.stats().replicas;
  for (uint64_t number = 1000; number < 1020; ++number) successor.Put(number, 2000);
  EXPECT_GE(successor.store.stats().replicas, replicas - 1);  // A put does not evict in vain.

  std::jthread thawing([&] { successor.Thaw(); });
  for (int i = 0; i < 3; ++i) successor.Sound();
  thawing.join();
  ASSERT_TRUE(shown() && object->MayLend());
  EXPECT_EQ(mmap(nullptr, 4096, PROT_WRITE, MAP_SHARED, shown()->descriptor->number(), 0), MAP_FAILED);
  for (uint64_t number = 2000; number < 2200; ++number) ASSERT_TRUE(successor.Put(number, 100'000));
  for (size_t i = 0; i < seen.size(); ++i) EXPECT_TRUE(BytesOf(mapped_by_a_client[i]) == seen[i]);
}

TEST(KeptMemory, SlabsThatHeldSeveralNamespacesAreShownToNobody) {
  Process old(64 * kGiB), successor(64 * kGiB, /*apart=*/true);
  old.Put(1, 1000), old.Put(2, 1000);
  ASSERT_TRUE(successor.Restore(old.Save()).ok());
  ASSERT_EQ(successor.arena->frozen_slabs(), 1);
  successor.Thaw();
  EXPECT_EQ(successor.Sound().size(), 2);
  EXPECT_TRUE(successor.arena->SlabsReadableWith(access::Grant::Everything()).empty());
}

TEST(KeptMemory, FrozenSlabsCanBeHandedOnAgain) {
  Process first(8 * kMiB, /*apart=*/true), second(8 * kMiB, /*apart=*/true), third(8 * kMiB, /*apart=*/true);
  first.Churn(150'000);
  const std::vector<uint64_t> held = first.Sound();
  ASSERT_TRUE(second.Restore(first.Save()).ok());
  for (int i = 0; i < 5; ++i) second.arena->ThawOne();
  ASSERT_TRUE(third.Restore(second.Save()).ok());
  EXPECT_EQ(third.Sound(), held);
}

TEST(KeptMemory, ASlabThatWasFilledWithNoDescriptorToSpareIsKeptToo) {
  Process old(8 * kMiB), successor(8 * kMiB);
  old.Put(1, kMiB);
  PageRuns pages;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit none{0, limit.rlim_max};
  setrlimit(RLIMIT_NOFILE, &none);
  const bool allocated = old.arena->Allocate("even", old.arena->PagesFor(4 * kMiB), pages);
  setrlimit(RLIMIT_NOFILE, &limit);
  ASSERT_TRUE(allocated);
  old.arena->Free(pages);
  old.Put(2, 3 * kMiB);
  ASSERT_GT(old.arena->PrivateBytes(), 0U);
  ASSERT_TRUE(successor.Restore(old.Save()).ok());
  EXPECT_EQ(successor.Sound(), (std::vector<uint64_t>{1, 2}));
}

TEST(KeptMemory, AnUnpublishedReplicaBecomesAFailure) {
  Process old(kMiB), successor(kMiB);
  old.Put(1, 1000), old.Put(2, 1000, /*publish=*/false);
  ASSERT_TRUE(successor.Restore(old.Save()).ok());
  EXPECT_EQ(successor.Sound(), std::vector<uint64_t>{1});
  ASSERT_EQ(successor.store.RecentFailures().size(), 1);
  EXPECT_EQ(successor.store.RecentFailures().front().version, Process::VersionOf(2));
}

TEST(KeptMemory, DamageAnywhereInTheIndexCostsReplicasAndIsCounted) {
  Process old(64 * kKiB);
  for (uint64_t number = 1; number <= 4; ++number) old.Put(number, 1000);
  const std::string index = BytesOf(old.Save().front());
  size_t cost_one = 0;
  for (size_t at = 0; at < 2 * index.size(); ++at) {
    std::string damaged = index;
    at < index.size() ? void(damaged[at] ^= 0x10) : damaged.resize(at - index.size());
    KeptMemory memory = old.Save();
    memory.front() = MemoryWith(damaged);
    Process successor(64 * kKiB);
    const Result<Restored> restored = successor.Restore(std::move(memory));
    const size_t kept = successor.Sound().size();
    EXPECT_LT(kept, 4) << at;
    EXPECT_EQ(kept, restored.ok() ? 4 - restored->damaged : 0) << at;
    cost_one += at < index.size() && kept == 3 ? 1 : 0;
  }
  EXPECT_GT(cost_one, index.size() * 3 / 4);
}

TEST(KeptMemory, AMissingOrShortSlabCostsOnlyItsReplicas) {
  Process old(8 * kMiB, /*apart=*/true), successor(8 * kMiB, /*apart=*/true);
  old.Churn(150'000);
  KeptMemory memory = old.Save();
  memory.pop_back();
  memory[1] = MemoryWith("short");
  const Result<Restored> restored = successor.Restore(std::move(memory));
  ASSERT_TRUE(restored.ok());
  EXPECT_GT(restored->damaged, 0);
  EXPECT_LT(restored->damaged, restored->replicas_left / 2);
  EXPECT_EQ(successor.Sound().size(), restored->replicas_left - restored->damaged);
}

TEST(KeptMemory, AnotherFormatOrAddressIsRefusedWithTheReason) {
  Process old(kMiB), successor(kMiB);
  old.Put(1, 1000);
  EXPECT_EQ(successor.Restore(old.Save(), "10.0.0.2:7410").status().message(),
            "the pool knows it as 10.0.0.1:7410, and this node as 10.0.0.2:7410");
  KeptMemory memory = old.Save();
  memory.front() = MemoryWith(BytesOf(memory.front()).replace(8, 1, 1, char{99}));
  EXPECT_EQ(successor.Restore(std::move(memory)).status().message(),
            "its index has format 99, and this release reads 1 to 3");
  EXPECT_TRUE(successor.Sound().empty());
}

// Never write the sample again. A new version gets a new one.
TEST(KeptMemory, TheSampleOfVersion1Opens) {
  for (const bool apart : {false, true}) {
    KeptMemory memory;
    for (const char* name : {"index", "slab"}) {
      std::ifstream file(std::filesystem::path(RANGEWELL_SAMPLES) / "kept-1" / name, std::ios::binary);
      memory.push_back(MemoryWith({std::istreambuf_iterator<char>(file), {}}));
    }
    Process successor(8 * kMiB, apart);
    const Result<Restored> restored = successor.Restore(std::move(memory));
    ASSERT_TRUE(restored.ok()) << restored.status().ToString();
    EXPECT_EQ(successor.Sound(), (std::vector<uint64_t>{2, 3, 4, 5}));
    EXPECT_EQ(successor.store.RecentFailures().size(), 1);
    EXPECT_EQ(successor.store.AgeOf(Process::VersionOf(5)).followers, 9);

    const kept::Control& control = restored->control;
    EXPECT_EQ(control.incarnation(), 42);
    EXPECT_EQ(control.pool().id(), 77);
    EXPECT_EQ(control.shards(0).synced().time(), 1000);
    EXPECT_EQ(control.shards(0).mark().position().index(), 12);
    EXPECT_FALSE(control.shards(0).current());
    EXPECT_EQ(control.stay(), 0);
  }
}

// Neither the first records that it adopts nor all of them together would earn it a loan.
TEST(KeptRecords, ARestartKeepsTheSlabsThatTheAllowanceHadBorrowed) {
  constexpr uint64_t kSmall = 200'000, kLarge = 2000;
  Process before(256 * kMiB), after(256 * kMiB);
  // The real measure has both stores' heaps and a sanitizer's, which would pass for holes.
  before.trim_heap = after.trim_heap = [] { return size_t{0}; };
  for (uint64_t number = 1; number <= kSmall; ++number) ASSERT_TRUE(before.Put(number, 1));
  before.attributes.assign(30'000, 'a');
  for (uint64_t number = 1; number <= kLarge; ++number) ASSERT_TRUE(before.Put(kSmall + number, 1));
  before.now += 1s;
  for (uint64_t number = 1; number <= kSmall; ++number) before.store.Use(Process::VersionOf(number));
  ASSERT_EQ(before.store.stats().replicas, kSmall + kLarge);

  ASSERT_TRUE(after.Restore(before.Save()).ok());
  EXPECT_TRUE(after.Put(kSmall + kLarge + 1, 1));
  EXPECT_EQ(after.store.stats().replicas, kSmall + kLarge + 1);
}

// Puts that run side by side all find room for their attributes.
TEST(KeptRecords, ARestartEvictsNothingForAnAllowanceThatWasOverdrawn) {
  Process before(256 * kMiB), after(256 * kMiB);
  before.attributes.assign(100'000, 'a');
  uint64_t number = 0;
  while (before.store.stats().evictions == 0) ASSERT_TRUE(before.Put(++number, 0));
  std::vector<ObjectRef> begun;
  for (uint64_t next = number + 1; next <= number + 20; ++next)
    begun.push_back(before.store.Begin(Process::KeyOf(next), Process::VersionOf(next), 0));
  const Manifest::Ptr manifest = Manifest::Make(0, {}, before.attributes);
  for (const ObjectRef& object : begun) {
    const Version version = Process::VersionOf(++number);
    ASSERT_TRUE(before.store.Seal(version, *object, manifest));
    ASSERT_TRUE(
        before.store.Publish(Process::KeyOf(number), version, manifest->Digest(), {7}, {{3, 4}, 1, true}));
  }
  const uint64_t replicas = before.store.stats().replicas;

  ASSERT_TRUE(after.Restore(before.Save()).ok());
  EXPECT_EQ(after.store.stats().replicas, replicas);
}

TEST(KeptRecords, ASmallerNodeKeepsAboutAsManySmallObjectsAsItCouldBeGiven) {
  constexpr uint64_t kObjects = 230'000;
  Process before(256 * kMiB), after(150 * kMiB), filled(150 * kMiB);
  for (uint64_t number = 1; number <= kObjects; ++number)
    ASSERT_TRUE(before.Put(number, 700) && filled.Put(number, 700));
  before.now += 1s;
  for (uint64_t number = 1; number <= kObjects; number += 500) before.store.Use(Process::VersionOf(number));

  ASSERT_TRUE(after.Restore(before.Save()).ok());
  EXPECT_TRUE(after.Put(kObjects + 1, 700));
  EXPECT_GE(after.store.stats().replicas, filled.store.stats().replicas * 9 / 10);
  EXPECT_TRUE(after.store.Peek(Process::VersionOf(1)));
}

}  // namespace
}  // namespace rangewell::node
