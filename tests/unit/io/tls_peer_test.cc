// A TlsStream on a real socket, against a peer whose records are OpenSSL's own.
#include <gtest/gtest.h>
#include <netinet/in.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include <csignal>
#include <future>
#include <random>
#include <thread>

#include "io/buffer_list.h"
#include "io/descriptor.h"
#include "io/endpoint.h"
#include "io/loop_threads.h"
#include "io/tls/tls_stream.h"
#include "launch/certificates.h"

namespace rangewell::io {
namespace {

std::string RandomBytes(size_t size, unsigned seed) {
  std::mt19937 random(seed);
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random());
  return bytes;
}

// A client or a server made of OpenSSL alone, which blocks, and a TlsStream that connects to it.
class TlsAgainstOpenSsl : public testing::TestWithParam<std::tuple<const char*, bool>> {
 protected:
  static const char* Suite() { return std::get<0>(GetParam()); }
  static bool PeerServes() { return std::get<1>(GetParam()); }

  void SetUp() override {
    std::signal(SIGPIPE, SIG_IGN);
    std::string folder = testing::TempDir() + "/tls-XXXXXX";
    ASSERT_NE(mkdtemp(folder.data()), nullptr);
    context_ = *TlsContext::Load(*launch::WriteCertificates(folder, {"server"}));
    std::filesystem::remove_all(folder);
    const Endpoint any_port = *Endpoint::Parse("127.0.0.1:0");
    ASSERT_EQ(bind(listener_.number(), any_port.data(), any_port.size()), 0);
    ASSERT_EQ(listen(listener_.number(), 1), 0);
    threads_.Start();
  }
  void TearDown() override { threads_.Stop(); }

  // The stream sends `to_send`, and then reads until it is closed. Returns what it read.
  std::future<std::string> Connect(std::string to_send) {
    to_send_ = std::move(to_send);
    unsent_.Add(to_send_.data(), to_send_.size());
    Loop& loop = *threads_.loops()[0];
    loop.Post([this, &loop] {
      const std::string address = Endpoint::LocalOf(listener_.number())->ToString();
      const auto dialed = PeerServes() ? std::optional<std::string>("server:1") : std::nullopt;
      stream_ = std::make_unique<TlsStream>(loop, loop.Connect(address), *context_, dialed, records_per_key_);
      Send();
    });
    socket_ = Descriptor(accept(listener_.number(), nullptr, nullptr));
    peer_.reset(SSL_new(context_->native()));
    SSL_set_fd(peer_.get(), socket_.number());
    SSL_set_ciphersuites(peer_.get(), Suite());
    SSL_set_mode(peer_.get(), SSL_MODE_AUTO_RETRY);
    SSL_set_num_tickets(peer_.get(), 2);
    SSL_set_tlsext_max_fragment_length(peer_.get(), max_fragment_);
    SSL_set_msg_callback_arg(peer_.get(), &key_updates_);
    SSL_set_msg_callback(peer_.get(),
                         [](int sent, int, int type, const void* message, size_t, SSL*, void* count) {
                           if (sent == 0 && type == SSL3_RT_HANDSHAKE &&
                               *static_cast<const uint8_t*>(message) == SSL3_MT_KEY_UPDATE)
                             ++*static_cast<int*>(count);
                         });
    EXPECT_EQ(PeerServes() ? SSL_accept(peer_.get()) : SSL_connect(peer_.get()), 1);
    EXPECT_STREQ(SSL_get_cipher(peer_.get()), Suite());
    return ended_.get_future();
  }

  std::string PeerReads(size_t size) {
    std::string bytes(size, '\0');
    size_t have = 0;
    for (size_t more = 0; have < size && SSL_read_ex(peer_.get(), &bytes[have], size - have, &more) == 1;)
      have += more;
    return bytes.substr(0, have);
  }

  void PeerWrites(std::string_view bytes) {
    EXPECT_EQ(SSL_write(peer_.get(), bytes.data(), static_cast<int>(bytes.size())), bytes.size());
  }

  // The records that the peer would send for `bytes`.
  std::string PeerEncrypts(std::string_view bytes) {
    BIO* memory = BIO_new(BIO_s_mem());
    SSL_set0_wbio(peer_.get(), memory);
    PeerWrites(bytes);
    char* records = nullptr;
    const long size = BIO_get_mem_data(memory, &records);
    return {records, static_cast<size_t>(size)};
  }

