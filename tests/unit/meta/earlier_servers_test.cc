#include "meta/ownership/earlier_servers.h"

#include <gtest/gtest.h>

namespace rangewell::meta {
namespace {

// The map has no members, as just after a recovery, and the ledger stands still.
TEST(EarlierServers, HaveNotStoppedWhileMostNodesAreTheirs) {
  EarlierServers earlier;
  Time now = Time() + 1h;
  EXPECT_FALSE(earlier.HaveStopped({}, {}, now));
  for (const Time end = now + 1min; now < end; now += kRenewalInterval) {
    for (const std::string node : {"a:1", "b:1", "c:1"}) earlier.NoteNode(node, node == "a:1", now);
    ASSERT_FALSE(earlier.HaveStopped({}, {}, now));
  }
  earlier.NoteNode("b:1", /*of_this_release=*/true, now);
  EXPECT_TRUE(earlier.HaveStopped({}, {}, now));
}

TEST(EarlierServers, TheirNodesCountForALeaseOnceTheyAreSilent) {
  EarlierServers earlier;
  const Time stopped = Time() + 1h;
  for (const char* node : {"a:1", "b:1"}) earlier.NoteNode(node, /*of_this_release=*/false, stopped);
  earlier.NoteNode("c:1", /*of_this_release=*/true, stopped + kLease);
  EXPECT_FALSE(earlier.HaveStopped({}, {}, stopped + kLease));
  EXPECT_TRUE(earlier.HaveStopped({}, {}, stopped + kLeaseWait + 1s));
}

}  // namespace
}  // namespace rangewell::meta
