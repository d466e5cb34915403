// Keeps the memory of this host's node registered with a device, so that a read can be copied straight out of
// it. A mapping is registered when a read first meets it. That takes longer than the read, so it is done on
// another thread, and reads use the ring meanwhile. Apart from that, everything here runs on one loop.
#pragma once

#include <algorithm>
#include <atomic>
#include <map>
#include <memory>

#include "device/device.h"
#include "io/loop.h"
#include "rangewell/view.h"

namespace rangewell::device {

class NodeMemory {
 public:
  // `slow_loop` is where the device is called.
  NodeMemory(Device& device, io::Loop& loop, io::Loop& slow_loop, uint64_t most_bytes)
      : device_(device), loop_(loop), slow_loop_(slow_loop), most_bytes_(most_bytes) {}

  // False for a while after the device has refused a mapping, when opening a view would be wasted work, and
  // after the node has left a view unanswered, when each further one would wait as long.
  bool worth_trying() const { return loop_.Now() >= std::max(retry_at_, stalled_until_); }
  void NodeStalled();

  // How often the device has refused a mapping. Any thread may ask.
  uint64_t refusals() const { return refusals_; }

  // False if `view` lies in memory that is not registered, and would take the total past the limit.
  bool HasRoomFor(const View& view) const;

  // If the device can copy from all of `view`, returns something that keeps it so, and keeps the view open.
  // Otherwise returns null, and begins to register what is missing.
  std::shared_ptr<void> Use(View view);

 private:
  using MappingPtr = std::shared_ptr<const Mapping>;

  void Register(const MappingPtr& mapping);
  void Registered(const MappingPtr& mapping, const Status& status);
  void DropRetired();

  Device& device_;
  io::Loop& loop_;
  io::Loop& slow_loop_;
  const uint64_t most_bytes_;
  // Null while it is being registered. A mapping is unregistered when the last copy of its value has gone.
  std::map<MappingPtr, std::shared_ptr<const Mapping>> registrations_;
  Time retry_at_ = kLongAgo;
  Time stalled_until_ = kLongAgo;
  std::atomic<uint64_t> refusals_ = 0;
  std::unique_ptr<io::Timer> sweep_timer_;
};

}  // namespace rangewell::device
