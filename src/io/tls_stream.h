// TLS 1.3 over another stream. OpenSSL does the handshake, and never sees a socket. Its keys then go to the
// kernel if that can make records (io/kernel_tls.h), and otherwise to io/tls_records.h.
#pragma once

#include <openssl/bio.h>

#include <optional>

#include "io/handshake_turn.h"
#include "io/hello_limit.h"
#include "io/opening_stream.h"
#include "io/tls_context.h"
#include "io/tls_records.h"

namespace rangewell::io {

class TlsStream final : public OpeningStream {
 public:
  // The end that connects names the `host` whose certificate it expects.
  TlsStream(Loop& loop, std::unique_ptr<Stream> inner, const TlsContext& context,
            const std::optional<std::string>& host);

  Moved Read(std::span<const iovec> into) override;
  Moved Write(std::span<const iovec> from) override;
  Moved Lend(std::span<const iovec> from) override;
  void WakeOnlyFor(size_t bytes) override;
  // The inner stream's counts too, since descriptors travel outside the encryption.
  std::string binding() const override { return binding_ + inner().binding(); }
  Duration held_up() const override { return turn_.waited(); }

 private:
  Need Shake() override;
  bool HoldsInput() const override;

  Need FailFromOpenSsl();
  Need TakeOverFromOpenSsl();
  bool Flush();
  static BIO_METHOD* Transport();

  // What lasts only as long as the handshake.
  struct Handshake {
    TrafficSecrets secrets;
    std::unique_ptr<SSL, void (*)(SSL*)> session{nullptr, nullptr};
    std::string unsent;
    std::optional<HelloLimit> hello_limit;  // At a server.
  };
  std::unique_ptr<Handshake> handshake_ = std::make_unique<Handshake>();
  HandshakeTurn turn_;

  std::string binding_;
  // Each is empty if the kernel does its work.
  std::optional<TlsRecordWriter> record_writer_;
  std::optional<TlsRecordReader> record_reader_;
};

}  // namespace rangewell::io
