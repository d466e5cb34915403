#include <gtest/gtest.h>

#include "base/ids.h"
#include "manual_loop.h"
#include "meta/roster.h"

namespace rangewell::meta {
namespace {

TEST(RosterNames, ATwinThatAnotherServerHearsDoesNotPassForTheNodeWhoseAddressItHas) {
  ManualLoop loop;
  Roster roster(loop);
  const NodeInfo& node = *roster.Enrol("host:7400", 1);
  const NodeInfo& twin = *roster.Enrol("host:7400", 2);
  roster.HeardElsewhere({twin.name_hash});
  EXPECT_TRUE(roster.HeardOfLate(twin));
  EXPECT_FALSE(roster.HeardOfLate(node));
}

TEST(RosterNames, NoNodeCanPickAnIncarnationThatGivesItAnothersNameOrTheNamelessOne) {
  ManualLoop loop;
  Roster roster(loop);
  const uint64_t taken = roster.Enrol("host:7400", 1)->name_hash;
  EXPECT_EQ(roster.Enrol("other:7400", StableHash("other:7400") ^ taken), nullptr);
  EXPECT_EQ(roster.Enrol("other:7400", StableHash("other:7400")), nullptr);
}

}  // namespace
}  // namespace rangewell::meta
