#include "meta/log/past.h"

#include <algorithm>

namespace rangewell::meta {
namespace {

// The head is written again with every entry.
constexpr int kMostEarlierEpochs = 256;

uint32_t LowHalf(uint64_t random) { return static_cast<uint32_t>(random); }

// An earlier release may have forgotten epochs without adding to them.
bool EarlierEpochsAreWhole(const wire::LogHead& head) {
  return !head.earlier_epochs().empty() && head.earlier_epochs_size() == head.earlier_terms_size() &&
         *head.earlier_epochs().rbegin() == head.forgotten_epoch();
}

// No replica that was last synced before it is believed anyway.
uint64_t FirstEpochNeeded(const wire::LogHead& head, bool all_present) {
  uint64_t first = all_present ? UINT64_MAX : 0;
  if (head.has_checkpoint()) first = std::min(first, head.checkpoint().epoch());
  return std::max(first, head.base().epoch());
}

}  // namespace

void ForgetEpoch(wire::LogHead& head, const wire::Position& last, bool all_present) {
  auto& epochs = *head.mutable_earlier_epochs();
  auto& terms = *head.mutable_earlier_terms();
  if (!EarlierEpochsAreWhole(head)) {
    epochs.Clear();
    terms.Clear();
  }
  const uint64_t needed = FirstEpochNeeded(head, all_present);
  while (!epochs.empty() &&
         (epochs.size() >= kMostEarlierEpochs || (epochs.size() > 1 && epochs[1] < needed))) {
    epochs.erase(epochs.begin());
    terms.erase(terms.begin());
  }
  head.set_forgotten_epoch(std::max(head.forgotten_epoch(), last.epoch()));
  epochs.Add(head.forgotten_epoch());
  terms.Add(LowHalf(last.term()));
}

bool MayHaveForgotten(const wire::LogHead& head, const wire::Position& entry) {
  // Nothing tells the log's own epochs up to this one from those of another history.
  const uint64_t unknown = EarlierEpochsAreWhole(head) ? head.earlier_epochs(0) : head.forgotten_epoch();
  return entry.epoch() <= unknown || std::ranges::count(head.earlier_terms(), LowHalf(entry.term())) > 0;
}

}  // namespace rangewell::meta
