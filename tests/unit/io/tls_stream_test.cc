// TLS over a stream that moves few bytes at a time, and often none.
#include "io/tls/tls_stream.h"

#include <gtest/gtest.h>

#include <random>

#include "launch/certificates.h"
#include "manual_loop.h"

namespace rangewell::io {
namespace {

struct Pipe {
  std::string bytes;
  Callback reader;
};

class ChoppyStream final : public SocketStream {
 public:
  ChoppyStream(Loop& loop, std::mt19937& random, Pipe& in, Pipe& out)
      : loop_(loop), random_(random), in_(in), out_(out) {}

  Moved Read(std::span<const iovec> into) override {
    const size_t count = in_.bytes.copy(static_cast<char*>(into[0].iov_base), Chop(into[0].iov_len));
    in_.bytes.erase(0, count);
    return {count};
  }
  Moved Write(std::span<const iovec> from) override {
    const size_t count = Chop(from[0].iov_len);
    out_.bytes.append(static_cast<const char*>(from[0].iov_base), count);
    WakeReader(out_);
    return {count};
  }
  // Only when there are bytes in the pipe, so a reader that waits for what TLS holds waits for ever.
  void WhenReadable(Callback callback) override {
    in_.reader = std::move(callback);
    WakeReader(in_);
  }
  void WhenWritable(Callback callback) override { loop_.Post(std::move(callback)); }
  void DiscardOnClose() override {}
  std::string local_host() const override { return ""; }
  std::string peer_host() const override { return ""; }
  std::string error() const override { return ""; }

 private:
  size_t Chop(size_t length) { return std::min(length, (size_t{1} << random_() % 19) - 1); }
  void WakeReader(Pipe& pipe) {
    if (pipe.reader && !pipe.bytes.empty()) loop_.Post(std::exchange(pipe.reader, nullptr));
  }

  Loop& loop_;
  std::mt19937& random_;
  Pipe& in_;
  Pipe& out_;
};

// Moves all of a string, in buffers of every size, with one call for each time that it is woken.
class Mover {
 public:
  Mover(Stream& stream, std::mt19937& random, std::string& bytes, bool writes)
      : stream_(stream), writes_(writes) {
    for (size_t at = 0; at < bytes.size(); at += buffers_.back().iov_len) {
      buffers_.push_back(
          {&bytes[at], std::min(bytes.size() - at, 1 + random() % (size_t{1} << random() % 17))});
    }
    Wait();
  }

  bool done() const { return buffers_.empty(); }

 private:
  void Wait() {
    writes_ ? stream_.WhenWritable([this] { Move(); }) : stream_.WhenReadable([this] { Move(); });
  }

  void Move() {
    const auto some = std::span(buffers_).first(std::min<size_t>(buffers_.size(), 1 + ++calls_ % 40));
    Moved moved = writes_ ? stream_.Write(some) : stream_.Read(some);
    if (moved.closed) return;
    while (!done() && moved.bytes >= buffers_.front().iov_len) {
      moved.bytes -= buffers_.front().iov_len;
      buffers_.erase(buffers_.begin());
    }
    if (done()) return;
    iovec& first = buffers_.front();
    first = {static_cast<char*>(first.iov_base) + moved.bytes, first.iov_len - moved.bytes};
    Wait();
  }

  Stream& stream_;
  const bool writes_;
  std::vector<iovec> buffers_;
  size_t calls_ = 0;
};

TEST(TlsStream, CarriesBothWaysHoweverBytesAreCutUp) {
  std::string folder = testing::TempDir() + "/tls-XXXXXX";
  ASSERT_NE(mkdtemp(folder.data()), nullptr);
  const auto context = TlsContext::Load(*launch::WriteCertificates(folder, {"server"}));
  std::filesystem::remove_all(folder);
  ASSERT_TRUE(context.ok());

  for (unsigned seed = 0; seed < 300; ++seed) {
    std::mt19937 random(seed);
    ManualLoop loop;
    Pipe up, down;
    const uint64_t per_key = seed < 200 ? TlsStream::kRecordsPerKey : 1 + seed % 5;
    TlsStream client(loop, std::make_unique<ChoppyStream>(loop, random, down, up), **context, "server",
                     per_key);
    TlsStream server(loop, std::make_unique<ChoppyStream>(loop, random, up, down), **context, std::nullopt,
                     per_key);
    std::string sent(1 + random() % (size_t{1} << random() % 21), '\0');
    for (char& byte : sent) byte = static_cast<char>(random());
    std::string at_client(sent.size(), '\0');
    std::string at_server = at_client;
    Mover movers[] = {{client, random, sent, true},
                      {client, random, at_client, false},
                      {server, random, sent, true},
                      {server, random, at_server, false}};
    loop.RunUntilIdle();
    for (const Mover& mover : movers) ASSERT_TRUE(mover.done()) << "seed " << seed << ": " << client.error();
    ASSERT_TRUE(at_client == sent && at_server == sent) << "seed " << seed;
    ASSERT_EQ(client.binding(), server.binding());
  }
}

TEST(TlsStream, AcceptsNoCertificateForAnEmptyHost) {
  std::string folder = testing::TempDir() + "/tls-XXXXXX";
  ASSERT_NE(mkdtemp(folder.data()), nullptr);
  const auto context = TlsContext::Load(*launch::WriteCertificates(folder, {"server"}));
  std::filesystem::remove_all(folder);
  std::mt19937 random;
  ManualLoop loop;
  Pipe up, down;
  TlsStream client(loop, std::make_unique<ChoppyStream>(loop, random, down, up), **context, "");
  TlsStream server(loop, std::make_unique<ChoppyStream>(loop, random, up, down), **context, std::nullopt);
  client.WhenWritable([] {});
  server.WhenReadable([] {});
  loop.RunUntilIdle();
  EXPECT_TRUE(client.denied());
}

}  // namespace
}  // namespace rangewell::io
