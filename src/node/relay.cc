#include "node/relay.h"

#include "node/relay_shelf.h"

namespace rangewell::node {

Relay::Relay(RelayShelf& shelf, Terms terms)
    : shelf_(shelf),
      terms_(std::move(terms)),
      object_(shelf.arena(), terms_.manifest->size()),
      states_(object_.parts().count()) {
  object_.set_manifest(terms_.manifest);
}

Relay::~Relay() { shelf_.Released(pages_); }

Relay::Supply Relay::Want(std::span<const Extent> extents) {
  const Parts& parts = object_.parts();
  std::vector<size_t> missing;
  for (const Extent& extent : extents) {
    for (size_t part = parts.Containing(extent.offset); part <= parts.Containing(extent.end() - 1); ++part) {
      if (!ready(part) && (missing.empty() || missing.back() != part)) missing.push_back(part);
    }
  }
  if (missing.empty()) return Supply::kReady;

  std::lock_guard lock(mutex_);
  if (ended_) return Supply::kRefused;
  std::erase_if(missing, [&](size_t part) { return states_[part] != kAbsent; });
  if (missing.empty()) return Supply::kComing;
  std::vector<size_t> holes = object_.HolesIn(missing);
  std::vector<PageNumber> pages;
  if (!shelf_.Allocate(holes.size(), pages)) return Supply::kRefused;
  object_.FillHoles(holes, pages);
  pages_ += pages.size();
  for (size_t part : missing) states_[part] = kWanted;
  shelf_.Wanted(terms_.version);
  return Supply::kComing;
}

void Relay::WhenReady(size_t part, io::Loop& loop, io::Callback callback) {
  std::lock_guard lock(mutex_);
  waiters_.push_back({part, &loop, std::move(callback)});
  WakeWaiters();
}

std::vector<size_t> Relay::TakeWanted(size_t most) {
  std::lock_guard lock(mutex_);
  std::vector<size_t> parts;
  for (size_t part = 0; part < states_.size() && parts.size() < most; ++part) {
    if (states_[part] != kWanted) continue;
    states_[part] = kComing;
    parts.push_back(part);
  }
  return parts;
}

void Relay::SetReady(std::span<const size_t> parts) {
  std::lock_guard lock(mutex_);
  for (size_t part : parts) states_[part].store(kReady, std::memory_order_release);
  WakeWaiters();
}

void Relay::End() {
  std::lock_guard lock(mutex_);
  ended_ = true;
  WakeWaiters();
}

void Relay::WakeWaiters() {
  std::erase_if(waiters_, [&](Waiter& waiter) {
    if (!ended_ && !ready(waiter.part)) return false;
    waiter.loop->Post(std::move(waiter.callback));
    return true;
  });
}

}  // namespace rangewell::node
