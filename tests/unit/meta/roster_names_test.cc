#include <gtest/gtest.h>

#include "manual_loop.h"
#include "meta/roster.h"

namespace rangewell::meta {
namespace {

TEST(RosterNames, ATwinThatAnotherServerHearsDoesNotPassForTheNodeWhoseAddressItHas) {
  ManualLoop loop;
  Roster roster(loop);
  const auto enrol = [&](uint64_t seat) -> const NodeInfo& {
    wire::NodeName name;
    name.set_address("host:7400");
    name.set_seat(seat);
    name.set_incarnation(seat);
    return *roster.Enrol(name);
  };
  const NodeInfo& node = enrol(1);
  const NodeInfo& twin = enrol(2);
  wire::Heard heard;
  heard.add_nodes(twin.name_hash);
  roster.HeardElsewhere(heard);
  EXPECT_TRUE(roster.HeardOfLate(twin));
  EXPECT_FALSE(roster.HeardOfLate(node));
}

}  // namespace
}  // namespace rangewell::meta
