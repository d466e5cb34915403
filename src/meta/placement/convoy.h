// The nodes that an owner suggests to a writer for its next puts, which then need not ask.
//
// A small put costs mostly its wakeups. So an owner that has many suggests the same nodes to all their
// writers for a while, and each turn of its loop then has many orders for a few nodes. See
// journal/cheap-puts.md.
#pragma once

#include "meta/placement/placement.h"

namespace rangewell::meta {

class Convoy {
 public:
  // For the answer to a put that has succeeded, which `vacancies` describes. It may name no nodes.
  void Suggest(io::Loop& loop, Roster& roster, int meta_servers, Vacancies vacancies, wire::Response& answer);

 private:
  bool GoesOn(Time now, uint64_t size, const Vacancies& vacancies);

  std::vector<NodeInfo*> nodes_;
  uint64_t bytes_left_ = 0;
  Time chosen_at_ = kLongAgo;
  Time last_put_;
  Duration mean_gap_ = 1s;  // Between small puts.
};

}  // namespace rangewell::meta
