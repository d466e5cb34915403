#include "io/tls/tls_stream.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <array>

#include "base/check.h"
#include "base/ids.h"
#include "io/tls/session_cache.h"

namespace rangewell::io {
namespace {

// OpenSSL says nothing to a peer that does not speak TLS. This alert lets such a peer work out what is wrong.
constexpr std::array<uint8_t, 7> kWrongProtocolAlert = {tls::kAlert, 3, 3, 0, 2, 2, SSL_AD_PROTOCOL_VERSION};

// Several batches share a turn of the loop, and fill their packets.
constexpr size_t kBytesPerWrite = 4 * tls::RecordWriter::kBatchBytes;

// RFC 9266. Empty if it fails.
std::string ExportBinding(SSL* session) {
  constexpr std::string_view kLabel = "EXPORTER-Channel-Binding";
  std::string binding(32, '\0');
  const int result = SSL_export_keying_material(session, reinterpret_cast<unsigned char*>(binding.data()),
                                                binding.size(), kLabel.data(), kLabel.size(), nullptr, 0, 0);
  return result == 1 ? binding : "";
}

// RFC 6066, section 4.
size_t MaxContent(const SSL* session) {
  const int code = SSL_SESSION_get_max_fragment_length(SSL_get0_session(session));
  const bool limited = code >= TLSEXT_max_fragment_length_512 && code <= TLSEXT_max_fragment_length_4096;
  return limited ? size_t{256} << code : tls::kMaxContentBytes;
}

}  // namespace

BIO_METHOD* TlsStream::Transport() {
  static BIO_METHOD* const transport = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "rangewell stream");
    BIO_meth_set_write_ex(method, [](BIO* bio, const char* bytes, size_t length, size_t* written) {
      // Nothing that it makes after the handshake may leave, since the writer uses the same nonces.
      TlsStream& stream = *static_cast<TlsStream*>(BIO_get_data(bio));
      if (!stream.writer_) stream.unsent_.insert(stream.unsent_.end(), bytes, bytes + length);
      *written = length;
      return 1;
    });
    BIO_meth_set_read_ex(method, [](BIO* bio, char* bytes, size_t length, size_t* read) {
      *read = static_cast<TlsStream*>(BIO_get_data(bio))->GiveToOpenSsl(bytes, length);
      BIO_clear_retry_flags(bio);
      if (*read == 0) BIO_set_retry_read(bio);
      return *read > 0 ? 1 : 0;
    });
    BIO_meth_set_ctrl(method, [](BIO*, int order, long, void*) { return order == BIO_CTRL_FLUSH ? 1L : 0L; });
    return method;
  }();
  return transport;
}

TlsStream::TlsStream(Loop& loop, std::unique_ptr<Stream> inner, const TlsContext& context,
                     const std::optional<std::string>& address, uint64_t records_per_key)
    : OpeningStream(loop, std::move(inner)),
      session_(SSL_new(context.native()), SSL_free),
      records_per_key_(records_per_key),
      turn_(loop, [this] { Open(); }) {
  SSL* session = session_.get();
  BIO* bio = BIO_new(Transport());
  RW_CHECK(session != nullptr && bio != nullptr);
  secrets_.Watch(session);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(session, bio, bio);
  SSL_set_read_ahead(session, 0);  // So that it takes nothing of what follows the handshake.
  if (address) {
    ExpectHost(session, std::string(HostOf(*address)));
    address_ = *address;
    sessions_ = context.sessions();
    sessions_->Offer(address_, session);
    SSL_set_connect_state(session);
  } else {
    hello_limit_.emplace();
    SSL_set_num_tickets(session, 1);
    SSL_set_accept_state(session);
  }
}

TlsStream::~TlsStream() {
  if (writer_ && !failed() && !inner_closed_ && unsent_.empty())
    Send(writer_->Encrypt(tls::Alert::kCloseNotify));
}

// The handshake reads just what it needs, so that a stranger is given no buffer.
size_t TlsStream::GiveToOpenSsl(char* room, size_t length) {
  if (reader_) {
    const size_t given = std::min(length, ticket_.size());
    std::copy_n(ticket_.begin(), given, room);
    ticket_ = ticket_.subspan(given);
    return given;
  }
  const iovec buffer{room, length};
  const Moved moved = inner().Read({&buffer, 1});
  inner_closed_ |= moved.closed || (hello_limit_ && !hello_limit_->Allows({room, moved.bytes}));
  if (first_bytes_.size() < 2) first_bytes_.append(room, std::min<size_t>(moved.bytes, 2));
  return inner_closed_ ? 0 : moved.bytes;
}

OpeningStream::Need TlsStream::Shake() {
  if (!turn_.Take()) return Need::kTime;
  ERR_clear_error();
  const int result = SSL_do_handshake(session_.get());
  turn_.Stepped();
  if (result != 1 && (inner_closed_ || SSL_get_error(session_.get(), result) != SSL_ERROR_WANT_READ))
    return FailHandshake();
  if (!Flush()) return Need::kRoom;
  if (result != 1) return Need::kInput;
  binding_ = ExportBinding(session_.get());
  if (binding_.empty() || !secrets_.complete()) return FailHandshake();
  BeginRecords();
  return Need::kNothing;
}

