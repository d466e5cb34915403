#include "wire/dial.h"

#include "base/ids.h"
#include "io/tls_stream.h"
#include "wire/greeting.h"

namespace rangewell::wire {
namespace {

// Has nothing to prove, so it writes at once, and looks at the server's greeting when the answer comes.
class AnonymousStream final : public GreetingStream {
 public:
  AnonymousStream(io::Loop& loop, std::unique_ptr<io::Stream> inner)
      : GreetingStream(loop, std::move(inner)) {
    SayGreeting({});
  }

  io::Moved Read(std::span<const iovec> into) override {
    if (!greeted_ && Open()) {
      const std::optional<Hello> theirs = HearGreeting();
      greeted_ = theirs && theirs->refusal().empty();
      if (theirs && !greeted_) Fail({Code::kDenied, theirs->refusal()});
    }
    return greeted_ ? inner().Read(into) : io::Moved{.closed = failed()};
  }

 private:
  Need Shake() override { return Need::kNothing; }

  bool greeted_ = false;
};

class ProvingStream final : public GreetingStream {
 public:
  ProvingStream(io::Loop& loop, std::unique_ptr<io::Stream> inner, const access::Token& token)
      : GreetingStream(loop, std::move(inner)), key_(token.key) {
    ours_.set_claims(token.claims);
    ours_.set_nonce(NewNonce());
    SayGreeting(ours_);
  }

  io::Moved Read(std::span<const iovec> into) override {
    return Open() ? inner().Read(into) : io::Moved{.closed = failed()};
  }

 private:
  Need Shake() override {
    if (!Flush()) return Need::kRoom;
    const std::optional<Hello> theirs = HearGreeting();
    if (!theirs) return Need::kInput;
    if (!theirs->refusal().empty()) return Fail({Code::kDenied, theirs->refusal()});
    if (theirs->nonce().size() != kNonceBytes) {
      return Fail({Code::kDenied,
                   "the server has no secret, so it cannot prove that it is of the token's "
                   "pool: check the address, or connect without a token"});
    }
    const Proofs proofs = MakeProofs(key_, inner().binding(), ours_, *theirs);
    if (!access::SameMac(theirs->proof(), proofs.of_server)) {
      return Fail({Code::kDenied,
                   "the server's proof does not match the token: the token has been altered, "
                   "or the server is an impostor"});
    }
    Say(proofs.of_dialer);
    return Need::kNothing;
  }

  std::string key_;
  Hello ours_;
};

}  // namespace

std::unique_ptr<io::Stream> Dial(io::Loop& loop, const access::CredentialsPtr& credentials,
                                 const std::string& address) {
  const auto keys = access::KeysOf(credentials);
  std::unique_ptr<io::Stream> stream = loop.Connect(address);
  if (keys->tls) {
    stream =
        std::make_unique<io::TlsStream>(loop, std::move(stream), *keys->tls, std::string(HostOf(address)));
  }
  if (keys->token) return std::make_unique<ProvingStream>(loop, std::move(stream), *keys->token);
  return std::make_unique<AnonymousStream>(loop, std::move(stream));
}

}  // namespace rangewell::wire
