#include "wire/dial.h"

#include <fmt/format.h>

#include "io/tls/tls_stream.h"
#include "wire/fields.h"
#include "wire/handshake.h"

namespace rangewell::wire {
namespace {

// Has nothing to prove, so it writes at once, and looks at the server's handshake when the answer comes.
//
// A pool that admits only its own user listens only on loopback, where any user can take a port that is free.
// So with `only_user`, nothing is written to a loopback address until the kernel has said whose server it is.
class AnonymousStream final : public HandshakeStream {
 public:
  AnonymousStream(io::Loop& loop, std::unique_ptr<io::Stream> inner, std::optional<uid_t> only_user)
      : HandshakeStream(loop, std::move(inner)), only_user_(only_user) {
    WriteHandshake({});
  }

  io::Moved Read(std::span<const iovec> into) override {
    if (!handshake_done_ && Open()) {
      const std::optional<Hello> theirs = ReadHandshake();
      handshake_done_ = theirs && theirs->refusal().empty();
      if (theirs && !handshake_done_) Fail({Code::kDenied, theirs->refusal()});
    }
    return handshake_done_ ? inner().Read(into) : io::Moved{.closed = failed()};
  }

 private:
  static constexpr uid_t kRoot = 0;  // Who can read our memory anyway, and runs containers' port forwarders.
  static constexpr Duration kLongestPause = 10ms;

  Need Shake() override {
    if (!only_user_ || socket().dialed_loopback() == false) return Need::kNothing;
    const std::optional<uid_t> user = socket().dialed_loopback() ? socket().peer_user() : std::nullopt;
    if (!user) return AskAgainSoon();
    if (*user == *only_user_ || *user == kRoot) return Need::kNothing;
    // Not kDenied, which would keep the caller from trying the pool's other servers.
    return Fail({Code::kUnavailable,
                 fmt::format("the server is run by another user, uid {}, who may have taken its port: if you "
                             "trust that user, and the pool has --insecure, set RANGEWELL_INSECURE=1",
                             *user)});
  }

  // No event says that a server has accepted a connection.
  Need AskAgainSoon() {
    // It may have accepted, and spoken, since the kernel was asked.
    if (Gather(1) && !socket().peer_user())
      return Fail({Code::kUnavailable, "the peer is not a Rangewell process"});
    if (!retry_) retry_ = loop().NewTimer();
    if (!failed() && !retry_->pending()) {
      retry_->Set(loop().Now() + pause_, [this] { Open(); });
      pause_ = std::min(2 * pause_, kLongestPause);
    }
    return Need::kTime;
  }

  const std::optional<uid_t> only_user_;
  std::unique_ptr<io::Timer> retry_;
  Duration pause_ = 50us;
  bool handshake_done_ = false;
};

std::unique_ptr<io::Stream> WithTls(io::Loop& loop, const access::Keys& keys, const std::string& address,
                                    std::unique_ptr<io::Stream> stream) {
  if (!keys.tls) return stream;
  return std::make_unique<io::TlsStream>(loop, std::move(stream), *keys.tls, address);
}

// Gives its proof only to the server that owns the address which it dialed. Otherwise a stranger who listens
// on a stopped server's port could pass the handshake on to a live server, and keep the connection.
//
// A load balancer or an address translator looks just like such a stranger. So a meta server that was reached
// by another name, and has proved itself, is dialed again at the address that it advertises.
class ProvingStream final : public HandshakeStream {
 public:
  ProvingStream(io::Loop& loop, std::shared_ptr<const access::Keys> keys, std::string address,
                std::unique_ptr<io::Stream> socket, bool local)
      : HandshakeStream(loop, nullptr), keys_(std::move(keys)), local_(local) {
    Begin(std::move(address), std::move(socket));
  }

  io::Moved Read(std::span<const iovec> into) override {
    const io::Moved moved = Open() ? inner().Read(into) : io::Moved{.closed = failed()};
    if (moved.bytes > 0) may_be_turned_away_ = false;
    return moved;
  }

