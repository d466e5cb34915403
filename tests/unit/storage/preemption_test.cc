#include "storage/eviction/preemption.h"

#include <gmock/gmock.h>

namespace rangewell::storage {
namespace {

using testing::ElementsAre;

PagesInUse Of(uint64_t mark, size_t pages) { return {{mark << 8, 0}, pages}; }

TEST(Preemption, TakesHalfFromTheNamespaceThatHoldsMost) {
  EXPECT_THAT(ChooseToPreempt({Of(1, 5), Of(2, 20), Of(2, 20), Of(2, 20), Of(2, 20)}, Of(3, 1)),
              ElementsAre(1, 2));
}

TEST(Preemption, ANamespaceNeverPreemptsItselfOrOneThatHoldsLess) {
  EXPECT_THAT(ChooseToPreempt({Of(1, 50), Of(1, 50)}, Of(1, 1)), ElementsAre());
  EXPECT_THAT(ChooseToPreempt({Of(1, 50), Of(2, 40)}, Of(2, 10)), ElementsAre());
}

}  // namespace
}  // namespace rangewell::storage
