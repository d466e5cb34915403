#include "meta/repair/repair_queue.h"

#include <gtest/gtest.h>

#include "manual_loop.h"

namespace rangewell::meta {
namespace {

TEST(RepairQueue, ReviewsDoNotPutOffTheRetryOfObjectsWithoutRoom) {
  ManualLoop loop;
  RepairQueue queue(loop);
  bool room = false;
  size_t repaired = 0;
  std::vector<RepairQueue::Ticket> tickets(2000);
  for (RepairQueue::Ticket& ticket : tickets) {
    ticket.attempt = [&] {
      repaired += room ? 1 : 0;
      return room ? RepairQueue::Outcome::kDone : RepairQueue::Outcome::kNoRoom;
    };
  }
  for (int review = 0; review < 30; ++review) {
    for (RepairQueue::Ticket& ticket : tickets) queue.Add(ticket, loop.Now());
    loop.RunFor(50ms);
  }
  room = true;
  loop.RunFor(1s);
  EXPECT_EQ(repaired, tickets.size());
}

}  // namespace
}  // namespace rangewell::meta
