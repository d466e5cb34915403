#include "storage/index/failure_log.h"

#include <algorithm>

namespace rangewell::storage {

void FailureLog::Add(Holding failure, bool damaged) {
  std::deque<Holding>& failures = damaged ? damaged_ : dropped_;
  if (failures.size() == kRemembered) {
    const auto oldest = counts_.find(failures.front().version);
    if (--oldest->second == 0) counts_.erase(oldest);
    if (damaged) forgotten_epoch_ = std::max(forgotten_epoch_, failures.front().origin.stamp.epoch);
    failures.pop_front();
  }
  ++counts_[failure.version];
  failures.push_back(std::move(failure));
}

void FailureLog::Forget(const Version& version) {
  if (counts_.erase(version) == 0) return;
  for (auto* failures : {&damaged_, &dropped_})
    std::erase_if(*failures, [&](const Holding& failure) { return failure.version == version; });
}

bool FailureLog::WasDroppedAt(Stage stage, const Version& version) const {
  const auto dropped = std::ranges::find(dropped_, version, &Holding::version);
  return dropped != dropped_.end() && dropped->stage == stage;
}

std::vector<Holding> FailureLog::List() const {
  std::vector<Holding> failures(dropped_.begin(), dropped_.end());
  failures.insert(failures.end(), damaged_.begin(), damaged_.end());
  return failures;
}

}  // namespace rangewell::storage
