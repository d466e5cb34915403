// A node may answer a read with anything. The read must end, having written only to its destination.
// What it delivers is not compared: a CRC stops accidents, and a fuzzer can forge the residue that makes a
// part pass. residues_fuzz.cc covers damage.
#include "base/crc.h"
#include "fuzzing.h"
#include "transfer/jobs/fetch.h"
#include "wire/handshake.h"
#include "world/loop.h"

namespace rangewell::fuzz {
namespace {

std::string BytesOf(const auto& value) { return {reinterpret_cast<const char*>(&value), sizeof value}; }

}  // namespace

void Fuzz(Input input) {
  // Mostly zeros, so that the fuzzer can find answers that pass.
  static const std::vector<std::byte> object = [] {
    std::vector<std::byte> bytes(4096 + 8);
    bytes[4097] = std::byte{7};
    return bytes;
  }();
  static const ConstBuffer whole = object;
  static const Manifest::Ptr manifest = ManifestBuilder({&whole, 1}, object.size(), "").Finish();

  std::vector<std::vector<std::byte>> buffers;  // Each its own allocation, which the sanitizer guards.
  std::vector<transfer::Piece> pieces;
  for (uint64_t offset = 4088 + input.UpTo(15); offset < object.size();
       offset = pieces.back().end() + input.UpTo(7)) {
    auto& buffer = buffers.emplace_back(1 + input.UpTo(object.size() - offset - 1));
    pieces.push_back({offset, buffer.size(), buffer.data()});
  }

  const bool with_token = input.UpTo(7) == 7;
  std::optional<sim::Process> process;
  sim::Scheduler scheduler(input.UpTo(255));
  process.emplace(scheduler, sim::Place{}, 0);
  sim::Network network(scheduler, {.short_percent = 50});
  sim::Loop loop(*process, network);
  std::unique_ptr<io::Stream> node;
  const auto listener = loop.Listen("node:1", {&loop}, [&](size_t, std::unique_ptr<io::Stream> accepted) {
    node = std::move(accepted);
    const uint32_t version = wire::kProtocolVersion;
    std::string answer = "RNGW" + BytesOf(version);
    answer += BytesOf(crc::Of(std::as_bytes(std::span(answer))));
    // Mostly with the header's checksum, which the fuzzer would otherwise seldom get past.
    const wire::ReadHeader header{static_cast<uint8_t>(input.UpTo(255)),
                                  static_cast<uint8_t>(input.UpTo(255))};
    answer += BytesOf(input.UpTo(7) == 7 ? header : header.Sealed());
    for (answer += input.Rest(); !answer.empty();) {
      const iovec rest{answer.data(), answer.size()};
      answer.erase(0, node->Write({&rest, 1}).bytes);
    }
  });

  std::optional<transfer::FetchResult> result;
  static const auto credentials = std::make_shared<access::Credentials>(
      access::Keys::OfServer(*access::Secrets::Parse(std::string(64, 'a'))));
  transfer::ConnectionPool pool(loop, with_token ? credentials : nullptr, 1);
  const transfer::Fetch fetch(pool,
                              {.node = "node:1",
                               .manifest = manifest,
                               .pieces = pieces,
                               .deadline = loop.Now() + 1s,
                               .check_at = loop.Now() + 10ms,
                               .on_late =
                                   [&](const transfer::Progress& progress) {
                                     const Time due = progress.last_byte + 10ms;
                                     return transfer::Decision{.abort = loop.Now() >= due, .check_at = due};
                                   }},
                              [&](transfer::FetchResult ended) { result = std::move(ended); });
  RW_CHECK(scheduler.RunUntil([&] { return result.has_value(); }, 1s));
  process->Kill(/*lose_power=*/true);
  RW_CHECK(!with_token || result->timing.bytes == 0);  // This node cannot have proved itself.

  for (const transfer::Piece& piece : pieces) {
    if (result->outcome == transfer::FetchResult::kDone) RW_CHECK(piece.end() <= result->verified_to);
  }
  RW_CHECK(result->verified_to <= pieces.back().end());
}

}  // namespace rangewell::fuzz
