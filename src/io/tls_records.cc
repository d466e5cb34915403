#include "io/tls_records.h"

#include <algorithm>
#include <cstring>

#include "base/limits.h"

namespace rangewell::io {
namespace {

// A record is a header, then the encryption of its content and of one byte for the content's type, then a
// tag.
constexpr size_t kHeaderBytes = 5;
constexpr size_t kTagBytes = sizeof(Aead::Tag);
constexpr size_t kOverheadBytes = kHeaderBytes + 1 + kTagBytes;
constexpr size_t kMaxContentBytes = 16 * kKiB;
constexpr size_t kMaxRecordBytes = kMaxContentBytes + kOverheadBytes;

constexpr size_t kRecordsPerCall = 16;
constexpr size_t kLeastReadBytes = 4 * kKiB;  // So that a short message takes one call.

// What is sent is mostly not in any cache, and the cipher would wait for each line in turn. So it gets a
// slice at a time, while the next is on its way.
constexpr size_t kSliceBytes = 3 * kKiB;

// The bytes need not exist.
void Prefetch(const uint8_t* bytes, size_t length) {
  constexpr size_t kCacheLine = 64;
  for (size_t i = 0; i < length; i += kCacheLine) {
    __builtin_prefetch(bytes + i, 0, 2);
    asm volatile("");  // g++ deletes a loop that only prefetches.
  }
}

// It holds nothing between calls.
std::span<uint8_t> Scratch() {
  thread_local std::vector<uint8_t> scratch(kRecordsPerCall * kMaxRecordBytes);
  return scratch;
}

TlsKeys::Nonce NonceOf(TlsKeys::Nonce iv, uint64_t sequence) {
  for (size_t i = 0; i < sizeof sequence; ++i)
    iv[iv.size() - 1 - i] ^= static_cast<uint8_t>(sequence >> 8 * i);
  return iv;
}

// The length of the record that `bytes` begins with, or of a header if that much has not arrived.
size_t RecordBytes(std::span<const uint8_t> bytes) {
  return kHeaderBytes + (bytes.size() < kHeaderBytes ? 0 : size_t{bytes[3]} << 8 | bytes[4]);
}

// A position in a list of buffers.
class Cursor {
 public:
  explicit Cursor(std::span<const iovec> buffers) : buffers_(buffers) {
    for (const iovec& buffer : buffers) left_ += buffer.iov_len;
  }

  size_t left() const { return left_; }

  // Moves past `bytes`, which is at most left(), calling `visit(start, length)` for each piece.
  template <typename Visit>
  void Advance(size_t bytes, Visit visit) {
    for (left_ -= bytes; bytes > 0;) {
      const size_t length = std::min(bytes, buffers_.front().iov_len - offset_);
      if (length > 0) visit(static_cast<uint8_t*>(buffers_.front().iov_base) + offset_, length);
      bytes -= length;
      offset_ += length;
      if (offset_ < buffers_.front().iov_len) continue;
      buffers_ = buffers_.subspan(1);
      offset_ = 0;
    }
  }

