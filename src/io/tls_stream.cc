#include "io/tls_stream.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include "base/check.h"

namespace rangewell::io {
namespace {

// OpenSSL says nothing to a peer that does not speak TLS. This alert lets such a peer work out what is wrong.
constexpr std::string_view kWrongProtocolAlert{"\x15\x03\x03\x00\x02\x02\x46", 7};

// RFC 9266
std::string ExportBinding(SSL* session) {
  constexpr std::string_view kLabel = "EXPORTER-Channel-Binding";
  std::string binding(32, '\0');
  RW_CHECK(SSL_export_keying_material(session, reinterpret_cast<unsigned char*>(binding.data()),
                                      binding.size(), kLabel.data(), kLabel.size(), nullptr, 0, 0) == 1);
  return binding;
}

}  // namespace

BIO_METHOD* TlsStream::Transport() {
  static BIO_METHOD* const transport = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "rangewell stream");
    BIO_meth_set_write_ex(method, [](BIO* bio, const char* bytes, size_t length, size_t* written) {
      static_cast<TlsStream*>(BIO_get_data(bio))->handshake_->unsent.append(bytes, length);
      *written = length;
      return 1;
    });
    BIO_meth_set_read_ex(method, [](BIO* bio, char* bytes, size_t length, size_t* read) {
      iovec room{bytes, length};
      auto& stream = *static_cast<TlsStream*>(BIO_get_data(bio));
      Moved moved = stream.inner().Read({&room, 1});
      if (auto& limit = stream.handshake_->hello_limit; limit && !limit->Allows({bytes, moved.bytes}))
        moved = {.closed = true};
      BIO_clear_retry_flags(bio);
      if (moved.bytes == 0 && !moved.closed) BIO_set_retry_read(bio);
      *read = moved.bytes;
      return moved.bytes > 0 ? 1 : 0;
    });
    BIO_meth_set_ctrl(method, [](BIO*, int order, long, void*) { return order == BIO_CTRL_FLUSH ? 1L : 0L; });
    return method;
  }();
  return transport;
}

TlsStream::TlsStream(Loop& loop, std::unique_ptr<Stream> inner, const TlsContext& context,
                     const std::optional<std::string>& host)
    : OpeningStream(loop, std::move(inner)), turn_(loop, [this] { Open(); }) {
  handshake_->session = {SSL_new(context.native()), SSL_free};
  SSL* session = handshake_->session.get();
  BIO* bio = BIO_new(Transport());
  RW_CHECK(session != nullptr && bio != nullptr);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(session, bio, bio);
  SSL_set_read_ahead(session, 0);  // What follows the handshake must stay in the inner stream.
  CollectSecrets(session, handshake_->secrets);
  if (host) {
    ExpectHost(session, *host);
    SSL_set_connect_state(session);
  } else {
    handshake_->hello_limit.emplace();
    SSL_set_accept_state(session);
  }
}

OpeningStream::Need TlsStream::Shake() {
  if (!turn_.Take()) return Need::kTime;
  SSL* session = handshake_->session.get();
  ERR_clear_error();
  const int result = SSL_do_handshake(session);
  turn_.Stepped();
  if (result != 1 && SSL_get_error(session, result) != SSL_ERROR_WANT_READ) return FailFromOpenSsl();
  if (!Flush()) return Need::kRoom;
  return result == 1 ? TakeOverFromOpenSsl() : Need::kInput;
}

bool TlsStream::Flush() {
  std::string& unsent = handshake_->unsent;
  if (unsent.empty()) return true;
  const iovec buffer{unsent.data(), unsent.size()};
  const Moved moved = inner().Write({&buffer, 1});
  if (moved.closed) Fail();
  unsent.erase(0, moved.bytes);
  return unsent.empty();
}

OpeningStream::Need TlsStream::FailFromOpenSsl() {
  if (ERR_peek_error() == 0) {
    return Fail(inner().error().empty() ? Status(Code::kUnavailable, "the peer ended its TLS session")
                                        : Status());
  }
  std::string& alert = handshake_->unsent;
  const bool plain_peer = ERR_GET_REASON(ERR_peek_error()) == SSL_R_WRONG_VERSION_NUMBER;
  std::string why = "TLS failed: " + TakeOpenSslError();
  if (const long verdict = SSL_get_verify_result(handshake_->session.get()); verdict != X509_V_OK) {
    why =
        std::string("the peer's TLS certificate is not accepted: ") + X509_verify_cert_error_string(verdict);
  } else if (plain_peer) {
    why = "this process uses TLS and the peer does not: turn it on for both or for neither";
    if (alert.empty()) alert = kWrongProtocolAlert;
  }
  const iovec buffer{alert.data(), alert.size()};
  if (!alert.empty()) inner().Write({&buffer, 1});
  return Fail({Code::kDenied, why});
}

OpeningStream::Need TlsStream::TakeOverFromOpenSsl() {
  const std::unique_ptr<Handshake> handshake = std::move(handshake_);
  SSL* session = handshake->session.get();
  const auto keys_of = [&](bool server) {
    const TrafficSecrets::Secret& secret =
        server ? handshake->secrets.of_server : handshake->secrets.of_client;
    return TlsKeys::Derive(SSL_CIPHER_get_protocol_id(SSL_get_current_cipher(session)),
                           std::span(secret.bytes).first(secret.size));
  };
  const bool is_server = SSL_is_server(session) == 1;
  const std::optional<TlsKeys> ours = keys_of(is_server);
  const std::optional<TlsKeys> theirs = keys_of(!is_server);
  if (!ours || !theirs || SSL_has_pending(session) == 1)
    return Fail({Code::kDenied, "TLS failed: OpenSSL did not hand over the session's keys"});
  binding_ = ExportBinding(session);
  if (!inner().OffloadTls(*ours, TlsDirection::kSend)) record_writer_.emplace(*ours);
  if (!inner().OffloadTls(*theirs, TlsDirection::kReceive)) record_reader_.emplace(*theirs);
  return Need::kNothing;
}

Moved TlsStream::Read(std::span<const iovec> into) {
  if (!Open()) return {.closed = failed()};
  if (!record_reader_) return inner().Read(into);
  const Moved moved = record_reader_->Read(inner(), into);
  // It is damage or tampering on the way, and another connection may do better.
  if (moved.closed && !record_reader_->error().empty()) Fail({Code::kUnavailable, record_reader_->error()});
  return moved;
}

bool TlsStream::HoldsInput() const { return record_reader_ && record_reader_->holds_input(); }

// The kernel's records are left to wake their reader one by one, since it does not say how much it holds.
void TlsStream::WakeOnlyFor(size_t bytes) {
  if (record_reader_) inner().WakeOnlyFor(bytes - std::min(bytes - 1, record_reader_->held_bytes()));
}

Moved TlsStream::Write(std::span<const iovec> from) {
  if (!Open()) return {.closed = failed()};
  return record_writer_ ? record_writer_->Write(inner(), from) : inner().Write(from);
}

Moved TlsStream::Lend(std::span<const iovec> from) {
  return Open() && !record_writer_ ? inner().Lend(from) : Write(from);
}

}  // namespace rangewell::io
