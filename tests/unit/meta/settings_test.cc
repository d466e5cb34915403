#include "meta/ownership/settings.h"

#include <gtest/gtest.h>

#include "wire/pool_map.h"

namespace rangewell::meta {
namespace {

// Of three failure domains, with two replicas and no shedding, whose servers have all stopped.
class StoppedPool : public testing::Test {
 protected:
  StoppedPool() {
    map_.set_max_domains(3);
    *map_.mutable_settings() = WishesOf({.replicas = 2, .shedding = false});
    NoteDeparture(map_, Server("a", {.replicas = 2}));
    NoteDeparture(map_, Server("b", {.replicas = 2}));
  }

  wire::Member Server(const std::string& address, const Config& flags) {
    wire::Member member;
    member.set_id(++runs_);
    member.set_address(address);
    *member.mutable_wishes() = WishesOf(flags);
    return member;
  }

  void Start(const std::string& address, const Config& flags) {
    TakeDepartedPlace(map_, *map_.add_members() = Server(address, flags));
    GrantCommonWishes(map_);
  }

  void StopAll() {
    for (const wire::Member& member : map_.members()) NoteDeparture(map_, member);
    map_.clear_members();
  }

  wire::PoolMap map_;
  uint64_t runs_ = 0;
};

TEST_F(StoppedPool, LowersItsSettingsOnlyOnceEveryServerIsBackWithThem) {
  Start("a", {.replicas = 1, .shedding = true});
  EXPECT_EQ(wire::ReplicasOf(map_), 2);
  EXPECT_FALSE(wire::Sheds(map_));
  Start("b", {.replicas = 1, .shedding = true});
  EXPECT_EQ(wire::ReplicasOf(map_), 1);
  EXPECT_TRUE(wire::Sheds(map_));
}

TEST_F(StoppedPool, IsNotChangedByOneServerThatKeepsComingBackElsewhere) {
  for (const char* address : {"c", "d", "e"}) {
    Start(address, {.replicas = 1});
    StopAll();
  }
  EXPECT_EQ(wire::ReplicasOf(map_), 2);
}

TEST_F(StoppedPool, NorByOneWhoseLastRunHasNotBeenExpelledYet) {
  Start("a", {.replicas = 1});
  Start("elsewhere", {.replicas = 1});
  EXPECT_EQ(wire::ReplicasOf(map_), 2);
}

TEST_F(StoppedPool, TakesMoreReplicasAtOnceOnlyIfItHasTheDomains) {
  Start("a", {.replicas = 4});
  EXPECT_EQ(wire::ReplicasOf(map_), 2);
  StopAll();
  Start("a", {.replicas = 3});
  EXPECT_EQ(wire::ReplicasOf(map_), 3);
}

TEST_F(StoppedPool, KeepsMoreReplicasThatTwoServersAtNewAddressesAskedFor) {
  Start("c", {.replicas = 3});
  Start("d", {.replicas = 3});
  GrantSaferWishes(map_);
  Start("e", {});
  EXPECT_EQ(wire::ReplicasOf(map_), 3);
}

TEST_F(StoppedPool, ForgetsAServerThatStaysAway) {
  Start("a", {.replicas = 1});
  DepartureClock clock;
  const Time start{};
  clock.ForgetOld(map_, start);
  clock.ForgetOld(map_, start + kDepartedCountFor - 1s);
  EXPECT_EQ(map_.departed_size(), 1);
  clock.ForgetOld(map_, start + kDepartedCountFor);
  StopAll();
  Start("a", {.replicas = 1});
  EXPECT_EQ(wire::ReplicasOf(map_), 1);
}

}  // namespace
}  // namespace rangewell::meta
