// The real loop hears of each change to a socket only once, so these try the ways of losing one. A failure
// shows as a wait that runs into the test's limit.
#include "io/epoll_loop.h"

#include <gtest/gtest.h>

#include <array>
#include <thread>

#include "io/endpoint.h"

namespace rangewell::io {
namespace {

class RealLoop : public testing::Test {
 protected:
  void SetUp() override {
    auto listener = loop_.Listen("127.0.0.1:0", {&loop_}, [this](size_t, std::unique_ptr<Stream> stream) {
      server_ = std::move(stream);
      on_accept_();
    });
    ASSERT_TRUE(listener.ok());
    listener_ = std::move(*listener);
    limit_->Set(loop_.Now() + 60s, [this] {
      ADD_FAILURE() << "something was waited for in vain";
      loop_.Stop();
    });
  }

  // Reads once for each waking, until the stream closes.
  void ReadAll(Stream& stream, size_t at_a_time) {
    stream.WhenReadable([this, &stream, at_a_time] {
      std::string bytes(at_a_time, ' ');
      const iovec room{bytes.data(), bytes.size()};
      const Moved moved = stream.Read({&room, 1});
      received_.append(bytes, 0, moved.bytes);
      moved.closed ? loop_.Stop() : ReadAll(stream, at_a_time);
    });
  }

  void WriteAndClose(std::string_view bytes) {
    client_->WhenWritable([this, bytes] {
      const iovec rest{const_cast<char*>(bytes.data()), bytes.size()};
      const size_t written = client_->Write({&rest, 1}).bytes;
      written == bytes.size() ? client_.reset() : WriteAndClose(bytes.substr(written));
    });
  }

  EpollLoop loop_;
  std::unique_ptr<Timer> limit_ = loop_.NewTimer();
  std::unique_ptr<Listener> listener_;
  std::unique_ptr<Stream> server_, client_;
  Callback on_accept_;
  std::string received_;
};

TEST_F(RealLoop, SeesACloseThatCameWithTheLastBytes) {
  client_ = loop_.Connect(listener_->address());
  WriteAndClose("last words");
  on_accept_ = [this] { ReadAll(*server_, 1024); };
  loop_.Run();
  EXPECT_EQ(received_, "last words");
}

TEST_F(RealLoop, CarriesMoreThanTheKernelHoldsToAReaderThatTakesLittle) {
  std::string sent(16 << 20, ' ');
  for (size_t i = 0; i < sent.size(); ++i) sent[i] = static_cast<char>(i % 251);
  client_ = loop_.Connect(listener_->address());
  WriteAndClose(sent);
  on_accept_ = [this] { ReadAll(*server_, 1000); };
  loop_.Run();
  EXPECT_TRUE(received_ == sent);
}

TEST_F(RealLoop, SaysHowLongBytesWaitedToBeRead) {
  client_ = loop_.Connect(listener_->address());
  char byte = 0;
  const iovec one{&byte, 1};
  // The kernel takes a moment to begin stamping packets.
  Callback send = [&] {
    client_->Write({&one, 1});
    server_->WhenReadable([&] {
      std::this_thread::sleep_for(5ms);
      server_->Read({&one, 1});
      server_->socket().since_arrival() >= 5ms ? loop_.Stop() : send();
    });
  };
  on_accept_ = [&] { client_->WhenWritable(send); };
  loop_.Run();
}

TEST_F(RealLoop, ConnectsByName) {
  client_ = loop_.Connect("localhost:" + std::to_string(Endpoint::Parse(listener_->address())->port()));
  WriteAndClose("found");
  on_accept_ = [this] { ReadAll(*server_, 1024); };
  loop_.Run();
  EXPECT_EQ(received_, "found");
}

TEST_F(RealLoop, WakesAReaderWhoseConnectionIsRefused) {
  const std::string address = listener_->address();
  listener_.reset();
  client_ = loop_.Connect(address);
  ReadAll(*client_, 1);
  loop_.Run();
  EXPECT_EQ(client_->error(), "Connection refused");
}

TEST_F(RealLoop, WakesForEveryPostOfAnotherThread) {
  std::atomic<int> ran = 0;
  std::thread poster([&] {
    for (int i = 0; i < 5000 && !HasFailure(); ++i) {
      loop_.Post([&] { ++ran; });
      while (ran == i && !HasFailure()) std::this_thread::yield();
    }
    loop_.Stop();
  });
  loop_.Run();
  poster.join();
  EXPECT_EQ(ran, 5000);
}

TEST_F(RealLoop, EndlessPostsAndTimersLeaveTurnsForSockets) {
  const auto timer = loop_.NewTimer();
  Callback post = [&] { loop_.Post(post); };
  Callback set = [&] { timer->Set(loop_.Now(), set); };
  post();
  set();
  client_ = loop_.Connect(listener_->address());
  WriteAndClose("heard");
  on_accept_ = [this] { ReadAll(*server_, 1); };
  loop_.Run();
  EXPECT_EQ(received_, "heard");
}

}  // namespace
}  // namespace rangewell::io
