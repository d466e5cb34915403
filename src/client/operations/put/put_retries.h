// Which nodes a put avoids, how long it waits for one, and when it gives up. It has no I/O or clock.
//
// Nothing here bears on safety: any of these choices can cost a put its time or its success, but none can
// make its answer wrong.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "base/time.h"
#include "wire/messages.pb.h"

namespace rangewell::client {

class PutRetries {
 public:
  static constexpr Duration kFirstIdleTimeout = 500ms;  // Longer than TCP's first retransmission timeout.

  void UploadFailed(const std::string& node, const wire::Response& response);
  bool any_failed() const { return last_failure_.answer != wire::OK; }
  wire::Response LastFailure() const;
  const std::vector<std::string>& failed_nodes() const { return failed_nodes_; }
  // For when there is no other node to turn to: forgets the failed ones, unless that has been done too often.
  bool GiveSecondChance();
  // How long the next upload's node may be silent.
  Duration idle_timeout() const;

  // Counts a node's refusal for lack of room, and says whether the put should now end as busy.
  bool SoughtRoomEnough(size_t replicas, Time now);
  // The owner has left a node out while it checks its address again. Says whether to go on waiting for that.
  bool AwaitsRecheck(Time now);
  // Whatever kept this client from the owner may have kept the nodes from it too, and they may redial later.
  void OwnerWasSilent(Time now) { owner_silent_at_ = now; }
  bool NodesMayBeReturning(Time now) const;

  // A put avoids nodes that are slow, until that leaves too few.
  bool avoids_slow_nodes() const { return avoids_slow_nodes_; }
  void SettleForSlowNodes() { avoids_slow_nodes_ = false; }
  // Counts a slow node that was replaced, and says whether the trouble is now more likely at this end.
  bool ReplacedEnough();

 private:
  struct Failure {
    wire::Answer answer = wire::OK;
    std::string reason;
  };

  std::vector<std::string> failed_nodes_;
  Failure last_failure_;
  int second_chances_ = 0;
  int silences_ = 0;
  std::set<std::string> silent_nodes_;
  size_t refusals_ = 0;
  Time first_refused_ = kNever;
  Time rechecking_since_ = kNever;
  Time owner_silent_at_ = kLongAgo;
  bool avoids_slow_nodes_ = true;
  int replacements_ = 0;
};

}  // namespace rangewell::client
