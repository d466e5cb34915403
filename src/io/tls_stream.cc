#include "io/tls_stream.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <array>
#include <cstring>

#include "base/check.h"
#include "base/limits.h"

namespace rangewell::io {
namespace {

constexpr size_t kRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH;
constexpr size_t kBytesPerWrite = 8 * kRecordBytes;

// OpenSSL says nothing to a peer that does not speak TLS. This alert lets such a peer work out what is wrong.
constexpr std::string_view kWrongProtocolAlert{"\x15\x03\x03\x00\x02\x02\x46", 7};

// Connections borrow this while they have records to send, so that idle ones hold no buffer.
thread_local std::string spare_records;

}  // namespace

BIO_METHOD* TlsStream::Transport() {
  static BIO_METHOD* const transport = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "rangewell stream");
    BIO_meth_set_write_ex(method, [](BIO* bio, const char* bytes, size_t length, size_t* written) {
      static_cast<TlsStream*>(BIO_get_data(bio))->records_.append(bytes, length);
      *written = length;
      return 1;
    });
    BIO_meth_set_read_ex(method, [](BIO* bio, char* bytes, size_t length, size_t* read) {
      iovec room{bytes, length};
      const Moved moved = static_cast<TlsStream*>(BIO_get_data(bio))->inner().Read({&room, 1});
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
    : OpeningStream(loop, std::move(inner)),
      session_(SSL_new(context.native()), SSL_free),
      turn_(loop, [this] { Open(); }) {
  BIO* bio = BIO_new(Transport());
  RW_CHECK(session_ != nullptr && bio != nullptr);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(session_.get(), bio, bio);
  if (host) ExpectHost(session_.get(), *host);
  host ? SSL_set_connect_state(session_.get()) : SSL_set_accept_state(session_.get());
}

OpeningStream::Need TlsStream::Shake() {
  if (!turn_.Take()) return Need::kTime;
  ERR_clear_error();
  const int result = SSL_do_handshake(session_.get());
  turn_.Stepped();
  if (result != 1 && SSL_get_error(session_.get(), result) != SSL_ERROR_WANT_READ) return FailFromOpenSsl();
  shaken_ = result == 1;
  if (!Flush()) return Need::kRoom;
  return shaken_ ? Need::kNothing : Need::kInput;
}

OpeningStream::Need TlsStream::FailFromOpenSsl() {
  if (ERR_peek_error() == 0) {
    return Fail(inner().error().empty() ? Status(Code::kUnavailable, "the peer ended its TLS session")
                                        : Status());
  }
  const bool plain_peer = ERR_GET_REASON(ERR_peek_error()) == SSL_R_WRONG_VERSION_NUMBER;
  std::string why = "TLS failed: " + TakeOpenSslError();
  // Later on, it is damage or tampering on the way, and another connection may do better.
  if (shaken_) return Fail({Code::kUnavailable, why});
  if (const long verdict = SSL_get_verify_result(session_.get()); verdict != X509_V_OK) {
    why =
        std::string("the peer's TLS certificate is not accepted: ") + X509_verify_cert_error_string(verdict);
  } else if (plain_peer) {
    why = "this process uses TLS and the peer does not: turn it on for both or for neither";
    if (records_.empty()) records_ = kWrongProtocolAlert;
  }
  iovec alert{records_.data() + records_sent_, records_.size() - records_sent_};
  if (alert.iov_len > 0) inner().Write({&alert, 1});
  return Fail({Code::kDenied, why});
}

Moved TlsStream::Read(std::span<const iovec> into) {
  if (!Open()) return {.closed = failed()};
  ERR_clear_error();
  starved_ = false;
  size_t total = 0;
  for (const iovec& buffer : into) {
    for (size_t filled = 0, read = 0; filled < buffer.iov_len; filled += read, total += read) {
      char* rest = static_cast<char*>(buffer.iov_base) + filled;
      if (SSL_read_ex(session_.get(), rest, buffer.iov_len - filled, &read) == 1) continue;
      starved_ = SSL_get_error(session_.get(), 0) == SSL_ERROR_WANT_READ;
      if (!starved_) FailFromOpenSsl();
      return {.bytes = total, .closed = total == 0 && failed()};
    }
  }
  return {.bytes = total};
}

bool TlsStream::HoldsInput() const { return !starved_ && SSL_has_pending(session_.get()) == 1; }

Moved TlsStream::Write(std::span<const iovec> from) {
  if (!Open()) return {.closed = failed()};
  if (unreported_ == 0) unreported_ = Encrypt(from);
  if (failed() || !Flush()) return {.closed = failed()};
  size_t offered = 0;
  for (size_t i = 0; i < from.size() && offered < unreported_; ++i) offered += from[i].iov_len;
  const size_t reported = std::min(offered, unreported_);
  unreported_ -= reported;
  return {.bytes = reported};
}

// An answer is many buffers, some of four bytes. A record for each would cost more than copying them does.
size_t TlsStream::Encrypt(std::span<const iovec> from) {
  if (records_.empty()) records_.swap(spare_records);
  ERR_clear_error();
  const auto seal = [this](const char* bytes, size_t length) {
    size_t written = 0;
    if (!failed() && SSL_write_ex(session_.get(), bytes, length, &written) != 1) FailFromOpenSsl();
  };
  std::array<char, kRecordBytes> gathered;
  size_t total = 0;
  for (size_t i = 0; i < from.size() && total < kBytesPerWrite; ++i) {
    std::string_view rest(static_cast<const char*>(from[i].iov_base), from[i].iov_len);
    while (!rest.empty() && total < kBytesPerWrite) {
      const size_t held = total % kRecordBytes;
      const size_t length = std::min(rest.size(), kRecordBytes - held);
      if (length == kRecordBytes) {
        seal(rest.data(), length);
      } else {
        std::memcpy(gathered.data() + held, rest.data(), length);
        if (held + length == kRecordBytes) seal(gathered.data(), kRecordBytes);
      }
      rest.remove_prefix(length);
      total += length;
    }
  }
  if (total % kRecordBytes != 0) seal(gathered.data(), total % kRecordBytes);
  return total;
}

bool TlsStream::Flush() {
  if (records_.empty()) return true;
  iovec rest{records_.data() + records_sent_, records_.size() - records_sent_};
  const Moved moved = inner().Write({&rest, 1});
  if (moved.closed) Fail();
  records_sent_ += moved.bytes;
  if (records_sent_ < records_.size()) return false;
  records_sent_ = 0;
  records_.clear();
  if (records_.capacity() > spare_records.capacity()) records_.swap(spare_records);
  records_.shrink_to_fit();
  return true;
}

std::string TlsStream::binding() const {
  constexpr std::string_view kLabel = "EXPORTER-Channel-Binding";  // RFC 9266
  std::string binding(32, '\0');
  const bool exported =
      SSL_export_keying_material(session_.get(), reinterpret_cast<unsigned char*>(binding.data()),
                                 binding.size(), kLabel.data(), kLabel.size(), nullptr, 0, 0) == 1;
  RW_CHECK(exported);
  return binding;
}

}  // namespace rangewell::io
