#include "meta/placement/placement.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <numeric>

#include "io/epoll_loop.h"

namespace rangewell::meta {
namespace {

constexpr uint64_t kMemory = 200'000'000;
constexpr uint64_t kObjectBytes = 150'000;
constexpr int kMetaServers = 16;

// One meta server's view of a pool in which each host has one node.
class Placement : public testing::Test {
 protected:
  void AddNodes(int count, uint64_t memory, uint64_t used) {
    for (int i = 0; i < count; ++i) {
      const std::string host = HostOf(roster_.nodes().size());
      wire::NodeHeartbeat heartbeat;
      heartbeat.set_address(host + ":7410");
      NodeInfo& node = *roster_.Enrol(heartbeat.address(), heartbeat.incarnation());
      roster_.Connected(node, channel_, host, /*uptime_us=*/0);
      heartbeat.set_domain(host);
      heartbeat.set_memory(memory);
      heartbeat.set_largest_object(memory);
      heartbeat.set_used(used);
      roster_.TakeHeartbeat(node, heartbeat);
    }
  }

  // The first `writers` hosts put objects of two replicas. Returns the share that have one on their writer's.
  double Put(int objects, size_t writers) {
    given_.assign(roster_.nodes().size(), 0);
    int at_home = 0;
    for (int i = 0; i < objects; ++i) {
      const std::string writer = HostOf(loop_.Random() % writers);
      const auto chosen = ChooseNodes(
          loop_, roster_, kMetaServers,
          {.size = kObjectBytes, .count = 2, .writer_host = writer, .allowed = [](auto&) { return true; }});
      EXPECT_NE(chosen.at(0), chosen.at(1));
      for (const NodeInfo* node : chosen) {
        given_[node->id] += static_cast<double>(kObjectBytes) / static_cast<double>(node->heartbeat.memory());
        at_home += node->host == writer ? 1 : 0;
      }
    }
    return 1.0 * at_home / objects;
  }

  double MostOverMean() const {
    return std::ranges::max(given_) * static_cast<double>(given_.size()) /
           std::reduce(given_.begin(), given_.end());
  }

  static std::string HostOf(size_t index) { return fmt::format("host{}", index); }

  io::EpollLoop loop_;  // It never runs.
  wire::Channel channel_{loop_, loop_.Connect("127.0.0.1:1"), [](auto&) {}, [](auto&) {}};
  Roster roster_{loop_};
  std::vector<double> given_;  // By the last Put, in units of each node's memory.
};

TEST_F(Placement, AWriterKeepsOneReplicaOnItsOwnHost) {
  AddNodes(100, kMemory, kMemory);
  EXPECT_GT(Put(20'000, 100), 0.95);
  EXPECT_LT(MostOverMean(), 1.1);
}

TEST_F(Placement, HostsThatDoAllTheWritingAreGivenNoMoreThanTheOthers) {
  AddNodes(100, kMemory, kMemory);
  for (const size_t writers : {1, 25}) {
    Put(20'000, writers);
    EXPECT_LT(MostOverMean(), 1.1) << writers;
  }
}

TEST_F(Placement, ALoneWriterOfHugeObjectsIsNotGivenManyTimesItsShare) {
  AddNodes(100, 25 * kObjectBytes, 25 * kObjectBytes);
  Put(10'000, 1);
  EXPECT_LT(MostOverMean(), 2);
}

TEST_F(Placement, FullNodesAreGivenBytesInProportionToTheirMemory) {
  AddNodes(50, kMemory, kMemory);
  AddNodes(50, 8 * kMemory, 8 * kMemory);
  Put(100'000, 100);
  EXPECT_LT(MostOverMean(), 1.1);
}

TEST_F(Placement, ANodeThatJoinsLateIsNotOwedThePast) {
  AddNodes(100, kMemory, kMemory);
  Put(40'000, 100);
  AddNodes(1, kMemory, kMemory);
  Put(20'000, 100);
  EXPECT_LT(MostOverMean(), 1.1);
}

TEST_F(Placement, RepairsDoNotQueueUpAtAnEmptyNode) {
  AddNodes(15, kMemory, kMemory);
  AddNodes(1, kMemory, 0);
  for (int i = 0; i < 16 * 100; ++i)
    ++ChooseNodes(loop_, roster_, 1, {.size = 1, .count = 1, .allowed = [](auto&) { return true; }})
          .at(0)
          ->repairs;
  EXPECT_LT(roster_[15].repairs, 120);
}

// The puts that were promised its room may have been given up.
TEST_F(Placement, ANodeThatIsOnlyPromisedFullComesBeforeOneThatMustEvict) {
  AddNodes(1, kMemory, kMemory);
  AddNodes(1, kMemory, 0);
  int to_the_empty = 0;
  for (int i = 0; i < 1000; ++i) {
    const Vacancies vacancies{.size = kMemory * 3 / 4, .count = 1, .allowed = [](auto&) { return true; }};
    to_the_empty += ChooseNodes(loop_, roster_, 1, vacancies).at(0) == &roster_[1] ? 1 : 0;
  }
  EXPECT_GT(to_the_empty, 800);  // It is among the three drawn 7 times in 8.
}

TEST_F(Placement, NoPutEvictsWhileThePoolHasAmpleRoom) {
  AddNodes(12, kMemory, kMemory);
  AddNodes(8, kMemory, kMemory * 92 / 100);
  Put(100, 20);
  EXPECT_EQ(std::reduce(given_.begin(), given_.begin() + 12), 0);
}

TEST_F(Placement, OneEmptyNodeDoesNotDrawAllTheWrites) {
  AddNodes(19, kMemory, kMemory);
  AddNodes(1, kMemory, 0);
  Put(2'000, 20);
  EXPECT_GT(MostOverMean(), 2);
  EXPECT_LT(MostOverMean(), 3.3);
}

TEST_F(Placement, TheOneNodeThatSuitsIsFound) {
  AddNodes(1000, kMemory, 0);
  const auto chosen =
      ChooseNodes(loop_, roster_, 1,
                  {.size = 1, .count = 2, .allowed = [](const NodeInfo& node) { return node.id == 777; }});
  EXPECT_EQ(chosen, std::vector{&roster_[777]});
}

}  // namespace
}  // namespace rangewell::meta
