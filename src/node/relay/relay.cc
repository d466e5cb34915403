#include "node/relay/relay.h"

#include <absl/container/inlined_vector.h>

#include "node/relay/relay_cache.h"

namespace rangewell::node {
namespace {

// A partial copy's table lies outside the arena, and must stay small beside its bytes. So a part that is
// wanted in crumbs is taken whole.
constexpr uint64_t kMinMeanRun = 128;
// A partial copy is pulled by one request. It ends with the part in which it gets this many.
constexpr size_t kRunsPerPartialCopy = 4096;

// Calls `visit` with each part that `extents` touch, and their bytes in it.
template <typename F>
void ForEachPart(std::span<const Extent> extents, const Parts& parts, F visit) {
  absl::InlinedVector<Extent, 16> in_part;
  for (SpanWalk<Extent> walk(parts, extents); !walk.done();) {
    const Span span = walk.Next();
    if (!in_part.empty() && in_part.back().end() == span.offset) {
      in_part.back().length += span.length;
    } else {
      in_part.push_back({span.offset, span.length});
    }
    if (!span.ends_part) continue;
    visit(span.part, std::span<const Extent>(in_part));
    in_part.clear();
  }
}

Extent WholeOf(size_t part, const Parts& parts) {
  return {parts.Begin(part), parts.End(part) - parts.Begin(part)};
}

bool InCrumbs(std::span<const Extent> in_part) {
  return in_part.size() > 2 && BytesIn(in_part) < kMinMeanRun * in_part.size();
}

}  // namespace

const PartialCopy& Relay::Supply::PartialCopyFor(size_t part) const {
  return *std::prev(std::ranges::upper_bound(stretches, part, {}, &Stretch::first_part))->partial_copy;
}

const std::shared_ptr<PartialCopy>& Relay::Held::Covering(std::span<const Extent> extents) const {
  const auto covered = [this](const Extent& extent) { return some->Covers(extent); };
  return some && std::ranges::all_of(extents, covered) ? some : whole;
}

Relay::Relay(RelayCache& cache, Options options)
    : cache_(cache), options_(std::move(options)), held_(parts().count()) {}

std::optional<Relay::Supply> Relay::Want(std::span<const Extent> extents, Time displace_idle_since) {
  std::lock_guard lock(mutex_);
  while (true) {
    Supply supply;
    std::vector<Extent> missing;
    ForEachPart(extents, parts(), [&](size_t part, std::span<const Extent> in_part) {
      const std::shared_ptr<PartialCopy>& partial_copy = held_[part].Covering(in_part);
      if (!partial_copy) {
        if (held_[part].some || InCrumbs(in_part)) return missing.push_back(WholeOf(part, parts()));
        return void(missing.insert(missing.end(), in_part.begin(), in_part.end()));
      }
      if (supply.stretches.empty() || supply.stretches.back().partial_copy != partial_copy)
        supply.stretches.push_back({part, partial_copy});
      if (!partial_copy->ready(part))
        supply.bytes_to_come +=
            partial_copy == held_[part].whole ? WholeOf(part, parts()).length : BytesIn(in_part);
    });
    if (ended_ && (!missing.empty() || supply.bytes_to_come > 0)) return std::nullopt;
    if (missing.empty()) return supply;
    if (!Order(missing, displace_idle_since)) return std::nullopt;
  }
}

bool Relay::Order(std::span<const Extent> missing, Time displace_idle_since) {
  const auto part_of = [this](const Extent& run) { return parts().Containing(run.offset); };
  std::vector<std::span<const Extent>> batches;
  while (!missing.empty()) {
    size_t count = std::min(missing.size(), kRunsPerPartialCopy);
    while (count < missing.size() && part_of(missing[count]) == part_of(missing[count - 1])) ++count;
    batches.push_back(missing.first(count));
    missing = missing.subspan(count);
  }
  const std::vector<std::shared_ptr<PartialCopy>> partial_copies =
      cache_.Allocate(options_, batches, displace_idle_since);
  if (partial_copies.empty()) return false;
  for (size_t i = 0; i < batches.size(); ++i) {
    for (const Extent& run : batches[i]) {
      Held& held = held_[part_of(run)];
      (run == WholeOf(part_of(run), parts()) ? held.whole : held.some) = partial_copies[i];
    }
    wanted_.push_back(partial_copies[i]);
  }
  cache_.Wanted(options_.version);
  return true;
}

std::shared_ptr<PartialCopy> Relay::Arrived(size_t part) {
  std::lock_guard lock(mutex_);
  const std::shared_ptr<PartialCopy>& partial_copy = held_[part].some ? held_[part].some : held_[part].whole;
  return partial_copy && partial_copy->ready(part) ? partial_copy : nullptr;
}

void Relay::WhenReady(const PartialCopy& partial_copy, size_t part, io::Loop& loop, io::Callback callback) {
  std::lock_guard lock(mutex_);
  if (ended_ || partial_copy.ready(part)) return loop.Post(std::move(callback));
  waiters_.push_back({&partial_copy, part, &loop, std::move(callback)});
}

std::shared_ptr<PartialCopy> Relay::TakeWanted() {
  std::lock_guard lock(mutex_);
  if (wanted_.empty() || ended_) return nullptr;
  std::shared_ptr<PartialCopy> next = std::move(wanted_.front());
  wanted_.pop_front();
  return next;
}

void Relay::Verified(PartialCopy& partial_copy, uint64_t begin, uint64_t end) {
  std::lock_guard lock(mutex_);
  partial_copy.Arrived(end);
  for (size_t part = parts().Containing(begin); parts().Begin(part) < end; ++part) {
    if (held_[part].whole.get() == &partial_copy) held_[part].some.reset();
  }
  std::erase_if(waiters_, [&](Waiter& waiter) {
    if (waiter.partial_copy != &partial_copy || !partial_copy.ready(waiter.part)) return false;
    waiter.loop->Post(std::move(waiter.callback));
    return true;
  });
}

void Relay::End() {
  std::lock_guard lock(mutex_);
  ended_ = true;
  for (Waiter& waiter : std::exchange(waiters_, {})) waiter.loop->Post(std::move(waiter.callback));
}

}  // namespace rangewell::node
