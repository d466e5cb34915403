// Bounds what a stranger can make OpenSSL allocate. OpenSSL makes room for a handshake message as soon as it
// has read the message's header, and accepts a ClientHello of 128 KiB, so nine bytes would hold that much.
// It has no setting for this, so the unencrypted handshake is followed here before OpenSSL sees it.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/limits.h"

namespace rangewell::io {

inline constexpr uint8_t kTlsHandshakeRecord = 22;

class HelloLimit {
 public:
  // Takes the next bytes from a client. False if they announce a message that is too long.
  bool Allows(std::string_view bytes) {
    for (const char next : bytes) {
      const auto byte = static_cast<uint8_t>(next);
      const bool in_content = record_.Take(byte, /*header_bytes=*/5, /*length_bytes=*/2);
      if (!in_content || record_.type != kTlsHandshakeRecord) continue;
      message_.Take(byte, /*header_bytes=*/4, /*length_bytes=*/3);
      if (message_.left > kMaxMessageBytes) return false;
    }
    return true;
  }

 private:
  // A hello with several post-quantum key shares has about 4 KiB.
  static constexpr size_t kMaxMessageBytes = 16 * kKiB;

  // Follows a sequence of frames whose headers begin with a type and end with the content's length.
  struct Frames {
    // True if the byte is content.
    bool Take(uint8_t byte, int header_bytes, int length_bytes) {
      if (left > 0) {
        --left;
        return true;
      }
      if (header_seen == 0) type = byte;
      length = header_seen < header_bytes - length_bytes ? 0 : length << 8 | byte;
      header_seen = (header_seen + 1) % header_bytes;
      if (header_seen == 0) left = length;
      return false;
    }

    uint8_t type = 0;
    int header_seen = 0;
    size_t length = 0;
    size_t left = 0;
  };

  Frames record_;
  Frames message_;
};

}  // namespace rangewell::io
