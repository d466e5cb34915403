#include "device/node_memory.h"

#include <algorithm>

namespace rangewell::device {
namespace {

constexpr Duration kRetryAfterRefusal = 60s;
constexpr Duration kSweepInterval = 500ms;  // A dead node's memory stays allocated until we let go of it.

}  // namespace

std::shared_ptr<void> NodeMemory::Use(View view) {
  for (MappingPtr& mapping : view.mappings) {
    const auto [entry, is_new] = registrations_.try_emplace(mapping);
    if (is_new) Register(mapping);
    mapping = entry->second;
  }
  if (std::ranges::count(view.mappings, nullptr) > 0) return nullptr;
  return std::make_shared<View>(std::move(view));
}

void NodeMemory::Register(const MappingPtr& mapping) {
  slow_loop_.Post([this, mapping] {
    loop_.Post([this, mapping, status = device_.Register(mapping->bytes(), /*read_only=*/true)] {
      Registered(mapping, status);
    });
  });
}

void NodeMemory::Registered(const MappingPtr& mapping, const Status& status) {
  if (!status.ok()) {
    registrations_.erase(mapping);
    retry_at_ = loop_.Now() + kRetryAfterRefusal;
    return;
  }
  // The callback owns the mapping, which therefore stays mapped until the device has let go of it.
  registrations_[mapping] = {mapping.get(), [this, mapping](const Mapping*) {
                               slow_loop_.Post([this, mapping] { device_.Unregister(mapping->bytes()); });
                             }};
  if (!sweep_timer_) sweep_timer_ = loop_.NewTimer();
  if (!sweep_timer_->pending()) DropRetired();
}

void NodeMemory::DropRetired() {
  std::erase_if(registrations_, [](const auto& entry) { return entry.second && entry.first->retired(); });
  if (!registrations_.empty()) sweep_timer_->Set(loop_.Now() + kSweepInterval, [this] { DropRetired(); });
}

}  // namespace rangewell::device