OpeningStream::Need TlsStream::FailHandshake() {
  if (ERR_peek_error() == 0) {
    return Fail(inner().error().empty() ? Status(Code::kUnavailable, "the peer ended its TLS session")
                                        : Status());
  }
  // Every record begins with its type and then 3, and one wrong bit cannot change both. But an alert repeats
  // the version that it was sent.
  const bool plain_peer = first_bytes_.size() >= 2 && first_bytes_[0] != kTlsHandshakeRecord &&
                          first_bytes_[0] != SSL3_RT_ALERT && first_bytes_[1] != 3;
  // Anything else may be damage on the way, so a dialer should try again. A server only counts its refusals.
  Status why(SSL_is_server(session_.get()) == 1 ? Code::kDenied : Code::kUnavailable,
             "TLS failed: " + TakeOpenSslError());
  if (const long verdict = SSL_get_verify_result(session_.get()); verdict != X509_V_OK) {
    why = {Code::kDenied, std::string("the peer's TLS certificate is not accepted: ") +
                              X509_verify_cert_error_string(verdict)};
  } else if (plain_peer) {
    why = {Code::kDenied, "this process uses TLS and the peer does not: turn it on for both or for neither"};
    if (unsent_.empty()) unsent_.assign(kWrongProtocolAlert.begin(), kWrongProtocolAlert.end());
  }
  Fail(std::move(why));
  Flush();
  return Need::kNothing;
}

void TlsStream::BeginRecords() {
  const SSL* session = session_.get();
  const SSL_CIPHER* suite = SSL_get_current_cipher(session);
  const bool dialed = SSL_is_server(session) == 0;
  const tls::HandshakeSecrets secrets = std::exchange(secrets_, {});
  tls::RecordReader::OnTicket on_ticket;
  if (dialed) on_ticket = [this](tls::ConstBytes ticket) { KeepSession(ticket); };
  reader_.emplace(suite, dialed ? secrets.of_server : secrets.of_dialer, std::move(on_ticket));
  writer_.emplace(suite, dialed ? secrets.of_dialer : secrets.of_server, secrets.records_made,
                  records_per_key_, MaxContent(session));
  resumed_ = SSL_session_reused(session) == 1;
  if (!dialed || resumed_) session_.reset();
}

// OpenSSL can open the server's first record too, and that is where a ticket comes.
void TlsStream::KeepSession(tls::ConstBytes ticket) {
  if (!session_) return;
  ticket_ = ticket;
  char none = 0;
  const int error = SSL_get_error(session_.get(), SSL_read(session_.get(), &none, 1));
  ERR_clear_error();
  ticket_ = {};
  if (error == SSL_ERROR_WANT_READ && SSL_SESSION_has_ticket(SSL_get0_session(session_.get())) == 1)
    sessions_->Keep(address_, session_.get());
}

// It is damage or tampering on the way, and another connection may do better.
void TlsStream::EndSession() {
  const auto& [reason, alert] = *reader_->ending();
  Fail({Code::kUnavailable, reason});
  if (alert && Flush()) Send(writer_->Encrypt(*alert));
}

Moved TlsStream::Read(std::span<const iovec> into) {
  if (!Open()) return {.closed = failed()};
  const Moved moved = reader_->Read(inner(), into);
  inner_closed_ |= moved.closed;
  if (reader_->has_opened_a_record()) session_.reset();
  if (reader_->TakeRequestForNewKey()) writer_->ChangeKeySoon();
  if (reader_->ending()) EndSession();
  return moved;
}

// What is held mostly stays under the allowance, so the inner stream's mark seldom changes.
void TlsStream::WakeOnlyFor(size_t bytes) {
  const size_t may_hold = std::max(reader_ ? reader_->held_bytes() : 0, 2 * tls::kMaxRecordBytes);
  inner().WakeOnlyFor(bytes - std::min(bytes - 1, may_hold));
}

Moved TlsStream::Write(std::span<const iovec> from) {
  if (!Open()) return {.closed = failed()};
  tls::Cursor source(from);
  const size_t offered = std::min(source.left(), kBytesPerWrite);
  size_t bytes = 0;
  if (unreported_ > 0 && Flush(/*more_to_come=*/unreported_ < offered)) {
    bytes = std::min(unreported_, offered);
    unreported_ -= bytes;
    source.Advance(bytes, [](tls::Bytes) {});
  }
  while (unreported_ == 0 && bytes < offered) {
    const size_t batch = std::min(offered - bytes, tls::RecordWriter::kBatchBytes);
    (Send(writer_->Encrypt(source, batch), /*more_to_come=*/bytes + batch < offered) ? bytes : unreported_) +=
        batch;
  }
  return {.bytes = bytes, .closed = bytes == 0 && inner_closed_};
}

// These two are true if nothing is left unsent. Send is for when nothing was.
bool TlsStream::Send(tls::ConstBytes records, bool more_to_come) {
  const tls::ConstBytes rest = records.subspan(Offer(records, more_to_come));
  unsent_.assign(rest.begin(), rest.end());
  return unsent_.empty();
}

bool TlsStream::Flush(bool more_to_come) {
  if (unsent_.empty()) return true;
  unsent_.erase(unsent_.begin(), unsent_.begin() + static_cast<ptrdiff_t>(Offer(unsent_, more_to_come)));
  if (unsent_.empty()) unsent_.shrink_to_fit();  // Most of a process's connections are idle at any moment.
  return unsent_.empty();
}

size_t TlsStream::Offer(tls::ConstBytes records, bool more_to_come) {
  const iovec buffer{const_cast<uint8_t*>(records.data()), records.size()};
  const Moved moved = more_to_come ? inner().WriteWithMoreToCome({&buffer, 1}) : inner().Write({&buffer, 1});
  inner_closed_ |= moved.closed;
  if (moved.closed && !writer_) Fail();  // Later on, what has arrived can still be read.
  return moved.bytes;
}

}  // namespace rangewell::io
