// Orders what the successive owners of one shard do.
#pragma once

#include <compare>
#include <cstdint>

#include "base/time.h"

namespace rangewell {

struct Stamp {
  uint64_t epoch = 0;
  int64_t time = 0;  // In nanoseconds, on the clock of that epoch's owner.

  auto operator<=>(const Stamp&) const = default;
};

inline Stamp StampAt(uint64_t epoch, Time time) { return {epoch, time.time_since_epoch().count()}; }

// What a put settles about its object. Every replica carries it, so that an owner needs no other record.
struct Origin {
  Stamp stamp;
  uint8_t replicas = 0;     // As written.
  bool may_shed = false;    // The put left the number of replicas to the pool.
  uint64_t expires_ms = 0;  // Unix time, as the shard's owner tells it. 0 means never.
};

}  // namespace rangewell
