// Passes changes on to their owners, but answers a Place itself if that owner has lately suggested nodes.
//
// That spares a put a round trip, and lets neighbouring puts share their messages. It has no bearing on
// safety, since the owner checks the key and the nodes at the commit. See Puts::Suggest.
#pragma once

#include <map>

#include "client/lookup/router.h"

namespace rangewell::client {

// Lives on the router's loop.
class SuggestedNodes {
 public:
  SuggestedNodes(io::Loop& loop, Router& router) : loop_(loop), router_(router) {}

  // As in Router. Only a put's first call `may_stay_here`. An answer that is given here has `reusable_bytes`.
  void AskOwner(const std::string& key, wire::Message& call, bool may_stay_here, Router::Answered done);

 private:
  struct Suggestion {
    wire::Response nodes;   // Its `reusable_bytes` count down.
    uint32_t replicas = 0;  // As in a Place.
    Time until;
  };

  std::optional<wire::Response> Take(const wire::Caller& owner, const wire::Place& place, bool may_stay_here);
  void Note(const wire::Caller* owner, uint32_t replicas, bool of_commit, const wire::Response& answer);

  io::Loop& loop_;
  Router& router_;
  std::map<const wire::Caller*, Suggestion> suggestions_;
  Time paused_until_ = kLongAgo;
};

}  // namespace rangewell::client
