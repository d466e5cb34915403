#include "io/tls/record_reader.h"

#include <openssl/err.h>

#include <cstring>

namespace rangewell::io::tls {
namespace {

constexpr size_t kMessageHeaderBytes = 4;

size_t LengthIn(ConstBytes header) { return kHeaderBytes + (size_t{header[3]} << 8 | header[4]); }

// The version in a header means nothing, but the tag covers it.
std::optional<Alert> FaultOf(ConstBytes header) {
  if (header[0] != kData) return Alert::kUnexpectedMessage;
  if (LengthIn(header) > kMaxRecordBytes) return Alert::kRecordOverflow;
  if (LengthIn(header) < kOverheadBytes) return Alert::kBadRecordMac;
  return std::nullopt;
}

// Whether enough of the first record has come to open it, or to refuse it.
bool CanJudge(ConstBytes records) {
  return records.size() >= kHeaderBytes && (FaultOf(records) || records.size() >= LengthIn(records));
}

}  // namespace

Bytes RecordReader::Held::Replace(size_t size) {
  memory_ = size > 0 ? std::make_unique_for_overwrite<uint8_t[]>(size) : nullptr;
  begin_ = 0;
  end_ = size;
  return bytes();
}

void RecordReader::Held::DropFirst(size_t count) {
  begin_ += count;
  if (begin_ == end_) Replace(0);
}

void RecordReader::Held::DropLast(size_t count) {
  end_ -= count;
  if (begin_ == end_) Replace(0);
}

RecordReader::RecordReader(const SSL_CIPHER* suite, const Secret& secret, OnTicket on_ticket)
    : key_(suite, secret, RecordKey::Use::kDecrypt), on_ticket_(std::move(on_ticket)) {}

bool RecordReader::holds_input() const { return !content_.bytes().empty() || CanJudge(records_.bytes()); }

Moved RecordReader::Read(Stream& stream, std::span<const iovec> into) {
  Cursor place(into);
  const size_t room = place.left();
  Deliver(place);
  records_.DropFirst(OpenAll(records_.bytes(), place));
  const bool closed = place.left() > 0 && !ending_ && !holds_input() && !Receive(stream, place);
  const size_t bytes = room - place.left();
  return {.bytes = bytes, .closed = bytes == 0 && (closed || ending_)};
}

// It takes just enough to fill `into`, since what is left over is copied. False if the stream has closed.
bool RecordReader::Receive(Stream& stream, Cursor& into) {
  const size_t held = records_.bytes().size();
  const size_t wanted = into.left() + into.left() / kMaxContentBytes * kOverheadBytes + kMaxRecordBytes;
  const Bytes scratch = Scratch();
  const iovec room{&scratch[held], std::min(wanted, scratch.size()) - held};
  const Moved moved = stream.Read({&room, 1});
  if (moved.bytes == 0) return !moved.closed;
  std::ranges::copy(records_.bytes(), scratch.begin());
  const Bytes records = scratch.first(held + moved.bytes);
  const Bytes rest = records.subspan(OpenAll(records, into));
  std::ranges::copy(rest, records_.Replace(rest.size()).begin());
  return true;
}

// Says how many bytes it has used. It stops after a record that has none for the user, so that a flood of
// those takes turns with other work.
size_t RecordReader::OpenAll(Bytes records, Cursor& into) {
  Bytes rest = records;
  for (size_t room = SIZE_MAX; into.left() > 0 && into.left() < room && !ending_ && CanJudge(rest);) {
    if (const std::optional<Alert> fault = FaultOf(rest)) {
      Refuse(*fault, "a record's header is malformed");
      break;
    }
    room = into.left();
    const size_t length = LengthIn(rest);
    Open(rest.first(length), into);
    rest = rest.subspan(length);
  }
  return records.size() - rest.size();
}

// A record's type comes last, and nearly all are data with no padding. So it is decrypted as such at first,
// and if it is forged or of another kind, what that wrote is wiped.
void RecordReader::Open(Bytes record, Cursor& into) {
  const size_t direct_bytes = std::min(into.left(), record.size() - kOverheadBytes);
  Cursor after = into;
  bool authentic = Decrypt(record, after, direct_bytes);
  if (authentic && content_.bytes().back() == kData && message_.empty()) {
    into = after;
  } else {
    Cursor(into).Advance(direct_bytes, [](Bytes run) { std::ranges::fill(run, 0); });
    authentic = authentic && Decrypt(record, into, 0);
  }
  if (!authentic) return Refuse(Alert::kBadRecordMac, "a record was damaged or altered on its way");
  key_.Pass();
  const bool first = !std::exchange(has_opened_a_record_, true);

  while (!content_.bytes().empty() && content_.bytes().back() == 0) content_.DropLast(1);
  if (content_.bytes().empty()) return Refuse(Alert::kUnexpectedMessage, "a record has no type");
  const uint8_t type = content_.bytes().back();
  content_.DropLast(1);
  if (type != kHandshake && !message_.empty())
    return Refuse(Alert::kUnexpectedMessage, "a record came in the middle of a message");
  if (type == kData) return Deliver(into);

  const Held content = std::exchange(content_, {});
  if (content.bytes().empty() || (type != kAlert && type != kHandshake))
    return Refuse(Alert::kUnexpectedMessage, "a record is of no known kind");
  if (type == kAlert) return TakeAlert(content.bytes());
  TakeMessages(content.bytes());
  if (first && !ending_ && on_ticket_) on_ticket_(record);
}

// The first `direct_bytes` go to `into`, and the rest, which is at least a byte, to `content_`.
bool RecordReader::Decrypt(Bytes record, Cursor& into, size_t direct_bytes) {
  key_.Begin(record.first(kHeaderBytes));
  const uint8_t* const rest = key_.Run(into, &record[kHeaderBytes], direct_bytes);
  const Bytes content = content_.Replace(record.size() - kHeaderBytes - direct_bytes - kTagBytes);
  key_.Run(rest, content.data(), content.size());
  return key_.Verify(record.last(kTagBytes).data());
}

void RecordReader::Deliver(Cursor& into) {
  into.Advance(std::min(into.left(), content_.bytes().size()), [&](Bytes run) {
    std::memcpy(run.data(), content_.bytes().data(), run.size());
    content_.DropFirst(run.size());
  });
}

// RFC 8446, sections 4.6 and 5.1. A dialer never offers to show a certificate later, so two kinds are left.
void RecordReader::TakeMessages(ConstBytes content) {
  for (size_t at = 0; at < content.size();) {
    if (message_.size() < kMessageHeaderBytes) {
      message_.push_back(content[at++]);
      if (message_[0] != kKeyUpdate && (message_[0] != kNewSessionTicket || !on_ticket_))
        return Refuse(Alert::kUnexpectedMessage, "a message has no place after the handshake");
      if (message_.size() < kMessageHeaderBytes) continue;
      message_left_ = size_t{message_[1]} << 16 | size_t{message_[2]} << 8 | message_[3];
      if (message_[0] == kKeyUpdate ? message_left_ != 1 : message_left_ == 0)
        return Refuse(Alert::kDecodeError, "a message has the wrong length");
      continue;
    }
    const size_t taken = std::min(message_left_, content.size() - at);
    at += taken;
    message_left_ -= taken;
    if (message_[0] == kKeyUpdate) {
      if (at < content.size())
        return Refuse(Alert::kUnexpectedMessage, "a record goes on past a change of key");
      if (content.back() > 1) return Refuse(Alert::kIllegalParameter, "a change of key is malformed");
      new_key_requested_ |= content.back() == 1;
      key_.Update();
    }
    if (message_left_ == 0) message_.clear();
  }
}

// Section 6. Even the one that is only a warning says that the peer is about to close.
void RecordReader::TakeAlert(ConstBytes content) {
  if (content.size() != 2) return Refuse(Alert::kDecodeError, "an alert has the wrong length");
  ending_ = {Alert{content[1]} == Alert::kCloseNotify
                 ? "the peer closed the connection"
                 : std::string("TLS failed: the peer's alert is ") + SSL_alert_desc_string_long(content[1]),
             std::nullopt};
}

void RecordReader::Refuse(Alert alert, std::string_view what) {
  content_.Replace(0);
  ERR_clear_error();
  ending_ = {"TLS failed: " + std::string(what), alert};
}

}  // namespace rangewell::io::tls
