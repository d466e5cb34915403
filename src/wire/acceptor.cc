#include "wire/acceptor.h"

#include <spdlog/spdlog.h>

#include "io/tls/tls_stream.h"
#include "wire/fields.h"
#include "wire/handshake.h"

namespace rangewell::wire {
namespace {

constexpr Duration kComplainEvery = 1s;

uint64_t TenantOf(const std::string& claims) { return std::hash<std::string>()(claims); }

}  // namespace

class Acceptor::CheckingStream final : public HandshakeStream {
 public:
  CheckingStream(Acceptor& acceptor, std::unique_ptr<io::Stream> inner)
      : HandshakeStream(acceptor.loop_, std::move(inner)),
        acceptor_(acceptor),
        place_(acceptor.strangers_.insert(acceptor.strangers_.end(), this)),
        deadline_(loop().NewTimer()) {
    deadline_->Set(loop().Now() + kHandshakeTimeout, [this] {
      // The delay may be ours: this process could have been paused.
      if (!Open()) TurnAway({Code::kUnavailable, "it did not finish its handshake in time"});
    });
  }
  ~CheckingStream() override { LeaveStrangers(); }

  io::Moved Read(std::span<const iovec> into) override {
    CheckClaimsAgain();
    return Open() ? inner().Read(into) : io::Moved{.closed = failed()};
  }

  // A request may have been read long before it is answered, and an answer can show its reader pages that
  // take new objects afterwards.
  io::Moved Write(std::span<const iovec> from) override {
    CheckClaimsAgain();
    return HandshakeStream::Write(from);
  }

  io::Lending HowToLend(uint64_t bytes, size_t runs) const override { return inner().HowToLend(bytes, runs); }
  io::Moved Lend(std::span<const iovec> from) override {
    CheckClaimsAgain();
    return Open() && Flush() ? inner().Lend(from) : Write(from);
  }

  const Principal& principal() const { return principal_; }

  void TurnAway(Status why) {
    LeaveStrangers();
    if (failed()) return;
    principal_.grant = {};
    Fail(std::move(why));
    acceptor_.NoteRefusal(*this);
  }

 private:
  struct Challenge {
    std::string proof;
    access::Grant grant;
  };

  Need Shake() override {
    if (!challenge_) {
      const std::optional<Hello> theirs = ReadHandshake();
      if (inner().denied()) acceptor_.NoteRefusal(*this);  // By TLS.
      if (!theirs) return Need::kInput;
      const auto keys = access::KeysOf(acceptor_.credentials_);
      if (!keys->secrets) return AdmitWithoutProof(*theirs, keys->only_user);
      Answer(*theirs, *keys->secrets);
    }
    if (failed() || !Flush()) return Need::kRoom;
    const std::optional<std::string> proof = Hear(access::kMacBytes);
    if (!proof) return Need::kInput;
    if (access::SameMac(*proof, challenge_->proof)) return Admit(std::move(challenge_->grant));
    TurnAway({Code::kDenied, "it could not prove that it has the token which it named"});
    return Need::kNothing;
  }

  Need AdmitWithoutProof(const Hello& theirs, std::optional<uid_t> only_user) {
    if (only_user) CheckUser(*only_user);
    if (failed()) return Need::kNothing;
    WriteHandshake({});
    if (!theirs.claims().empty()) Flush();  // It sends no request before it has seen this.
    return Admit(access::Grant::Everything());
  }

  void CheckUser(uid_t only_user) {
    const std::optional<uid_t> user = socket().peer_user();
    if (!user)
      return TurnAway({Code::kUnavailable, "it has hung up, or the kernel does not say whose it is"});
    if (*user == only_user) return;
    Refuse(fmt::format(
        "the pool admits only its own user, uid {}, and this is uid {}: to share it, start it with "
        "a secret (`rangewell up --secure`) or with --insecure",
        only_user, *user));
  }

