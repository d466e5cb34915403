#include "meta/index/inventory_pacer.h"

#include <gtest/gtest.h>

#include "io/epoll_loop.h"
#include "manual_loop.h"

namespace rangewell::meta {
namespace {

// Each node has sent the first message of a long inventory, and sends no other.
class PacedInventories : public testing::Test {
 protected:
  static constexpr int kNodes = 16;

  void SetUp() override {
    ASSERT_TRUE(listener_.ok());
    wire::Inventory first;
    first.set_more(true);
    for (int i = 0; i < kNodes; ++i) {
      NodeInfo& node = *roster_.Enrol("node" + std::to_string(i) + ":1", i + 1);
      wire::Channel& channel = channels_.emplace_back(
          network_, network_.Connect((*listener_)->address()), [](auto&) {}, [](auto&) {});
      roster_.Connected(node, channel, "host", /*uptime_us=*/0);
      pacer_.Answer(node, first);
    }
  }

  int64_t Answered() const {
    return std::ranges::count_if(channels_,
                                 [](const wire::Channel& each) { return each.queued_bytes() > 0; });
  }

  io::EpollLoop network_;  // It never runs.
  Result<std::unique_ptr<io::Listener>> listener_ =
      network_.Listen("127.0.0.1:0", {&network_}, [](size_t, std::unique_ptr<io::Stream>) {});
  std::deque<wire::Channel> channels_;
  ManualLoop loop_;
  Roster roster_{loop_};
  InventoryPacer pacer_{loop_, roster_};
};

TEST_F(PacedInventories, SlowNodesDoNotHoldUpTheOthers) {
  EXPECT_EQ(Answered(), 2);
  loop_.RunFor(10ms);
  EXPECT_EQ(Answered(), 4);
  loop_.RunFor(60ms);
  EXPECT_EQ(Answered(), kNodes);
}

// A message takes a few turns to leave, and the next a few to be read.
TEST_F(PacedInventories, AServerWithLongTurnsDoesNotTakeItsNodesForSlow) {
  for (int turn = 0; turn < 8; ++turn) {
    loop_.now += 20ms;
    loop_.RunFor(0s);
  }
  EXPECT_EQ(Answered(), 2);
}

}  // namespace
}  // namespace rangewell::meta
