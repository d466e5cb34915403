// Programs that were compiled with version 0.2 of the shared library rely on these. To change one, raise that
// version.
#include <gtest/gtest.h>

#include "rangewell/client.h"

namespace rangewell {
namespace {

TEST(PublicTypes, KeepTheirSizes) {
  EXPECT_EQ(sizeof(ClientOptions), 152);
  EXPECT_EQ(sizeof(Version), 16);
  EXPECT_EQ(sizeof(Range), 32);
  EXPECT_EQ(sizeof(ObjectRead), 104);
  EXPECT_EQ(sizeof(ReadOptions), 48);
  EXPECT_EQ(sizeof(PutOptions), 96);
  EXPECT_EQ(sizeof(ObjectPut), 88);
  EXPECT_EQ(sizeof(PutManyOptions), 32);
  EXPECT_EQ(sizeof(StatOptions), 16);
  EXPECT_EQ(sizeof(ObjectInfo), 112);
  EXPECT_EQ(sizeof(ListOptions), 72);
  EXPECT_EQ(sizeof(ListedObject), 56);
  EXPECT_EQ(sizeof(ListPage), 56);
  EXPECT_EQ(sizeof(ClearProgress), 16);
  EXPECT_EQ(sizeof(ClearOptions), 40);
  EXPECT_EQ(sizeof(DrainProgress), 32);
  EXPECT_EQ(sizeof(DrainOptions), 40);
  EXPECT_EQ(sizeof(ForgetOptions), 16);
  EXPECT_EQ(sizeof(Counters), 120);
  EXPECT_EQ(sizeof(NodeStatus), 248);
  EXPECT_EQ(sizeof(MetaStatus), 80);
  EXPECT_EQ(sizeof(NamespaceStatus), 80);
  EXPECT_EQ(sizeof(TierStatus), 104);
  EXPECT_EQ(sizeof(PoolStatus), 192);
  EXPECT_EQ(sizeof(ViewOptions), 40);
  EXPECT_EQ(sizeof(View), 80);
  EXPECT_EQ(sizeof(Status), 40);
}

}  // namespace
}  // namespace rangewell
