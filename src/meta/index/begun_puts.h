// The keys whose puts have lately been given nodes, and have yet to commit. A reader that misses one of them
// is told so, and may wait a moment.
#pragma once

#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace rangewell::meta {

// It is only a hint, so it has a fixed size, and one key may push another out.
class BegunPuts {
 public:
  void Add(std::string_view key, Time now) { slots_[IndexOf(key)] = {StableHash(key), now + kKeptFor}; }
  void Remove(std::string_view key) {
    if (Slot& slot = slots_[IndexOf(key)]; slot.key_hash == StableHash(key)) slot = {};
  }
  bool Contains(std::string_view key, Time now) const {
    const Slot& slot = slots_[IndexOf(key)];
    return now < slot.until && slot.key_hash == StableHash(key);
  }

 private:
  static constexpr Duration kKeptFor = 1s;  // A writer that gives up does not say so.
  static constexpr size_t kSlots = 16384;

  struct Slot {
    uint64_t key_hash = 0;
    Time until = kLongAgo;
  };

  static size_t IndexOf(std::string_view key) { return Scramble(StableHash(key)) % kSlots; }

  std::vector<Slot> slots_{kSlots};
};

}  // namespace rangewell::meta
