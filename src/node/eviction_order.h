// The order in which a node gives up its replicas. Four policies are on trial: see journal/eviction.md.
#pragma once

#include <functional>
#include <list>
#include <optional>
#include <unordered_map>

#include "rangewell/types.h"

namespace rangewell::node {

enum class EvictionPolicy {
  kLru,
  kSieve,          // A hand sweeps from old to new, and takes what has not been read since it last passed.
  kS3Fifo,         // What is not read while in a short queue of probation never enters the main one.
  kLongProbation,  // The same, with two thirds of the memory for probation.
};

// From RANGEWELL_TRIAL_EVICTION: "sieve", "s3fifo", "long", or else LRU.
EvictionPolicy PolicyOnTrial();

class EvictionOrder {
 public:
  struct Entry {
    Version version;
    uint64_t key_hash = 0;
    size_t pages = 0;
    int uses = 0;
    bool on_probation = false;
  };
  using Place = std::list<Entry>::iterator;
  using IsPinned = std::function<bool(const Version&)>;

  EvictionOrder(EvictionPolicy policy, size_t capacity_pages)
      : policy_(policy),
        probation_share_(policy == EvictionPolicy::kLongProbation ? capacity_pages * 2 / 3
                                                                  : capacity_pages / 10) {}

  Place Add(Entry entry);
  void Use(Place place);
  void Remove(Place place);

  // The next to go, which the caller removes. Nothing if all are pinned.
  std::optional<Version> Choose(const IsPinned& pinned);

  size_t size() const { return main_.size() + probation_.size(); }

 private:
  std::optional<Version> ChooseBySieve(const IsPinned& pinned);
  std::optional<Version> ChooseFromProbation(const IsPinned& pinned, size_t down_to_pages);
  std::optional<Version> ChooseFromMain(const IsPinned& pinned);
  bool has_probation() const {
    return policy_ == EvictionPolicy::kS3Fifo || policy_ == EvictionPolicy::kLongProbation;
  }
  void Remember(uint64_t key_hash);

  const EvictionPolicy policy_;
  const size_t probation_share_;
  std::list<Entry> main_;  // Oldest first, in all three lists.
  Place hand_ = main_.end();
  std::list<Entry> probation_;
  size_t probation_pages_ = 0;
  std::list<uint64_t> ghosts_;  // Keys that failed probation. If written again they skip it.
  std::unordered_map<uint64_t, std::list<uint64_t>::iterator> ghost_places_;
};

}  // namespace rangewell::node
