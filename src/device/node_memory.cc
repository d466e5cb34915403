#include "device/node_memory.h"

#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include <algorithm>

namespace rangewell::device {
namespace {

constexpr Duration kRetryAfterRefusal = 60s;
constexpr Duration kRetryAfterStall = 5s;   // By then the pool names a silent node as a source no more.
constexpr Duration kSweepInterval = 500ms;  // A dead node's memory stays allocated until we let go of it.

// On standard error, since the default logger would write into the application's output.
void LogRefusal(const Status& status, uint64_t count) {
  spdlog::logger("rangewell", std::make_shared<spdlog::sinks::stderr_color_sink_mt>())
      .warn(
          "the GPU refused to register the memory of this host's node (refused_registrations={}): {}. "
          "Loads from that node take an extra copy. Trying again in a minute.",
          count, status.message());
}

}  // namespace

void NodeMemory::NodeStalled() { stalled_until_ = loop_.Now() + kRetryAfterStall; }

bool NodeMemory::HasRoomFor(const View& view) const {
  uint64_t total = 0;
  for (const MappingPtr& mapping : view.mappings) {
    if (!registrations_.contains(mapping)) total += mapping->bytes().size();
  }
  if (total == 0) return true;
  for (const auto& [mapping, registration] : registrations_) total += mapping->bytes().size();
  return total <= most_bytes_;
}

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
    if (loop_.Now() >= retry_at_) LogRefusal(status, refusals_ + 1);
    ++refusals_;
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
