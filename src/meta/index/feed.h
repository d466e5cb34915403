// The owner's side of mirroring: it tells each standby what has changed in the shards that it stands by for.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "io/loop.h"
#include "meta/index/index.h"

namespace rangewell::meta {

class Feed {
 public:
  // `on_change` is told of a shard whose standby has caught up, or has ceased to keep up.
  Feed(io::Loop& loop, Roster& roster, std::function<void(uint32_t shard)> on_change)
      : loop_(loop), roster_(roster), on_change_(std::move(on_change)) {}

  // A standby that has this very index already goes on from where it is.
  void Offer(uint32_t shard, std::shared_ptr<const Index> index, uint64_t term);
  void Withdraw(uint32_t shard);

  // `stream` tells the standbys' connections apart.
  void Sync(uint64_t stream, const wire::Sync& sync, std::function<void(wire::Message)> respond);
  void StreamClosed(uint64_t stream);

  // A change that is not urgent travels with the next that is, or within a quarter of a second.
  void Changed(uint32_t shard, const std::string& key, bool urgent);
  void NoteKnown(uint32_t shard, NodeId node, bool known);
  void MarkNamed(std::vector<bool>& nodes) const;  // By such notes that have yet to be sent.

  // Between these two, WhenMirrored waits for that member, even if it fails. False unless it has the shard,
  // and has little left to hear.
  bool WaitFor(uint32_t shard, uint64_t member);
  void StopWaiting(uint32_t shard);
  bool Waits(uint32_t shard) const { return offered_.at(shard).standby != 0; }
  // Whether that standby has fallen behind, and either a change waits for it or it has begun another copy.
  // Until then its mirror lacks nothing.
  bool IsInTheWay(uint32_t shard) const;
  // Calls `done` when the standby that is waited for, if there is one, has the changes so far.
  void WhenMirrored(uint32_t shard, io::Callback done);
  // Whether that standby has so much to hear that work which nobody waits for should wait for it.
  bool IsBacklogged(uint32_t shard) const;

  // Answers the calls that are being held. An answer shows the version of the map, so this is how an heir
  // learns at once that a shard has become its own.
  void AnswerNow();
  // How many nodes that member has to serve a shard with.
  size_t NodesOf(uint64_t member) const;

 private:
  enum class Progress { kCopying, kCopied, kSent, kMirrored };

  struct Subscription {
    Progress progress = Progress::kCopying;
    std::optional<std::string> copied_to = {};  // The last key that the copy has sent.
    bool waited_for = false;
  };
  struct Change {
    uint32_t shard = 0;
    std::string key = {};  // If it is empty, the change is to whether the node is known.
    NodeId node = 0;
    bool known = false;
  };
  // Changes are numbered in the order in which they were queued.
  struct Subscriber {
    uint64_t member = 0;
    uint32_t nodes = 0;
    std::map<uint32_t, Subscription> shards;
    std::vector<uint32_t> restarted;
    std::deque<Change> queue;
    std::vector<uint64_t> named;  // The hash of the name that it was last given for each node,
    uint64_t enrolments = 0;      // and the roster's count then.
    uint64_t sent = 0;
    uint64_t acknowledged = 0;
    uint64_t urgent = 0;  // The last that should not wait.
    // Those that somebody has waited for, and that it has yet to acknowledge, each with its deadline.
    std::deque<std::pair<uint64_t, Time>> awaited;
    std::function<void(wire::Message)> respond;  // Set while a call is held.
    std::unique_ptr<io::Timer> hold_timer;
    std::unique_ptr<io::Timer> patience_timer;

    uint64_t queued() const { return sent + queue.size(); }
    bool IsLagging(Time now) const { return !awaited.empty() && now >= awaited.front().second; }
  };
  struct Offered {
    std::shared_ptr<const Index> index;
    uint64_t term = 0;
    uint64_t standby = 0;  // The stream that is waited for.
    std::deque<std::pair<uint64_t, io::Callback>> waiting;
  };

  bool KeepsUp(uint32_t shard) const;
  void Subscribe(Subscriber& subscriber, const wire::Sync& sync);
  void Unsubscribe(Subscriber& subscriber, uint32_t shard);
  void Queue(const Change& change, bool urgent);
  void Hurry(Subscriber& subscriber);
  void AnswerBy(Subscriber& subscriber, Time when);
  void Answer(Subscriber& subscriber);
  void NameNodes(Subscriber& subscriber, wire::Changes& changes) const;
  void Describe(const Change& change, wire::Changes::Change& message) const;
  void ContinueCopies(Subscriber& subscriber, wire::Changes& changes);
  void Acknowledged(Subscriber& subscriber);
  void BePatient(Subscriber& subscriber);

  io::Loop& loop_;
  Roster& roster_;
  std::function<void(uint32_t)> on_change_;
  std::map<uint32_t, Offered> offered_;
  std::map<uint64_t, Subscriber> subscribers_;
};

}  // namespace rangewell::meta
