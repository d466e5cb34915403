// Any bytes on a port, as a handshake and frames: how they are cut up on the way must make no difference, and
// a server that has a secret must take no message from them.
#include <spdlog/spdlog.h>

#include "base/crc.h"
#include "fuzzing.h"
#include "io/loop_threads.h"
#include "tape.h"
#include "wire/acceptor.h"
#include "wire/fields.h"
#include "wire/framing.h"
#include "wire/handshake.h"

namespace rangewell::fuzz {
namespace {

// Decodes messages until that fails, and returns them encoded again.
std::string Echo(wire::Acceptor& acceptor, std::string_view bytes, size_t step) {
  std::string echo;
  const auto [stream, sender] = acceptor.Admit(std::make_unique<Tape>(bytes, step, echo));
  wire::FrameReader reader;
  wire::FrameWriter writer;
  wire::Request request;
  for (wire::Progress progress;
       (progress = reader.Next(*stream, *sender, request)) != wire::Progress::kFailed;) {
    if (progress != wire::Progress::kDone) continue;
    writer.Add(request.refused() ? wire::ResponseMessage(request.refusal) : request.message);
  }
  writer.Flush(*stream);
  return echo;
}

// A handshake and frames with the right checksums, which the fuzzer would seldom find by itself.
std::string Framed(Input input) {
  std::string bytes;
  const auto add = [&](uint32_t word) { bytes.append(reinterpret_cast<const char*>(&word), sizeof word); };
  const auto crc_of = [](std::string_view text) { return crc::Of(std::as_bytes(std::span(text))); };
  bytes = "RNGW";
  add(wire::kProtocolVersion);
  add(crc_of(bytes));
  while (!input.empty()) {
    const std::string_view message = input.Take(input.UpTo(1023));
    add(message.size());
    add(crc_of(message));
    add(crc_of(std::string_view(bytes).substr(bytes.size() - 2 * sizeof(uint32_t))));
    bytes += message;
  }
  return bytes;
}

}  // namespace

void Fuzz(Input input) {
  static const google::protobuf::LogSilencer silencer;
  static io::LoopThreads idle(1, "fuzz");
  static wire::Acceptor open(*idle.loops().front(), nullptr, {}, wire::ConnectionBudgets(), [] {});
  static wire::Acceptor locked(*idle.loops().front(),
                               std::make_shared<access::Credentials>(
                                   access::Keys::OfServer(*access::Secrets::Parse(std::string(32, 's')))),
                               {}, wire::ConnectionBudgets(), [] {});
  spdlog::set_level(spdlog::level::off);
  const size_t step = 1 + input.UpTo(255);
  const std::string bytes = input.UpTo(1) ? Framed(input) : std::string(input.Rest());
  RW_CHECK(Echo(open, bytes, SIZE_MAX) == Echo(open, bytes, step));

  std::string answer;
  const wire::Acceptor::Entrant entrant = locked.Admit(std::make_unique<Tape>(bytes, step, answer));
  char byte;
  const iovec room{&byte, 1};
  for (io::Moved moved; !moved.closed; moved = entrant.stream->Read({&room, 1})) RW_CHECK(moved.bytes == 0);
  RW_CHECK(!entrant.principal->grant.Allows(access::Right::kRead));
}

}  // namespace rangewell::fuzz
