#include "client/plan.h"

#include <fmt/format.h>

#include <boost/sort/pdqsort/pdqsort.hpp>
#include <cstring>

#include "base/limits.h"

namespace rangewell::client {
namespace {

struct Totals {
  uint64_t runs = 0;
  uint64_t bytes = 0;
  uint64_t end = 0;
};

Result<Totals> AddUp(const std::vector<Range>& ranges) {
  Totals totals;
  for (const Range& range : ranges) {
    if (range.count == 0) continue;
    uint64_t end = 0;
    uint64_t bytes = 0;
    if (__builtin_mul_overflow(range.count - 1, range.stride, &end) ||
        __builtin_add_overflow(end, range.offset, &end) || __builtin_add_overflow(end, range.length, &end) ||
        __builtin_mul_overflow(range.count, range.length, &bytes) ||
        __builtin_add_overflow(totals.bytes, bytes, &totals.bytes)) {
      return Status(Code::kInvalid, fmt::format("the range at offset {} overflows 64 bits", range.offset));
    }
    totals.end = std::max(totals.end, end);
    uint64_t runs = range.length == 0 ? 0 : range.stride == range.length ? 1 : range.count;
    if (runs > kMaxRangesPerRead - totals.runs) {
      return Status(Code::kInvalid, fmt::format("a read has at most {} ranges: split it", kMaxRangesPerRead));
    }
    totals.runs += runs;
  }
  return totals;
}

}  // namespace

Result<Plan> Plan::Make(const std::vector<Range>& ranges, const std::vector<Buffer>& into) {
  Result<Totals> totals = AddUp(ranges);
  if (!totals.ok()) return totals.status();
  uint64_t room = 0;
  for (Buffer buffer : into) room += buffer.size();
  if (room < totals->bytes) {
    return Status(Code::kInvalid, fmt::format("the ranges come to {} bytes, but the destination holds {}",
                                              totals->bytes, room));
  }

  Plan plan;
  plan.end_ = totals->end;
  plan.fetched_bytes_ = plan.delivered_bytes_ = totals->bytes;
  plan.asked_.reserve(totals->runs + into.size());
  auto next_buffer = into.begin();
  Buffer buffer;
  auto add = [&](uint64_t offset, uint64_t length) {
    while (length > 0) {
      while (buffer.empty()) buffer = *next_buffer++;
      Piece piece{offset, std::min<uint64_t>(length, buffer.size()), buffer.data()};
      Piece* last = plan.asked_.empty() ? nullptr : &plan.asked_.back();
      if (last != nullptr && last->end() == offset && last->into + last->length == piece.into) {
        last->length += piece.length;
      } else {
        plan.reordered_ |= last != nullptr && offset < last->end();
        plan.asked_.push_back(piece);
      }
      buffer = buffer.subspan(piece.length);
      offset += piece.length;
      length -= piece.length;
    }
  };
  for (const Range& range : ranges) {
    if (range.stride == range.length || range.length == 0) {
      add(range.offset, range.length * range.count);
    } else {
      for (uint64_t n = 0; n < range.count; ++n) add(range.offset + n * range.stride, range.length);
    }
  }
  if (plan.reordered_) plan.Reorder();
  return plan;
}

void Plan::Reorder() {
  sorted_ = asked_;
  boost::sort::pdqsort_branchless(sorted_.begin(), sorted_.end(),
                                  [](const Piece& a, const Piece& b) { return a.offset < b.offset; });
  uint64_t covered_to = 0;
  size_t kept = 0;
  for (Piece piece : sorted_) {
    if (piece.offset < covered_to) {
      uint64_t repeated = std::min(piece.length, covered_to - piece.offset);
      repeats_.push_back({piece.offset, repeated, piece.into});
      fetched_bytes_ -= repeated;
      piece = {piece.offset + repeated, piece.length - repeated, piece.into + repeated};
    }
    if (piece.length == 0) continue;
    sorted_[kept++] = piece;
    covered_to = piece.end();
  }
  sorted_.resize(kept);
}

bool Plan::FillRepeats(uint64_t most) {
  constexpr uint64_t kLeastCharge = 256;  // Finding a source costs about as much as copying this.
  for (uint64_t done = 0; filled_repeats_ < repeats_.size();) {
    if (done >= most) return false;
    Piece& repeat = repeats_[filled_repeats_];
    auto source = std::partition_point(sorted_.begin(), sorted_.end(),
                                       [&](const Piece& piece) { return piece.end() <= repeat.offset; });
    uint64_t length = std::min({repeat.length, source->end() - repeat.offset, most});
    std::memcpy(repeat.into, source->into + (repeat.offset - source->offset), length);
    repeat = {repeat.offset + length, repeat.length - length, repeat.into + length};
    filled_repeats_ += repeat.length == 0 ? 1 : 0;
    done += std::max(length, kLeastCharge);
  }
  return true;
}

uint64_t Plan::DeliveredBefore(uint64_t offset) {
  if (!repeats_.empty()) return 0;  // They are filled only at the end.
  for (; whole_pieces_delivered_ < asked_.size(); ++whole_pieces_delivered_) {
    const Piece& piece = asked_[whole_pieces_delivered_];
    if (piece.end() > offset) return their_bytes_ + (offset > piece.offset ? offset - piece.offset : 0);
    their_bytes_ += piece.length;
  }
  return their_bytes_;
}

bool AnyOverlap(std::vector<Buffer> buffers) {
  std::erase_if(buffers, [](Buffer buffer) { return buffer.empty(); });
  boost::sort::pdqsort_branchless(buffers.begin(), buffers.end(),
                                  [](Buffer a, Buffer b) { return std::less()(a.data(), b.data()); });
  return std::adjacent_find(buffers.begin(), buffers.end(), [](Buffer a, Buffer b) {
           return std::less()(b.data(), a.data() + a.size());
         }) != buffers.end();
}

std::vector<std::vector<Piece>> Divide(const std::vector<Piece>& pieces, size_t ways, uint64_t stripe) {
  if (ways == 1 && pieces.size() <= kMaxExtentsPerRequest) return {pieces};
  std::vector<std::vector<Piece>> slices;
  std::vector<size_t> filling(ways, SIZE_MAX);  // For each way, its latest slice.
  uint64_t dealt = 0;
  for (Piece piece : pieces) {
    while (piece.length > 0) {
      size_t& slice = filling[dealt / stripe % ways];
      if (slice == SIZE_MAX || slices[slice].size() == kMaxExtentsPerRequest) {
        slice = slices.size();
        slices.emplace_back();
      }
      uint64_t length = std::min(piece.length, stripe - dealt % stripe);
      slices[slice].push_back({piece.offset, length, piece.into});
      piece = {piece.offset + length, piece.length - length, piece.into + length};
      dealt += length;
    }
  }
  return slices;
}

}  // namespace rangewell::client
