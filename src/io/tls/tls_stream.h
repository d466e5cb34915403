// TLS 1.3 over another stream. OpenSSL does the handshake, and never sees a socket. The records that follow
// are made here, with its cipher, since it would copy every byte once more at each end. See
// journal/tls-records.md.
#pragma once

#include <openssl/bio.h>

#include <optional>

#include "io/opening_stream.h"
#include "io/tls/handshake_secrets.h"
#include "io/tls/handshake_turn.h"
#include "io/tls/hello_limit.h"
#include "io/tls/record_reader.h"
#include "io/tls/record_writer.h"
#include "io/tls/tls_context.h"

namespace rangewell::io {

class TlsStream final : public OpeningStream {
 public:
  // RFC 8446, section 5.5, allows 2^24.5.
  static constexpr uint64_t kRecordsPerKey = 1 << 23;

  // The end that connects gives the `address` that it dialed, and expects a certificate for its host.
  TlsStream(Loop& loop, std::unique_ptr<Stream> inner, const TlsContext& context,
            const std::optional<std::string>& address, uint64_t records_per_key = kRecordsPerKey);
  ~TlsStream() override;

  Moved Read(std::span<const iovec> into) override;
  // It reports bytes only once their records have left, so nothing has to be sent in the background.
  Moved Write(std::span<const iovec> from) override;
  void WakeOnlyFor(size_t bytes) override;
  // The inner stream's counts too, since descriptors travel outside the encryption.
  std::string binding() const override { return binding_ + inner().binding(); }
  Duration held_up() const override { return turn_.waited(); }
  bool resumed() const { return resumed_; }

 private:
  Need Shake() override;
  bool HoldsInput() const override { return reader_ && reader_->holds_input(); }

  static BIO_METHOD* Transport();
  size_t GiveToOpenSsl(char* room, size_t length);
  Need FailHandshake();
  void BeginRecords();
  void KeepSession(tls::ConstBytes ticket);
  void EndSession();
  bool Send(tls::ConstBytes records, bool more_to_come = false);
  bool Flush(bool more_to_come = false);
  size_t Offer(tls::ConstBytes records, bool more_to_come);

  tls::HandshakeSecrets secrets_;
  // Until the handshake is over, or at a dialer that awaits a ticket, until the first record.
  std::unique_ptr<SSL, void (*)(SSL*)> session_;
  const uint64_t records_per_key_;
  HandshakeTurn turn_;
  std::optional<HelloLimit> hello_limit_;  // At a server.
  std::string first_bytes_;                // From the peer.
  bool inner_closed_ = false;
  bool resumed_ = false;
  std::string binding_;
  std::string address_;
  std::shared_ptr<SessionCache> sessions_;  // At a dialer.
  tls::ConstBytes ticket_;                  // While OpenSSL reads it.

  std::optional<tls::RecordReader> reader_;  // These two begin when the handshake is over.
  std::optional<tls::RecordWriter> writer_;
  std::vector<uint8_t> unsent_;  // Records that the inner stream has not taken yet.
  size_t unreported_ = 0;        // How many of the user's bytes the latest records stand for.
};

}  // namespace rangewell::io
