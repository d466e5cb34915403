#include "ledger/etcd/etcd.h"

#include <gtest/gtest.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <thread>

#include "fixtures.h"

namespace rangewell::ledger {
namespace {

// Swaps as an owner does, until one commits. The timeout is longer than the test will wait, so a swap that
// hangs on a useless member fails the test.
void ExpectSwapsResume(BlockingLedger& ledger) {
  const auto start = std::chrono::steady_clock::now();
  EXPECT_TRUE(Eventually([&] {
    auto swap = ledger.Start({{}, {{"beat", "1"}}, true}, 2 * kPatience);
    return swap.wait_for(kPatience) == std::future_status::ready && swap.get().outcome == Outcome::kCommitted;
  }));
  std::printf("swaps resumed after %.2f s\n", Seconds(std::chrono::steady_clock::now() - start));
}

struct Failure {
  const char* name;
  void (EtcdCluster::*strike)(int);
  bool victim_leads;
  bool victim_in_use;
};

class EtcdLosesAMember : public testing::TestWithParam<Failure> {};

TEST_P(EtcdLosesAMember, AndCallsResume) {
  EtcdCluster etcd(3);
  const int victim = (etcd.Leader() + !GetParam().victim_leads) % 3;
  BlockingLedger ledger(etcd.address(victim + !GetParam().victim_in_use));
  ASSERT_TRUE(Eventually([&] { return ledger.Apply({{}, {{"a", "1"}}}).outcome == Outcome::kCommitted; }));
  ExpectSwapsResume(ledger);
  (etcd.*GetParam().strike)(victim);
  ExpectSwapsResume(ledger);
  EXPECT_EQ(ledger.Get("a"), "1");
}

INSTANTIATE_TEST_SUITE_P(Each, EtcdLosesAMember,
                         testing::Values(Failure{"FollowerKilled", &EtcdCluster::Kill, false, true},
                                         Failure{"FollowerPaused", &EtcdCluster::Pause, false, true},
                                         Failure{"LeaderKilled", &EtcdCluster::Kill, true, true},
                                         Failure{"LeaderPaused", &EtcdCluster::Pause, true, true},
                                         Failure{"OtherLeaderPaused", &EtcdCluster::Pause, true, false}),
                         [](const auto& test) { return test.param.name; });

TEST(EtcdLedger, AMemberWithoutQuorumAnswersNothing) {
  EtcdCluster etcd(3);
  BlockingLedger ledger(etcd.address());
  ExpectSwapsResume(ledger);
  etcd.Kill(1);
  etcd.Kill(2);
  EXPECT_EQ(ledger.Apply({{{"beat", "1"}}, {}}, 300ms).outcome, Outcome::kUnknown);
  EXPECT_EQ(ledger.Apply({{{"beat", "2"}}, {{"a", "1"}}}, 300ms).outcome, Outcome::kUnknown);
  EXPECT_FALSE(ledger.Read({"a", "z"}, 300ms));
  etcd.Start(1);
  ExpectSwapsResume(ledger);
}

TEST(EtcdLedger, AMemberThatIsAClusterOfItsOwnIsNotBelieved) {
  EtcdCluster etcd(3);
  BlockingLedger running(etcd.address());
  ExpectSwapsResume(running);
  etcd.Kill(0);
  etcd.StartAlone(0);
  etcd.AwaitServing(0);
  EXPECT_EQ(running.Get("beat"), "1");
  EXPECT_EQ(BlockingLedger(etcd.address()).Get("beat"), "1");

  etcd.Kill(1);
  etcd.Kill(2);
  EXPECT_FALSE(running.Read({"a", "z"}, 500ms));
  EXPECT_FALSE(BlockingLedger(etcd.address()).Read({"a", "z"}, 500ms));
}

TEST(EtcdLedger, OneMemberOfTheTwoThatAreListedIsEnough) {
  EtcdCluster etcd(3);
  etcd.Kill(0);
  BlockingLedger ledger("etcd:" + etcd.member(0) + "," + etcd.member(1));
  ExpectSwapsResume(ledger);
}

TEST(EtcdLedger, ATransactionThatMayHaveBeenSentIsNotSentAgain) {
  EtcdCluster etcd(3);
  const int follower = (etcd.Leader() + 1) % 3;
  BlockingLedger ledger(etcd.address(follower));
  etcd.Pause(follower);
  EXPECT_EQ(ledger.Apply({{}, {{"a", "1"}}}).outcome, Outcome::kUnknown);
  EXPECT_EQ(ledger.Get("a"), std::nullopt);
}

TEST(EtcdLedger, ARestartBetweenCallsCostsNoOutcome) {
  EtcdCluster etcd(1);
  BlockingLedger ledger(etcd.address());
  ASSERT_EQ(ledger.Apply({{}, {{"a", "1"}}}).outcome, Outcome::kCommitted);
  etcd.Kill(0);
  etcd.Start(0);
  etcd.AwaitServing(0);
  EXPECT_EQ(ledger.Apply({{{"a", "1"}}, {{"a", "2"}}}).outcome, Outcome::kCommitted);
}

TEST(EtcdLedger, HistoryIsCompactedEvenIfAllCallsAreUrgent) {
  EtcdCluster etcd(1);
  BlockingLedger ledger(std::move(*OpenEtcd({{etcd.member(0)}, 200ms})));
  const uint64_t old = ledger.Apply({{}, {{"a", "1"}}, true}).revision;
  ASSERT_GT(ledger.Apply({{}, {{"a", "2"}}, true}).revision, old);
  EXPECT_TRUE(Eventually([&] {
    return etcd.Control(0, "get a --rev=" + std::to_string(old)).find("compacted") != std::string::npos;
  }));
  EXPECT_EQ(ledger.Get("a"), "2");
}

TEST(EtcdLedger, AQuotaThatCouldNotBeReadIsAskedForAgainAtOnce) {
  namespace http = boost::beast::http;
  using boost::asio::ip::tcp;
  boost::asio::io_context context;
  tcp::acceptor acceptor(context, {boost::asio::ip::address_v4::loopback(), 0});
  const auto ledger =
      std::move(*OpenEtcd({{"127.0.0.1:" + std::to_string(acceptor.local_endpoint().port())}}));
  // Plays a member whose metrics fail the first time, for as long as it takes to ask for its status ten
  // times.
  for (int statuses = 0, metrics = 0;
       statuses < 10 && (metrics < 2 || ledger->space().quota != 8000000000);) {
    tcp::socket socket = acceptor.accept();
    boost::beast::flat_buffer buffer;
    boost::beast::error_code ignored;
    http::request<http::string_body> request;
    http::read(socket, buffer, request, ignored);
    http::response<http::string_body> response(http::status::ok, 10);
    response.body() = R"({"header":{"cluster_id":"1","raft_term":"1","revision":"1"}})";
    statuses += request.target() == "/v3/maintenance/status" ? 1 : 0;
    if (request.target() == "/metrics" && metrics++ > 0)
      response.body() = "\netcd_server_quota_backend_bytes 8e9\n";
    http::write(socket, response, ignored);
  }
  EXPECT_EQ(ledger->space().quota, 8000000000);
}

// Plays a member with a quota of 100 bytes, of which so many stay in use.
class MemberOfSize {
 public:
  explicit MemberOfSize(int in_use, std::string more_metrics = "", Duration delay = 0s)
      : thread_([=, this] { Serve(in_use, more_metrics, delay); }) {}
  ~MemberOfSize() { shutdown(acceptor_.native_handle(), SHUT_RDWR); }

