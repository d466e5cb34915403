// Makes TLS 1.3's records, straight from the sender's buffers, and changes its key in time.
#pragma once

#include "io/tls/record_key.h"

namespace rangewell::io::tls {

class RecordWriter {
 public:
  // Several records share a system call. A peer that stalls can make a stream keep this much.
  static constexpr size_t kBatchBytes = 4 * kMaxContentBytes;
  using AlertRecord = std::array<uint8_t, kOverheadBytes + 2>;

  // A peer may have asked for records of only `max_content` bytes, which is at least 512 (RFC 6066).
  RecordWriter(const SSL_CIPHER* suite, const Secret& secret, uint64_t records_made, uint64_t records_per_key,
               size_t max_content = kMaxContentBytes);

  // The records for the next `bytes`, at most a batch. They lie in the thread's Scratch.
  ConstBytes Encrypt(Cursor& from, size_t bytes);
  AlertRecord Encrypt(Alert alert);

  // For when the peer has asked. However often it does, one change comes before the next bytes.
  void ChangeKeySoon() { change_asked_ = true; }

 private:
  uint8_t* Seal(ContentType type, Cursor& from, size_t bytes, uint8_t* record);
  uint8_t* Seal(ContentType type, Bytes content, uint8_t* record);

  RecordKey key_;
  const uint64_t records_per_key_;
  const size_t max_content_;
  bool change_asked_ = false;
};

}  // namespace rangewell::io::tls
