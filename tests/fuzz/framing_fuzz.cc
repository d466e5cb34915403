// Any bytes on a port, as a greeting and frames: how they are cut up on the way must make no difference, and
// a server that has a secret must take no message from them.
#include <spdlog/spdlog.h>

#include "fuzzing.h"
#include "io/loop_threads.h"
#include "wire/door.h"
#include "wire/framing.h"

namespace rangewell::fuzz {
namespace {

// Gives `bytes`, `step` at a time, and closes. What is written goes to `written`.
class Tape final : public io::Stream {
 public:
  Tape(std::string_view bytes, size_t step, std::string& written)
      : bytes_(bytes), step_(step), written_(written) {}

  io::Moved Read(std::span<const iovec> into) override {
    RW_CHECK(into[0].iov_len > 0);
    const size_t count = bytes_.copy(static_cast<char*>(into[0].iov_base), std::min(step_, into[0].iov_len));
    bytes_.remove_prefix(count);
    return {count, count == 0};
  }
  io::Moved Write(std::span<const iovec> from) override {
    const size_t before = written_.size();
    for (const iovec& buffer : from)
      written_.append(static_cast<const char*>(buffer.iov_base), buffer.iov_len);
    return {written_.size() - before};
  }
  void WhenReadable(io::Callback) override {}
  void WhenWritable(io::Callback) override {}
  void DiscardOnClose() override {}
  std::string local_host() const override { return ""; }
  std::string peer_host() const override { return ""; }
  std::string error() const override { return ""; }

 private:
  std::string_view bytes_;
  size_t step_;
  std::string& written_;
};

// Decodes messages until that fails, and returns them encoded again.
std::string Echo(wire::Door& door, std::string_view bytes, size_t step) {
  std::string echo;
  const auto stream = door.Admit(std::make_unique<Tape>(bytes, step, echo)).stream;
  wire::FrameReader reader;
  wire::FrameWriter writer;
  wire::Message message;
  for (wire::Progress progress; (progress = reader.Next(*stream, message)) != wire::Progress::kFailed;) {
    if (progress == wire::Progress::kDone) writer.Add(message);
  }
  writer.Flush(*stream);
  return echo;
}

}  // namespace

void Fuzz(Input input) {
  static const google::protobuf::LogSilencer silencer;
  static io::LoopThreads idle(1, "fuzz");
  static wire::Door open(*idle.loops().front(), nullptr, [] {});
  static wire::Door locked(*idle.loops().front(),
                           std::make_shared<access::Credentials>(
                               access::Keys::OfServer(*access::Secrets::Parse(std::string(32, 's')))),
                           [] {});
  spdlog::set_level(spdlog::level::off);
  const size_t step = 1 + input.UpTo(255);
  const std::string_view bytes = input.Rest();
  RW_CHECK(Echo(open, bytes, SIZE_MAX) == Echo(open, bytes, step));

  std::string answer;
  const wire::Door::Entrant entrant = locked.Admit(std::make_unique<Tape>(bytes, step, answer));
  char byte;
  const iovec room{&byte, 1};
  for (io::Moved moved; !moved.closed; moved = entrant.stream->Read({&room, 1})) RW_CHECK(moved.bytes == 0);
  RW_CHECK(!entrant.grant->Allows(access::Right::kRead));
}

}  // namespace rangewell::fuzz