  std::string address() const { return "127.0.0.1:" + std::to_string(acceptor_.local_endpoint().port()); }

 private:
  void Serve(int in_use, const std::string& more_metrics, Duration delay) {
    namespace http = boost::beast::http;
    std::vector<std::jthread> answers;
    for (boost::beast::error_code closed, ignored;;) {
      boost::asio::ip::tcp::socket socket = acceptor_.accept(closed);
      if (closed) return;
      boost::beast::flat_buffer buffer;
      http::request<http::string_body> request;
      http::read(socket, buffer, request, ignored);
      http::response<http::string_body> response(http::status::ok, 10);
      response.body() = R"({"header":{"cluster_id":"1","raft_term":"1","revision":"1"},"dbSizeInUse":")" +
                        std::to_string(in_use) + R"("})";
      if (request.target() == "/metrics")
        response.body() = "\netcd_server_quota_backend_bytes 100\n" + more_metrics;
      answers.emplace_back([socket = std::move(socket), response, delay]() mutable {
        std::this_thread::sleep_for(delay);
        boost::beast::error_code gone;
        http::write(socket, response, gone);
      });
    }
  }

  boost::asio::io_context context_;
  boost::asio::ip::tcp::acceptor acceptor_{context_, {boost::asio::ip::address_v4::loopback(), 0}};
  std::jthread thread_;
};

