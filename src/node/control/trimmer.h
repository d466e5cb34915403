// A node's part in quotas: it says what it holds of a namespace, and evicts as much as it is told to. See
// meta/placement/quotas.h.
#pragma once

#include <deque>
#include <map>

#include "io/loop.h"
#include "node/store/quota_account.h"
#include "wire/messages.pb.h"

namespace rangewell::node {

// Meta servers go by the numbers of their links, and namespaces by their marks.
class Trimmer {
 public:
  using Send = std::function<void(uint64_t server, const wire::Message&)>;

  Trimmer(io::Loop& loop, Store& store, Send send) : loop_(loop), store_(store), send_(std::move(send)) {}

  // From a server of the node's own pool.
  void TakeHeartbeat(uint64_t server, const wire::MetaHeartbeat& heartbeat);
  void TakeOrder(uint64_t server, const wire::Trim& trim, uint64_t census);  // 0 if it begins none.
  void StreamClosed(uint64_t server) { censuses_.erase(server); }
  void DrainEnded() { drain_ended_ = loop_.Now(); }
  void Report(uint64_t mark);              // Soon.
  void NoteSync(Time oldest, bool rests);  // As ShardTable::OldestSync gives it, and whether streams rest.

 private:
  struct Watch {
    uint64_t server = 0;
    uint64_t step = 0;
    uint64_t gone = 0;  // These two are as in the order that is being carried out.
    TrimScope scope = {};
    bool due = false;
  };

  bool CaughtUp() const;
  void Run();

  io::Loop& loop_;
  Store& store_;
  const Send send_;
  std::map<uint64_t, Watch> watches_;
  std::deque<uint64_t> due_;
  std::map<uint64_t, uint64_t> censuses_;  // Each server's latest, which reports to it repeat as their id.
  Time heard_of_disks_ = kLongAgo;
  Time drain_ended_ = kLongAgo;
  Duration sync_lasts_ = kSilenceLimit;
  Time oldest_sync_ = kLongAgo;
  bool caught_up_ = false;  // When that was noted.
  std::unique_ptr<io::Timer> timer_ = loop_.NewTimer();
};

}  // namespace rangewell::node