  void SendRaw(std::string_view bytes) { send(socket_.number(), bytes.data(), bytes.size(), MSG_NOSIGNAL); }
  void SendRawAndHangUp(std::string_view bytes) {
    SendRaw(bytes);
    shutdown(socket_.number(), SHUT_WR);
  }

  std::unique_ptr<SSL, void (*)(SSL*)> peer_{nullptr, SSL_free};
  // If set, the stream reads just this much, and after its first bytes asks to be woken only for all the
  // rest.
  std::optional<size_t> promised_;
  uint64_t records_per_key_ = TlsStream::kRecordsPerKey;
  std::atomic<bool> asked_for_the_rest_ = false;
  uint8_t max_fragment_ = TLSEXT_max_fragment_length_DISABLED;  // What the peer asks for, as a client.
  int key_updates_ = 0;                                         // That the peer has read.

  void OnLoop(const std::function<void(std::unique_ptr<Stream>&)>& step) {
    std::promise<void> done;
    threads_.loops()[0]->Post([&] { step(stream_), done.set_value(); });
    done.get_future().get();
  }

 private:
  void Send() {
    if (unsent_.empty()) return Receive();
    const Moved moved = stream_->Write(unsent_.next());
    if (moved.closed) return ended_.set_value("");
    if (moved.bytes > 0) unsent_.Consume(moved.bytes);
    stream_->WhenWritable([this] { Send(); });
  }

  // Into three buffers of any sizes, so that records end before, between and after them.
  void Receive() {
    std::string room(3 + random_() % (size_t{1} << random_() % 20), '\0');
    const size_t first = 1 + random_() % (room.size() - 2);
    const std::array<iovec, 3> into = {
        {{room.data(), first}, {&room[first], 1}, {&room[first + 1], room.size() - first - 1}}};
    const Moved moved = stream_->Read(into);
    received_.append(room, 0, moved.bytes);
    if (moved.closed || received_.size() == promised_) return ended_.set_value(received_);
    if (promised_ && !received_.empty()) {
      stream_->WakeOnlyFor(*promised_ - received_.size());
      asked_for_the_rest_ = true;
    }
    stream_->WhenReadable([this] { Receive(); });
  }

