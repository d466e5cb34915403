#include "io/tls/record_writer.h"

#include "base/check.h"

namespace rangewell::io::tls {

RecordWriter::RecordWriter(const SSL_CIPHER* suite, const Secret& secret, uint64_t records_made,
                           uint64_t records_per_key, size_t max_content)
    : key_(suite, secret, RecordKey::Use::kEncrypt, records_made),
      records_per_key_(records_per_key),
      max_content_(max_content) {}

ConstBytes RecordWriter::Encrypt(Cursor& from, size_t bytes) {
  RW_CHECK(bytes <= kBatchBytes);
  uint8_t* const begin = Scratch().data();
  uint8_t* end = begin;
  for (size_t length = 0; bytes > 0; bytes -= length) {
    if (change_asked_ || key_.records() >= records_per_key_) {
      std::array<uint8_t, 5> update_not_requested = {kKeyUpdate, 0, 0, 1, 0};
      end = Seal(kHandshake, update_not_requested, end);
      key_.Update();
      change_asked_ = false;
    }
    length = std::min(bytes, max_content_);
    end = Seal(kData, from, length, end);
  }
  return {begin, end};
}

RecordWriter::AlertRecord RecordWriter::Encrypt(Alert alert) {
  constexpr uint8_t kWarning = 1, kFatal = 2;
  std::array<uint8_t, 2> content = {alert == Alert::kCloseNotify ? kWarning : kFatal,
                                    static_cast<uint8_t>(alert)};
  AlertRecord record{};
  Seal(kAlert, content, record.data());
  return record;
}

uint8_t* RecordWriter::Seal(ContentType type, Bytes content, uint8_t* record) {
  const iovec buffer{content.data(), content.size()};
  Cursor from({&buffer, 1});
  return Seal(type, from, content.size(), record);
}

// Gives the record's end.
uint8_t* RecordWriter::Seal(ContentType type, Cursor& from, size_t bytes, uint8_t* record) {
  const size_t length = bytes + kOverheadBytes - kHeaderBytes;
  const std::array<uint8_t, kHeaderBytes> header = {kData, 3, 3, static_cast<uint8_t>(length >> 8),
                                                    static_cast<uint8_t>(length)};
  key_.Begin(header);
  uint8_t* const last = key_.Run(from, std::ranges::copy(header, record).out, bytes);
  *last = type;
  key_.Run(last, last, 1);
  key_.Seal(last + 1);
  return last + 1 + kTagBytes;
}

}  // namespace rangewell::io::tls
