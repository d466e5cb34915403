#include "wire/handshake.h"

#include <fmt/format.h>

#include <array>
#include <cstring>

#include "access/token.h"
#include "base/crc.h"
#include "base/recycling.h"

namespace rangewell::wire {
namespace {

// Every version of the protocol must begin with the first two fields.
struct Handshake {
  std::array<char, 4> magic{'R', 'N', 'G', 'W'};
  uint16_t version = kProtocolVersion;
  uint16_t hello_bytes = 0;
};

constexpr size_t kMaxHelloBytes = access::kMaxClaimsBytes + 512;

std::string ChecksumOf(std::string_view bytes) {
  const uint32_t checksum = crc::Of(std::as_bytes(std::span(bytes)));
  return {reinterpret_cast<const char*>(&checksum), sizeof checksum};
}

bool IsTlsRecord(std::string_view bytes) {
  return bytes.starts_with("\x15\x03") || bytes.starts_with("\x16\x03");
}

Status Check(const Handshake& theirs) {
  if (theirs.magic != Handshake().magic) return {Code::kUnavailable, "the peer is not a Rangewell process"};
  if (theirs.version != kProtocolVersion) {
    return {Code::kUnavailable,
            fmt::format("the peer speaks protocol version {} and this process {}: upgrade the older one",
                        theirs.version, kProtocolVersion)};
  }
  if (theirs.hello_bytes > kMaxHelloBytes) return {Code::kUnavailable, "the peer's handshake is too long"};
  return {};
}

}  // namespace

Proofs MakeProofs(std::string_view key, std::string_view binding, const Hello& dialer, const Hello& server) {
  const std::string opening =
      fmt::format("/{}/{}{}{}", kProtocolVersion, binding, dialer.challenge(), server.challenge());
  return {access::Mac(key, "server" + opening), access::Mac(key, "dialer" + opening)};
}

std::string HandshakeStream::NewNonce() {
  const std::array<uint64_t, kNonceBytes / sizeof(uint64_t)> words = {loop().Random(), loop().Random()};
  return {reinterpret_cast<const char*>(words.data()), kNonceBytes};
}

void HandshakeStream::WriteHandshake(const Hello& hello) {
  const Handshake ours{.hello_bytes = static_cast<uint16_t>(hello.ByteSizeLong())};
  const std::string bytes =
      std::string(reinterpret_cast<const char*>(&ours), sizeof ours) + hello.SerializeAsString();
  Say(bytes + ChecksumOf(bytes));
}

bool HandshakeStream::Flush() {
  if (all_said()) return true;
  iovec unsaid{unsaid_.data(), unsaid_.size()};
  const io::Moved moved = inner().Write({&unsaid, 1});
  if (moved.closed) Fail();
  unsaid_.erase(0, moved.bytes);
  return all_said();
}

io::Moved HandshakeStream::Write(std::span<const iovec> from) {
  if (!Open()) return {.closed = failed()};
  if (all_said()) return inner().Write(from);
  RecycledVector<iovec> buffers{{unsaid_.data(), unsaid_.size()}};
  from = from.first(std::min(from.size(), kMaxBuffers - 1));
  buffers.insert(buffers.end(), from.begin(), from.end());
  const io::Moved moved = inner().Write(buffers);
  const size_t of_handshake = std::min(moved.bytes, unsaid_.size());
  unsaid_.erase(0, of_handshake);
  return {.bytes = moved.bytes - of_handshake, .closed = moved.closed};
}

bool HandshakeStream::Gather(size_t length) {
  const size_t had = heard_.size();
  if (had >= length) return true;
  heard_.resize(length);
  iovec rest{&heard_[had], length - had};
  const io::Moved moved = inner().Read({&rest, 1});
  heard_.resize(had + moved.bytes);
  if (moved.closed) Fail();
  return heard_.size() == length;
}

std::optional<std::string> HandshakeStream::Hear(size_t length) {
  if (!Gather(length)) return std::nullopt;
  return std::exchange(heard_, {});
}

std::optional<Hello> HandshakeStream::ReadHandshake() {
  const bool whole = Gather(sizeof(Handshake));
  if (IsTlsRecord(heard_)) {
    Mismatch({Code::kDenied,
              "the peer uses TLS and this process does not: give it the authority's "
              "certificate (--tls-ca or RANGEWELL_TLS_CA)"});
    return std::nullopt;
  }
  if (!whole) return std::nullopt;
  Handshake theirs;
  std::memcpy(&theirs, heard_.data(), sizeof theirs);
  if (Status status = Check(theirs); !status.ok()) {
    Mismatch(std::move(status));
    return std::nullopt;
  }
  const size_t checked = sizeof theirs + theirs.hello_bytes;
  const std::optional<std::string> bytes = Hear(checked + sizeof(uint32_t));
  if (!bytes) return std::nullopt;
  if (Hello hello; bytes->ends_with(ChecksumOf(std::string_view(*bytes).substr(0, checked))) &&
                   hello.ParseFromString(bytes->substr(sizeof theirs, theirs.hello_bytes))) {
    return hello;
  }
  Fail({Code::kUnavailable, "the peer's handshake is damaged or malformed"});
  return std::nullopt;
}

}  // namespace rangewell::wire