 private:
  std::span<const iovec> buffers_;
  size_t offset_ = 0;
  size_t left_ = 0;
};

}  // namespace

Moved TlsRecordWriter::Write(Stream& stream, std::span<const iovec> from) {
  const bool fresh = unreported_ == 0;
  const std::span<uint8_t> records = fresh ? Encrypt(from) : std::span(unsent_).subspan(unsent_from_);
  if (!records.empty()) {
    const iovec buffer{records.data(), records.size()};
    const Moved moved = stream.Write({&buffer, 1});
    if (moved.closed) return {.closed = true};
    if (fresh) {
      unsent_.assign(records.begin() + static_cast<ptrdiff_t>(moved.bytes), records.end());
    } else {
      unsent_from_ += moved.bytes;
    }
    if (moved.bytes < records.size()) return {};
    unsent_ = std::vector<uint8_t>();
    unsent_from_ = 0;
  }
  const size_t reported = std::min(Cursor(from).left(), unreported_);
  unreported_ -= reported;
  return {.bytes = reported};
}

std::span<uint8_t> TlsRecordWriter::Encrypt(std::span<const iovec> from) {
  const std::span<uint8_t> records = Scratch();
  uint8_t* out = records.data();
  const auto encrypt = [&](const uint8_t* bytes, size_t length) {
    for (size_t done = 0, slice = 0; done < length; done += slice, out += slice) {
      slice = std::min(length - done, kSliceBytes);
      Prefetch(bytes + done + kSliceBytes, slice);
      aead_->Update(bytes + done, out, slice);
    }
  };
  Cursor cursor(from);
  for (size_t count = 0; count < kRecordsPerCall && cursor.left() > 0; ++count) {
    const size_t content_bytes = std::min(cursor.left(), kMaxContentBytes);
    const size_t length = content_bytes + 1 + kTagBytes;
    const std::array<uint8_t, kHeaderBytes> header = {kTlsDataRecord, 3, 3, static_cast<uint8_t>(length >> 8),
                                                      static_cast<uint8_t>(length)};
    out = std::ranges::copy(header, out).out;
    aead_->Begin(NonceOf(iv_, sequence_++), header);
    cursor.Advance(content_bytes, encrypt);
    aead_->Update(&kTlsDataRecord, out++, 1);
    out = std::ranges::copy(aead_->FinishEncrypting(), out).out;
    unreported_ += content_bytes;
  }
  return {records.data(), out};
}

class TlsRecordReader::Destination : public Cursor {
 public:
  using Cursor::Cursor;
};

bool TlsRecordReader::holds_input() const {
  return !plaintext_.empty() || !error_.empty() || ciphertext_.size() >= RecordBytes(ciphertext_);
}

Moved TlsRecordReader::Read(Stream& stream, std::span<const iovec> buffers) {
  Destination into(buffers);
  const size_t room = into.left();
  Deliver(into);
  Moved received;
  for (bool more = true; more && into.left() > 0 && error_.empty();) {
    const std::span<uint8_t> scratch = Scratch();
    size_t held = ciphertext_.size();
    std::ranges::copy(ciphertext_, scratch.begin());
    if (held < RecordBytes(ciphertext_)) {
      // Little more than is wanted, since what is left over has to be copied.
      const size_t wanted = into.left() + (into.left() / kMaxContentBytes + 1) * kOverheadBytes;
      const size_t end =
          std::min(std::max(wanted, RecordBytes(ciphertext_)) + kLeastReadBytes, scratch.size());
      const iovec buffer{scratch.data() + held, end - held};
      received = stream.Read({&buffer, 1});
      held += received.bytes;
      // One call's worth is enough, once it has given the user something.
      more = received.bytes == buffer.iov_len && end < scratch.size();
    }
    const std::span<const uint8_t> rest = OpenAll(scratch.first(held), into);
    ciphertext_ = std::vector<uint8_t>(rest.begin(), rest.end());
    // A peer that sends only records with nothing in them must not keep this thread.
    if (into.left() == room && received.bytes > 0 && rest.size() < held) break;
  }
  const size_t delivered = room - into.left();
  return {.bytes = delivered, .closed = delivered == 0 && (received.closed || !error_.empty())};
}

void TlsRecordReader::Deliver(Destination& into) {
  into.Advance(std::min(into.left(), plaintext_.size() - plaintext_from_), [&](uint8_t* out, size_t length) {
    std::memcpy(out, &plaintext_[plaintext_from_], length);
    plaintext_from_ += length;
  });
  if (plaintext_from_ < plaintext_.size()) return;
  plaintext_ = std::vector<uint8_t>();
  plaintext_from_ = 0;
}

// Returns what it has not opened.
std::span<const uint8_t> TlsRecordReader::OpenAll(std::span<const uint8_t> records, Destination& into) {
  while (records.size() >= kHeaderBytes && into.left() > 0 && error_.empty()) {
    const size_t length = RecordBytes(records);
    if (records[0] != kTlsDataRecord || length < kOverheadBytes || length > kMaxRecordBytes) {
      error_ = "TLS failed: a record is malformed";
    } else if (length > records.size()) {
      break;
    } else {
      Open(records.first(length), into);
      records = records.subspan(length);
    }
  }
  return error_.empty() ? records : std::span<const uint8_t>();
}

void TlsRecordReader::Open(std::span<const uint8_t> record, Destination& into) {
  // A record's type is at its end. Nearly all are data with no padding, so that is assumed at first.
  Destination after = into;
  bool authentic = Decrypt(record, after, std::min(into.left(), record.size() - kOverheadBytes));
  if (authentic && plaintext_.back() != kTlsDataRecord) {
    after = into;
    authentic = Decrypt(record, after, 0);
    while (!plaintext_.empty() && plaintext_.back() == 0) plaintext_.pop_back();
  }
  ++sequence_;
  const uint8_t type = authentic && !plaintext_.empty() ? plaintext_.back() : 0;
  if (type == kTlsDataRecord) {
    plaintext_.pop_back();
    into = after;
    return Deliver(into);
  }
  plaintext_.clear();
  // Session tickets are of no use here. A peer that changes its keys fails with its next record.
  if (type == kTlsHandshakeRecord) return;
  error_ =
      authentic ? "the peer ended its TLS session" : "TLS failed: a record was damaged or altered on its way";
}

// The first `direct_bytes` go to `into`, and the rest, which is at least a byte, to `plaintext_`.
bool TlsRecordReader::Decrypt(std::span<const uint8_t> record, Destination& into, size_t direct_bytes) {
  const uint8_t* in = record.data() + kHeaderBytes;
  const auto decrypt = [&](uint8_t* out, size_t length) {
    aead_->Update(in, out, length);
    in += length;
  };
  aead_->Begin(NonceOf(iv_, sequence_), record.first(kHeaderBytes));
  into.Advance(direct_bytes, decrypt);
  plaintext_.resize(record.size() - kHeaderBytes - kTagBytes - direct_bytes);
  decrypt(plaintext_.data(), plaintext_.size());
  Aead::Tag tag;
  std::memcpy(tag.data(), in, tag.size());
  return aead_->FinishDecrypting(tag);
}

}  // namespace rangewell::io
