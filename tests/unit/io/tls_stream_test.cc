// TLS over a stream that moves few bytes at a time, and often none.
#include "io/tls/tls_stream.h"

#include <gtest/gtest.h>
#include <openssl/ssl.h>

#include <random>
#include <set>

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
    TlsStream client(loop, std::make_unique<ChoppyStream>(loop, random, down, up), **context, "server:1",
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
  TlsStream client(loop, std::make_unique<ChoppyStream>(loop, random, down, up), **context, ":1");
  TlsStream server(loop, std::make_unique<ChoppyStream>(loop, random, up, down), **context, std::nullopt);
  client.WhenWritable([] {});
  server.WhenReadable([] {});
  loop.RunUntilIdle();
  EXPECT_TRUE(client.denied());
}

class TlsSessions : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_NE(mkdtemp(folder_.data()), nullptr);
    files_ = *launch::WriteCertificates(folder_, {"server", "twin", "10.0.0.1"});
    dialer_ = Load();
    server_ = Load();
  }
  void TearDown() override { std::filesystem::remove_all(folder_); }

  TlsContext::Ptr Load() const { return *TlsContext::Load(files_); }

  // Each connection ends with a forged record, which makes OpenSSL spoil its session.
  std::string Dial(const std::string& address) {
    ManualLoop loop;
    Pipe up, down;
    TlsStream client(loop, std::make_unique<ChoppyStream>(loop, random_, down, up), *dialer_, address);
    TlsStream server(loop, std::make_unique<ChoppyStream>(loop, random_, up, down), *server_, std::nullopt);
    std::string sent = "hello", received = ".....";
    Mover movers[] = {{server, random_, sent, true}, {client, random_, received, false}};
    loop.RunUntilIdle();
    if (client.denied()) return "denied";
    EXPECT_EQ(received, sent);
    EXPECT_EQ(client.binding(), server.binding());
    EXPECT_TRUE(bindings_.insert(client.binding()).second);
    down.bytes = std::string("\x17\x03\x03\x00\x20", 5) + std::string(32, 0);
    Mover last(client, random_, received, false);
    loop.RunUntilIdle();
    EXPECT_FALSE(last.done());
    return client.resumed() ? "resumed" : "new";
  }

  std::string folder_ = testing::TempDir() + "/tls-XXXXXX";
  TlsFiles files_;
  TlsContext::Ptr dialer_;
  TlsContext::Ptr server_;
  std::mt19937 random_;
  std::set<std::string> bindings_;
};

TEST_F(TlsSessions, AreResumedAgainAndAgainButOnlyAtHostsThatTheirCertificateNames) {
  EXPECT_EQ(Dial("server:1"), "new");
  for (int i = 0; i < 20; ++i) EXPECT_EQ(Dial("server:1"), "resumed");
  for (const char* named : {"server:2", "twin:1", "10.0.0.1:1"}) {
    server_ = Load();  // Another process, or a later one.
    EXPECT_EQ(Dial(named), "resumed");
  }
  for (const char* unnamed : {"other:1", "10.0.0.2:1", "a.twin:1", ":1"}) EXPECT_EQ(Dial(unnamed), "denied");
}

TEST_F(TlsSessions, EndWhenTheDialerLoadsItsAuthoritiesAgain) {
  EXPECT_EQ(Dial("server:1"), "new");
  dialer_ = Load();
  EXPECT_EQ(Dial("server:1"), "new");
  EXPECT_EQ(Dial("server:1"), "resumed");
}

TEST_F(TlsSessions, EndWhenTheServerHasAnotherCertificateForTheSameKey) {
  EXPECT_EQ(Dial("server:1"), "new");
  X509* certificate = X509_dup(SSL_CTX_get0_certificate(server_->native()));
  X509_gmtime_adj(X509_getm_notAfter(certificate), 1000);
  X509_sign(certificate, SSL_CTX_get0_privatekey(server_->native()), EVP_sha256());
  BIO* file = BIO_new_file(files_.certificate.c_str(), "w");
  PEM_write_bio_X509(file, certificate);
  BIO_free(file);
  X509_free(certificate);
  server_ = Load();
  EXPECT_EQ(Dial("server:1"), "denied");  // It was looked at, and the authority did not sign it.
}

TEST_F(TlsSessions, LetNoImpostorIn) {
  EXPECT_EQ(Dial("server:1"), "new");
  std::filesystem::create_directory(folder_ + "/impostor");
  server_ = *TlsContext::Load(*launch::WriteCertificates(folder_ + "/impostor", {"server"}));
  EXPECT_EQ(Dial("server:1"), "denied");
  EXPECT_EQ(Dial("twin:1"), "denied");
}

TEST_F(TlsSessions, AreNotResumedOnceACertificateHasExpired) {
  // The dialer checks certificates as of an hour ago, and its authority's expired a minute ago.
  X509_VERIFY_PARAM_set_time(SSL_CTX_get0_param(dialer_->native()), std::time(nullptr) - 3600);
  STACK_OF(X509)* authorities = X509_STORE_get1_all_certs(SSL_CTX_get_cert_store(dialer_->native()));
  X509_gmtime_adj(X509_getm_notAfter(sk_X509_value(authorities, 0)), -60);
  sk_X509_pop_free(authorities, X509_free);
  EXPECT_EQ(Dial("server:1"), "new");
  EXPECT_EQ(Dial("server:1"), "new");
  EXPECT_EQ(Dial("twin:1"), "new");
}

}  // namespace
}  // namespace rangewell::io
