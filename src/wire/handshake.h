// How every connection opens. Each side's first bytes name the protocol and its version, so that a stranger
// or an incompatible peer is turned away with a reason. Without a token that is all, and they travel with the
// first message. With one, a Hello follows them, and opening takes one round trip. A checksum ends each
// handshake, so that damage on the way is not taken for a wrong token.
//
//   dialer:  its token's claims, and a nonce
//   server:  a nonce, its own address, and its proof        (or why it refuses)
//   dialer:  its proof, with the first message
//
// Both proofs need the token's key, which never crosses the wire. They name both ends: the key is made from
// the dialer's claims, and the server's address is part of what is signed. The dialer is in dial.h, and the
// server in acceptor.h. This file has what they share.
#pragma once

#include <string>

#include "io/opening_stream.h"
#include "wire/messages.pb.h"

namespace rangewell::wire {

inline constexpr uint16_t kProtocolVersion = 8;

// Both ends give this as the reason when a server has no room for a connection.
inline constexpr char kCrowded[] =
    "the token has its share of the server's connections in use: give the clients fewer threads or several "
    "tokens, or the server more --memory or a higher limit on open files";

struct Proofs {
  std::string of_server;
  std::string of_dialer;
};

// `binding` is the stream's, so that under TLS a go-between cannot pass a proof on to another connection.
Proofs MakeProofs(std::string_view key, std::string_view binding, const Hello& dialer, const Hello& server);

class HandshakeStream : public io::OpeningStream {
 public:
  io::Moved Write(std::span<const iovec> from) override;
  void WakeOnlyFor(size_t bytes) override { inner().WakeOnlyFor(bytes); }

 protected:
  using OpeningStream::OpeningStream;

  static constexpr size_t kNonceBytes = 16;
  std::string NewNonce();

  // These queue bytes, which leave with the user's first ones or on Flush. It is true if all have left.
  void WriteHandshake(const Hello& hello);
  void Say(std::string_view bytes) { unsaid_ += bytes; }
  bool Flush();
  bool all_said() const { return unsaid_.empty(); }

  // These give nothing while bytes are missing, or if they fail the stream. They never read too far.
  std::optional<Hello> ReadHandshake();
  std::optional<std::string> Hear(size_t length);
  bool Gather(size_t length);  // Says whether that many have come, and leaves them to be heard.

  // The peer is of no use, for a reason that it can work out too if it is shown our handshake.
  virtual void Mismatch(Status why) { Fail(std::move(why)); }

 private:
  std::string unsaid_;
  std::string heard_;
};

}  // namespace rangewell::wire
