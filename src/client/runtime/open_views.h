// The views that a client has open. Each keeps a connection, which is what holds its pages at the node.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "io/fork_guard.h"
#include "transfer/jobs/view_fetch.h"

namespace rangewell::client {

// Safe to use from any thread. It is destroyed while the loops are not running, and after every pin.
class OpenViews {
 public:
  static constexpr size_t kMaxViews = 1024;

  struct Unreserve {
    void operator()(OpenViews* views) const { --views->reserved_; }
  };
  using Place = std::unique_ptr<OpenViews, Unreserve>;

  explicit OpenViews(uint64_t random) : viewer_(random | 1) {}

  // Names this client to the node, which limits how much each may hold.
  uint64_t viewer() const { return viewer_; }

  // Null if the views that are open, and those that are being opened, leave no room.
  Place Reserve() {
    std::lock_guard lock(mutex_);
    if (reserved_ + fetches_.size() - releasing_.size() >= kMaxViews) return nullptr;
    ++reserved_;
    return Place(this);
  }

  // Keeps a fetch that has given its view. When the result goes, the fetch is released on `loop`, its own.
  std::shared_ptr<void> Keep(Place place, io::Loop& loop, std::unique_ptr<transfer::ViewFetch> fetch) {
    transfer::ViewFetch* kept = fetch.get();
    std::lock_guard lock(mutex_);
    fetches_[kept] = std::move(fetch);
    place.reset();
    return {kept, [this, &loop](transfer::ViewFetch* done) { Release(loop, done); }};
  }

  // Call this when the loops have stopped for good, and nothing else uses their connections any more. From
  // then on a view is released by closing its connection, on the thread that lets go of it.
  void LoopsStopped() {
    std::lock_guard lock(mutex_);
    loops_stopped_ = true;
    for (transfer::ViewFetch* fetch : std::exchange(releasing_, {})) fetches_.erase(fetch);
  }

 private:
  void Release(io::Loop& loop, transfer::ViewFetch* fetch) {
    const io::ForkGuard guard;
    std::lock_guard lock(mutex_);
    if (loops_stopped_) return void(fetches_.erase(fetch));
    releasing_.insert(fetch);
    loop.Post([this, fetch] {
      fetch->Release();
      std::lock_guard lock(mutex_);
      releasing_.erase(fetch);
      fetches_.erase(fetch);
    });
  }

  const uint64_t viewer_;
  mutable std::mutex mutex_;
  std::map<transfer::ViewFetch*, std::unique_ptr<transfer::ViewFetch>> fetches_;
  std::set<transfer::ViewFetch*> releasing_;  // Those that their loops have yet to release.
  std::atomic<size_t> reserved_ = 0;
  bool loops_stopped_ = false;
};

}  // namespace rangewell::client
