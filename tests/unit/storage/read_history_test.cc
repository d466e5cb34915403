#include <gtest/gtest.h>

#include "storage/index/replica.h"

namespace rangewell::storage {
namespace {

TEST(ReadHistoryTest, LongReadsThatOverlapProtectAnObjectUntilTheLastEnds) {
  for (uint64_t reads = 1; reads <= 5; ++reads) {
    ReadHistory history;
    for (uint64_t id = 1; id <= reads; ++id) history.Add(0, Time(), id);
    for (uint64_t id = reads; id >= 1; --id) {
      EXPECT_TRUE(history.BeingRead(Time() + 4s)) << reads;
      history.EndLongRead(id);
    }
    EXPECT_EQ(history.BeingRead(Time()), reads > 4) << reads;
    EXPECT_FALSE(history.BeingRead(Time() + 5s)) << reads;
  }
}

TEST(ReadHistoryTest, ReadsHaveStoppedOnceASecondIsKnownToHaveHadNone) {
  for (const bool here : {false, true}) {
    ReadHistory history;
    history.Add(100, Time(), 0);
    if (here) history.NoteReadHere(Time());
    EXPECT_TRUE(history.BeingRead(Time() + 1500ms, /*heard_until=*/Time() + 900ms));
    EXPECT_EQ(history.BeingRead(Time() + 1500ms, /*heard_until=*/Time() + 1s), !here);
  }
}

}  // namespace
}  // namespace rangewell::storage
