#include "base/limits.h"
#include "stories/story.h"

namespace rangewell::sim {

TEST_P(Story, NothingIsCalledCorruptWhileASoundHolderIsUnheard) {
  Begin();
  Put("k");
  const std::vector<Program*> holders = Holders("k");
  CutFromMetas(*holders[0]);
  sim->RunFor(kSilenceLimit + 100ms);
  ASSERT_TRUE(sim->DamageReplica(*holders[1], Latest("k").version, 500));
  EXPECT_NE(Read("k", 1).status.code(), Code::kCorrupt);
  Heal();
  sim->RunFor(2s);
  EXPECT_CODE(Read("k", 1), kOk);
}

TEST_P(Story, TheReadThatFindsTheLastReplicaDamagedSaysCorrupt) {
  Begin();
  Put("k", /*replicas=*/1);
  Program& holder = *Holders("k")[0];
  ASSERT_TRUE(sim->DamageReplica(holder, Latest("k").version, 500));
  // The owner hears of it before the reader does.
  Slow(holder.id(), Client(1).id(), 5ms);
  EXPECT_CODE(sim->Await(sim->Read(1, {{"k", {{490, 20}}}})), kCorrupt);
  EXPECT_CODE(Read("k", 1), kMiss);
}

TEST_P(Story, NorIsItCorruptOnceASoundHolderHasBeenSilentForALease) {
  Begin({.nodes = GetParam() % 2 == 0 ? 2 : 3});  // With a third node, its replica is rebuilt meanwhile.
  Put("k");
  Program& sound = *Holders("k")[0];
  sim->Pause(sound);
  sim->RunFor(20s);
  for (Program* holder : Holders("k")) {
    if (holder != &sound) sim->DamageReplica(*holder, Latest("k").version, 500);
  }
  EXPECT_NE(sim->Await(sim->Read(1, {{"k", {{490, 20}}}})).status.code(), Code::kCorrupt);
  sim->Resume(sound);
}

TEST_P(Story, DamageOnTheWireIsNotCalledCorruption) {
  Begin({.clients = 5});  // The last shares its host with no node.
  Put("k");
  sim->DamageTransfers(100);
  EXPECT_CODE(sim->Await(sim->Read(4, {{"k", {{0, 20}}}}, 5s)), kUnavailable);

  // Nor if the object is removed just then.
  const uint64_t failed = Client(4).client->counters().failed_checks;
  const Call& read = sim->Read(4, {{"k", {{0, 20}}}}, 5s);
  Until([&] { return Client(4).client->counters().failed_checks > failed; });
  EXPECT_TRUE(Remove("k").yes);
  EXPECT_CODE(sim->Await(read), kMiss);
  sim->DamageTransfers(-100);
}

// A node pins an object for each request. The first read is one request, and overflows the socket's buffer,
// so it must be served to its end. The second is several, and those that come after the remove rightly find
// nothing.
TEST_P(Story, EvictionUnderASlowReader) {
  Begin({.nodes = 1, .replicas = 1, .node_memory = kSize * 5 / 2, .network = {.socket_buffer = 16 << 10}});
  Put("k");
  const Call& one_request = sim->Read(1, {{"k", {{0, 45'000}}}}, 10s);
  const Call& several = sim->Read(1, {{"k", {{0, kSize}}}}, 10s);
  node::Node& node = *sim->nodes()[0].node;
  Until([&] { return node.traffic().reads > 1; });
  sim->Pause(Client(1));
  ASSERT_FALSE(one_request.ended());

  for (int i = 0; i < 4; ++i) EXPECT_TRUE(Put("filler" + std::to_string(i)).yes);
  EXPECT_GT(node.stats().evictions, 0u);
  // Even a drop frees nothing that is being sent.
  EXPECT_TRUE(Remove("k").yes);
  for (int i = 4; i < 8; ++i) EXPECT_TRUE(Put("filler" + std::to_string(i)).yes);

  sim->Resume(Client(1));
  EXPECT_CODE(sim->Await(one_request), kOk);
  EXPECT_CODE(sim->Await(several), kMiss);
  EXPECT_EQ(Client(1).client->counters().failed_checks, 0u);
}

// With no remove, the requests that come after the evictions must be served too.
TEST_P(Story, ASlowReadOfSeveralRequestsOutlastsEvictions) {
  Begin({.nodes = 1, .replicas = 1, .node_memory = kSize * 5 / 2, .network = {.socket_buffer = 16 << 10}});
  Put("k");
  const Call& read = sim->Read(1, {{"k", {{0, kSize}}}}, 10s);
  node::Node& node = *sim->nodes()[0].node;
  Until([&] { return node.traffic().reads > 0; });
  sim->Pause(Client(1));

  for (int i = 0; i < 8; ++i) EXPECT_TRUE(Put("filler" + std::to_string(i)).yes);
  EXPECT_GT(node.stats().evictions, 0u);

  const uint64_t requests_so_far = node.traffic().reads;
  sim->Resume(Client(1));
  EXPECT_CODE(sim->Await(read), kOk);
  EXPECT_GT(node.traffic().reads, requests_so_far);
  EXPECT_EQ(Client(1).client->counters().failed_checks, 0u);
}

TEST_P(Story, PutsAndRepairsAreMarkedAsBackgroundAndReadsAreNot) {
  Begin({.nodes = 4, .clients = 5});  // The last client has no node on its host.
  const uint64_t& marked = sim->network().background_bytes;
  EXPECT_TRUE(sim->Await(sim->Put(4, "k", kSize)).yes);
  EXPECT_EQ(marked / kSize, 2u);
  const uint64_t after_put = marked;
  EXPECT_CODE(Read("k", 4), kOk);
  EXPECT_EQ(marked, after_put);
  sim->Kill(*Holders("k")[0]);
  Until([&] { return Holders("k").size() == 2; });
  EXPECT_EQ(marked / kSize, 3u);
}

TEST_P(Story, AStalledReaderHoldsItsPinOnlyUntilItsDeadline) {
  Begin({.nodes = 1, .replicas = 1, .network = {.socket_buffer = 16 << 10}});
  Put("k");
  sim->Read(1, {{"k", {{0, kSize}}}}, 2s);
  node::Node& node = *sim->nodes()[0].node;
  Until([&] { return node.traffic().reads > 0; });
  sim->Pause(Client(1));
  Remove("k");
  EXPECT_GT(node.stats().used, 0u);
  sim->RunFor(2s);
  EXPECT_EQ(node.stats().used, 0u);
}

TEST_P(Story, AHolderGoesSilentInMidTransfer) {
  Begin({.clients = 5, .network = {.socket_buffer = 16 << 10}});
  Put("k");
  const Call& read = sim->Read(4, {{"k", {{0, kSize}}}}, 1s);
  const auto sending = [](Program* holder) { return holder->node->traffic().reads > 0; };
  const auto holders = Holders("k");
  Until([&] { return std::ranges::any_of(holders, sending); });
  sim->Pause(**std::ranges::find_if(holders, sending));
  EXPECT_CODE(sim->Await(read), kOk);
}

TEST_P(Story, EveryoneGoesSilent) {
  Begin();
  Put("k");
  Read("k");
  Cut(Client(0).id());
  for (const Call* call :
       {&sim->Read(0, {{"k", {{0, 10}}}}, 30ms), &sim->Read(0, {{"cold", {{0, 10}}}}, 30ms),
        &sim->Put(0, "new", kSize, 30ms), &sim->Remove(0, "k", 30ms), &sim->Stat(0, "k", 30ms)}) {
    EXPECT_FALSE(sim->Await(*call).ok());
  }
}

TEST_P(Story, ADamagedByteInAPartThatIsReadOnlyInPart) {
  Begin();
  Put("k", /*replicas=*/1);
  sim->DamageReplica(*Holders("k")[0], Latest("k").version, 2600 + sim->dice().Below(1000));
  EXPECT_FALSE(Read("k").ok());
  Until([&] { return Holders("k").empty(); });
}

TEST_P(Story, ADamagedReplicaIsPassedOverAndRebuilt) {
  Begin();
  Put("k");
  Program& damaged = *Holders("k")[0];
  sim->DamageReplica(damaged, Latest("k").version, 100);
  Cut(Client(1), *Holders("k")[1]);
  EXPECT_CODE(Read("k", 1, 5s), kOk);  // From the new replica, in the end.
  EXPECT_EQ(damaged.node->stats().damaged, 1u);
  EXPECT_EQ(Holders("k").size(), 2u);
}

TEST_P(Story, AWriterDiesHalfway) {
  Begin({.network = {.socket_buffer = 16 << 10}});
  sim->Put(1, "k", kSize, 2s);
  const auto used = [&] {
    return std::ranges::any_of(sim->nodes(), [](Program& n) { return n.node->stats().used > 0; });
  };
  Until(used);
  sim->Kill(Client(1), /*lose_power=*/GetParam() % 2 == 0);
  sim->RunFor(2100ms);
  EXPECT_FALSE(used());
  EXPECT_CODE(Read("k"), kMiss);
}

TEST_P(Story, ATargetFailsBeforeItsReplicaIsPublished) {
  Begin();
  const Call& put = sim->Put(0, "k", kSize, 30s);
  UntilDecided("k");
  Program& target =
      *std::ranges::find_if(sim->nodes(), [](Program& n) { return n.node->stats().unpublished > 0; });
  GetParam() % 2 == 0 ? sim->Kill(target) : sim->Pause(target);
  sim->Await(put);
  if (put.yes) {
    EXPECT_EQ(Holders("k").size(), 2u);
  }
}

}  // namespace rangewell::sim
