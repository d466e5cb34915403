// A placement may be out of date. That may cost time, but never give a wrong answer.
#include "stories/story.h"

namespace rangewell::sim {

TEST_P(Story, AStandbyThatHearsNothingMakesNoRemovedVersionSeemToExist) {
  Begin();
  Put("k");
  Put("stays");
  EXPECT_CODE(Read("k", 1), kOk);
  Cut(Owner("k"), Standby("k"));
  Cut(Owner("k"), Client(1));
  EXPECT_TRUE(Remove("k").yes);

  EXPECT_FALSE(sim->Await(sim->Stat(1, "k")).ok());
  EXPECT_FALSE(sim->Await(sim->Read(1, {{"k", {{0, 0}}}})).ok());
  EXPECT_CODE(sim->Await(sim->Stat(1, "stays")), kOk);
  EXPECT_CODE(sim->Await(sim->Read(1, {{"stays", {{0, 0}}}})), kOk);
}

TEST_P(Story, AReadThatNamesAKeyTwiceGetsOneVersionOfIt) {
  Begin();
  Put("k");
  Put("slow", /*replicas=*/1);
  Program& holder = *Holders("slow")[0];
  while (std::ranges::count(Holders("k"), &holder) > 0) Remove("k"), Put("k");
  // So many lie between the two that the second has to wait for them.
  std::vector<Call::Piece> pieces(100, {"slow", {{0, 100}}});
  pieces.front() = pieces.back() = {"k", {{0, 100}}};
  Cut(Client(1), holder);
  const Call& read = sim->Read(1, pieces, 30s);
  sim->RunFor(100ms);
  EXPECT_TRUE(Remove("k").yes);
  EXPECT_TRUE(Put("k").yes);

  Heal();
  EXPECT_CODE(sim->Await(read), kMiss);
}

TEST_P(Story, AReadSaysCorruptOnlyIfNoHolderCanBeMissing) {
  Begin();
  Put("k");
  const Version version = Latest("k").version;
  Program& sound = *Holders("k")[0];
  sim->Pause(sound);
  Until([&] { return Holders("k").size() == 3; });
  sim->Resume(sound);  // It has a replica too many now, and is in no replica set.
  sim->RunFor(5s);
  for (Program* holder : Holders("k")) {
    if (holder != &sound) sim->DamageReplica(*holder, version, 100);
  }
  CutFromMetas(sound);
  for (Program& meta : sim->metas()) sim->Kill(meta);
  for (Program& meta : sim->metas()) sim->Start(meta);
  sim->RunFor(5s);
  // The owner hears late of the damage that the read finds.
  for (Program* holder : Holders("k")) {
    for (const Program& meta : sim->metas()) Cut(*holder, meta);
  }

  EXPECT_CODE(Read("k"), kUnavailable);
}

TEST_P(Story, AReplicaWhoseChecksumsAreDamagedIsDroppedAndMadeAgain) {
  Begin();
  const bool last_copy = GetParam() % 2 == 0;
  Put("k", last_copy ? 1 : 2);
  const Version version = Latest("k").version;
  Program& holder = *Holders("k")[0];
  sim->on_damage(holder, version);
  const_cast<char&>(holder.node->store().Peek(version)->manifest()->bytes()[10]) ^= 1;
  for (Program& meta : sim->metas()) sim->Kill(meta);  // New owners get the checksums from the holders.
  for (Program& meta : sim->metas()) sim->Start(meta);
  sim->RunFor(15s);

  Read("k");
  sim->RunFor(10s);
  EXPECT_EQ(holder.node->stats().damaged, 1);
  EXPECT_EQ(Holders("k").size(), last_copy ? 0 : 2);
  EXPECT_EQ(Put("k").yes, last_copy);
}

TEST_P(Story, AnIdleClientKeepsThePoolWhenTheOnlyServerThatItKnewLeaves) {
  Begin({.metas = 1, .spare_metas = 1});
  Put("k");
  sim->Start(sim->metas()[1]);
  sim->RunFor(GetParam() % 2 == 0 ? 1s : 200s);
  sim->Leave(sim->metas()[0]);
  Until([&] { return !sim->metas()[0].running(); });

  EXPECT_CODE(Read("k"), kOk);
}

// The node's news of the eviction is held up, as behind a full link. Meanwhile the owner names it.
TEST_P(Story, AReadOfAnObjectWhoseEvictionIsNotYetKnownIsAMiss) {
  Begin({.nodes = 1, .replicas = 1, .node_memory = 1 << 20});
  Put("k");
  Program& node = sim->nodes()[0];
  Slow(node.id(), Owner("k").id(), 1500ms);
  for (int i = 0; i < 8; ++i) sim->Put(0, std::to_string(i), kSize);
  Until([&] { return Holders("k").empty(); });
  EXPECT_CODE(Read("k", 1, 5s), kMiss);
}

// The owner is slow, and its standby has yet to hear of the eviction.
TEST_P(Story, AStatOfAnObjectWhoseEvictionIsNotYetKnownIsAMiss) {
  Begin({.nodes = 1, .replicas = 1, .node_memory = 1 << 20});
  Put("k");
  Slow(Owner("k").id(), Standby("k").id(), 1500ms);
  Slow(Owner("k").id(), Client(1).id(), 400ms);
  for (int i = 0; i < 8; ++i) sim->Put(0, std::to_string(i), kSize);
  Until([&] { return Holders("k").empty(); });
  EXPECT_CODE(sim->Await(sim->Stat(1, "k", 5s)), kMiss);
}

}  // namespace rangewell::sim
