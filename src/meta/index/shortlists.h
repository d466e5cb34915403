// Lists of a shard's entries, so that what befalls one node costs a visit to its entries and not to all.
//
// Each node has a list. A place on one takes eight bytes, and names the entry by most of its key's hash.
#pragma once

#include <absl/container/btree_set.h>

#include <optional>

#include "base/ids.h"
#include "meta/roster.h"

namespace rangewell::meta {

class Shortlists {
 public:
  using List = NodeId;
  static constexpr List kExtra = kMaxNodes;  // It is no node's.
  static constexpr int kBitsDropped = 17;
  static_assert(kExtra < (1 << kBitsDropped));

  void Add(List list, std::string_view key) { places_.insert(PlaceOf(list, StableHash(key))); }
  void Remove(List list, std::string_view key) {
    if (const auto place = places_.find(PlaceOf(list, StableHash(key))); place != places_.end())
      places_.erase(place);
  }

  // The first and the last hash that a place stands for.
  struct Hashes {
    uint64_t first = 0;
    uint64_t last = 0;
  };
  // Of the list's next place after `passed`, or of its first.
  std::optional<Hashes> Next(List list, const std::optional<Hashes>& passed) const {
    const auto place =
        passed ? places_.upper_bound(PlaceOf(list, passed->first)) : places_.lower_bound(PlaceOf(list, 0));
    if (place == places_.end() || *place > PlaceOf(list, UINT64_MAX)) return std::nullopt;
    const uint64_t first = *place << kBitsDropped;
    return Hashes{first, first | ((uint64_t{1} << kBitsDropped) - 1)};
  }

 private:
  static uint64_t PlaceOf(List list, uint64_t hash) {
    return uint64_t{list} << (64 - kBitsDropped) | hash >> kBitsDropped;
  }

  absl::btree_multiset<uint64_t> places_;
};

}  // namespace rangewell::meta
