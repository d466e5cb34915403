// TLS 1.3's records (RFC 8446, section 5) for a connection whose handshake is over, where the kernel does not
// make them. OpenSSL's own would copy every byte three more times. These encrypt straight from the sender's
// buffers and decrypt straight into the receiver's, through one buffer for each thread that stays in its
// cache.
#pragma once

#include <string>

#include "io/aead.h"
#include "io/loop.h"

namespace rangewell::io {

inline constexpr uint8_t kTlsHandshakeRecord = 22;
inline constexpr uint8_t kTlsDataRecord = 23;

class TlsRecordWriter {
 public:
  explicit TlsRecordWriter(const TlsKeys& keys)
      : aead_(Aead::Make(keys, TlsDirection::kSend)), iv_(keys.iv) {}

  // As Stream::Write. It reports bytes only once their records have left, so nothing has to be sent in the
  // background.
  Moved Write(Stream& stream, std::span<const iovec> from);

 private:
  std::span<uint8_t> Encrypt(std::span<const iovec> from);

  const std::unique_ptr<Aead> aead_;
  const TlsKeys::Nonce iv_;
  uint64_t sequence_ = 0;
  std::vector<uint8_t> unsent_;  // Records that the stream has not taken yet,
  size_t unsent_from_ = 0;       // from this byte on.
  size_t unreported_ = 0;        // How many of the user's bytes the latest records stand for.
};

class TlsRecordReader {
 public:
  explicit TlsRecordReader(const TlsKeys& keys)
      : aead_(Aead::Make(keys, TlsDirection::kReceive)), iv_(keys.iv) {}

  // As Stream::Read. The bytes that it reports are authentic, but it may write others in the rest of `into`.
  Moved Read(Stream& stream, std::span<const iovec> into);

  // Whether a Read would get somewhere even if the stream had nothing.
  bool holds_input() const;
  // At least as many as the user's bytes that it has taken from the stream and not yet delivered.
  size_t held_bytes() const { return ciphertext_.size() + plaintext_.size() - plaintext_from_; }
  // Why a Read said "closed", unless it was the stream that closed.
  const std::string& error() const { return error_; }

 private:
  class Destination;

  void Deliver(Destination& into);
  std::span<const uint8_t> OpenAll(std::span<const uint8_t> records, Destination& into);
  void Open(std::span<const uint8_t> record, Destination& into);
  bool Decrypt(std::span<const uint8_t> record, Destination& into, size_t direct_bytes);

  const std::unique_ptr<Aead> aead_;
  const TlsKeys::Nonce iv_;
  uint64_t sequence_ = 0;
  std::vector<uint8_t> ciphertext_;  // Received and not yet opened. At most about one record.
  std::vector<uint8_t> plaintext_;   // The rest of a record that the user had no room for,
  size_t plaintext_from_ = 0;        // from this byte on.
  std::string error_;
};

}  // namespace rangewell::io
