// Virtual time. Everything that happens in a simulation is an event here, run in order on one thread.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/time.h"
#include "world/dice.h"

namespace rangewell::sim {

// True time since the simulation began. No simulated process can read it: each has a clock of its own.
using Instant = Duration;
inline constexpr Instant kForever = Duration::max() / 4;

std::string ToString(Instant instant);

class Scheduler {
 public:
  using Event = std::function<void()>;

  // After `max_events` it throws, since something spins. This is a hundred times what a random run needs.
  static constexpr uint64_t kMaxEvents = 30'000'000;
  explicit Scheduler(uint64_t seed, uint64_t max_events = kMaxEvents)
      : dice_(seed), max_events_(max_events) {}

  Instant now() const { return now_; }
  Dice& dice() { return dice_; }
  uint64_t events() const { return events_; }

  void At(Instant when, Event event);
  void After(Duration delay, Event event) { At(now_ + delay, std::move(event)); }

  // Runs events until `condition` holds, or `limit` has passed. Says whether it holds.
  bool RunUntil(const std::function<bool()>& condition, Duration limit);
  void RunFor(Duration duration);

  // A hash of the time of every event, and of all that was given to Trace. Two runs with the same hash
  // did the same things.
  uint64_t trace() const { return trace_; }
  void Trace(uint64_t value) { trace_ = (std::rotl(trace_, 23) ^ value) * 0x9e3779b97f4a7c15; }

 private:
  // The events stay out of the heap, which then moves only these.
  struct Entry {
    Instant when;
    uint64_t order;
    uint32_t slot;
    bool operator<(const Entry& other) const {
      return std::tie(when, order) > std::tie(other.when, other.order);
    }
  };

  bool Step(Instant end);

  Dice dice_;
  const uint64_t max_events_;
  Instant now_{};
  std::vector<Entry> heap_;
  std::vector<Event> slots_;
  std::vector<uint32_t> free_slots_;
  uint64_t next_order_ = 0;
  uint64_t events_ = 0;
  uint64_t trace_ = 0;
};

}  // namespace rangewell::sim
