// The owner's side of mirroring: it tells each standby what has changed in the shards that it stands by for.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "io/loop.h"
#include "wire/messages.pb.h"

namespace rangewell::meta {

class Feed {
 public:
  // Where the feed gets what it sends.
  struct Source {
    std::function<std::optional<std::vector<std::string>>(uint32_t shard)> keys;  // None unless served here.
    std::function<void(uint32_t shard, const std::string& key, wire::Changes::Change&)> describe;
    std::function<bool()> confirmed;
  };

  Feed(io::Loop& loop, Source source) : loop_(loop), source_(std::move(source)) {}

  // `stream` tells the standbys' connections apart.
  void Sync(uint64_t stream, const wire::Sync& sync, std::function<void(wire::Message)> respond);
  void StreamClosed(uint64_t stream);
  void ShardEnded(uint32_t shard);

  // A change that is not urgent travels with the next that is, or within a quarter of a second.
  void Changed(uint32_t shard, const std::string& key, bool urgent);

  // Calls `done` when the standby has the changes so far, or soon in any case: its silence stops nothing.
  void WhenMirrored(uint32_t shard, io::Callback done);

  // Answers the calls that are being held. An answer shows the version of the map, so this is how an heir
  // learns at once that a shard has become its own.
  void AnswerNow();

  // Whether that member has acknowledged a copy of the shard that it may answer from, and has at least so
  // many nodes to serve it with.
  bool ReadyToInherit(uint32_t shard, uint64_t member, size_t nodes) const;

 private:
  enum class Progress { kCopying, kVouchedFor, kMirrored };

  // Changes are numbered in the order in which they were queued.
  struct Subscriber {
    uint64_t member = 0;
    uint32_t nodes = 0;
    std::map<uint32_t, Progress> shards;
    std::vector<uint32_t> restarted;
    std::deque<std::pair<uint32_t, std::string>> queue;
    uint64_t sent = 0;
    uint64_t acknowledged = 0;
    uint64_t urgent = 0;                         // The last that should not wait.
    std::function<void(wire::Message)> respond;  // Set while a call is held.
    std::unique_ptr<io::Timer> hold_timer;
    std::deque<std::pair<uint64_t, io::Callback>> waiting;
    std::unique_ptr<io::Timer> patience_timer;
    bool lagging = false;
    bool behind = false;  // The last answer left changes in the queue.

    uint64_t queued() const { return sent + queue.size(); }
  };

  void Subscribe(Subscriber& subscriber, const wire::Sync& sync);
  void Hurry(Subscriber& subscriber);
  void AnswerBy(Subscriber& subscriber, Time when);
  void Answer(Subscriber& subscriber);
  void Release(Subscriber& subscriber, uint64_t up_to);

  io::Loop& loop_;
  Source source_;
  std::map<uint64_t, Subscriber> subscribers_;
};

}  // namespace rangewell::meta
