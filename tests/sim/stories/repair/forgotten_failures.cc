// A replica that was lost, and not evicted, is made again, whatever else the owner has done with its key.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

using Failures = Story;

INSTANTIATE_TEST_SUITE_P(, Failures, testing::Range(1, 5), testing::PrintToStringParamName());

TEST_P(Failures, OutlastAPutThatIsAbortedWhileTheOtherHolderIsAway) {
  Begin({.nodes = 3, .shards = 1});
  Put("k");
  const Version version = Latest("k").version;
  Program &damaged = *Holders("k")[0], &sleeper = *Holders("k")[1];
  sim->Pause(sleeper);
  ASSERT_TRUE(sim->DamageReplica(damaged, version, 100));
  damaged.node->store().ReportDamage(version);
  MakeAbsent(sleeper);

  sim->Put(1, "k", kSize, 5s);
  Program& late = UntilHalfPrepared("k");
  sim->Kill(Client(1));
  // A new inventory of the damaged node's would name its failure again.
  const Program& reset = &late == &damaged ? *NodesWith("k", node::Stage::kPrepared).at(0) : late;
  sim->network().ResetConnections(reset.id(), 100);
  sim->RunFor(2s);
  sim->Resume(sleeper);
  sim->RunFor(15s);
  EXPECT_EQ(std::ranges::count_if(sim->nodes(), [&](const Program& node) { return node.Holds(version); }), 2);
}

TEST_P(Failures, OutlastAWriterThatAsksWhileTheRestartedHolderIsListed) {
  Begin({.metas = 1, .shards = 1});
  sim->Put(0, "k", kSize, 60s);
  Program& holder = UntilHalfCommitted("k");
  sim->Pause(Client(0));
  RestartMetas();
  sim->RunFor(12s);
  ASSERT_EQ(Holders("k").size(), 2U);

  Slow(sim->metas()[0].id(), holder.id(), 500ms);
  Restart(holder);
  Until([&] {
    return std::ranges::any_of(sim->metas()[0].meta->nodes(), [&](const meta::NodeInfo& node) {
      return node.up() && node.incarnation() == holder.node->traffic().incarnation;
    });
  });
  sim->Resume(Client(0));
  sim->RunFor(900ms);
  sim->Kill(Client(0));
  Heal();
  sim->RunFor(20s);
  EXPECT_EQ(Holders("k").size(), 2U);
}

TEST_P(Failures, OutlastTheTimeThatTheOtherHolderStaysOut) {
  Begin({.nodes = 3, .shards = 1});
  Put("k");
  const Version version = Latest("k").version;
  Program &damaged = *Holders("k")[0], &sleeper = *Holders("k")[1];
  MakeAbsent(sleeper);
  for (Program& meta : sim->metas()) sim->Kill(meta);
  for (Program& node : sim->nodes()) {
    if (&node != &sleeper && &node != &damaged) Restart(node);
  }
  sim->ReplaceLedger({});
  for (Program& meta : sim->metas()) sim->Start(meta);
  RecoverAndKeep();
  sim->Resume(sleeper);
  sim->RunFor(40s);
  ASSERT_TRUE(sleeper.StaysOut());
  sim->Kill(Owner("k"));  // So that only an inventory tells of it, to an entry from a mirror.
  sim->RunFor(50ms);
  for (Program& node : sim->nodes()) {
    if (&node != &sleeper && sim->DamageReplica(node, version, 100)) node.node->store().ReportDamage(version);
  }
  sim->RunFor(5s);
  RecoverAndKeep();
  sim->RunFor(20s);
  EXPECT_EQ(Holders("k").size(), 2U);
}

TEST_P(Failures, IncludeADropForAClearThatNeverTakesEffect) {
  Begin({.nodes = 2, .metas = 1, .shards = 1});
  for (int i = 0; i < 40; ++i) sim->Await(sim->Put(0, "k" + std::to_string(i), 100));
  Program &owner = sim->metas()[0], &holder = sim->nodes()[0], &other = sim->nodes()[1];

  // The holder's next inventory is held up until the clear has begun.
  bool listing = false;
  const auto tap = sim->network().tap;
  sim->network().tap = [&](Place from, const void* source, std::span<char> copy) {
    listing |= from.id == holder.id() &&
               std::string_view(copy.data(), copy.size()).find("sim/k") != std::string::npos;
    tap(from, source, copy);
  };
  sim->network().ResetConnections(holder.id(), 100);
  Until([&] { return listing; });
  sim->network().tap = tap;
  const auto held_up = sim->network().Add({holder.id(), owner.id()});
  sim->ledger().fate = [](const auto&) { return LedgerService::Fate{LedgerService::Mishap::kDropped}; };
  sim->Await(sim->Clear(1, 2s));
  sim->network().Remove(held_up);
  Until([&] { return holder.node->stats().replicas == 0; });
  sim->RunFor(500ms);
  sim->Kill(owner, /*lose_power=*/true);
  sim->ledger().fate = nullptr;
  sim->Start(owner);
  sim->RunFor(30s);
  EXPECT_GT(other.node->stats().replicas, 0);
  EXPECT_EQ(holder.node->stats().replicas, other.node->stats().replicas);
}

// A paused server reads of the restart only after the node's successor has dialed it.
TEST_P(Failures, AreNotAwaitedForARestartThatIsOver) {
  Begin({.nodes = 3, .metas = 1, .shards = 1});
  Put("k");
  Program &owner = Owner("k"), &holder = *Holders("k")[0];
  const auto held_up = sim->network().Add({holder.id(), owner.id()});
  sim->StopToRestart(holder);
  Until([&] { return holder.paused(); });
  sim->Kill(holder, /*lose_power=*/true);
  Program& successor = sim->AddNode();
  sim->Kill(successor);
  successor.advertise = holder.address;
  sim->Start(successor);
  sim->RunFor(1s);
  sim->network().Remove(held_up);

  EXPECT_TRUE(sim->RunUntil([&] { return Holders("k").size() == 2; }, 20s));
  sim->Kill(successor);
  successor.advertise.clear();
}

}  // namespace
}  // namespace rangewell::sim
