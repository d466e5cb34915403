// Records that OpenSSL would never send, from a peer that has the key.
#include <gtest/gtest.h>

#include "../../fuzz/tape.h"
#include "../../fuzz/tls_peer.h"

namespace rangewell::io::tls {
namespace {

using namespace std::string_literals;

class TlsRecords : public testing::Test {
 protected:
  void Send(const std::string& inner) { records_ += peer_.Seal(inner); }

  // Until the end, into `room_`.
  std::string ReadAll(bool dialed = false) {
    std::string got, written;
    fuzz::Tape tape(records_, SIZE_MAX, written);
    RecordReader reader = fuzz::TlsPeer::Reader(dialed);
    const iovec into{room_.data(), room_.size()};
    for (Moved moved; !moved.closed; ++calls_) {
      moved = reader.Read(tape, {&into, 1});
      got.append(room_, 0, moved.bytes);
    }
    alert_ = reader.ending() ? reader.ending()->alert : std::nullopt;
    return got;
  }

  fuzz::TlsPeer peer_;
  std::string records_;
  std::string room_ = std::string(100'000, '?');
  std::optional<Alert> alert_;
  int calls_ = 0;
};

TEST_F(TlsRecords, LeaveNothingOfAForgeryInTheUsersMemory) {
  Send("good\x17");
  Send(std::string(10'000, 's') + "\x17");
  records_[records_.size() - 5'000] ^= 1;
  EXPECT_EQ(ReadAll(), "good");
  EXPECT_EQ(alert_, Alert::kBadRecordMac);
  EXPECT_EQ(room_.find_first_not_of("?\0"s, 4), std::string::npos);
}

TEST_F(TlsRecords, MayCutMessagesAnywhereAndPadThem) {
  for (const char byte : "\x04\0\0\x03...\x04\0\0\x01.\x18\0\0\x01\0"s) Send(byte + "\x16\0\0"s);
  peer_.ChangeKey();
  Send("\x17");
  Send("ends in zeros\0\0\x17\0"s);
  EXPECT_EQ(ReadAll(/*dialed=*/true), "ends in zeros\0\0"s);
  EXPECT_EQ(alert_, std::nullopt);
}

TEST_F(TlsRecords, WithNothingForTheUserTakeTurnsWithOtherWork) {
  for (int i = 0; i < 1000; ++i) {
    Send("\x18\0\0\x01\x01\x16"s);
    peer_.ChangeKey();
  }
  Send("after\x17");
  EXPECT_EQ(ReadAll(), "after");
  EXPECT_GE(calls_, 500);
}

TEST_F(TlsRecords, EndAtAnyAlert) {
  Send("\x01\x5a\x15");
  Send("after\x17");
  EXPECT_EQ(ReadAll(), "");
  EXPECT_EQ(alert_, std::nullopt);
}

TEST_F(TlsRecords, ThatBreakARuleGetItsAlert) {
  const std::vector<std::tuple<std::vector<std::string>, bool, Alert>> cases = {
      {{""}, false, Alert::kBadRecordMac},
      {{"\0\0\0"s}, false, Alert::kUnexpectedMessage},
      {{"\x01\x14"}, false, Alert::kUnexpectedMessage},  // ChangeCipherSpec.
      {{"\x16"}, false, Alert::kUnexpectedMessage},
      {{"\x15"}, false, Alert::kUnexpectedMessage},
      {{"\x01\x15"}, false, Alert::kDecodeError},
      {{std::string(kMaxContentBytes + 1, 'x') + "\x17"}, false, Alert::kRecordOverflow},
      {{"garbage\x16"}, true, Alert::kUnexpectedMessage},
      {{"\x0d\0\0\x01.\x16"s}, true, Alert::kUnexpectedMessage},   // A request for a certificate.
      {{"\x04\0\0\x01.\x16"s}, false, Alert::kUnexpectedMessage},  // A ticket for a server.
      {{"\x04\0\0\0\x16"s}, true, Alert::kDecodeError},
      {{"\x04\0\0\x02.\x16"s, "between\x17"}, true, Alert::kUnexpectedMessage},
      {{"\x18\0\0\x02\0\0\x16"s}, false, Alert::kDecodeError},
      {{"\x18\0\0\x01\x02\x16"s}, false, Alert::kIllegalParameter},
      {{"\x18\0\0\x01\0\x18\x16"s}, false, Alert::kUnexpectedMessage},
      {{"\x18\0\0\x01\0\x16"s}, false, Alert::kBadRecordMac},  // It goes on with the old key.
  };
  for (const auto& [inners, dialed, alert] : cases) {
    SCOPED_TRACE(testing::PrintToString(inners[0].substr(0, 20)));
    fuzz::TlsPeer peer;
    records_ = peer.Seal("before\x17");
    for (const std::string& inner : inners) records_ += peer.Seal(inner);
    records_ += peer.Seal("after\x17");
    EXPECT_EQ(ReadAll(dialed), "before");
    EXPECT_EQ(alert_, alert);
  }
}

}  // namespace
}  // namespace rangewell::io::tls
