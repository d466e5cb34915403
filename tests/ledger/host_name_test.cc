#include "ledger/etcd/host_name.h"

#include <gtest/gtest.h>
#include <pthread.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/io_context.hpp>

namespace rangewell::ledger::etcd {
namespace {

size_t CountAddresses(const HostName& name) {
  boost::asio::io_context context;
  size_t count = 0;
  boost::asio::co_spawn(context, name.Resolve(std::chrono::steady_clock::now() + 60s),
                        [&](const std::exception_ptr& error, const HostName::Endpoints& found) {
                          EXPECT_FALSE(error);
                          count = found.size();
                        });
  context.run();
  return count;
}

TEST(HostNameTest, ALookupThatGetsNoThreadOnlyFindsNothing) {
  const HostName name("localhost", 1);
  pthread_attr_t usual, impossible;
  ASSERT_EQ(pthread_getattr_default_np(&usual), 0);
  pthread_attr_init(&impossible);
  pthread_attr_setstacksize(&impossible, size_t{1} << 60);
  ASSERT_EQ(pthread_setattr_default_np(&impossible), 0);
  EXPECT_EQ(CountAddresses(name), 0);
  pthread_setattr_default_np(&usual);
  pthread_attr_destroy(&usual), pthread_attr_destroy(&impossible);
  for (int tries = 0; CountAddresses(name) == 0; ++tries) ASSERT_LT(tries, 60);
}

}  // namespace
}  // namespace rangewell::ledger::etcd
