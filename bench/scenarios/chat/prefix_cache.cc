#include "scenarios/chat/prefix_cache.h"

#include <algorithm>

namespace rangewell::bench {

void PrefixCache::Serve(std::span<const uint64_t> request) {
  const size_t known =
      std::ranges::find_if(request, [&](uint64_t block) { return !places_.contains(block); }) -
      request.begin();
  size_t read = 0;
  while (read < known) {
    const Place first = places_[request[read]];
    size_t run = 1;
    for (; read + run < known; ++run) {
      const Place next = places_[request[read + run]];
      if (next.object != first.object || next.index != first.index + run) break;
    }
    if (!store_.Read(first.object, first.index, run)) break;
    read += run;
  }
  seen_before_ += known;
  hits_ += read;
  if (read == request.size()) return;
  for (size_t i = read; i < request.size(); ++i) places_[request[i]] = {objects_, i - read};
  store_.Put(objects_++, request.size() - read);
}

void IdealLru::Put(uint32_t object, uint64_t blocks) {
  entries_[object] = oldest_first_.insert(oldest_first_.end(), {object, blocks});
  for (used_ += blocks; used_ > capacity_; oldest_first_.pop_front()) {
    used_ -= oldest_first_.front().blocks;
    entries_.erase(oldest_first_.front().object);
  }
}

bool IdealLru::Read(uint32_t object, uint64_t, uint64_t) {
  const auto entry = entries_.find(object);
  if (entry == entries_.end()) return false;
  oldest_first_.splice(oldest_first_.end(), oldest_first_, entry->second);
  return true;
}

}  // namespace rangewell::bench
