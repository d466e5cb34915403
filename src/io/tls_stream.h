// TLS 1.3 over another stream. OpenSSL does the cryptography, and never sees a socket.
#pragma once

#include <openssl/bio.h>

#include <optional>

#include "io/handshake_turn.h"
#include "io/opening_stream.h"
#include "io/tls_context.h"

namespace rangewell::io {

class TlsStream final : public OpeningStream {
 public:
  // The end that connects names the `host` whose certificate it expects.
  TlsStream(Loop& loop, std::unique_ptr<Stream> inner, const TlsContext& context,
            const std::optional<std::string>& host);

  Moved Read(std::span<const iovec> into) override;
  Moved Write(std::span<const iovec> from) override;
  std::string binding() const override;
  Duration held_up() const override { return turn_.waited(); }

 private:
  Need Shake() override;
  bool HoldsInput() const override;

  Need FailFromOpenSsl();
  size_t Encrypt(std::span<const iovec> from);
  bool Flush();
  static BIO_METHOD* Transport();

  std::unique_ptr<SSL, void (*)(SSL*)> session_;
  HandshakeTurn turn_;
  bool shaken_ = false;
  bool starved_ = false;  // What OpenSSL holds, if anything, is less than a record.

  // Write reports bytes only once their records have left, so nothing has to be sent in the background.
  std::string records_;
  size_t records_sent_ = 0;
  size_t unreported_ = 0;  // How many of the user's bytes they stand for.
};

}  // namespace rangewell::io
