// How long transfers that wait in line for a connection bear with a node.
#include <gtest/gtest.h>

#include "manual_loop.h"
#include "transfer/jobs/fetch.h"
#include "transfer/jobs/node_request.h"
#include "transfer/jobs/upload.h"

namespace rangewell::transfer {
namespace {

constexpr Duration kPatience = 500ms;

// Its handshake waits for the thread until `turn`, and then for a peer that never answers.
class StuckStream final : public io::SocketStream {
 public:
  StuckStream(io::Loop& loop, Time turn) : loop_(loop), dialed_(loop.Now()), turn_(turn) {}

  bool opening() const override { return true; }
  Duration held_up() const override { return std::max<Duration>(std::min(loop_.Now(), turn_) - dialed_, 0s); }

  io::Moved Read(std::span<const iovec>) override { return {}; }
  io::Moved Write(std::span<const iovec>) override { return {}; }
  void WhenReadable(io::Callback) override {}
  void WhenWritable(io::Callback) override {}
  void DiscardOnClose() override {}
  std::string local_host() const override { return ""; }
  std::string peer_host() const override { return ""; }
  std::string error() const override { return ""; }

 private:
  io::Loop& loop_;
  Time dialed_;
  Time turn_;
};

// It takes whatever is written, as the kernel of a paused node does.
class MuteStream : public io::SocketStream {
 public:
  io::Moved Read(std::span<const iovec>) override { return {}; }
  io::Moved Write(std::span<const iovec> from) override { return {.bytes = from.front().iov_len}; }
  void WhenReadable(io::Callback) override {}
  void WhenWritable(io::Callback) override {}
  void DiscardOnClose() override {}
  std::string local_host() const override { return ""; }
  std::string peer_host() const override { return ""; }
  std::string error() const override { return ""; }
};

// It has no handshake, and takes nothing, as while TCP waits for a host that has no power.
class UnansweredStream final : public MuteStream {
 public:
  io::Moved Write(std::span<const iovec>) override { return {}; }
};

class ConnectionLine : public testing::Test {
 protected:
  ConnectionLine() {
    loop_.connect = [this] { return std::make_unique<StuckStream>(loop_, turn_); };
  }
  void StartUploads(int count) {
    for (int i = 0; i < count; ++i) {
      uploads_.emplace_back(pool_, dispatcher_, UploadRequest{.node = "node:1", .idle_timeout = kPatience},
                            [this](const wire::Response&) { ++given_up_; });
    }
  }

  ManualLoop loop_;
  Time turn_ = loop_.now;
  ConnectionPool pool_{loop_, nullptr, /*max_idle=*/8};
  Dispatcher dispatcher_{1};
  std::list<Upload> uploads_;
  int given_up_ = 0;
};

TEST_F(ConnectionLine, AnUploadDoesNotBeginItsWaitForASilentNodeAnewWhenItsTurnComes) {
  StartUploads(4);
  loop_.RunFor(10ms);
  ASSERT_TRUE(pool_.MustWait("node:1"));
  StartUploads(4);
  loop_.RunFor(kPatience);
  EXPECT_EQ(given_up_, 8);
}

TEST_F(ConnectionLine, NobodyInItBlamesTheNodeWhileTheHandshakesWaitForTheThread) {
  turn_ = loop_.now + 3 * kPatience;
  StartUploads(10);
  loop_.RunFor(3 * kPatience);
  EXPECT_EQ(given_up_, 0);
  loop_.RunFor(kPatience);
  EXPECT_EQ(given_up_, 10);
}

TEST_F(ConnectionLine, ManyRequestsOfASilentNodeTakeAFewConnections) {
  int dialed = 0;
  loop_.connect = [&] { return ++dialed, std::make_unique<MuteStream>(); };
  std::list<NodeRequest> node_requests;
  for (int i = 0; i < 100; ++i)
    node_requests.emplace_back(pool_, "node:1", wire::Message(), kPatience,
                               [&](wire::Response*) { ++given_up_; });
  loop_.RunFor(kPatience / 2);
  EXPECT_EQ(dialed, 4);
  loop_.RunFor(kPatience);
  EXPECT_EQ(given_up_, 100);
}

TEST_F(ConnectionLine, ManyReadsAndPutsForAHostThatDoesNotAnswerTakeAFewConnections) {
  int dialed = 0;
  loop_.connect = [&] { return ++dialed, std::make_unique<UnansweredStream>(); };
  std::byte into{};
  const Piece piece{0, 1, &into};
  const FetchRequest request{.node = "node:2",
                             .version = {},
                             .manifest = Manifest::Make(1, std::vector<uint32_t>(1), ""),
                             .pieces = {&piece, 1},
                             .deadline = loop_.now + kPatience};
  std::list<Fetch> fetches;
  for (int i = 0; i < 100; ++i) fetches.emplace_back(pool_, request, [](const FetchResult&) {});
  EXPECT_EQ(std::exchange(dialed, 0), 4);
  StartUploads(100);
  loop_.RunFor(kPatience / 2);
  EXPECT_EQ(dialed, 4);
}

}  // namespace
}  // namespace rangewell::transfer
