// TLS 1.3 over another stream. OpenSSL does the handshake and makes the records, and never sees a socket.
#pragma once

#include <openssl/bio.h>

#include <optional>

#include "io/opening_stream.h"
#include "io/tls/handshake_turn.h"
#include "io/tls/hello_limit.h"
#include "io/tls/tls_context.h"

namespace rangewell::io {

class TlsStream final : public OpeningStream {
 public:
  // RFC 8446, section 5.5, allows 2^24.5.
  static constexpr uint64_t kRecordsPerKey = 1 << 23;

  // The end that connects names the `host` whose certificate it expects.
  TlsStream(Loop& loop, std::unique_ptr<Stream> inner, const TlsContext& context,
            const std::optional<std::string>& host, uint64_t records_per_key = kRecordsPerKey);
  ~TlsStream() override;

  Moved Read(std::span<const iovec> into) override;
  // It reports bytes only once their records have left, so nothing has to be sent in the background.
  Moved Write(std::span<const iovec> from) override;
  void WakeOnlyFor(size_t bytes) override;
  // The inner stream's counts too, since descriptors travel outside the encryption.
  std::string binding() const override { return binding_ + inner().binding(); }
  Duration held_up() const override { return turn_.waited(); }

 private:
  Need Shake() override;
  bool HoldsInput() const override;

  static BIO_METHOD* Transport();
  size_t GiveToOpenSsl(char* room, size_t length);
  size_t Decrypt(std::span<const iovec> into);
  void Encrypt(std::span<const iovec> from, size_t skip, size_t total);
  bool Flush();
  Need FailHandshake();
  void FailSession(int error);

  const std::unique_ptr<SSL, void (*)(SSL*)> session_;
  const uint64_t records_per_key_;
  HandshakeTurn turn_;
  std::optional<HelloLimit> hello_limit_;  // At a server.
  std::string first_bytes_;                // From the peer.
  bool handshake_done_ = false;
  bool inner_closed_ = false;
  std::string binding_;

  std::string_view input_;  // Records that OpenSSL has not asked for yet.
  std::string received_;   // Holds them between calls.
  std::string unsent_;     // Records that the inner stream has not taken yet.
  size_t unreported_ = 0;  // How many of the user's bytes the latest records stand for.
  uint64_t records_under_key_ = 0;
};

}  // namespace rangewell::io
