// A drain's drop rests on answers that are true only when they are given.
#include "stories/story.h"

namespace rangewell::sim {

TEST_P(Story, DamageThatIsFoundAfterItsNodeHasAnsweredADrainsRollCallIsMadeGood) {
  Begin({.shedding = false});
  Put("k");
  const Version version = Latest("k").version;
  Program &draining = *Holders("k")[0], &damaged = *Holders("k")[1];
  sim->Drain(0, draining, 20s, [](const Status&) {});
  Until([&] { return Holders("k").size() == 3; });
  for (const Program* holder : Holders("k")) {
    if (holder != &draining && holder != &damaged) Slow(holder->id(), draining.id(), 200ms);
  }
  sim->RunFor(90ms);
  CutFromMetas(damaged);
  ASSERT_TRUE(sim->DamageReplica(damaged, version, 0));
  damaged.node->store().ReportDamage(version);
  ASSERT_TRUE(draining.Holds(version));
  Until([&] { return !draining.Holds(version); });
  EXPECT_EQ(Holders("k").size(), 1U);
  Heal();
  Until([&] { return Holders("k").size() == 2; });
  EXPECT_CODE(Read("k"), kOk);
}

}  // namespace rangewell::sim
