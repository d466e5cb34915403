// Whether a shard's log names its standby.
//
// A standby that is named may take its mirror for the truth. So changes wait for it from before an entry
// names it until one without it counts.
#pragma once

#include "meta/log/shard_log.h"

namespace rangewell::meta {

class StandbyChoice {
 public:
  StandbyChoice(Services& services, ShardLog& log, io::Callback on_change)
      : services_(services), log_(log), on_change_(std::move(on_change)) {}

  // Called only while the shard is open and its owner confirmed.
  void Advance();

 private:
  enum class State { kNone, kCatchingUp, kNamed, kLeaving };

  void Await(uint64_t member);
  void Drop();

  Services& services_;
  ShardLog& log_;
  io::Callback on_change_;
  State state_ = State::kNone;
  uint64_t standby_ = 0;
  Time dropped_at_ = kLongAgo;
  Duration rest_{};  // Before that server is waited for again.
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
