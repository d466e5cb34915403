// The order in which a node gives up its replicas: S3-FIFO (Yang et al., 2023) with a long probation.
// journal/eviction.md compares it with LRU and SIEVE.
#pragma once

#include <functional>
#include <list>
#include <optional>

#include "rangewell/types.h"

namespace rangewell::node {

// A new replica waits in a queue of probation, and goes when it reaches the end unless it was read meanwhile.
// Those that were read share the rest of the memory, where a flood of writes that nobody reads cannot push
// them out.
class EvictionOrder {
 private:
  struct Entry {
    Version version;
    size_t pages = 0;
    int uses = 0;
    bool on_probation = true;
  };

 public:
  using Place = std::list<Entry>::iterator;
  using IsPinned = std::function<bool(const Version&)>;

  explicit EvictionOrder(size_t capacity_pages);

  Place Add(const Version& version, size_t pages);
  void Use(Place place);
  void Remove(Place place);

  // The next to go, which the caller removes. Nothing if all are pinned.
  std::optional<Version> Choose(const IsPinned& pinned);

  size_t size() const { return probation_.size() + proven_.size(); }

 private:
  std::optional<Version> ChooseFromProbation(const IsPinned& pinned, size_t down_to_pages);
  std::optional<Version> ChooseFromProven(const IsPinned& pinned);

  const size_t probation_share_;
  std::list<Entry> probation_;  // Oldest first, in both.
  std::list<Entry> proven_;
  size_t probation_pages_ = 0;
};

}  // namespace rangewell::node
