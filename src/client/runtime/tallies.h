#pragma once

#include <atomic>

#include "rangewell/types.h"

namespace rangewell::client {

// Counters that any thread may add to.
class Tallies {
 public:
  void Add(uint64_t Counters::*counter, uint64_t amount = 1) {
    std::atomic_ref(counters_.*counter).fetch_add(amount, std::memory_order_relaxed);
  }

  Counters Snapshot() const {
    Counters copy;
    for (auto counter :
         {&Counters::reads, &Counters::puts, &Counters::lookups, &Counters::renewals, &Counters::requests,
          &Counters::bytes_received, &Counters::bytes_sent, &Counters::retries, &Counters::failed_checks,
          &Counters::misses, &Counters::busy, &Counters::timeouts, &Counters::views}) {
      copy.*counter = std::atomic_ref(counters_.*counter).load(std::memory_order_relaxed);
    }
    return copy;
  }

 private:
  mutable Counters counters_;
};

}  // namespace rangewell::client
