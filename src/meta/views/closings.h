// Decides when no lease under a superseded view can be running, so that the view may be retired.
//
// Usually each of its servers says so. One that has left the map cannot, and may be polling beyond a
// partition. The view is *closed* once no such poll can succeed. Every server follows this, so that a new
// keeper has nothing to wait for again.
#pragma once

#include <map>
#include <set>
#include <string>

#include "meta/ownership/watches.h"

namespace rangewell::meta {

class Closings {
 public:
  Closings(io::Loop& loop, Roster& roster) : loop_(loop), roster_(roster) {}

  void Follow(const ViewLog& log, const wire::PoolMap& map, const Watches& watches);  // All are of one poll.

  const wire::ViewDelta& news() const { return news_; }  // Its `retired` and `progress`, for the next entry.
  // The addresses of the servers whose silence keeps a view from closing, beyond the usual wait.
  const std::set<std::string>& awaited_servers() const { return awaited_servers_; }
  // Whether such a server may be hearing silent members, and renewing their leases. It needs no usual wait.
  bool leavers_may_serve() const { return leavers_may_serve_; }

 private:
  // A server has been seen to have read the next view, or else to have left the map.
  struct Quiet {
    Time since;
    bool has_read_next = false;  // Otherwise it may still poll.
  };
  struct Closing {
    Time superseded;
    std::map<uint64_t, Quiet> quiet = {};  // By the server's id.
    Time closed = kNever;
  };
  struct Superseded {
    const View& view;
    uint64_t next;  // The view after it.
    RunHashes leavers;
  };

  bool HasRunOut(const Superseded& old, const ViewLog& log, const wire::PoolMap& map, const Watches& watches);
  bool VotersHaveMovedOn(const Superseded& old, const ViewLog& log) const;

  io::Loop& loop_;
  Roster& roster_;
  uint64_t generation_ = 0;
  std::map<uint64_t, Closing> closings_;  // By the view's number.
  wire::ViewDelta news_;
  std::set<std::string> awaited_servers_;
  bool leavers_may_serve_ = false;
};

}  // namespace rangewell::meta
