#include "stories/story.h"

namespace rangewell::sim {

TEST_P(Story, RemoveRacesARepair) {
  Begin({.network = {.link_bytes_per_second = 1'000'000}});
  Put("k");
  const Version version = Latest("k").version;
  Read("k");
  sim->Kill(*Holders("k")[0]);
  Until([&] {
    return std::ranges::any_of(sim->nodes(),
                               [](Program& n) { return n.node && n.node->stats().unpublished > 0; });
  });
  sim->RunFor(sim->dice().Between(0ms, 250ms));  // The copy takes 200 ms.

  EXPECT_TRUE(Remove("k").yes);
  EXPECT_CODE(Read("k"), kMiss);
  sim->RunFor(5s);
  for (Program& node : sim->nodes()) EXPECT_FALSE(node.Holds(version)) << node.name;
}

TEST_P(Story, RemoveWaitsForAHolderThatOnlyReadersCanReach) {
  Begin({.drift_ppm = 40'000});
  Put("k", /*replicas=*/1);
  EXPECT_CODE(Read("k", 1), kOk);
  CutFromMetas(*Holders("k")[0]);

  EXPECT_TRUE(Remove("k").yes);
  EXPECT_CODE(Read("k", 1), kMiss);
}

TEST_P(Story, RemoveAfterATakeoverWaitsForLeasesItNeverGranted) {
  Begin();
  Put("k");
  EXPECT_CODE(Read("k", 1), kOk);
  for (const Program& meta : sim->metas()) Cut(Client(1), meta);
  CutFromMetas(*Holders("k")[0]);
  sim->Kill(Owner("k"));

  EXPECT_TRUE(Remove("k").yes);
  EXPECT_FALSE(Read("k", 1).ok());
}

TEST_P(Story, AStandbyThatHearsNothingLeadsNoReaderToARemovedVersion) {
  Begin();
  Put("k", /*replicas=*/1);
  Read("k", 1);
  sim->RunFor(15s);  // The placement expires.
  CutFromMetas(*Holders("k")[0]);
  Cut(Owner("k"), Standby("k"));
  Cut(Owner("k"), Client(1));

  const Call& remove = sim->Remove(0, "k");
  sim->RunFor(7s);
  EXPECT_CODE(Read("k", 1), kOk);  // By way of the standby.
  EXPECT_TRUE(sim->Await(remove).yes);
  EXPECT_FALSE(Read("k", 1).ok());
}

TEST_P(Story, ARemoveThatAsksAgainSparesANewerVersion) {
  Begin();
  Put("k");
  const Call& remove = sim->Remove(1, "k");
  Until([&] { return Holders("k").empty(); });
  Cut(Client(1), Owner("k"));
  EXPECT_TRUE(Put("k").yes);
  sim->RunFor(3s);
  EXPECT_FALSE(remove.ended());

  Heal();
  EXPECT_TRUE(sim->Await(remove).yes);
  EXPECT_CODE(Read("k"), kOk);
}

TEST_P(Story, AHolderComesBackWithAVersionThatWasReplaced) {
  Begin();
  Put("k", /*replicas=*/1);
  Program& holder = *Holders("k")[0];
  const Version old = Latest("k").version;
  sim->Pause(holder);
  sim->RunFor(15s);
  EXPECT_CODE(Read("k"), kMiss);
  EXPECT_TRUE(Put("k").yes);

  sim->Resume(holder);
  Until([&] { return !holder.Holds(old); });
  EXPECT_CODE(Read("k", 1), kOk);
}

// Found by `rangewell-bench chaos`: the writer said "exists, nothing changed" of bytes that others had read.
TEST_P(Story, APutIsReadAndReplacedBeforeItsWriterHearsOfIt) {
  const Call& put = PutUnheardAndRemove();
  EXPECT_TRUE(sim->Await(sim->Put(1, "k", kSize)).yes);

  Heal();
  EXPECT_CODE(sim->Await(put), kUnavailable);
}

TEST_P(Story, APutIsReadAndRemovedBeforeItsWriterHearsOfIt) {
  const Call& put = PutUnheardAndRemove();

  Heal();
  EXPECT_CODE(sim->Await(put), kUnavailable);
  EXPECT_CODE(Read("k", 1), kMiss);
}

}  // namespace rangewell::sim
