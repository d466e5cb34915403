// What becomes of the replicas that are set aside while their drive is held.
#include "known/harm.h"
#include "node/small_store.h"
#include "node/store/disk.h"

namespace rangewell::node {
namespace {

class HeldDrive : public SmallStore {};

TEST_F(HeldDrive, ASaveThatWasUnderWayStillOverwritesHeldReplicasUncounted) {
  Start(32 * kMiB);
  AddDrive(64 * kMiB);
  while (stats().disk_evictions == 0) Put(256 * kKiB);
  storage::DiskLog& log = *store_->disk()->tier().logs()[0];
  store_->disk()->SendOut(Put(15 * kMiB));
  for (const uint64_t begun = log.segments_begun(); log.segments_begun() == begun;) {
    ASSERT_FALSE(drive_->pending.empty());
    drive_->RunOne(0);
  }
  const StoreStats before = stats();
  std::vector<storage::Listing> held;
  log.Hold();
  store_->disk()->Withhold(log, held);
  LetOthersAct();
  store_->disk()->Readmit(log, std::move(held));
  log.EndReturn();
  KNOWN_ISSUE(stats().replicas + stats().evictions >= before.replicas + before.evictions);
}

}  // namespace
}  // namespace rangewell::node
