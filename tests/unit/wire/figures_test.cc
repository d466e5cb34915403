#include "wire/figures.h"

#include <gtest/gtest.h>

namespace rangewell::wire {
namespace {

TEST(PrintableName, EscapesWhatIsNotPrintableUtf8) {
  EXPECT_EQ(PrintableName("caf\u00e9\n"), "caf\u00e9\\n");
  EXPECT_EQ(PrintableName("caf\xe9"), R"(caf\xe9)");
  EXPECT_EQ(PrintableName("\xe2\x82"), R"(\xe2\x82)");
}

}  // namespace
}  // namespace rangewell::wire
