#include "node/eviction_order.h"

#include <algorithm>

namespace rangewell::node {
namespace {

constexpr int kMostUses = 3;  // Each buys one more trip through the queue of the proven.

// The usual share is a tenth, which suits a cache that is filled by misses. Here an object is written before
// anyone has asked for it, and its first read may be a long time coming.
size_t ProbationShare(size_t capacity_pages) { return capacity_pages * 2 / 3; }

}  // namespace

EvictionOrder::EvictionOrder(size_t capacity_pages) : probation_share_(ProbationShare(capacity_pages)) {}

EvictionOrder::Place EvictionOrder::Add(const Version& version, size_t pages) {
  probation_pages_ += pages;
  return probation_.insert(probation_.end(), {version, pages});
}

void EvictionOrder::Use(Place place) { place->uses = std::min(place->uses + 1, kMostUses); }

void EvictionOrder::Remove(Place place) {
  if (place->on_probation) probation_pages_ -= place->pages;
  (place->on_probation ? probation_ : proven_).erase(place);
}

std::optional<Version> EvictionOrder::Choose(const IsPinned& pinned) {
  if (auto victim = ChooseFromProbation(pinned, probation_share_)) return victim;
  if (auto victim = ChooseFromProven(pinned)) return victim;
  // There are no proven replicas, or all are pinned. Whatever is not pinned must then be found.
  if (auto victim = ChooseFromProbation(pinned, 0)) return victim;
  return ChooseFromProven(pinned);
}

std::optional<Version> EvictionOrder::ChooseFromProbation(const IsPinned& pinned, size_t down_to_pages) {
  while (!probation_.empty() && probation_pages_ >= down_to_pages) {
    Entry& oldest = probation_.front();
    if (oldest.uses == 0 && !pinned(oldest.version)) return oldest.version;
    // It keeps its other uses. When a node first fills, many are promoted and one of them must go at once.
    oldest.uses = std::max(oldest.uses - 1, 0);
    oldest.on_probation = false;
    probation_pages_ -= oldest.pages;
    proven_.splice(proven_.end(), probation_, probation_.begin());
  }
  return std::nullopt;
}

std::optional<Version> EvictionOrder::ChooseFromProven(const IsPinned& pinned) {
  for (size_t steps = (kMostUses + 1) * proven_.size(); steps > 0; --steps) {
    Entry& oldest = proven_.front();
    if (oldest.uses == 0 && !pinned(oldest.version)) return oldest.version;
    oldest.uses = std::max(oldest.uses - 1, 0);
    proven_.splice(proven_.end(), proven_, proven_.begin());
  }
  return std::nullopt;
}

}  // namespace rangewell::node
