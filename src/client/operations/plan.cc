#include "client/operations/plan.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <boost/sort/pdqsort/pdqsort.hpp>
#include <cstring>

#include "base/ids.h"
#include "base/limits.h"
#include "transport/caller_memory.h"

namespace rangewell::client {
namespace {

constexpr int64_t kStepsPerObject = 32;
constexpr size_t kMaxSortedAtOnce = 1024;  // Counting the comparisons would slow an ordinary read by a fifth.

Status CutOff() { return {Code::kTimeout, "the read's time ran out while it was being planned"}; }

Status TooMany(std::string_view what, size_t most) {
  return {Code::kInvalid, fmt::format("a read has at most {} {}: split it", most, what)};
}

// Returns false, and leaves nothing of use in `items`, if it was cut off.
template <typename Items, typename Less>
bool Sort(Items& items, Less less, Cutoff& cutoff) {
  if (items.size() <= kMaxSortedAtOnce) {
    boost::sort::pdqsort_branchless(items.begin(), items.end(), less);
    return !cutoff.PassedAfter(static_cast<int64_t>(items.size()));
  }
  struct Abandoned {};  // There is no other way out of a library's sort.
  try {
    boost::sort::pdqsort_branchless(items.begin(), items.end(), [&](const auto& a, const auto& b) {
      if (cutoff.PassedAfter(1)) throw Abandoned();
      return less(a, b);
    });
  } catch (const Abandoned&) {
    return false;
  }
  return true;
}

struct Totals {
  uint64_t runs = 0;
  uint64_t bytes = 0;
  uint64_t end = 0;
};

Result<Totals> AddUp(const std::vector<Range>& ranges, Cutoff& cutoff) {
  Totals totals;
  for (const Range& range : ranges) {
    if (cutoff.PassedAfter(1)) return CutOff();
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
    if (runs > kMaxRangesPerRead - totals.runs) return TooMany("ranges", kMaxRangesPerRead);
    totals.runs += runs;
  }
  return totals;
}

Status CheckDisjoint(const std::vector<ObjectRead>& objects, size_t count, Cutoff& cutoff) {
  if (count < 2) return {};
  std::vector<Buffer> buffers;
  buffers.reserve(count);
  for (const ObjectRead& object : objects) {
    for (Buffer buffer : object.into) {
      if (cutoff.PassedAfter(1)) return CutOff();
      if (!buffer.empty()) buffers.push_back(buffer);
    }
  }
  auto begins_first = [](Buffer a, Buffer b) { return std::less()(a.data(), b.data()); };
  if (!Sort(buffers, begins_first, cutoff)) return CutOff();
  for (size_t i = 1; i < buffers.size(); ++i) {
    if (cutoff.PassedAfter(1)) return CutOff();
    if (std::less()(buffers[i].data(), buffers[i - 1].data() + buffers[i - 1].size()))
      return {Code::kInvalid, "the destination's buffers overlap each other"};
  }
  return {};
}

}  // namespace

Result<Plan> Plan::Make(const std::vector<Range>& ranges, const std::vector<Buffer>& into, Cutoff& cutoff) {
  Result<Totals> totals = AddUp(ranges, cutoff);
  if (!totals.ok()) return totals.status();
  uint64_t room = 0;
  for (Buffer buffer : into) {
    if (cutoff.PassedAfter(1)) return CutOff();
    room += buffer.size();
  }
  if (room < totals->bytes) {
    return Status(Code::kInvalid, fmt::format("the ranges come to {} bytes, but the destination holds {}",
                                              totals->bytes, room));
  }

  Plan plan;
  plan.end_ = totals->end;
  plan.fetched_bytes_ = plan.delivered_bytes_ = totals->bytes;
  plan.runs_ = totals->runs;
  if (!plan.Lay(ranges, into, cutoff) || (plan.reordered_ && !plan.Reorder(cutoff))) return CutOff();
  return plan;
}

bool Plan::Lay(const std::vector<Range>& ranges, const std::vector<Buffer>& into, Cutoff& cutoff) {
  asked_.reserve(runs_ + into.size());
  auto next_buffer = into.begin();
  Buffer buffer;
  uint64_t end = 0;  // Of the last piece.
  auto add = [&](uint64_t offset, uint64_t left) {
    if (offset > end && left > 0 && buffer.size() >= left) {  // The usual case: it joins nothing, and fits.
      asked_.emplace_back() = {offset, left, buffer.data()};
      buffer = buffer.subspan(left);
      end = offset + left;
      return true;
    }
    while (left > 0) {
      if (buffer.empty()) {
        if (cutoff.PassedAfter(1)) return false;
        buffer = *next_buffer++;
        continue;
      }
      uint64_t length = std::min<uint64_t>(left, buffer.size());
      if (offset == end && !asked_.empty() && asked_.back().into + asked_.back().length == buffer.data()) {
        asked_.back().length += length;
      } else {
        reordered_ |= offset < end;
        asked_.emplace_back() = {offset, length, buffer.data()};
      }
      buffer = buffer.subspan(length);
      end = offset += length;
      left -= length;
    }
    return true;
  };
  for (Range range : ranges) {
    if (range.stride == range.length || range.length == 0 || range.count == 0)
      range = {range.offset, range.length * range.count};
    for (; range.count > 0; --range.count, range.offset += range.stride) {
      if (cutoff.PassedAfter(1) || !add(range.offset, range.length)) return false;
    }
  }
  return true;
}

bool Plan::Reorder(Cutoff& cutoff) {
  sorted_.reserve(asked_.size());
  for (const Piece& piece : asked_) {
    if (cutoff.PassedAfter(1)) return false;
    sorted_.push_back(piece);
  }
  auto begins_first = [](const Piece& a, const Piece& b) { return a.offset < b.offset; };
  if (!Sort(sorted_, begins_first, cutoff)) return false;
  uint64_t covered_to = 0;
  size_t kept = 0;
  for (Piece piece : sorted_) {
    if (cutoff.PassedAfter(1)) return false;
    if (piece.offset < covered_to) {
      uint64_t repeated = std::min(piece.length, covered_to - piece.offset);
      repeats_.reserve(sorted_.size());  // Growing could not be cut off.
      repeats_.push_back({piece.offset, repeated, piece.into});
      fetched_bytes_ -= repeated;
      piece = {piece.offset + repeated, piece.length - repeated, piece.into + repeated};
    }
    if (piece.length == 0) continue;
    sorted_[kept++] = piece;
    covered_to = piece.end();
  }
  sorted_.resize(kept);
  return true;
}

bool Plan::FillRepeats(uint64_t most) {
  constexpr uint64_t kMinCharge = 256;  // Finding a source costs about as much as copying this.
  transport::CallerMemory::FaultLimit faults;
  for (uint64_t done = 0; filled_repeats_ < repeats_.size();) {
    if (done >= most || faults.reached()) return false;
    Piece& repeat = repeats_[filled_repeats_];
    auto source = std::ranges::partition_point(
        sorted_, [&](const Piece& piece) { return piece.end() <= repeat.offset; });
    uint64_t length = std::min({repeat.length, source->end() - repeat.offset, most});
    faults.Touch(repeat.into);
    std::memcpy(repeat.into, source->into + (repeat.offset - source->offset), length);
    repeat = {repeat.offset + length, repeat.length - length, repeat.into + length};
    filled_repeats_ += repeat.length == 0 ? 1 : 0;
    done += std::max(length, kMinCharge);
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

Result<ObjectPlans> PlanRead(std::string_view name_space, const std::vector<ObjectRead>& objects,
                             Cutoff& cutoff) {
  if (objects.size() > kMaxKeysPerCall) return TooMany("objects", kMaxKeysPerCall);
  ObjectPlans plans;
  plans.reserve(objects.size());
  uint64_t ranges = 0;
  size_t buffers = 0;
  absl::flat_hash_map<std::string_view, size_t> first_named;
  for (const ObjectRead& object : objects) {
    if (cutoff.PassedAfter(kStepsPerObject)) return CutOff();
    if (ranges + object.ranges.size() > kMaxRangesPerRead) return TooMany("ranges", kMaxRangesPerRead);
    buffers += object.into.size();
    if (buffers > kMaxBuffersPerCall) return TooMany("buffers", kMaxBuffersPerCall);
    Result<std::string> key = QualifiedKey(name_space, object.key);
    if (!key.ok()) return key.status();
    Result<Plan> plan = Plan::Make(object.ranges, object.into, cutoff);
    if (!plan.ok()) return plan.status();
    ranges += std::max<uint64_t>(plan->runs(), object.ranges.size());
    if (ranges > kMaxRangesPerRead) return TooMany("ranges", kMaxRangesPerRead);
    plans.push_back({std::move(*key), std::move(*plan), object.version});
    if (objects.size() == 1) continue;
    if (const auto [first, is_new] = first_named.try_emplace(object.key, plans.size() - 1); !is_new) {
      auto& settled = plans[first->second].settled;
      if (!settled) settled = std::make_shared<std::optional<Version>>();
      plans.back().settled = settled;
    }
  }
  if (Status disjoint = CheckDisjoint(objects, buffers, cutoff); !disjoint.ok()) return disjoint;
  return plans;
}

}  // namespace rangewell::client
