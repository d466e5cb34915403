// Lent pages are read by the kernel long after the send has returned. These tests use real sockets.
#include <gtest/gtest.h>

#include <algorithm>
#include <boost/asio/ip/tcp.hpp>
#include <cstring>

#include "base/ids.h"
#include "base/limits.h"
#include "io/page_lender.h"
#include "io/tcp_stream.h"
#include "node/read_answer.h"
#include "server_keys.h"

namespace rangewell::node {
namespace {

using boost::asio::ip::tcp;

struct SocketPair {
  SocketPair() {
    tcp::acceptor acceptor(context, {boost::asio::ip::address_v4::loopback(), 0});
    reader.connect(acceptor.local_endpoint());
    tcp::socket accepted = acceptor.accept();
    accepted.native_non_blocking(true);
    sender.emplace(loop, io::Descriptor(accepted.release()));
  }

  std::string ReadSome() {
    std::string bytes(64 * kKiB, ' ');
    boost::system::error_code closed;
    bytes.resize(reader.read_some(boost::asio::buffer(bytes), closed));
    return bytes;
  }

  std::string ReadToEnd() {
    std::string all;
    for (std::string some; !(some = ReadSome()).empty();) all += some;
    return all;
  }

  boost::asio::io_context context;
  tcp::socket reader{context};
  io::EpollLoop loop;
  std::optional<io::TcpStream> sender;
};

class Lending : public testing::Test {
 protected:
  static constexpr uint64_t kSize = 4 * kMiB;

  void SetUp() override {
    if (!io::PageLender().usable()) GTEST_SKIP() << "this system does not allow lending pages";
  }

  // It takes the whole arena, so each object lies where the last one did.
  Pin Fill(char letter, std::string_view key) {
    std::vector<PageNumber> pages;
    EXPECT_TRUE(arena_->Allocate(NamespaceOf(key), arena_->page_count(), pages));
    auto object = std::make_shared<StoredObject>(arena_, std::move(pages), kSize);
    object->ForEachBuffer(0, kSize, [&](Buffer room) { std::memset(room.data(), letter, room.size()); });
    for (size_t part = 0; part < object->parts().count(); ++part) object->Mark(part);
    return object;
  }

  // Sends the start of an object to a reader that is not reading.
  Pin SendAndHangUp(SocketPair& sockets) {
    Pin object = Fill('a', "ours/first");
    ReadAnswer({.answer = wire::OK, .flags = wire::ReadHeader::kLent}, SpanSource::Of(object), {{0, kSize}})
        .Send(*sockets.sender);
    sockets.sender.reset();
    return object;
  }

  void ExpectOnlyTheFirstObject(SocketPair& sockets) {
    std::string body = sockets.ReadToEnd().substr(sizeof(wire::ReadHeader));
    ASSERT_GT(body.size(), 4 * kKiB);
    EXPECT_EQ(static_cast<size_t>(std::ranges::count(body, 'a')), body.size());
  }

  std::shared_ptr<access::Credentials> credentials_ = std::make_shared<access::Credentials>(ServerKeys());
  std::shared_ptr<Arena> arena_ = std::move(*Arena::Reserve(kSize, credentials_));
};

// Without this, the next tests would pass just as well if nothing were lent.
TEST_F(Lending, PagesAreSentByReference) {
  SocketPair sockets;
  Pin object = SendAndHangUp(sockets);
  object->ForEachBuffer(0, kSize, [&](Buffer room) { std::memset(room.data(), 'b', room.size()); });
  EXPECT_EQ(sockets.ReadToEnd().back(), 'b');
}

TEST_F(Lending, ALateReaderNeverGetsAnotherNamespacesObject) {
  SocketPair sockets;
  SendAndHangUp(sockets);
  Pin next = Fill('b', "theirs/next");
  ExpectOnlyTheFirstObject(sockets);
}

TEST_F(Lending, ALateReaderNeverGetsWhatWasWrittenAfterARevocation) {
  SocketPair sockets;
  SendAndHangUp(sockets);
  credentials_->Replace(ServerKeys("revoke reader"));
  Pin next = Fill('b', "ours/next");
  ExpectOnlyTheFirstObject(sockets);
}

TEST_F(Lending, SmallBuffersAreNotChangedByLaterSends) {
  SocketPair late;
  std::string small = "first";
  iovec buffer{small.data(), small.size()};
  ASSERT_EQ(late.sender->Lend({&buffer, 1}).bytes, small.size());
  late.sender.reset();

  SocketPair prompt;
  small.assign(io::Stream::kMaxCopiedBytes, 'x');
  std::vector<iovec> many(100, {small.data(), small.size()});
  for (size_t sent = 0; sent < 2 * kMiB;) {
    size_t unread = prompt.sender->Lend(many).bytes;
    for (sent += unread; unread > 0;) unread -= prompt.ReadSome().size();
  }
  EXPECT_EQ(late.ReadToEnd(), "first");
}

TEST_F(Lending, WhatAFullSocketRefusedGoesToNoOther) {
  std::string stuffing(kMiB, 'x');
  iovec large{stuffing.data(), stuffing.size()};
  SocketPair full;
  while (full.sender->Lend({&large, 1}).bytes > 0) {
  }

  SocketPair other;
  std::string letter(1000, 'y');
  iovec buffer{letter.data(), letter.size()};
  EXPECT_EQ(other.sender->Lend({&buffer, 1}).bytes, letter.size());
  other.sender.reset();
  EXPECT_EQ(other.ReadToEnd(), letter);
}

TEST_F(Lending, AReaderThatHasGoneRaisesNoSignal) {
  std::string stuffing(kMiB, 'x');
  iovec buffer{stuffing.data(), stuffing.size()};
  SocketPair sockets;
  sockets.reader.close();
  while (!sockets.sender->Lend({&buffer, 1}).closed) {
  }
  EXPECT_FALSE(sockets.sender->error().empty());
}

}  // namespace
}  // namespace rangewell::node
