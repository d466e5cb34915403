#include "io/tls/tls_stream.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <array>
#include <cstring>

#include "base/check.h"
#include "base/ids.h"
#include "io/tls/session_cache.h"

namespace rangewell::io {
namespace {

// OpenSSL says nothing to a peer that does not speak TLS. This alert lets such a peer work out what is wrong.
constexpr std::string_view kWrongProtocolAlert{"\x15\x03\x03\x00\x02\x02\x46", 7};

constexpr size_t kRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH;
// Several records share a system call. A peer that stalls can make a stream keep this much each way.
constexpr size_t kBatchBytes = 4 * kRecordBytes;
// And several batches share a turn of the loop, and fill their packets.
constexpr size_t kBytesPerWrite = 4 * kBatchBytes;
constexpr size_t kMinRead = 4 * kKiB;
// Most of a process's connections are idle at any moment, and keep no more than this.
constexpr size_t kIdleBytes = 1 * kKiB;

// RFC 9266. Empty if it fails.
std::string ExportBinding(SSL* session) {
  constexpr std::string_view kLabel = "EXPORTER-Channel-Binding";
  std::string binding(32, '\0');
  const int result = SSL_export_keying_material(session, reinterpret_cast<unsigned char*>(binding.data()),
                                                binding.size(), kLabel.data(), kLabel.size(), nullptr, 0, 0);
  return result == 1 ? binding : "";
}

size_t BytesIn(std::span<const iovec> buffers) {
  size_t bytes = 0;
  for (const iovec& buffer : buffers) bytes += buffer.iov_len;
  return bytes;
}

void Empty(std::string& buffer) {
  buffer.capacity() > kIdleBytes ? std::string().swap(buffer) : buffer.clear();
}

}  // namespace

BIO_METHOD* TlsStream::Transport() {
  static BIO_METHOD* const transport = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "rangewell stream");
    BIO_meth_set_write_ex(method, [](BIO* bio, const char* bytes, size_t length, size_t* written) {
      static_cast<TlsStream*>(BIO_get_data(bio))->unsent_.append(bytes, length);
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
  SSL_clear_mode(session, SSL_MODE_AUTO_RETRY);  // See Decrypt. Only here, since Asio's streams need it.
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(session, bio, bio);
  SSL_set_read_ahead(session, 0);  // So that it never holds a whole record of which HoldsInput does not know.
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
  if (!handshake_done_ || failed() || inner_closed_ || !unsent_.empty()) return;
  SSL_shutdown(session_.get());
  ERR_clear_error();
  const iovec goodbye{unsent_.data(), unsent_.size()};
  if (!unsent_.empty()) inner().Write({&goodbye, 1});
}

// The handshake reads just what it needs, so that a stranger is given no buffer.
size_t TlsStream::GiveToOpenSsl(char* room, size_t length) {
  if (handshake_done_) {
    const size_t given = input_.copy(room, length);
    input_.remove_prefix(given);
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
  if (binding_.empty()) return FailHandshake();
  handshake_done_ = true;
  if (resumed()) sessions_.reset();
  return Need::kNothing;
}

bool TlsStream::resumed() const { return SSL_session_reused(session_.get()) == 1; }

void TlsStream::KeepSession() {
  if (!failed() && SSL_SESSION_has_ticket(SSL_get0_session(session_.get())) == 1)
    std::exchange(sessions_, nullptr)->Keep(address_, session_.get());
}

bool TlsStream::Flush(bool more_to_come) {
  if (unsent_.empty()) return true;
  const iovec buffer{unsent_.data(), unsent_.size()};
  const Moved moved = more_to_come ? inner().WriteWithMoreToCome({&buffer, 1}) : inner().Write({&buffer, 1});
  inner_closed_ |= moved.closed;
  if (moved.closed && !handshake_done_) Fail();  // Later on, what has arrived can still be read.
  moved.bytes == unsent_.size() ? Empty(unsent_) : void(unsent_.erase(0, moved.bytes));
  return unsent_.empty();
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
    if (unsent_.empty()) unsent_ = kWrongProtocolAlert;
  }
  Fail(std::move(why));
  Flush();
  return Need::kNothing;
}

// It is damage or tampering on the way, and another connection may do better.
void TlsStream::FailSession(int error) {
  Fail({Code::kUnavailable, error == SSL_ERROR_ZERO_RETURN ? "the peer closed the connection"
                                                           : "TLS failed: " + TakeOpenSslError()});
  Flush();  // OpenSSL's alert.
}

Moved TlsStream::Read(std::span<const iovec> into) {
  if (!Open()) return {.closed = failed()};
  std::array<char, kBatchBytes + kKiB> records;
  if (!HoldsInput()) {
    const iovec room{records.data(), std::clamp(BytesIn(into) + kKiB, kMinRead, records.size())};
    const Moved moved = inner().Read({&room, 1});
    inner_closed_ |= moved.closed;
    if (moved.bytes == 0) return moved;
    input_ = {records.data(), moved.bytes};
  }
  const size_t bytes = Decrypt(into);
  if (sessions_) KeepSession();
  if (input_.empty()) {
    Empty(received_);
  } else if (received_.empty()) {
    input_ = received_.assign(input_);
  }
  return {.bytes = bytes, .closed = bytes == 0 && failed()};
}

// It stops at a record that has no bytes for the user, so that a flood of those takes turns with other work.
size_t TlsStream::Decrypt(std::span<const iovec> into) {
  ERR_clear_error();
  size_t total = 0;
  for (const iovec& buffer : into) {
    for (size_t filled = 0, more = 0; filled < buffer.iov_len; filled += more, total += more) {
      if (SSL_read_ex(session_.get(), static_cast<char*>(buffer.iov_base) + filled, buffer.iov_len - filled,
                      &more) == 1)
        continue;
      if (const int error = SSL_get_error(session_.get(), 0); error != SSL_ERROR_WANT_READ)
        FailSession(error);
      return total;
    }
  }
  return total;
}

bool TlsStream::HoldsInput() const { return !input_.empty() || SSL_pending(session_.get()) > 0; }

// OpenSSL does not say how much it has of the record that is arriving.
void TlsStream::WakeOnlyFor(size_t bytes) {
  const size_t may_hold = input_.size() + SSL3_RT_MAX_PACKET_SIZE;
  inner().WakeOnlyFor(bytes - std::min(bytes - 1, may_hold));
}

Moved TlsStream::Write(std::span<const iovec> from) {
  if (!Open()) return {.closed = failed()};
  const size_t offered = std::min(BytesIn(from), kBytesPerWrite);
  size_t bytes = 0;
  while (bytes < offered) {
    if (unreported_ == 0) Encrypt(from, bytes, std::min(offered - bytes, kBatchBytes));
    if (failed() || !Flush(/*more_to_come=*/bytes + unreported_ < offered)) break;
    const size_t more = std::min(unreported_, offered - bytes);
    unreported_ -= more;
    bytes += more;
  }
  return {.bytes = bytes, .closed = bytes == 0 && (failed() || inner_closed_)};
}

// Takes the `total` bytes that follow the first `used`. Small buffers are joined, since each record costs as
// much as a kilobyte or so does.
void TlsStream::Encrypt(std::span<const iovec> from, size_t used, size_t total) {
  ERR_clear_error();
  if (records_under_key_ >= records_per_key_) {
    if (SSL_key_update(session_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) != 1) return FailSession(SSL_ERROR_SSL);
    records_under_key_ = 0;
  }
  unsent_.reserve(unsent_.size() + total + total / 512 + 64);
  std::array<char, kRecordBytes> record;
  const auto next = [&](size_t most) {
    for (; used >= from.front().iov_len; from = from.subspan(1)) used -= from.front().iov_len;
    const std::string_view some(static_cast<const char*>(from.front().iov_base) + used,
                                std::min(most, from.front().iov_len - used));
    used += some.size();
    return some;
  };
  for (; unreported_ < total; ++records_under_key_) {
    const size_t length = std::min(record.size(), total - unreported_);
    std::string_view plain = next(length);
    if (plain.size() < length) {
      for (size_t filled = plain.copy(record.data(), length); filled < length;)
        filled += next(length - filled).copy(&record[filled], length);
      plain = {record.data(), length};
    }
    size_t written = 0;
    if (SSL_write_ex(session_.get(), plain.data(), length, &written) != 1) return FailSession(SSL_ERROR_SSL);
    unreported_ += length;
  }
}

}  // namespace rangewell::io
