// Puts whose writers have not heard what became of them.
#include "stories/story.h"

namespace rangewell::sim {

using enum node::Stage;

TEST_P(Story, AnObjectThatASlowNodeHasYetToConfirmIsNoMiss) {
  Begin({.nodes = 2});
  const Call& put = sim->Put(0, "k", kSize, 500ms);
  UntilDecided("k");
  Slow(sim->nodes()[0].id(), Owner("k").id(), kForever);
  EXPECT_CODE(sim->Await(put), kTimeout);
  ASSERT_EQ(Holders("k").size(), 2u);
  const Call& read = sim->Read(1, {{"k", {{0, 1000}}}}, 5s);
  sim->RunFor(1300ms);
  Heal();
  EXPECT_CODE(sim->Await(read), kOk);
}

// In a full pool. A new owner makes one replica a spare, and that is shed before the writer is back.
TEST_P(Story, APutInDoubtMakesGoodAReplicaThatWasShed) {
  Begin({.nodes = 2, .node_memory = 4 << 20});
  const Call& put = sim->Put(0, "k", kSize, 60s);
  Until([&] { return NodesWith("k", kPublished).size() == 2; });
  sim->Pause(Client(0));
  sim->Kill(Owner("k"));
  sim->RunFor(3s);
  for (int i = 0; i < 100 && Holders("k").size() == 2; ++i) sim->Await(sim->Put(1, std::to_string(i), kSize));
  ASSERT_EQ(Holders("k").size(), 1u);
  sim->Resume(Client(0));
  EXPECT_TRUE(sim->Await(put).yes) << put.ToString();
  EXPECT_EQ(sim->truth().TenuresOf("k").size(), 1u);
}

TEST_P(Story, APutInDoubtMakesGoodAReplicaThatWasLostBeforeItsCommit) {
  Begin();
  const Call& put = sim->Put(0, "k", kSize, 60s);
  Restart(UntilHalfCommitted("k"));
  sim->Kill(Owner("k"));
  EXPECT_TRUE(sim->Await(put).yes) << put.ToString();
  EXPECT_EQ(sim->truth().TenuresOf("k").size(), 1u);
  EXPECT_EQ(Holders("k").size(), 2u);
  EXPECT_CODE(Read("k", 1), kOk);
}

// It may have been committed, read and removed, and an empty index does not show otherwise.
TEST_P(Story, APutInDoubtGivesUpIfItsOwnerAndEveryHolderHaveFailed) {
  Begin();
  const Call& put = sim->Put(0, "k", kSize, 60s);
  UntilDecided("k");
  sim->Kill(Owner("k"));
  for (Program* holder : NodesWith("k", kPrepared)) Restart(*holder);
  EXPECT_CODE(sim->Await(put), kUnavailable);
  EXPECT_CODE(Read("k", 1), kMiss);
  EXPECT_TRUE(Put("k").yes);
}

TEST_P(Story, APutWhoseOwnerDiesBeforeAnyCommitStartsAgain) {
  Begin();
  const Call& put = sim->Put(0, "k", kSize, 60s);
  Until([&] { return std::ssize(NodesWith("k", kPrepared)) == 1 + GetParam() % 2; });
  sim->Kill(Owner("k"));
  EXPECT_TRUE(sim->Await(put).yes) << put.ToString();
  EXPECT_EQ(sim->truth().TenuresOf("k").size(), 1u);
}

TEST_P(Story, PreparedReplicasAreDroppedIfTheirOwnerAndTheirWriterDie) {
  Begin();
  sim->Put(0, "k", kSize, 60s);
  Until([&] { return NodesWith("k", kPrepared).size() == 2; });
  sim->Kill(Client(0));
  GetParam() % 2 == 0 ? sim->Kill(Owner("k")) : RestartMetas();
  Until([&] { return NodesWith("k", kPrepared).empty(); });
  EXPECT_CODE(Read("k", 1, 5s), kMiss);
}

TEST_P(Story, APutThatIsBeingMadeGoodDoesNotUndoARemove) {
  Begin();
  const Call& put = sim->Put(0, "k", kSize, 60s);
  sim->Kill(UntilHalfCommitted("k"));
  Until([&] { return !NodesWith("k", kSealed).empty(); });
  sim->Pause(Client(0));
  EXPECT_TRUE(sim->Await(sim->Remove(1, "k")).yes);
  sim->Resume(Client(0));
  EXPECT_CODE(sim->Await(put), kUnavailable);
  EXPECT_CODE(Read("k", 1), kMiss);
}

TEST_P(Story, APutThatReplacesALostObjectOutlastsTheLossOfAReplica) {
  Begin();
  Put("k");
  for (Program* holder : Holders("k")) sim->Kill(*holder);
  sim->AddNode();
  sim->RunFor(25s);
  const Call& put = sim->Put(0, "k", kSize, 60s);
  Until([&] { return sim->truth().TenuresOf("k").size() == 2; });
  ASSERT_EQ(Head("k").tombstones_size(), 1);
  sim->Kill(*Holders("k")[0]);
  EXPECT_TRUE(sim->Await(put).yes) << put.ToString();
  EXPECT_EQ(Holders("k").size(), 2u);
}

// The writer hears from the owner only through the other server.
TEST_P(Story, APutThatWasAbortedUnheardStartsAgain) {
  Begin();
  const Call& put = sim->Put(0, "k", 100, 60s);
  Restart(UntilHalfPrepared("k"));
  const Version aborted = Latest("k").version;
  Cut(Client(0), Owner("k"));
  EXPECT_TRUE(sim->Await(put).yes) << put.ToString();
  EXPECT_NE(Latest("k").version, aborted);
}

TEST_P(Story, APutThatADeadOwnerAbortedUnheardStartsAgain) {
  Begin();
  const Call& put = sim->Put(0, "k", 100, 60s);
  Restart(UntilHalfPrepared("k"));
  Cut(Client(0), Owner("k"));
  Until([&] { return NodesWith("k", kPrepared).empty(); });
  sim->Kill(Owner("k"));
  EXPECT_TRUE(sim->Await(put).yes) << put.ToString();
}

TEST_P(Story, APutWhoseCommitNeverArrivedStartsAgainThoughAHolderHasDiedToo) {
  Begin({.network = {.latency = 3ms}});
  const Call& put = sim->Put(0, "k", 100, 60s);
  Until([&] { return NodesWith("k", node::Stage::kSealed).size() == 2; });
  sim->Kill(Owner("k"), /*lose_power=*/true);
  sim->RunFor(100ms);
  Restart(*NodesWith("k", node::Stage::kSealed).at(0));
  EXPECT_TRUE(sim->Await(put).yes) << put.ToString();
}

// A known issue. The holder that has died may have served it, and a remove may have ended it since.
TEST_P(Story, APutThatADeadOwnerHadDecidedStillGivesUpIfAHolderDiesToo) {
  Begin();
  const Call& put = sim->Put(0, "k", 100, 60s);
  UntilDecided("k");
  Cut(Owner("k").id());
  sim->network().ResetConnections(Owner("k").id(), 100);
  sim->Kill(Owner("k"), /*lose_power=*/true);
  Restart(*NodesWith("k", kPrepared).at(0));
  KNOWN_ISSUE(sim->Await(put).ok());
  EXPECT_CODE(put, kUnavailable);
  EXPECT_LT(put.end - put.start, 30s);
  EXPECT_TRUE(Put("k").yes);
}

TEST_P(Story, APutThatTheStandbyMissedWaitsForItsHoldersToHearThatItIsAborted) {
  Begin();
  const Call& put = sim->Put(0, "k", 100, 60s);
  Slow(Owner("k").id(), Standby("k").id(), 100ms);
  Until([&] { return NodesWith("k", kPrepared).size() == 2; });
  for (const Program* holder : NodesWith("k", kPrepared)) Slow(Standby("k").id(), holder->id(), 400ms);
  Cut(Owner("k").id());
  sim->network().ResetConnections(Owner("k").id(), 100);
  sim->Kill(Owner("k"), /*lose_power=*/true);
  EXPECT_TRUE(sim->Await(put).yes) << put.ToString();
}

}  // namespace rangewell::sim
