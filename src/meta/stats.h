#pragma once

#include <array>
#include <cstdint>

#include "base/histogram.h"
#include "wire/messages.pb.h"

namespace rangewell::meta {

// Totals since the server started.
struct Stats {
  uint64_t lookups = 0;
  uint64_t standby_answers = 0;
  uint64_t commits = 0;
  uint64_t retirements = 0;
  uint64_t log_entries = 0;
  uint64_t reviews = 0;  // Of entries, by their reconcilers.
  uint64_t keep_orders = 0;
  uint64_t tombstones = 0;
  uint64_t repairs = 0;
  uint64_t relays = 0;
  uint64_t denials = 0;         // Calls.
  uint64_t turned_away = 0;     // Connections.
  uint64_t takeovers = 0;       // Shards taken from an earlier owner.
  uint64_t cold_takeovers = 0;  // Shards whose index had to be made again from inventories.
  std::array<uint64_t, wire::Answer_ARRAYSIZE> lookup_answers{};
  std::array<uint64_t, wire::Answer_ARRAYSIZE> change_answers{};
  Histogram commit_waits;
  Histogram remove_waits;
};

}  // namespace rangewell::meta
