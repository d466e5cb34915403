// A copy of just those parts of a hot object that are being read, which is served while it fills.
#pragma once

#include <atomic>
#include <mutex>
#include <string>
#include <vector>

#include "io/loop.h"
#include "node/stored_object.h"

namespace rangewell::node {

class RelayShelf;

// It holds whole parts, each checked on arrival, since a residue made from a piece would hide damage.
// Readers say what they want, on any thread, and the RelayPuller brings it.
class Relay {
 public:
  struct Terms {
    std::string key;
    Version version;
    Manifest::Ptr manifest;
    std::vector<std::string> sources;  // The best first.
    // Its distance from the holders. It feeds only deeper relays, so none can wait on another in a circle.
    uint32_t depth = 0;
  };

  Relay(RelayShelf& shelf, Terms terms);
  ~Relay();

  const Terms& terms() const { return terms_; }
  StoredObject& object() { return object_; }

  enum class Supply { kReady, kComing, kRefused };
  // Has the parts that `extents` touch pulled, if they are not here and there is room for them.
  Supply Want(std::span<const Extent> extents);

  bool ready(size_t part) const { return states_[part].load(std::memory_order_acquire) == kReady; }
  bool ended() const { return ended_; }
  // Posts `callback` to `loop` once the part is ready or the relay has ended.
  void WhenReady(size_t part, io::Loop& loop, io::Callback callback);

  // For the puller: the next parts to bring, in order, and the news that some have been brought and marked.
  std::vector<size_t> TakeWanted(size_t most);
  void SetReady(std::span<const size_t> parts);

  // No more parts will come.
  void End();

 private:
  enum State : uint8_t { kAbsent, kWanted, kComing, kReady };
  struct Waiter {
    size_t part;
    io::Loop* loop;
    io::Callback callback;
  };

  void WakeWaiters();

  RelayShelf& shelf_;
  const Terms terms_;
  StoredObject object_;
  std::vector<std::atomic<State>> states_;
  std::atomic<bool> ended_ = false;

  std::mutex mutex_;
  size_t pages_ = 0;
  std::vector<Waiter> waiters_;
};

}  // namespace rangewell::node
