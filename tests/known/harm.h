// How a C++ test shows one of the known issues, and is marked as expected to fail.
#pragma once

#include <gtest/gtest.h>

// Takes what the promise asks for, which is false today. A fix makes this fail, and must turn it into
// EXPECT_TRUE. Only this counts as the expected failure: a test that does not reach its case fails as any
// other.
#define KNOWN_ISSUE(kept) \
  EXPECT_FALSE(kept) << "This known issue is gone. Expect that from now on, and delete its entry. "
