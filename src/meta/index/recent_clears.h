// The clears that an owner has lately stamped. They refuse the puts of data that is older than they are, so
// that such a put ends the same way whether it commits before a clear or after it. See client/dated_puts.h.
#pragma once

#include <deque>
#include <string_view>

#include "base/ids.h"
#include "base/stamp.h"

namespace rangewell::meta {

class RecentClears {
 public:
  static constexpr size_t kMaxRemembered = 1024;

  // The stamps must rise.
  void Add(std::string_view prefix, Stamp stamp) {
    if (clears_.size() == kMaxRemembered) {
      forgotten_ = clears_.front().stamp;
      clears_.pop_front();
    }
    clears_.push_back({stamp, StableHash(prefix), prefix.size()});
  }

  // Whether a clear of the key was stamped at `since` or later, or one that has been forgotten was.
  bool MayCover(std::string_view key, Stamp since) const {
    for (auto clear = clears_.rbegin(); clear != clears_.rend() && clear->stamp >= since; ++clear) {
      if (StableHash(key.substr(0, clear->prefix_bytes)) == clear->prefix_hash) return true;
    }
    return forgotten_ >= since;
  }

 private:
  struct Clear {
    Stamp stamp;
    uint64_t prefix_hash;
    size_t prefix_bytes;
  };

  std::deque<Clear> clears_;
  Stamp forgotten_;
};

}  // namespace rangewell::meta
