// A node serves a shard only while its lease runs, and an owner has synced that shard in the lease's stay.
#include "node/control/shard_table.h"

#include <gtest/gtest.h>

#include "wire/fields.h"

namespace rangewell::node {
namespace {

// Server 1 owns shard 0, and server 2 owns shard 1.
class ShardTableTest : public testing::Test {
 protected:
  static constexpr uint64_t kStay = 10;

  wire::MetaHeartbeat Heartbeat(uint64_t stay, uint64_t on_roster_since = 0) const {
    wire::MetaHeartbeat heartbeat;
    heartbeat.set_node_clock_ns(now_.time_since_epoch().count());
    heartbeat.set_clock_ns(now_.time_since_epoch().count());
    if (stay != 0) heartbeat.mutable_grant()->set_stay(stay);
    if (stay != 0) heartbeat.mutable_grant()->set_on_roster_since(on_roster_since);
    return heartbeat;
  }
  wire::MetaHeartbeat About(uint32_t shard, uint64_t stay) const {
    wire::MetaHeartbeat heartbeat = Heartbeat(stay);
    heartbeat.set_lists_shards(true);
    heartbeat.add_shards(shard);
    heartbeat.add_news()->set_index(shard);
    return heartbeat;
  }
  ShardTable::Effects Take(uint64_t server, const wire::MetaHeartbeat& heartbeat) {
    return table_.TakeHeartbeat(server, heartbeat, now_);
  }

  void Attach(uint32_t shard) {
    wire::MetaHeartbeat heartbeat = About(shard, 0);
    heartbeat.mutable_news(0)->set_epoch(++epoch_);
    heartbeat.mutable_news(0)->set_term(epoch_);
    ASSERT_EQ(Take(shard + 1, heartbeat).reports[shard + 1].at(0).kind(), wire::ShardReport::ATTACHED);
  }
  ShardTable::Effects List(uint32_t shard, uint64_t stay, Stamp base = {}) {
    wire::MetaHeartbeat heartbeat = About(shard, stay);
    wire::SetStamp(heartbeat.mutable_news(0)->mutable_list_from(), base);
    return Take(shard + 1, heartbeat);
  }
  ShardTable::Effects Sync(uint32_t shard, uint64_t stay) {
    wire::MetaHeartbeat heartbeat = About(shard, stay);
    heartbeat.add_synced(shard);
    return Take(shard + 1, heartbeat);
  }
  void Join() {
    for (const uint32_t shard : {0, 1}) Attach(shard), List(shard, kStay), Sync(shard, kStay);
    ASSERT_TRUE(Serves(0) && Serves(1));
  }
  void Renew(uint64_t stay) {
    wire::Renewal renewal;
    renewal.set_stay(stay);
    renewal.set_node_clock_ns(now_.time_since_epoch().count());
    renewal.set_lease_us(wire::ToMicros(kRenewal));
    table_.lease().TakeRenewal(renewal);
  }

  bool Serves(uint32_t shard) const { return table_.Serves(shard, now_); }
  kept::Control Saved() const {
    kept::Control saved;
    table_.Save(saved);
    return saved;
  }
  static bool HasLapsed(const ShardTable::Effects& effects, uint32_t shard) {
    return effects.detached.contains(shard) &&
           effects.reports.at(shard + 1).back().kind() == wire::ShardReport::LAPSED;
  }