  void Answer(const Hello& theirs, const access::Secrets& secrets) {
    if (theirs.challenge().size() != kNonceBytes) {
      return Refuse(
          "the pool needs a token, and none was given: set RANGEWELL_TOKEN_FILE or RANGEWELL_TOKEN "
          "(or for a server, --secret-file)");
    }
    auto expected = secrets.Expect(theirs.claims());
    if (!expected.ok()) return Refuse(expected.status().message());
    ServerChallenge challenge;
    challenge.set_nonce(NewNonce());
    challenge.set_address(acceptor_.identity_.address);
    challenge.set_listening_us(ToMicros(loop().Now() - acceptor_.identity_.listening_since));
    challenge.set_redirects(acceptor_.identity_.redirects);
    // Only now can it be told why, but nothing gives way to a peer that has proved nothing.
    challenge.set_crowded(
        !expected->grant.Allows(access::Right::kServer) &&
        !Budget::Reservation(acceptor_.budgets_.connections, TenantOf(theirs.claims())).Grow(1));
    Hello ours;
    ours.set_challenge(challenge.SerializeAsString());
    Proofs proofs = MakeProofs(expected->key, inner().binding(), theirs, ours);
    ours.set_proof(proofs.of_server);
    WriteHandshake(ours);
    claims_ = theirs.claims();
    challenge_ = {std::move(proofs.of_dialer), std::move(expected->grant)};
  }

  Need Admit(access::Grant grant) {
    if (!grant.Allows(access::Right::kServer)) {
      principal_.tenant = TenantOf(claims_);
      principal_.buffers = &acceptor_.budgets_.buffers;
      principal_.descriptors = &acceptor_.budgets_.connections;
      connection_ = principal_.Descriptors();
    }
    while (!connection_.Grow(1)) {
      if (acceptor_.make_room_ && acceptor_.make_room_(principal_.tenant)) continue;
      TurnAway({Code::kBusy, kCrowded});
      return Need::kNothing;
    }
    principal_.grant = std::move(grant);
    challenge_.reset();
    LeaveStrangers();
    return Need::kNothing;
  }

  void CheckClaimsAgain() {
    if (!Open() || !acceptor_.credentials_ || acceptor_.credentials_->generation() == generation_) return;
    generation_ = acceptor_.credentials_->generation();
    const auto keys = acceptor_.credentials_->keys();
    if (!keys->secrets) return;
    if (const auto expected = keys->secrets->Expect(claims_); !expected.ok()) TurnAway(expected.status());
  }

  void Refuse(const std::string& why) {
    Hello ours;
    ours.set_refusal(why);
    WriteHandshake(ours);
    Flush();
    TurnAway({Code::kDenied, why});
  }

  void Mismatch(Status why) override {
    WriteHandshake({});
    Flush();
    TurnAway(std::move(why));
  }

  void LeaveStrangers() {
    deadline_->Cancel();
    if (place_) acceptor_.strangers_.erase(*std::exchange(place_, std::nullopt));
  }

  Acceptor& acceptor_;
  std::optional<std::list<CheckingStream*>::iterator> place_;
  std::unique_ptr<io::Timer> deadline_;
  std::optional<Challenge> challenge_;
  std::string claims_;
  uint64_t generation_ = 0;  // Of the keys against which the claims were last checked again.
  Principal principal_;
  Budget::Reservation connection_;
};

Acceptor::Entrant Acceptor::Admit(std::unique_ptr<io::Stream> stream) {
  if (strangers_.size() >= budgets_.max_strangers) {
    strangers_.front()->TurnAway({Code::kUnavailable, "too many peers have not finished their handshakes"});
  }
  if (const auto keys = access::KeysOf(credentials_); keys->tls) {
    stream = std::make_unique<io::TlsStream>(loop_, std::move(stream), *keys->tls, std::nullopt);
  }
  auto checking = std::make_unique<CheckingStream>(*this, std::move(stream));
  const Principal* principal = &checking->principal();
  return {std::move(checking), principal};
}

void Acceptor::NoteRefusal(io::Stream& stream) {
  on_refusal_();
  if (loop_.Now() - complained_ < kComplainEvery) return;
  complained_ = loop_.Now();
  spdlog::warn("turned away a connection from {}: {}", stream.socket().peer_host(), stream.error());
}

}  // namespace rangewell::wire
