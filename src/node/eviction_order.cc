#include "node/eviction_order.h"

#include <algorithm>
#include <cstdlib>
#include <string_view>
#include <utility>

namespace rangewell::node {
namespace {

constexpr int kMostUses = 3;

}  // namespace

EvictionPolicy PolicyOnTrial() {
  const char* setting = std::getenv("RANGEWELL_TRIAL_EVICTION");
  std::string_view name = setting != nullptr ? setting : "";
  if (name == "sieve") return EvictionPolicy::kSieve;
  if (name == "s3fifo") return EvictionPolicy::kS3Fifo;
  return name == "long" ? EvictionPolicy::kLongProbation : EvictionPolicy::kLru;
}

EvictionOrder::Place EvictionOrder::Add(Entry entry) {
  entry.on_probation = has_probation() && !ghost_places_.contains(entry.key_hash);
  if (!entry.on_probation) return main_.insert(main_.end(), entry);
  probation_pages_ += entry.pages;
  return probation_.insert(probation_.end(), entry);
}

void EvictionOrder::Use(Place place) {
  if (policy_ == EvictionPolicy::kLru) return main_.splice(main_.end(), main_, place);
  place->uses = std::min(place->uses + 1, kMostUses);
}

void EvictionOrder::Remove(Place place) {
  if (place == hand_) ++hand_;
  if (place->on_probation) probation_pages_ -= place->pages;
  (place->on_probation ? probation_ : main_).erase(place);
}

std::optional<Version> EvictionOrder::Choose(const IsPinned& pinned) {
  if (policy_ == EvictionPolicy::kSieve) return ChooseBySieve(pinned);
  if (has_probation()) {
    if (auto victim = ChooseFromProbation(pinned, probation_share_)) return victim;
    if (auto victim = ChooseFromMain(pinned)) return victim;
    if (auto victim = ChooseFromProbation(pinned, 0)) return victim;
    return ChooseFromMain(pinned);
  }
  auto oldest = std::ranges::find_if_not(main_, pinned, &Entry::version);
  return oldest != main_.end() ? std::optional(oldest->version) : std::nullopt;
}

std::optional<Version> EvictionOrder::ChooseBySieve(const IsPinned& pinned) {
  for (size_t steps = 2 * main_.size(); steps > 0; --steps, ++hand_) {
    if (hand_ == main_.end()) hand_ = main_.begin();
    if (std::exchange(hand_->uses, 0) == 0 && !pinned(hand_->version)) return hand_->version;
  }
  return std::nullopt;
}

std::optional<Version> EvictionOrder::ChooseFromProbation(const IsPinned& pinned, size_t down_to_pages) {
  while (!probation_.empty() && probation_pages_ >= down_to_pages) {
    Entry& oldest = probation_.front();
    if (std::exchange(oldest.uses, 0) == 0 && !pinned(oldest.version)) {
      Remember(oldest.key_hash);
      return oldest.version;
    }
    oldest.on_probation = false;
    probation_pages_ -= oldest.pages;
    main_.splice(main_.end(), probation_, probation_.begin());
  }
  return std::nullopt;
}

std::optional<Version> EvictionOrder::ChooseFromMain(const IsPinned& pinned) {
  for (size_t steps = (kMostUses + 1) * main_.size(); steps > 0; --steps) {
    Entry& oldest = main_.front();
    if (oldest.uses == 0 && !pinned(oldest.version)) return oldest.version;
    oldest.uses = std::max(oldest.uses - 1, 0);
    main_.splice(main_.end(), main_, main_.begin());
  }
  return std::nullopt;
}

void EvictionOrder::Remember(uint64_t key_hash) {
  if (!ghost_places_.contains(key_hash)) ghost_places_[key_hash] = ghosts_.insert(ghosts_.end(), key_hash);
  for (; ghosts_.size() > size(); ghosts_.pop_front()) ghost_places_.erase(ghosts_.front());
}

}  // namespace rangewell::node
