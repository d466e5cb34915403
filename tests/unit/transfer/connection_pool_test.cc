#include "transfer/connection_pool.h"

#include <gtest/gtest.h>

#include "io/epoll_loop.h"

namespace rangewell::transfer {
namespace {

TEST(ConnectionPool, PastItsLimitClosesTheConnectionsThatWereIdleLongest) {
  io::EpollLoop loop;
  ConnectionPool pool(loop, nullptr, /*max_idle=*/3);
  const auto node = [](int number) { return "127.0.0.1:" + std::to_string(number); };
  for (int number = 1; number <= 5; ++number) pool.GiveBack(pool.Take(node(number)));
  for (int number = 1; number <= 5; ++number)
    EXPECT_EQ(pool.Take(node(number))->reused, number > 2) << number;
}

}  // namespace
}  // namespace rangewell::transfer
