#include "meta/cell_checksum.h"

#include <gtest/gtest.h>

namespace rangewell::meta {
namespace {

wire::Record SomeRecord() {
  wire::Record record;
  record.set_pool_id(0x123456789abcdef);
  record.set_digest("0123456789abcdef");
  record.set_size(5000);
  return record;
}

void Flip(ledger::Cell& cell, size_t bit) { (*cell.value)[bit / 8] ^= static_cast<char>(1 << bit % 8); }

TEST(CellChecksum, MendsAnyOneBitAndNoticesAnyTwo) {
  ledger::Cell cell = CheckedCell("key", SomeRecord());
  for (size_t first = 0; first < 8 * cell.value->size(); Flip(cell, first++)) {
    Flip(cell, first);
    wire::Record record;
    ASSERT_TRUE(ParseChecked(cell, record)) << first;
    ASSERT_EQ(record.SerializeAsString(), SomeRecord().SerializeAsString()) << first;
    for (size_t second = 0; second < first; Flip(cell, second++)) {
      Flip(cell, second);
      ASSERT_FALSE(ParseChecked(cell, record)) << first << " and " << second;
    }
  }
}

TEST(CellChecksum, AValueUnderAnotherKeyIsDamaged) {
  wire::Record record;
  EXPECT_FALSE(ParseChecked({"kex", CheckedCell("key", SomeRecord()).value}, record));
}

}  // namespace
}  // namespace rangewell::meta
