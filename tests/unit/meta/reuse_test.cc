#include "meta/reuse/reuse.h"

#include <gtest/gtest.h>

#include <list>
#include <random>
#include <unordered_map>

#include "base/ids.h"
#include "client/operations/describe_operation.h"
#include "manual_loop.h"

namespace rangewell::meta {
namespace {

class Lru {
 public:
  explicit Lru(size_t room) : room_(room) {}

  bool Use(uint64_t key) {
    const auto found = places_.find(key);
    const bool hit = found != places_.end();
    if (hit) order_.erase(found->second);
    places_[key] = order_.insert(order_.begin(), key);
    if (order_.size() > room_) places_.erase(order_.back()), order_.pop_back();
    return hit;
  }

 private:
  size_t room_;
  std::list<uint64_t> order_;
  std::unordered_map<uint64_t, std::list<uint64_t>::iterator> places_;
};

class ReuseTest : public testing::TestWithParam<size_t> {
 protected:
  Result<CapacityPlan> Plan(std::string_view name_space = "",
                            const access::Grant& grant = access::Grant::Everything()) {
    wire::Description description;
    reuse.Describe(grant, description);
    return client::PlanOf({.reuse = {description.reuse().begin(), description.reuse().end()}}, name_space);
  }

  ManualLoop loop;
  size_t room = 100;
  Reuse reuse{loop, [this] { return static_cast<double>(room); }};
};

// In the larger pool only one key in 16 is sampled.
INSTANTIATE_TEST_SUITE_P(Rooms, ReuseTest, testing::Values(500, 20'000));

TEST_P(ReuseTest, ItForetellsCachesOfOtherSizes) {
  room = GetParam();
  std::array caches = {Lru(room / 2), Lru(room), Lru(2 * room), Lru(4 * room), Lru(SIZE_MAX)};
  std::array<double, 5> hits = {};
  std::mt19937_64 random(1);
  const size_t uses = 30 * room;
  for (size_t use = 0; use < uses; ++use) {
    loop.now += 1ms;
    const bool once = random() % 5 == 0;
    const uint64_t key = once ? UINT32_MAX + use : random() % (1 + random() % (6 * room));
    for (size_t size = 0; size < caches.size(); ++size) {
      const bool hit = caches[size].Use(key);
      if (hit && use >= uses / 2) hits[size] += 2.0 / static_cast<double>(uses);
      if (size != 1) continue;
      const std::string name = "a/" + std::to_string(key);
      hit ? reuse.NoteRead(name, 1000, 0) : reuse.NotePut(name, 1000, 0);
    }
  }
  const CapacityPlan plan = *Plan();
  EXPECT_NEAR(plan.at_half, hits[0], 0.03);
  EXPECT_NEAR(plan.now, hits[1], 0.03);
  EXPECT_NEAR(plan.at_twice, hits[2], 0.03);
  EXPECT_NEAR(plan.at_four_times, hits[3], 0.03);
  EXPECT_NEAR(plan.unbounded, hits[4], 0.03);
  EXPECT_GT(hits[2], hits[1] + 0.1);
}

TEST_F(ReuseTest, NoRoomKeepsWhatIsRemovedOrExpires) {
  for (int round = 0; round < 10; ++round) {
    reuse.NotePut("removed/k", 10, 0);
    reuse.NoteRemove("removed/k");
    reuse.NotePut("expired/k", 10, (loop.UnixTime() + 1s) / 1ms);
    reuse.NotePut("evicted/k", 10, (loop.UnixTime() + 3s) / 1ms);
    loop.now += 2s;
  }
  EXPECT_EQ(Plan("removed")->unbounded, 0);
  EXPECT_EQ(Plan("expired")->unbounded, 0);
  EXPECT_GT(Plan("evicted")->at_twice, 0.95);
}

// An engine's touch reaches the owner before the report of its read.
TEST_F(ReuseTest, ATouchHidesNoGapBeforeIt) {
  KeyStack stack;
  for (uint64_t hash = 0; hash < 100; ++hash) stack.Use(hash, 0, 0);
  stack.Touch(0);
  for (uint64_t hash = 100; hash < 150; ++hash) stack.Use(hash, 0, 0);
  EXPECT_EQ(stack.Use(0, 0, 0), 100);
  EXPECT_EQ(stack.Use(0, 0, 0), 1);
}

TEST_F(ReuseTest, ATokenSeesOnlyItsOwnNamespaces) {
  reuse.NoteRead("ours/k", 10, 0);
  reuse.NoteRead("theirs/k", 10, 0);
  const access::Grant grant(access::Right::kWatch, {"ours"});
  EXPECT_EQ(Plan("ours", grant)->now, 1);
  EXPECT_EQ(Plan("theirs", grant).status().code(), Code::kMiss);
}

TEST_F(ReuseTest, YesterdaysTrafficIsForgotten) {
  for (int i = 0; i < 1000; ++i) reuse.NoteRead("a/k", 10, 0);
  loop.now += 24h;
  reuse.NotePut("a/other", 10, 0);
  EXPECT_LT(Plan()->now, 0.01);
}

TEST_F(ReuseTest, ItsMemoryIsBounded) {
  KeyStack stack;
  for (uint64_t hash = 0; hash < KeyStack::kMostKeys + 1000; ++hash) stack.Use(hash, 0, 0);
  EXPECT_LE(stack.size(), KeyStack::kMostKeys);
  EXPECT_EQ(stack.Use(KeyStack::kMostKeys, 0, 0), 1000);

  reuse.NoteRead("busy/k", 1000, 0);
  for (int i = 0; i < 3000; ++i) reuse.NotePut(std::to_string(i) + "/k", 10, 0);
  wire::Description description;
  reuse.Describe(access::Grant::Everything(), description);
  EXPECT_LE(description.reuse_size(), 1025);
  EXPECT_TRUE(Plan("busy").ok());
}

}  // namespace
}  // namespace rangewell::meta
