// Writes the logs of all of a server's shards to the ledger.
#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "base/lifetime.h"
#include "io/loop.h"
#include "ledger/ledger.h"
#include "meta/ownership/membership.h"

namespace rangewell::meta {

// Writes are committed in groups, one group at a time. Each group is guarded by the member's count of groups,
// and moves that count on. So a group whose answer was lost can simply be sent again, since only one copy
// can ever land. It is guarded by the membership too, which an expulsion or a new pool deletes.
class LogWriter {
 public:
  LogWriter(io::Loop& loop, ledger::Ledger& ledger, Membership& membership)
      : loop_(loop), ledger_(ledger), membership_(membership), timer_(loop.NewTimer()) {}

  uint64_t member() const { return member_; }
  // Gives up all that is queued, and writes under the server's new membership from now on.
  void StartOver();

  // Writes land in order, and are tried until they do.
  void Write(ledger::Cell cell);
  void WhenWritten(io::Callback landed);

  // Whether a group has been failing for longer than any election or overload explains.
  bool stalled() const;

 private:
  struct Queued {
    std::optional<ledger::Cell> cell;
    io::Callback landed;
  };

  void Enqueue(Queued write);
  void ScheduleGroup();
  Duration Timeout() const;
  void StartGroup();
  void SendGroup();
  void Retry();
  void FindOut();
  void GroupLanded();
  void Finish(size_t count);

  io::Loop& loop_;
  ledger::Ledger& ledger_;
  Membership& membership_;
  uint64_t member_ = 0;
  std::deque<Queued> queue_;
  size_t group_size_ = 0;  // The first this many are on their way.
  Time group_started_ = kLongAgo;
  Duration usual_wait_{};  // Of a group.
  Time complained_ = kLongAgo;
  std::unique_ptr<io::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
