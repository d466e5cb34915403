// Any bytes on a port, as a greeting and frames: how they are cut up on the way must make no difference, and
// a server that has a secret must take no message from them.
#include <spdlog/spdlog.h>

#include "fuzzing.h"
#include "io/loop_threads.h"
#include "tape.h"
#include "wire/door.h"
#include "wire/fields.h"
#include "wire/framing.h"

namespace rangewell::fuzz {
namespace {

// Decodes messages until that fails, and returns them encoded again.
std::string Echo(wire::Door& door, std::string_view bytes, size_t step) {
  std::string echo;
  const auto [stream, sender] = door.Admit(std::make_unique<Tape>(bytes, step, echo));
  wire::FrameReader reader;
  wire::FrameWriter writer;
  wire::Request request;
  for (wire::Progress progress;
       (progress = reader.Next(*stream, *sender, request)) != wire::Progress::kFailed;) {
    if (progress != wire::Progress::kDone) continue;
    writer.Add(request.refused() ? wire::VerdictMessage(request.refusal) : request.message);
  }
  writer.Flush(*stream);
  return echo;
}

}  // namespace

void Fuzz(Input input) {
  static const google::protobuf::LogSilencer silencer;
  static io::LoopThreads idle(1, "fuzz");
  static wire::Door open(*idle.loops().front(), nullptr, {}, wire::ConnectionBudgets(), [] {});
  static wire::Door locked(*idle.loops().front(),
                           std::make_shared<access::Credentials>(
                               access::Keys::OfServer(*access::Secrets::Parse(std::string(32, 's')))),
                           {}, wire::ConnectionBudgets(), [] {});
  spdlog::set_level(spdlog::level::off);
  const size_t step = 1 + input.UpTo(255);
  const std::string_view bytes = input.Rest();
  RW_CHECK(Echo(open, bytes, SIZE_MAX) == Echo(open, bytes, step));

  std::string answer;
  const wire::Door::Entrant entrant = locked.Admit(std::make_unique<Tape>(bytes, step, answer));
  char byte;
  const iovec room{&byte, 1};
  for (io::Moved moved; !moved.closed; moved = entrant.stream->Read({&room, 1})) RW_CHECK(moved.bytes == 0);
  RW_CHECK(!entrant.principal->grant.Allows(access::Right::kRead));
}

}  // namespace rangewell::fuzz
