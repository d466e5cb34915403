#include "meta/log/past.h"

#include <algorithm>

namespace rangewell::meta {
namespace {

// The head is written again with every entry.
constexpr int kMostEarlierEpochs = 256;
constexpr int kMostOustedRuns = 64;

uint32_t LowHalf(uint64_t random) { return static_cast<uint32_t>(random); }

// An older release forgets epochs without adding to them, and so does a repair.
bool EarlierEpochsAreWhole(const wire::LogHead& head) {
  return !head.earlier_epochs().empty() && head.earlier_epochs_size() == head.earlier_terms_size() &&
         *head.earlier_epochs().rbegin() == head.forgotten_epoch();
}

// No replica that was last synced before it is believed anyway.
uint64_t FirstEpochNeeded(const wire::LogHead& head) {
  uint64_t first = head.absences().empty() ? UINT64_MAX : 0;
  if (head.has_checkpoint()) first = std::min(first, head.checkpoint().epoch());
  for (const wire::View& view : head.views()) first = std::min(first, view.id().epoch());
  return std::max(first, head.base().epoch());
}

}  // namespace

void ForgetEpoch(wire::LogHead& head, const wire::Position& last) {
  auto& epochs = *head.mutable_earlier_epochs();
  auto& terms = *head.mutable_earlier_terms();
  if (!EarlierEpochsAreWhole(head)) {
    epochs.Clear();
    terms.Clear();
  }
  const uint64_t needed = FirstEpochNeeded(head);
  while (!epochs.empty() &&
         (epochs.size() >= kMostEarlierEpochs || (epochs.size() > 1 && epochs[1] < needed))) {
    epochs.erase(epochs.begin());
    terms.erase(terms.begin());
  }
  head.set_forgotten_epoch(std::max(head.forgotten_epoch(), last.epoch()));
  epochs.Add(head.forgotten_epoch());
  terms.Add(LowHalf(last.term()));
}

uint64_t LastUnknownEpoch(const wire::LogHead& head) {
  return EarlierEpochsAreWhole(head) ? head.earlier_epochs(0) : head.forgotten_epoch();
}

bool MayHaveForgotten(const wire::LogHead& head, const wire::Position& entry) {
  return entry.epoch() <= LastUnknownEpoch(head) ||
         std::ranges::count(head.earlier_terms(), LowHalf(entry.term())) > 0;
}

void Oust(wire::LogHead& head, Incarnation run) {
  if (IsOusted(head, run)) return;
  auto& runs = *head.mutable_ousted_runs();
  if (runs.size() >= kMostOustedRuns) runs.erase(runs.begin());
  runs.Add(LowHalf(run));
}

void Reinstate(wire::LogHead& head, Incarnation run) {
  auto& runs = *head.mutable_ousted_runs();
  runs.erase(std::ranges::remove(runs, LowHalf(run)).begin(), runs.end());
}

bool IsOusted(const wire::LogHead& head, Incarnation run) {
  return std::ranges::count(head.ousted_runs(), LowHalf(run)) > 0;
}

}  // namespace rangewell::meta