TEST(EtcdLedger, EachCallThatTheIdentityTakesHasTheWholeTimeout) {
  const MemberOfSize slow(10, "", /*delay=*/600ms);
  BlockingLedger ledger("etcd:" + slow.address());
  const Scan poll{.begin = "a", .end = "z", .urgent = true, .with_identity = true};
  EXPECT_TRUE(Eventually([&] { return ledger.Read(poll, 1s).has_value(); }));
}

// As when a snapshot of that member has stalled, and it can reuse no page.
TEST(EtcdLedger, WhatOnlyOneMemberCannotFreeIsNotIncompressible) {
  const MemberOfSize full(90), also_full(90), roomy(30), also_roomy(30);
  // Which member a ledger watches is a matter of chance.
  const auto watching_a_full_one = [](std::vector<std::string> members) {
    std::unique_ptr<Backend> ledger;
    EXPECT_TRUE(Eventually([&] {
      if (ledger && ledger->space().used != 30) return ledger->space().used == 90;
      std::ranges::rotate(members, members.begin() + 1);
      ledger = std::move(*OpenEtcd({members}));
      return false;
    }));
    return ledger;
  };
  const auto one = watching_a_full_one({roomy.address(), also_roomy.address(), full.address()});
  const auto most = watching_a_full_one({full.address(), roomy.address(), also_full.address()});
  // If a slow answer turns it to another member, its trial never ends, and nothing is evicted either.
  const auto judged = [](const Space& space) { return space.trial > 0 || space.used == 30; };
  ASSERT_TRUE(Eventually([&] { return judged(one->space()) && judged(most->space()); }));
  EXPECT_EQ(one->space().incompressible, 0);
  EXPECT_TRUE(Eventually([&] { return one->space().used == 30; }));  // Or puts would be refused.
  EXPECT_TRUE(Eventually([&] { return most->space().incompressible == 90 || most->space().used == 30; }));
}

TEST(EtcdLedger, WhatAnOpenSnapshotKeepsIsNotIncompressible) {
  const auto snapshots = [](int begun) {
    return R"(grpc_server_handled_total{grpc_code="OK",grpc_method="Snapshot"} 1
grpc_server_handled_total{grpc_code="Canceled",grpc_method="Snapshot"} 1
grpc_server_started_total{grpc_method="Snapshot"} )" +
           std::to_string(begun);
  };
  const MemberOfSize stalled(90, snapshots(3)), full(90, snapshots(2));
  const auto of_stalled = std::move(*OpenEtcd({{stalled.address()}}));
  const auto of_full = std::move(*OpenEtcd({{full.address()}}));
  ASSERT_TRUE(Eventually([&] { return of_stalled->space().trial > 0; }));
  EXPECT_EQ(of_stalled->space().incompressible, 0);
  EXPECT_TRUE(Eventually([&] { return of_full->space().incompressible == 90; }));
}

TEST(EtcdLedger, ManyServersCompactNoMoreOftenThanOne) {
  constexpr Duration kPeriod = 200ms;
  EtcdCluster etcd(1);
  const auto began = std::chrono::steady_clock::now();
  std::vector<std::unique_ptr<Backend>> servers;
  for (int i = 0; i < 16; ++i) servers.push_back(std::move(*OpenEtcd({{etcd.member(0)}, kPeriod})));
  int compactions = 0;  // Each moves the mark, and etcd counts a key's versions.
  EXPECT_TRUE(Eventually([&] {
    const std::string mark = etcd.Control(0, "get rangewell/compacted -w json");
    const std::string field = "\"version\":";
    if (size_t at = mark.find(field); at != std::string::npos)
      compactions = std::stoi(mark.substr(at + field.size()));
    return compactions >= 5;
  }));
  EXPECT_LE(compactions, (std::chrono::steady_clock::now() - began) / kPeriod);
}

}  // namespace
}  // namespace rangewell::ledger