  TlsContext::Ptr context_;
  Descriptor listener_{socket(AF_INET, SOCK_STREAM, 0)};
  Descriptor socket_;
  LoopThreads threads_{1, "test"};
  std::unique_ptr<Stream> stream_;
  std::string to_send_;
  BufferList unsent_;
  std::mt19937 random_;
  std::string received_;
  std::promise<std::string> ended_;
};

TEST_P(TlsAgainstOpenSsl, CarriesBothWaysPastTicketsAndPadding) {
  const std::string up = RandomBytes(5'000'003, 1), down = RandomBytes(3'000'001, 2);
  auto received = Connect(up);
  EXPECT_TRUE(PeerReads(up.size()) == up);
  PeerWrites(std::string_view(down).substr(0, 2'000'000));
  SSL_set_block_padding(peer_.get(), 512);
  for (size_t at = 2'000'000, length = 1; at < down.size(); at += length, length += 97)
    PeerWrites(std::string_view(down).substr(at, length));
  SSL_shutdown(peer_.get());
  EXPECT_TRUE(received.get() == down);
}

TEST_P(TlsAgainstOpenSsl, WakesForPromisedBytesOfWhichItAlreadyHoldsSome) {
  const std::string down = RandomBytes(40'000, 5);
  promised_ = down.size();
  auto received = Connect("x");
  PeerReads(1);
  const std::string records = PeerEncrypts(down);
  SendRaw(records.substr(0, 30'000));
  while (!asked_for_the_rest_) std::this_thread::yield();
  SendRaw(records.substr(30'000));
  EXPECT_TRUE(received.get() == down);
}

TEST_P(TlsAgainstOpenSsl, DeliversNothingFromAnAlteredRecordOnwards) {
  auto received = Connect("x");
  PeerReads(1);
  std::string records = PeerEncrypts("good");
  records += PeerEncrypts(RandomBytes(16'384, 3));
  records[records.size() - 100] ^= 1;
  SendRawAndHangUp(records + PeerEncrypts("later"));
  EXPECT_EQ(received.get(), "good");
}

TEST_P(TlsAgainstOpenSsl, RefusesARecordThatIsPlayedAgain) {
  auto received = Connect("x");
  PeerReads(1);
  const std::string record = PeerEncrypts("once");
  SendRawAndHangUp(record + record);
  EXPECT_EQ(received.get(), "once");
}

TEST_P(TlsAgainstOpenSsl, DeliversNothingOfARecordThatIsCutShort) {
  auto received = Connect("x");
  PeerReads(1);
  const std::string record = PeerEncrypts(RandomBytes(10'000, 4));
  SendRawAndHangUp(record.substr(0, record.size() - 1));
  EXPECT_EQ(received.get(), "");
}

TEST_P(TlsAgainstOpenSsl, RefusesARecordThatIsNotEncrypted) {
  auto received = Connect("x");
  PeerReads(1);
  SendRawAndHangUp(std::string("\x17\x03\x03\x00\x05", 5) + "plain");
  EXPECT_EQ(received.get(), "");
}

TEST_P(TlsAgainstOpenSsl, ChangesItsKeysAsItsPeerDoes) {
  auto received = Connect("x");
  PeerReads(1);
  PeerWrites("old, ");
  ASSERT_EQ(SSL_key_update(peer_.get(), SSL_KEY_UPDATE_REQUESTED), 1);
  PeerWrites("new");
  SSL_shutdown(peer_.get());
  EXPECT_EQ(received.get(), "old, new");
}

TEST_P(TlsAgainstOpenSsl, ChangesItsKeysByItself) {
  records_per_key_ = 8;
  const std::string up = RandomBytes(100 * 16'384, 6);
  auto received = Connect(up);
  EXPECT_TRUE(PeerReads(up.size()) == up);
  EXPECT_EQ(key_updates_, 100 / 8);
  SSL_shutdown(peer_.get());
  received.get();
}

TEST_P(TlsAgainstOpenSsl, AnswersAForgedRecordWithAnAlert) {
  auto received = Connect("x");
  PeerReads(1);
  SendRawAndHangUp(std::string("\x17\x03\x03\x00\x20", 5) + std::string(32, 0));
  EXPECT_EQ(received.get(), "");
  ERR_clear_error();
  EXPECT_EQ(PeerReads(1), "");
  EXPECT_EQ(ERR_GET_REASON(ERR_get_error()), SSL_R_SSLV3_ALERT_BAD_RECORD_MAC);
}

TEST_P(TlsAgainstOpenSsl, AnswersRequestsForANewKeyOnceBeforeItsNextBytes) {
  promised_ = 3;
  auto received = Connect("x");
  PeerReads(1);
  for (const char* each : {"a", "b", "c"}) {
    ASSERT_EQ(SSL_key_update(peer_.get(), SSL_KEY_UPDATE_REQUESTED), 1);
    PeerWrites(each);
  }
  EXPECT_EQ(received.get(), "abc");
  for (std::string byte : {"y", "z"}) {
    const iovec from{byte.data(), 1};
    OnLoop([&](std::unique_ptr<Stream>& stream) { EXPECT_EQ(stream->Write({&from, 1}).bytes, 1U); });
    EXPECT_EQ(PeerReads(1), byte);
    EXPECT_EQ(key_updates_, 1);
  }
}

TEST_P(TlsAgainstOpenSsl, KeepsToTheShortRecordsThatAClientAsksFor) {
  max_fragment_ = TLSEXT_max_fragment_length_512;
  const std::string up = RandomBytes(300'000, 7);
  auto received = Connect(up);
  EXPECT_TRUE(PeerReads(up.size()) == up);
  PeerWrites(up);
  SSL_shutdown(peer_.get());
  EXPECT_TRUE(received.get() == up);
}

TEST_P(TlsAgainstOpenSsl, SaysGoodbye) {
  promised_ = 1;
  auto received = Connect("x");
  PeerReads(1);
  PeerWrites("y");
  received.get();  // A socket with unread tickets would be reset.
  OnLoop([](std::unique_ptr<Stream>& stream) { stream.reset(); });
  EXPECT_EQ(PeerReads(1), "");
  EXPECT_NE(SSL_get_shutdown(peer_.get()) & SSL_RECEIVED_SHUTDOWN, 0);
  EXPECT_EQ(SSL_get_error(peer_.get(), 0), SSL_ERROR_ZERO_RETURN);
}

INSTANTIATE_TEST_SUITE_P(Suites, TlsAgainstOpenSsl,
                         testing::Combine(testing::Values("TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384",
                                                          "TLS_CHACHA20_POLY1305_SHA256"),
                                          testing::Bool()),
                         [](const auto& each) {
                           return std::get<0>(each.param) +
                                  std::string(std::get<1>(each.param) ? "_server" : "_client");
                         });

}  // namespace
}  // namespace rangewell::io
