#include "meta/index/index.h"

#include <gtest/gtest.h>

#include <random>

#include "manual_loop.h"

namespace rangewell::meta {
namespace {

auto MembersOf(const Copy& copy) {
  return std::tuple(copy.node, copy.state, copy.role, copy.failed, copy.item_asked, copy.set_size, copy.depth,
                    copy.parent, copy.keeper, copy.attachment);
}

auto MembersOf(const Entry& entry) {
  std::vector<decltype(MembersOf(Copy()))> copies;
  for (const Copy& copy : entry.copies) copies.push_back(MembersOf(copy));
  return std::tuple(entry.key, entry.version, entry.serial, entry.term, entry.origin.stamp,
                    entry.origin.expires_ms, entry.size, entry.digest.str(), entry.manifest, copies,
                    entry.replica_set, entry.last_used, entry.review_at, entry.lookups.At(Time(2h), 1h),
                    bool{entry.unsettled}, entry.evictions);
}

class PackingIndex : public testing::Test {
 protected:
  // Numbers of every length, so that any byte may be a blank entry's.
  uint64_t Any() { return random_() % 4 == 0 ? 0 : random_() >> random_() % 64; }

  void Scramble(Entry& entry) {
    entry.version = {Any(), Any()};
    entry.term = Any();
    entry.origin = {.stamp = {Any(), static_cast<int64_t>(Any())}, .expires_ms = Any()};
    entry.size = Any();
    entry.digest = std::to_string(Any());
    entry.manifest.assign(Any() % 3000, static_cast<char>(Any()));
    entry.replica_set.assign(Any() % (kMaxReplicas + 1), Any());
    entry.last_used = Time(Duration(Any() >> 2));
    if (Any() % 2 == 0) entry.lookups.Add(Time(1h), 1h);
    entry.unsettled = Any() % 2 == 0;
    entry.evictions = Any();
    entry.copies.resize(Any() % 3 == 0 ? Any() % 300 : 2);
    for (Copy& copy : entry.copies) {
      copy = {.node = static_cast<NodeId>(Any()),
              .state = static_cast<Copy::State>(Any() % 5),
              .item_asked = Any() % 2 == 0,
              .depth = static_cast<uint16_t>(Any()),
              .attachment = static_cast<uint32_t>(Any())};
    }
  }

  std::mt19937_64 random_{1};  // NOLINT(cert-msc*)
  ManualLoop loop_;
  wire::FairQueue turns_{loop_};
  Index index_{std::make_shared<OpenEntries>(loop_, /*most=*/8, turns_, /*tenant=*/0)};
};

TEST_F(PackingIndex, AnEntryIsFoundAndVisitedAsItWasLeft) {
  std::map<std::string, decltype(MembersOf(Entry()))> left;
  for (int step = 0; step < 5000; ++step) {
    const std::string key = std::string(random_() % 3 * 500, 'k') + std::to_string(random_() % 100);
    Entry* entry = index_.Find(key);
    ASSERT_EQ(entry != nullptr, left.contains(key));
    ASSERT_TRUE(entry == nullptr || MembersOf(*entry) == left[key]);
    if (entry != nullptr && step % 5 == 0) {
      index_.Erase(*entry);
      left.erase(key);
    } else {
      if (entry == nullptr) entry = &index_.Add(key);
      Scramble(*entry);
      left[key] = MembersOf(*entry);
    }
    loop_.RunFor(300us);
  }
  index_.ForSome(std::nullopt, SIZE_MAX, [&](const Entry& entry) {
    EXPECT_TRUE(MembersOf(entry) == left.at(entry.key));
    left.erase(entry.key);
  });
  EXPECT_TRUE(left.empty());
}

TEST_F(PackingIndex, OnlyAnEntryThatNothingRefersToIsPacked) {
  Entry* const retiring = &index_.Add("retiring");
  retiring->phase = Entry::kRetiring;
  Entry* const awaiting_repair = &index_.Add("awaiting a repair");
  awaiting_repair->repair_ticket = std::make_unique<RepairQueue::Ticket>();
  std::set<const Entry*> added = {retiring, awaiting_repair};
  for (int i = 0; i < 100; ++i) added.insert(&index_.Add(std::to_string(i)));
  loop_.RunFor(1s);

  std::set<const Entry*> open;
  index_.ForSome(std::nullopt, SIZE_MAX, [&](const Entry& entry) {
    if (added.contains(&entry)) open.insert(&entry);
  });
  EXPECT_EQ(open.size(), 8 + 2);
  EXPECT_TRUE(open.contains(retiring) && open.contains(awaiting_repair));
}

TEST_F(PackingIndex, PackingWaitsForItsTurn) {
  const Entry* const oldest = &index_.Add("oldest");
  for (int i = 0; i < 100; ++i) index_.Add(std::to_string(i));
  const auto is_open = [&] {
    bool open = false;
    index_.ForSome(std::nullopt, SIZE_MAX, [&](const Entry& entry) { open |= &entry == oldest; });
    return open;
  };
  int steps_before_packing = 0;
  for (int i = 0; i < 10; ++i) {
    turns_.Run(/*tenant=*/0, [&] {
      loop_.now += turns_.slice();
      steps_before_packing += is_open() ? 1 : 0;
    });
  }
  loop_.RunFor(1s);
  EXPECT_EQ(steps_before_packing, 10);
  EXPECT_FALSE(is_open());
}

}  // namespace
}  // namespace rangewell::meta
