#include "node/restart/overflow.h"

#include "node/store/disk.h"

namespace rangewell::node {
namespace {

constexpr uint64_t kMostOnTheirWay = 64 * kMiB;
// Waits are counted in pauses, since the clock runs on while the node is stopped.
constexpr int kPausesPerTick = 250;
constexpr int kScanStalledAfterTicks = 120;
constexpr int kSavesStalledAfterPauses = 10'000;

}  // namespace

Overflow::Overflow(Store& store, Hooks hooks) : store_(store), hooks_(std::move(hooks)) {
  hooks_.recover();
  AwaitScans();
  drives_work_ = store_.disk()->HasOnlyWhatWasLeft();
}

void Overflow::AwaitScans() {
  std::vector<storage::DiskLog*> scanning = store_.disk()->tier().logs();
  for (int pauses = 1; !scanning.empty(); ++pauses) {
    hooks_.pause();
    std::erase_if(scanning, [&](storage::DiskLog* log) {
      return !log->recovering() ||
             (pauses % kPausesPerTick == 0 && log->CountStill() >= kScanStalledAfterTicks);
    });
  }
}

bool Overflow::AwaitRoom(uint64_t size, bool last_copy) {
  if (!drives_work_ || size < storage::kBlockBytes || size > store_.capacity()) return false;
  const uint64_t most = std::min(kMostOnTheirWay, store_.capacity() / 2);
  AwaitAtMost(most - std::min(most, size));
  return drives_work_ && (last_copy || store_.disk()->HasFreeRoomFor(size));
}

void Overflow::AwaitAtMost(uint64_t bytes) {
  uint64_t left = store_.disk()->EvictOutgoing(/*saved_or_not=*/false);
  for (int pauses = 0; left > bytes;) {
    hooks_.pause();
    drives_work_ &= ++pauses < kSavesStalledAfterPauses;
    const uint64_t before = std::exchange(left, store_.disk()->EvictOutgoing(!drives_work_));
    if (left < before) pauses = 0;
  }
}

}  // namespace rangewell::node