  std::string error() const override { return may_be_turned_away_ ? kCrowded : HandshakeStream::error(); }

 private:
  // Enough for one redirection, to a server that has only just started.
  static constexpr int kMaxDials = 3;

  void Begin(std::string address, std::unique_ptr<io::Stream> socket) {
    address_ = std::move(address);
    dialed_at_ = loop().Now();
    ++dials_;
    ReplaceInner(WithTls(loop(), *keys_, address_, std::move(socket)));
    ours_.set_claims(keys_->token->claims);
    ours_.set_challenge(NewNonce());
    WriteHandshake(ours_);
  }

  Need Shake() override {
    if (!Flush()) return Need::kRoom;
    const std::optional<Hello> theirs = ReadHandshake();
    if (!theirs) return Need::kInput;
    if (!theirs->refusal().empty()) return Fail({Code::kDenied, theirs->refusal()});
    if (theirs->challenge().empty()) {
      if (!std::exchange(heard_no_secret_, true))
        return DialAgain(address_);  // A server also says this to a handshake that was damaged.
      return Fail({Code::kDenied,
                   "the server has no secret, so it cannot prove that it is of the token's "
                   "pool: check the address, or connect without a token"});
    }
    const Proofs proofs = MakeProofs(keys_->token->key, inner().binding(), ours_, *theirs);
    ServerChallenge server;
    if (!access::SameMac(theirs->proof(), proofs.of_server) || !server.ParseFromString(theirs->challenge())) {
      return Fail({Code::kDenied,
                   "the server's proof does not match the token: the token has been altered, "
                   "or the server is an impostor"});
    }
    // A stranger could also accept the connection, give the port back, and wait for its owner to restart.
    const bool was_listening = server.listening_us() >= ToMicros(loop().Now() - dialed_at_);
    if (server.address() == address_ && was_listening) {
      may_be_turned_away_ = server.crowded();
      Say(proofs.of_dialer);
      return Need::kNothing;
    }
    if (dials_ >= kMaxDials || (server.address() != address_ && !server.redirects())) {
      return Fail({Code::kUnavailable, "the answer came from the server that advertises " + server.address() +
                                           ": use that address, or look for an impostor at " + address_});
    }
    return DialAgain(server.address());
  }

  Need DialAgain(std::string address) {
    std::unique_ptr<io::Stream> next = local_ ? loop().ConnectLocally(address_) : loop().Connect(address);
    if (!next) return Fail({Code::kUnavailable, "the server has stopped listening"});
    Begin(local_ ? address_ : std::move(address), std::move(next));
    return Need::kRoom;
  }

  const std::shared_ptr<const access::Keys> keys_;
  const bool local_;  // Whether it connects by ConnectLocally.
  std::string address_;
  Time dialed_at_;
  int dials_ = 0;
  bool heard_no_secret_ = false;
  bool may_be_turned_away_ = false;
  Hello ours_;
};

std::unique_ptr<io::Stream> StartHandshake(io::Loop& loop, const access::CredentialsPtr& credentials,
                                           const std::string& address, std::unique_ptr<io::Stream> socket,
                                           bool local) {
  auto keys = access::KeysOf(credentials);
  if (keys->token)
    return std::make_unique<ProvingStream>(loop, std::move(keys), address, std::move(socket), local);
  return std::make_unique<AnonymousStream>(loop, WithTls(loop, *keys, address, std::move(socket)),
                                           keys->tls ? std::nullopt : keys->only_user);
}

}  // namespace

std::unique_ptr<io::Stream> Dial(io::Loop& loop, const access::CredentialsPtr& credentials,
                                 const std::string& address) {
  return StartHandshake(loop, credentials, address, loop.Connect(address), /*local=*/false);
}

std::unique_ptr<io::Stream> DialLocally(io::Loop& loop, const access::CredentialsPtr& credentials,
                                        const std::string& address) {
  std::unique_ptr<io::Stream> socket = loop.ConnectLocally(address);
  return socket ? StartHandshake(loop, credentials, address, std::move(socket), /*local=*/true) : nullptr;
}

}  // namespace rangewell::wire
