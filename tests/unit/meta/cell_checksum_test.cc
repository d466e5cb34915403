#include "meta/log/cell_checksum.h"

#include <gtest/gtest.h>

namespace rangewell::meta {
namespace {

wire::LogHead SomeHead() {
  wire::LogHead head;
  head.set_pool_id(0x123456789abcdef);
  head.set_batch_tokens(0xfedcba9876543210);
  head.set_trusted_from(5000);
  return head;
}

void Flip(ledger::Cell& cell, size_t bit) { (*cell.value)[bit / 8] ^= static_cast<char>(1 << bit % 8); }

TEST(CellChecksum, MendsAnyOneBitAndNoticesAnyTwo) {
  ledger::Cell cell = CheckedCell("key", SomeHead());
  for (size_t first = 0; first < 8 * cell.value->size(); Flip(cell, first++)) {
    Flip(cell, first);
    wire::LogHead head;
    ASSERT_TRUE(ParseChecked(cell, head)) << first;
    ASSERT_EQ(head.SerializeAsString(), SomeHead().SerializeAsString()) << first;
    for (size_t second = 0; second < first; Flip(cell, second++)) {
      Flip(cell, second);
      ASSERT_FALSE(ParseChecked(cell, head)) << first << " and " << second;
    }
  }
}

TEST(CellChecksum, AValueUnderAnotherKeyIsDamaged) {
  wire::LogHead head;
  EXPECT_FALSE(ParseChecked({"kex", CheckedCell("key", SomeHead()).value}, head));
}

}  // namespace
}  // namespace rangewell::meta
