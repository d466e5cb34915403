// Whether a shard's views name its standby.
//
// A standby that is named may take its mirror for the truth. So changes wait for it from before a view names
// it until one without it counts.
#pragma once

#include "meta/log/shard_log.h"

namespace rangewell::meta {

class StandbyChoice {
 public:
  StandbyChoice(Services& services, ShardLog& log, io::Callback on_change)
      : services_(services), log_(log), on_change_(std::move(on_change)) {}

  // The standby that the next view should name, if any. There is always a view without one between two.
  const wire::View::Server* Choose();
  // The log's draft now has a view that agrees with the latest choice.
  void Logged();

 private:
  enum class State { kNone, kCatchingUp, kNamed, kUnwanted, kLeaving };

  Services& services_;
  ShardLog& log_;
  io::Callback on_change_;
  State state_ = State::kNone;
  wire::View::Server standby_;
  Time dropped_at_ = kLongAgo;
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
