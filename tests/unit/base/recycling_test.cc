#include "base/recycling.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <thread>

namespace rangewell {
namespace {

TEST(Recycling, NoTwoUsersShareAnyByte) {
  std::vector<std::jthread> threads;
  for (int thread = 0; thread < 4; ++thread) {
    threads.emplace_back([thread] {
      std::deque<RecycledVector<char>> held;
      for (size_t bytes = 1; bytes < 9000; ++bytes) {
        held.emplace_back(bytes, static_cast<char>(thread << 5 | bytes % 32));
        if (held.size() < 20) continue;
        const RecycledVector<char>& oldest = held.front();
        ASSERT_EQ(std::ranges::count(oldest, static_cast<char>(thread << 5 | oldest.size() % 32)),
                  std::ssize(oldest));
        held.pop_front();
      }
    });
  }
}

}  // namespace
}  // namespace rangewell
