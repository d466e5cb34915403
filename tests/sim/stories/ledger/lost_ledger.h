// The words of stories in which an operator has to recover the pool.
#pragma once

#include "stories/story.h"

namespace rangewell::sim {

class LostLedger : public Story {
 protected:
  // From now on an operator recovers the pool as soon as it needs that. See operator.h.
  void Attend() { sim->on_call().Attend(/*patient=*/false); }

  bool Halted() {
    return std::ranges::any_of(
        sim->metas(), [](const Program& meta) { return meta.meta && meta.meta->membership().halted(); });
  }

  // The node has it in memory or on a drive, and that is neither served nor dropped.
  static bool StaysOutWith(const Program& node, const Version& version) {
    node::Store& store = node.node->store();
    if (node.StaysOut() && store.Find(version)) return !store.leases().CoverAll(node.process->Now());
    return store.disk_counters() != nullptr && store.disk_counters()->held_replicas > 0 &&
           node.unjudged.contains(version) && !store.Find(version);
  }

  // What `rangewell recover` says with no order, once the pool needs an operator. It must want one.
  meta::RecoveryPlan ExpectAnOrderIsNeeded() {
    Until([&] { return sim->on_call().IsNeeded(); });
    sim->RunFor(2 * kRenewalInterval);
    const uint64_t generation = sim->Map().generation().id();
    const Result<meta::RecoveryPlan> plan = sim->Recover();
    EXPECT_TRUE(plan.ok() && plan->step == meta::RecoveryPlan::kNeedsOrder)
        << (plan.ok() ? plan->text : plan.status().ToString());
    EXPECT_EQ(sim->Map().generation().id(), generation);
    return plan.ok() ? *plan : meta::RecoveryPlan();
  }

  // Until the next generation has a log.
  void UntilRecovered() {
    Until([&, before = sim->on_call().recoveries()] {
      const uint64_t generation = sim->Map().generation().id();
      return sim->on_call().recoveries() > before && !Halted() && sim->Map().halted().empty() &&
             Head("k").generation() == generation;
    });
  }
};

}  // namespace rangewell::sim
