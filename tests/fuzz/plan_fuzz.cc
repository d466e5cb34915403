// The range planner against a model that copies one byte at a time.
#include <algorithm>

#include "client/operations/plan.h"
#include "fuzzing.h"
#include "transfer/schedule/chunk_queue.h"

namespace rangewell::fuzz {
namespace {

constexpr uint64_t kObjectSize = 250;  // Each byte's value is its offset.
constexpr std::byte kUnwritten{0xff};
constexpr size_t kMemory = 1024;

uint64_t Number(Input& input, uint64_t usually_up_to) {
  return input.UpTo(31) == 31 ? input.UpTo(UINT64_MAX) : input.UpTo(usually_up_to);
}

struct Model {
  std::vector<std::byte> bytes;
  unsigned __int128 total = 0;
  unsigned __int128 end = 0;
};

Model Naively(const std::vector<Range>& ranges) {
  Model model;
  for (const Range& range : ranges) {
    const unsigned __int128 count = range.count;
    if (count == 0) continue;
    model.total = std::min<unsigned __int128>(model.total + count * range.length, kMemory + 1);
    model.end = std::max(model.end, (count - 1) * range.stride + range.offset + range.length);
    if (model.total > kMemory || range.length == 0) continue;
    for (uint64_t i = 0; i < range.count * range.length; ++i) {
      model.bytes.push_back(
          static_cast<std::byte>(range.offset + i / range.length * range.stride + i % range.length));
    }
  }
  return model;
}

}  // namespace

void Fuzz(Input input) {
  const size_t alignment = 1 + input.UpTo(15);
  const uint64_t chunk_bytes = 1 + input.UpTo(99);
  std::vector<std::byte> memory(kMemory, kUnwritten);
  std::vector<Buffer> buffers;
  std::vector<std::byte*> places;  // Of the destination's bytes, in order.
  for (uint64_t count = input.UpTo(5); count > 0; --count) {
    const size_t start = input.UpTo(kMemory);
    for (std::byte& byte :
         buffers.emplace_back(memory.data() + start, input.UpTo(std::min<size_t>(255, kMemory - start)))) {
      places.push_back(&byte);
    }
  }
  std::vector<bool> taken(kMemory);
  bool overlap = false;
  for (const std::byte* place : places) {
    overlap |= taken[place - memory.data()];
    taken[place - memory.data()] = true;
  }
  client::Cutoff never([] { return false; });
  RW_CHECK(client::PlanRead("n", {{"k", {}, buffers}}, never).ok() == !overlap);
  if (overlap) return;

  std::vector<Range> ranges;
  while (!input.empty())
    ranges.push_back({Number(input, 200), Number(input, 40), Number(input, 40), Number(input, 6)});
  const Model model = Naively(ranges);
  Result<client::Plan> plan = client::Plan::Make(ranges, buffers, never);
  RW_CHECK(plan.ok() == (model.total <= places.size() && model.end <= UINT64_MAX));
  if (!plan.ok()) return;
  RW_CHECK(plan->end() == model.end && plan->delivered_bytes() == model.total);
  if (plan->end() > kObjectSize) return;

  // Each byte that is wanted is fetched exactly once, by a chunk whose pieces are sorted. Every other chunk
  // fails halfway, and its rest is queued again.
  std::vector<std::byte*> fetched_into(kObjectSize);
  uint64_t fetched = 0;
  transfer::ChunkQueue queue(plan->pieces(), plan->fetched_bytes(), alignment);
  for (bool fails = false; !queue.empty(); fails = !fails) {
    const transfer::Chunk chunk = queue.Take(chunk_bytes);
    RW_CHECK(chunk.bytes > 0);
    const uint64_t good_to = fails ? (chunk.begin + chunk.end) / 2 : chunk.end;
    const uint64_t queued = queue.bytes() + chunk.bytes + fetched;
    queue.PutBack(chunk, good_to);
    const auto slice = transfer::PiecesBetween(plan->pieces(), chunk.begin, good_to);
    uint64_t end = 0;
    for (const client::Piece& piece : slice) {
      RW_CHECK(piece.length > 0 && piece.offset >= std::exchange(end, piece.end()));
      for (uint64_t i = 0; i < piece.length; ++i)
        RW_CHECK(!std::exchange(fetched_into.at(piece.offset + i), piece.into + i));
      fetched += piece.length;
    }
    RW_CHECK(queued == plan->fetched_bytes() && queue.bytes() + fetched == queued);
  }
  RW_CHECK(fetched == plan->fetched_bytes());

  // As they arrive, whatever is announced as final is.
  size_t checked = 0;
  auto check_up_to = [&](size_t count) {
    for (; checked < count; ++checked) RW_CHECK(*places.at(checked) == model.bytes.at(checked));
  };
  for (uint64_t offset = 0; offset < kObjectSize; ++offset) {
    if (fetched_into[offset]) *fetched_into[offset] = static_cast<std::byte>(offset);
    check_up_to(plan->DeliveredBefore(offset + 1));
  }
  while (!plan->FillRepeats(/*most=*/1000)) {
  }
  checked = 0;
  check_up_to(model.bytes.size());
  RW_CHECK(std::ranges::count(memory, kUnwritten) + model.bytes.size() == kMemory);
}

}  // namespace rangewell::fuzz
