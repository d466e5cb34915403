// A second process advertises a node's address, by mistake or to take its place.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

Program& Another(Simulation& sim, const Program& node) {
  return sim.nodes()[&node == &sim.nodes()[0] ? 1 : 0];
}

// Restarts a node that does not hold the key, under the address of the one that does.
Program& StartTwinOf(Simulation& sim, const Program& holder) {
  Program& twin = Another(sim, holder);
  sim.Kill(twin);
  twin.advertise = holder.address;
  sim.Start(twin);
  return twin;
}

void Stop(Simulation& sim, Program& twin) {
  sim.Kill(twin);
  twin.advertise.clear();
}

}  // namespace

TEST_P(Story, ATwinOfALiveNodeCostsItNothing) {
  Begin();
  Put("k", /*replicas=*/1);
  Program& holder = *Holders("k")[0];
  const bool paused = GetParam() % 2 == 0;
  if (paused) sim->Pause(holder);
  sim->RunFor(4s);
  Program& twin = StartTwinOf(*sim, holder);
  sim->RunFor(1s);
  sim->Resume(holder);
  sim->RunFor(15s);

  EXPECT_CODE(Read("k"), kOk);
  for (int i = 0; i < 10; ++i) {
    EXPECT_TRUE(Put(std::to_string(i), /*replicas=*/3).yes);
    EXPECT_EQ(sim->truth().TenuresOf(std::to_string(i)).size(), 1) << "it had to start again";
  }
  for (const Program& meta : sim->metas())
    EXPECT_EQ(meta.meta->stats().change_answers[wire::MISS], 0) << "a put was aborted";
  Stop(*sim, twin);
  EXPECT_CODE(Read("k", 1), kOk);
}

TEST_P(Story, ATwinTakesNoDrainThatIsMeantForAStalledNode) {
  Begin();
  Put("k", /*replicas=*/1);
  Program& holder = *Holders("k")[0];
  Program& twin = StartTwinOf(*sim, holder);
  sim->RunFor(3s);
  sim->Pause(holder);
  sim->RunFor(4s);
  if (GetParam() % 2 == 0) {  // These have never heard from the holder.
    for (Program& meta : sim->metas()) sim->Kill(meta);
    for (Program& meta : sim->metas()) sim->Start(meta);
  }
  std::optional<Status> drained;
  sim->Drain(0, holder, 5s, [&](const Status& status) { drained = status; });
  Until([&] { return drained.has_value(); });

  EXPECT_FALSE(drained->ok());
  EXPECT_FALSE(twin.node->store().draining());
  sim->Resume(holder);
  Stop(*sim, twin);
}

TEST_P(Story, ANodeThatRestartsKeepsItsAddressFromAnOlderTwin) {
  Begin();
  Program& node = sim->nodes()[0];
  Program& twin = StartTwinOf(*sim, node);
  sim->RunFor(3s);
  sim->Kill(node, /*lose_power=*/GetParam() % 2 == 0);
  sim->RunFor(1s);
  sim->Start(node);
  sim->RunFor(5s);

  EXPECT_TRUE(Put("k", /*replicas=*/3).yes);
  Stop(*sim, twin);
}

TEST_P(Story, ARemoveTakesNoTwinsWordForADrop) {
  Begin();
  Put("k", /*replicas=*/1);
  Program& holder = *Holders("k")[0];
  sim->Kill(Another(*sim, holder));
  sim->RunFor(40s);  // A new owner would wait for it under its old address, while that is in a view.
  EXPECT_CODE(Read("k", 1), kOk);
  for (const Program& meta : sim->metas()) Cut(Client(1), meta);
  CutFromMetas(holder);
  Program& twin = StartTwinOf(*sim, holder);
  sim->RunFor(1s);
  if (GetParam() % 2 == 0) sim->Kill(Owner("k"));

  EXPECT_CODE(Remove("k"), kOk);
  EXPECT_FALSE(Read("k", 1).ok());
  Stop(*sim, twin);
}

TEST_P(Story, ANodeThatRestartsInItsPlaceHasLostItsReplicasOnceItsLeaseIsOver) {
  Begin();
  Put("k", /*replicas=*/1);
  Program& holder = *Holders("k")[0];
  sim->Kill(holder);
  sim->Start(holder);
  sim->RunFor(kLeaseWait);

  EXPECT_CODE(Read("k"), kMiss);
  EXPECT_TRUE(sim->Await(sim->Put(0, "k", kSize, 1s)).yes);
}

}  // namespace rangewell::sim
