#include "common/coding.h"

#include <cmath>

#include "common/must.h"
#include "device/pipeline.h"

namespace rangewell::bench {
namespace {

uint64_t PagesIn(uint64_t layer_bytes) {
  constexpr double kUsualPageBytes = 64 << 10;
  return 10 * std::max(1LL, std::llround(static_cast<double>(layer_bytes) / 10 / kUsualPageBytes));
}

}  // namespace

uint64_t InWholePages(uint64_t layer_bytes) {
  const uint64_t pages = PagesIn(layer_bytes);
  const uint64_t step = pages * (layer_bytes / pages >= 4096 ? 64 : 8);
  return std::max<uint64_t>((layer_bytes + step / 2) / step, 1) * step;
}

uint64_t PageBytesOf(uint64_t layer_bytes) { return layer_bytes / PagesIn(layer_bytes); }

Encoded::Encoded(ConstBuffer contents, size_t page_bytes)
    : memory(new std::byte[contents.size()]),
      coding(device::Encode({&contents, 1}, page_bytes, {memory.get(), contents.size()})),
      bytes(coding.plain() ? contents : ConstBuffer(memory.get(), coding.StoredBytes(contents.size()))) {}

void ReadCoded(Client& client, std::vector<ObjectRead> objects, const std::vector<Coding>& codings,
               ReadOptions options, Client::Done<Status> done) {
  static device::Pipeline* const decoder = Must(device::Pipeline::StartDecoder());
  static const auto now = Must(decoder->device().RecordEvent(0));
  for (size_t i = 0; i < objects.size(); ++i) {
    for (Range& range : objects[i].ranges) {
      for (uint64_t* bytes : {&range.offset, &range.length, &range.stride})
        *bytes = codings[i].StoredBytes(*bytes);
    }
  }
  decoder->ReadAsync(std::shared_ptr<Client>(now, &client), now, std::move(objects), codings,
                     std::move(options),
                     [done = std::move(done)](const device::ReadOutcome& outcome) { done(outcome.status); });
}

}  // namespace rangewell::bench
