// Tokens, files of secrets, and a stranger's handshake to a server that has a secret. No input gets in.

#include <spdlog/spdlog.h>

#include "fuzzing.h"
#include "io/loop_threads.h"
#include "tape.h"
#include "wire/acceptor.h"
#include "wire/messages.pb.h"

namespace rangewell::fuzz {

void Fuzz(Input input) {
  static const google::protobuf::LogSilencer silencer;
  spdlog::set_level(spdlog::level::off);
  static const access::Secrets secrets = *access::Secrets::Parse(std::string(64, 'a'));
  static const auto credentials = std::make_shared<access::Credentials>(access::Keys::OfServer(secrets));
  static io::LoopThreads idle(1, "fuzz");
  static wire::Acceptor acceptor(*idle.loops().front(), credentials, {}, wire::ConnectionBudgets(), [] {});

  // Claims are public, so a stranger may well know these. '$' stands for them.
  std::string text(input.Rest());
  if (const size_t place = text.find('$'); place != std::string::npos)
    text.replace(place, 1, secrets.IssueForServer().claims);

  if (const auto claims = access::Claims::Parse(text); claims.ok()) {
    RW_CHECK(access::Claims::Parse(claims->ToString())->ToString() == claims->ToString());
  }
  RW_CHECK(!access::CheckToken(credentials, text).ok());
  std::ignore = access::Secrets::Parse(text);

  std::string said;
  const auto stream = acceptor.Admit(std::make_unique<Tape>(text, SIZE_MAX, said)).stream;
  char byte = 0;
  const iovec into{&byte, 1};
  for (int tries = 0; tries < 3; ++tries) RW_CHECK(stream->Read({&into, 1}).bytes == 0);
}

}  // namespace rangewell::fuzz
