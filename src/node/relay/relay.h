// A copy of just those bytes of a hot object that are being read, which is served while it fills.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/budget.h"
#include "io/loop.h"
#include "node/relay/partial_copy.h"

namespace rangewell::node {

class RelayCache;

// Readers say what they want, on any thread, and the RelayPuller brings it. Of each part it takes what the
// first reader wants. If a later one wants more it takes the whole part, so none is pulled more than twice.
class Relay {
 public:
  struct Options {
    std::string key;
    Version version;
    Manifest::Ptr manifest;
    std::vector<std::string> sources;  // The best first.
    // Its distance from the holders. It feeds only deeper relays, so none can wait on another in a circle.
    uint32_t depth = 0;
    uint64_t expires_ms = 0;                     // As in an Origin.
    Budget::Reservation attributes_charge = {};  // Set by the relay cache.
  };

  // Where one read finds its bytes, which stay for as long as this does.
  struct Supply {
    struct Stretch {
      size_t first_part;
      std::shared_ptr<PartialCopy> partial_copy;
    };

    const PartialCopy& PartialCopyFor(size_t part) const;

    std::vector<Stretch> stretches;
    uint64_t bytes_to_come = 0;  // That have to be pulled before it is all there.
  };

  Relay(RelayCache& cache, Options options);

  const Options& options() const { return options_; }
  const Parts& parts() const { return options_.manifest->parts(); }

  // Has whatever `extents` lack pulled. Gives nothing if there is no room for that: see RelayCache::Allocate.
  std::optional<Supply> Want(std::span<const Extent> extents, Time displace_idle_since);

  // What has arrived of that part, or null.
  std::shared_ptr<PartialCopy> Arrived(size_t part);
  bool ended() const { return ended_; }
  // Posts `callback` to `loop` once the partial copy has the part, or the relay has ended.
  void WhenReady(const PartialCopy& partial_copy, size_t part, io::Loop& loop, io::Callback callback);

  // For the puller: the next to fill or null, and the news that its bytes have been verified from `begin`
  // to `end`.
  std::shared_ptr<PartialCopy> TakeWanted();
  void Verified(PartialCopy& partial_copy, uint64_t begin, uint64_t end);

  // No more will come.
  void End();

 private:
  // `some` is let go when `whole` has arrived.
  struct Held {
    std::shared_ptr<PartialCopy> some;
    std::shared_ptr<PartialCopy> whole;

    const std::shared_ptr<PartialCopy>& Covering(std::span<const Extent> extents) const;
  };
  struct Waiter {
    const PartialCopy* partial_copy;  // Only compared, since whoever waits may be gone.
    size_t part;
    io::Loop* loop;
    io::Callback callback;
  };

  bool Order(std::span<const Extent> missing, Time displace_idle_since);

  RelayCache& cache_;
  const Options options_;
  std::atomic<bool> ended_ = false;

  std::mutex mutex_;
  std::vector<Held> held_;  // By part.
  std::deque<std::shared_ptr<PartialCopy>> wanted_;
  std::vector<Waiter> waiters_;
};

}  // namespace rangewell::node
