// A node's relays, and their share of its memory. Safe to use from any thread.
#pragma once

#include <functional>
#include <map>

#include "base/limits.h"
#include "node/relay/relay.h"

namespace rangewell::node {

// Relays take only pages that are free, and so never cost a replica. The Store keeps a few free for them
// even when it is full, and takes back any more than that before it evicts.
class RelayCache {
 public:
  static constexpr size_t kMaxRelays = 256;

  struct Hooks {
    std::function<void(const Version&)> wanted;  // The relay has parts to be pulled.
    std::function<void(const Relay&)> lost;      // It went without its owner's asking.
    // Appends that many pages, or none, at the cost only of idle relays.
    std::function<bool(std::string_view name_space, size_t count, PageRuns& pages)> allocate;
  };

  // A relay that nobody is waiting for displaces only one that has been idle this long. Otherwise, with more
  // hot objects than room, they would push each other out before any had paid for its filling.
  static constexpr Duration kIdleAfter = 8s;

  RelayCache(std::shared_ptr<Arena> arena, Hooks hooks)
      : arena_(std::move(arena)), hooks_(std::move(hooks)) {}

  // Null if there is no room. If the version is relayed already, gives that relay.
  std::shared_ptr<Relay> Open(Relay::Options options, Time now, Time displace_idle_since);

  void NoteUse(const Version& version, Time now);
  // The relays that have been read since the last call, and how often.
  std::vector<std::pair<std::shared_ptr<Relay>, uint32_t>> TakeReads();
  // Null if there is none.
  std::shared_ptr<Relay> Peek(const Version& version);
  std::vector<std::shared_ptr<Relay>> List();

  void Drop(const Version& version);
  void Lose(const Relay& lost);
  size_t LoseAll();  // Even those that are being read. Gives the pages that they had.
  // Gives up the relay that has been idle longest, if that is since before `idle_since`.
  bool Shed(Time idle_since = kNever);

  // Ends the one that has been idle longest, though it is in use, unless the last to end in this way still
  // is. Says whether there may be readers to cut off.
  bool GiveWay();

  // Whether `count` more pages could stay, at the cost only of relays that have been idle since `idle_since`.
  bool MakeRoomToStay(size_t count, Time idle_since);

  size_t pages() const { return pages_; }
  size_t reserve() const { return arena_->InWholeBlocks(arena_->page_count() * 3 / 100); }

  // For relays.
  // An empty partial copy for each batch of extents, or none if there is no room for all. Unless the time is
  // kNever, the room must be such as MakeRoomToStay makes.
  std::vector<std::shared_ptr<PartialCopy>> Allocate(const Relay::Options& options,
                                                     std::span<const std::span<const Extent>> batches,
                                                     Time displace_idle_since);
  void Wanted(const Version& version) const { hooks_.wanted(version); }

 private:
  struct Cached {
    std::shared_ptr<Relay> relay;
    Time last_used;
    uint32_t reads = 0;
  };

  std::shared_ptr<Relay> Take(const Version& version, const Relay* only);
  bool TakePages(std::string_view name_space, size_t count, PageRuns& pages);

  const std::shared_ptr<Arena> arena_;
  const Hooks hooks_;
  // They lie outside the arena, and unlike checksums are not in proportion to an object's bytes.
  const Budget attributes_{16 * kMiB};
  std::atomic<size_t> pages_ = 0;
  std::mutex mutex_;
  std::map<Version, Cached> relays_;
  std::weak_ptr<Relay> giving_way_;
};

}  // namespace rangewell::node
