#include "meta/log/past.h"

#include <gtest/gtest.h>

namespace rangewell::meta {
namespace {

wire::Position Entry(uint64_t epoch, uint64_t term) {
  wire::Position entry;
  entry.set_epoch(epoch);
  entry.set_term(term);
  return entry;
}

TEST(Past, AnEpochThatHasLeftTheHistoryIsKnownByItsTermAndNotByItsNumber) {
  wire::LogHead head;
  for (uint64_t epoch = 1; epoch <= 10; ++epoch)
    ForgetEpoch(head, Entry(epoch, 100 + epoch), /*all_present=*/false);
  EXPECT_TRUE(MayHaveForgotten(head, Entry(5, 105)));
  EXPECT_FALSE(MayHaveForgotten(head, Entry(5, 999)));
}

}  // namespace
}  // namespace rangewell::meta
