// Puts whose writers have not heard what became of them.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

std::vector<Program*> NodesWithSealedReplicas(Simulation& sim) {
  std::vector<Program*> nodes;
  for (Program& node : sim.nodes()) {
    if (node.running() &&
        std::ranges::count(node.node->store().List(), node::Stage::kSealed, &node::Holding::stage))
      nodes.push_back(&node);
  }
  return nodes;
}

void Restart(Simulation& sim, Program& program) { sim.Kill(program), sim.Start(program); }

}  // namespace

TEST_P(Story, AnObjectThatASlowNodeHasYetToConfirmIsNoMiss) {
  Begin({.nodes = 2});
  const Call& put = sim->Put(0, "k", kSize, 500ms);
  Slow(Owner("k").id(), sim->nodes()[0].id(), 100ms);
  Until([&] { return !sim->truth().TenuresOf("k").empty() && Holders("k").size() == 2; });
  Slow(Owner("k").id(), sim->nodes()[0].id(), 1800ms);
  EXPECT_CODE(sim->Await(put), kTimeout);
  EXPECT_CODE(Read("k", 1, 5s), kOk);
}

// In a full pool. A new owner makes one replica a spare, and that is shed before the writer is back.
#if 0  // CONVERT
TEST_P(Story, APutInDoubtMakesGoodAReplicaThatWasShed) {
  Begin({.nodes = 2, .node_memory = 4 << 20});
  const Call& put = sim->Put(0, "k", kSize, 60s);
  UntilDecided("k");
  sim->Pause(Client(0));
  sim->Kill(Owner("k"));
  Until([&] { return Holders("k").size() == 2; });
  for (int i = 0; i < 100 && Holders("k").size() == 2; ++i) sim->Await(sim->Put(1, std::to_string(i), kSize));
  ASSERT_EQ(Holders("k").size(), 1u);
  sim->Resume(Client(0));
  EXPECT_TRUE(sim->Await(put).yes) << put.ToString();
  EXPECT_EQ(sim->truth().TenuresOf("k").size(), 1u);
  EXPECT_EQ(sim->records().Of("k").size(), 1u);
}
#endif

TEST_P(Story, APutInDoubtMakesGoodEveryReplicaThatItsRecordHasLost) {
  Begin();
  const Call& put = sim->Put(0, "k", kSize, 60s);
  UntilDecided("k");
  sim->Kill(Owner("k"));
  for (Program* holder : NodesWithSealedReplicas(*sim)) Restart(*sim, *holder);
  EXPECT_TRUE(sim->Await(put).yes) << put.ToString();
  EXPECT_EQ(Holders("k").size(), 2u);
  EXPECT_CODE(Read("k", 1), kOk);
}

TEST_P(Story, APutThatIsBeingMadeGoodDoesNotUndoARemove) {
  Begin();
  const Call& put = sim->Put(0, "k", kSize, 60s);
  UntilDecided("k");
  sim->Kill(Owner("k"));
  for (Program* holder : NodesWithSealedReplicas(*sim)) Restart(*sim, *holder);
  Until([&] { return NodesWithSealedReplicas(*sim).size() == 2; });
  sim->Pause(Client(0));
  EXPECT_CODE(sim->Await(sim->Remove(1, "k")), kOk);
  sim->Resume(Client(0));
  EXPECT_CODE(sim->Await(put), kUnavailable);
  EXPECT_CODE(Read("k", 1), kMiss);
}

#if 0  // CONVERT
TEST_P(Story, APutThatReplacesALostObjectOutlastsTheLossOfAReplica) {
  Begin();
  Put("k");
  for (Program* holder : Holders("k")) sim->Kill(*holder);
  sim->AddNode();
  sim->RunFor(25s);
  const Call& put = sim->Put(0, "k", kSize, 60s);
  Until([&] { return sim->truth().TenuresOf("k").size() == 2; });
  ASSERT_TRUE(sim->records().PublishedAhead(Latest("k")));
  sim->Kill(*Holders("k")[0]);
  EXPECT_TRUE(sim->Await(put).yes) << put.ToString();
  EXPECT_EQ(Holders("k").size(), 2u);
}
#endif

// The writer hears from the owner only through the other server.
#if 0  // CONVERT
TEST_P(Story, APutThatWasAbortedUnheardStartsAgain) {
  Begin();
  const Call& put = sim->Put(0, "k", 100, 60s);
  UntilDecided("k");
  Cut(Client(0), Owner("k"));
  Restart(*sim, *NodesWithSealedReplicas(*sim)[0]);
  EXPECT_TRUE(sim->Await(put).yes) << put.ToString();
  EXPECT_EQ(sim->records().Of("k").size(), 2u);
}
#endif

// A known issue. When it is fixed this fails, and should then expect the put to succeed.
#if 0  // CONVERT
TEST_P(Story, APutThatADeadOwnerAbortedUnheardStillGivesUpBeforeItsDeadline) {
  Begin();
  const Call& put = sim->Put(0, "k", 100, 60s);
  UntilDecided("k");
  Cut(Client(0), Owner("k"));
  Restart(*sim, *NodesWithSealedReplicas(*sim)[0]);
  Until([&] { return sim->records().Of("k").back().until != kForever; });
  sim->Kill(Owner("k"));
  EXPECT_CODE(sim->Await(put), kUnavailable);
  EXPECT_LT(put.end - put.start, 30s);
  EXPECT_TRUE(Put("k").yes);
}
#endif

}  // namespace rangewell::sim
