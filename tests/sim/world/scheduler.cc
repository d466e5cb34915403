#include "world/scheduler.h"

#include <algorithm>
#include <stdexcept>

namespace rangewell::sim {

std::string ToString(Instant instant) { return std::to_string(Seconds(instant)) + "s"; }

void Scheduler::At(Instant when, Event event) {
  if (free_slots_.empty()) {
    free_slots_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const uint32_t slot = free_slots_.back();
  free_slots_.pop_back();
  slots_[slot] = std::move(event);
  heap_.push_back({std::max(when, now_), next_order_++, slot});
  std::ranges::push_heap(heap_, std::less());
}

bool Scheduler::Step(Instant end) {
  if (heap_.empty() || heap_.front().when > end) {
    now_ = end;
    return false;
  }
  if (++events_ > max_events_)
    throw std::runtime_error("something spins: too many events by " + ToString(now_));
  std::ranges::pop_heap(heap_, std::less());
  const Entry entry = heap_.back();
  heap_.pop_back();
  const Event event = std::exchange(slots_[entry.slot], nullptr);
  free_slots_.push_back(entry.slot);
  now_ = entry.when;
  Trace(now_.count());
  event();
  return true;
}

bool Scheduler::RunUntil(const std::function<bool()>& condition, Duration limit) {
  const Instant end = now_ + limit;
  while (!condition()) {
    if (!Step(end)) return condition();
  }
  return true;
}

void Scheduler::RunFor(Duration duration) {
  const Instant end = now_ + duration;
  while (Step(end)) {
  }
}

}  // namespace rangewell::sim