  Time now_{1h};
  uint64_t epoch_ = 0;
  ShardTable table_{2};
};

TEST_F(ShardTableTest, ALeaseCoversOnlyTheShardsThatAreSynced) {
  Attach(0), List(0, kStay);
  EXPECT_FALSE(Serves(0));
  Sync(0, kStay);
  EXPECT_TRUE(Serves(0));
  EXPECT_FALSE(Serves(1));
}

TEST_F(ShardTableTest, AnyServerKeepsEveryShardServedButOnlyItsOwnerSyncsIt) {
  Join();
  const kept::Control before = Saved();
  for (int i = 0; i < 30; ++i) now_ += 1s, Take(2, Heartbeat(kStay));
  EXPECT_TRUE(Serves(0));
  EXPECT_EQ(wire::StampOf(Saved().shards(0).synced()), wire::StampOf(before.shards(0).synced()));
  EXPECT_GT(wire::StampOf(Saved().shards(1).synced()), wire::StampOf(before.shards(1).synced()));
}

TEST_F(ShardTableTest, ALapseWithinAStayCostsNoSync) {
  Join();
  now_ += 1min;
  EXPECT_FALSE(Serves(0));
  Renew(kStay);
  EXPECT_TRUE(Serves(0));
}

TEST_F(ShardTableTest, ALaterStayNeedsEveryShardSyncedAgain) {
  Join();
  now_ += kLease;
  const ShardTable::Effects effects = Take(2, Heartbeat(kStay + 1));
  EXPECT_TRUE(HasLapsed(effects, 0) && HasLapsed(effects, 1));
  EXPECT_TRUE(effects.emptied.empty());
  EXPECT_FALSE(Serves(0) || Serves(1));
  Attach(0), List(0, kStay + 1), Sync(0, kStay + 1);
  EXPECT_TRUE(Serves(0));
}

TEST_F(ShardTableTest, ASyncCountsOnlyInTheStayOfItsInventory) {
  Attach(0), List(0, kStay);
  now_ += kLease;
  EXPECT_TRUE(HasLapsed(Sync(0, kStay + 1), 0));
  EXPECT_FALSE(Serves(0));

  Attach(0), List(0, kStay + 1);
  EXPECT_TRUE(HasLapsed(Sync(0, kStay), 0));
  EXPECT_FALSE(Serves(0));
}

TEST_F(ShardTableTest, ATrialInventoryIsNoStepTowardsASync) {
  Attach(0);
  EXPECT_TRUE(List(0, /*stay=*/0).to_list.contains(0));
  EXPECT_TRUE(HasLapsed(Sync(0, kStay), 0));
}

TEST_F(ShardTableTest, AStrangerDropsEverything) {
  Join();
  now_ += kLease;
  EXPECT_EQ(Take(1, Heartbeat(kStay + 5, /*on_roster_since=*/kStay + 5)).emptied.size(), 2U);
}

TEST_F(ShardTableTest, TheBaseCostsOnlyAShardThatIsNotCurrent) {
  Join();
  const Stamp base{100, 0};
  Attach(0);
  EXPECT_TRUE(List(0, kStay, base).emptied.empty());
  now_ += kLease;
  Take(2, Heartbeat(kStay + 1));
  Attach(1);
  EXPECT_TRUE(List(1, kStay + 1, base).emptied.contains(1));
}

TEST_F(ShardTableTest, NeitherItNorItsSuccessorTakesAStayThatItHasGivenUp) {
  Join();
  table_.lease().GiveUp();
  for (int process = 0; process < 2; ++process) {
    Take(1, Heartbeat(kStay)), Renew(kStay);
    EXPECT_FALSE(Serves(0));
    table_ = ShardTable(Saved(), /*damaged=*/false);
  }
  Take(1, Heartbeat(kStay + 2));
  EXPECT_GT(table_.lease().ends(), now_);
  EXPECT_FALSE(Serves(0));
}

TEST_F(ShardTableTest, ShardsStayCurrentInALaterGenerationOnlyWhileTheLeaseRunsOn) {
  Join();
  const ShardTable before = table_;
  const Time entered_at = now_;
  for (const Duration wait : {kLease - 1s, kLease}) {
    table_ = before;
    kept::Control entered = Saved();
    entered.clear_stay();
    table_.Enter(entered, entered_at);
    now_ = entered_at + wait;
    Take(1, Heartbeat(uint64_t{1} << 32));
    EXPECT_EQ(Serves(0), wait < kLease);
  }
}

}  // namespace
}  // namespace rangewell::node
