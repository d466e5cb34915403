// A running server is a witness of the logs that it was writing when the ledger was wiped or restored.
//
// If it saw that while it was still confirmed, no other owner can have gone on from them. Its marks are then
// the end of the lost history, and a repair need await no node's.
#pragma once

#include <map>

#include "base/limits.h"
#include "meta/ownership/membership.h"

namespace rangewell::meta {

class OwnMarks {
 public:
  using MarkPtr = std::shared_ptr<const wire::Mark>;

  OwnMarks(io::Loop& loop, const Membership& membership) : loop_(loop), membership_(membership) {}

  // As a membership ends, with the marks of the shards that were open.
  void Keep(uint64_t pool_id, std::map<uint32_t, MarkPtr> marks) {
    pool_id_ = pool_id;
    marks_ = std::move(marks);
    confirmed_until_ = membership_.last_confirmed_until();
  }

  // Null if another owner may have made a change since. After a repair, none is made for a lease.
  MarkPtr Of(uint32_t shard) const {
    const auto found = marks_.find(shard);
    const Time noticed = membership_.distrusted_at();
    const bool in_time = noticed < confirmed_until_ && noticed >= confirmed_until_ - kConfirmedFor &&
                         loop_.Now() < noticed + kLease;
    return found != marks_.end() && in_time && pool_id_ == membership_.map().pool_id() ? found->second
                                                                                       : nullptr;
  }

 private:
  io::Loop& loop_;
  const Membership& membership_;
  uint64_t pool_id_ = 0;
  std::map<uint32_t, MarkPtr> marks_;
  Time confirmed_until_ = kLongAgo;
};

}  // namespace rangewell::meta
