// Computing takes no virtual time, so these count the work that a call takes on at once.
#include "stories/story.h"

namespace rangewell::sim {

TEST_P(Story, AHugeStatTakesOnAFewKeysAtATime) {
  Begin();
  Put("7000");
  std::vector<std::string> keys;
  for (int i = 0; i < 10'000; ++i) keys.push_back(std::to_string(i));
  client::Engine& engine = *Client(0).client;
  std::vector<Result<ObjectInfo>> results;
  const auto count = [&](Code code) {
    return std::ranges::count_if(results, [&](auto& result) { return result.status().code() == code; });
  };

  Cut(Client(0).id());
  engine.StatAsync(keys, {.timeout = 10ms}, [&](auto ended) { results = std::move(ended); });
  Until([&] { return !results.empty(); });
  EXPECT_EQ(count(Code::kTimeout), 10'000);
  EXPECT_LE(engine.counters().lookups, 2 * 1024u);  // Of an owner and a standby.

  Heal();
  results.clear();
  engine.StatAsync(keys, {.timeout = 30s}, [&](auto ended) { results = std::move(ended); });
  Until([&] { return !results.empty(); });
  EXPECT_EQ(count(Code::kMiss), 9'999);
  EXPECT_TRUE(results.at(7000).ok());
}

TEST_P(Story, PutsThatWaitForTheirOwnClientsCreditBlameNoNode) {
  Begin({.nodes = 2, .clients = 3, .network = {.link_bytes_per_second = 200'000}});
  std::vector<const Call*> puts;
  for (int i = 0; i < 16; ++i) puts.push_back(&sim->Put(2, std::to_string(i), 300'000, 120s));
  ASSERT_TRUE(sim->RunUntil([&] { return std::ranges::all_of(puts, &Call::ended); }, 121s));
  for (const Call* put : puts) EXPECT_CODE(*put, kOk);
}

// The link alone would take 2 s.
TEST_P(Story, PutsThatWaitedForCreditStillLeaveAPausedNodeSoon) {
  Begin({.nodes = 3, .clients = 4, .network = {.link_bytes_per_second = 4'000'000}});
  std::vector<const Call*> puts;
  for (int i = 0; i < 40; ++i) puts.push_back(&sim->Put(3, std::to_string(i), 100'000, 30s));
  const Instant start = sim->now();
  sim->RunFor(200ms);
  sim->Pause(sim->nodes()[0]);
  Until([&] { return std::ranges::all_of(puts, &Call::ended); });
  for (const Call* put : puts) EXPECT_CODE(*put, kOk);
  EXPECT_LT(sim->now() - start, 3500ms);
}

TEST_P(Story, PutsDoNotQueueForAPausedNodeAfterAnotherOnesHiccup) {
  Begin({.nodes = 3, .clients = 4});
  for (int i = 0; i < 10; ++i)
    EXPECT_CODE(sim->Await(sim->Put(3, "warm" + std::to_string(i), 1000, 5s)), kOk);
  sim->Pause(sim->nodes()[0]);
  sim->Pause(sim->nodes()[1]);
  std::vector<const Call*> puts;
  for (int i = 0; i < 300; ++i) {
    puts.push_back(&sim->Put(3, std::to_string(i), 10'000, 3s));
    sim->RunFor(1ms);
  }
  sim->Resume(sim->nodes()[1]);
  for (const Call* put : puts) EXPECT_CODE(sim->Await(*put), kOk);
}

TEST_P(Story, AFloodOfReadsOpensOnlySoManyConnectionsToSilentHolders) {
  Begin();
  Put("k");
  Read("k");
  for (Program* holder : Holders("k")) sim->Pause(*holder);
  const uint64_t before = Client(0).client->counters().requests;
  std::vector<const Call*> reads;
  for (uint64_t i = 0; i < 6000; ++i) reads.push_back(&sim->Read(0, {{"k", {{i, 8}}}}, 30s));
  for (int step = 0; step < 100; ++step) {
    sim->RunFor(10ms);
    // As many as take a turn at once, 256 more for each holder, and a few probes and meta servers.
    ASSERT_LE(sim->network().OpenConnections(Client(0).id()), 1024u + 2 * 256 + 32);
  }
  // Nor does it keep closing and opening them: the first to take a turn try each holder once.
  EXPECT_LE(Client(0).client->counters().requests - before, 2 * 1024u + 2 * 256 + 32);
  for (Program* holder : Holders("k")) sim->Resume(*holder);
  for (const Call* read : reads) EXPECT_CODE(sim->Await(*read), kOk);
}

// A client reads an object whose one holder has been paused, and now and then one that is on other nodes.
class StrandedReads : public Story {
 protected:
  void PauseHolder() {
    Begin();
    Put("stranded", /*replicas=*/1);
    Put("k", /*replicas=*/3);
    Read("stranded");
    Read("k");
    sim->Pause(*Holders("stranded")[0]);
  }

  int RefusalsOfOtherReads(Duration every = 10ms, Duration timeout = 1s) {
    int refusals = 0;
    for (int round = 0; round < 10; ++round) {
      for (int i = 0; i < 200ms / every; ++i, sim->RunFor(every))
        sim->Read(0, {{"stranded", {{0, 8}}}}, timeout);
      refusals += Read("k", 0, timeout).status.code() == Code::kBusy;
    }
    return refusals;
  }
};
INSTANTIATE_TEST_SUITE_P(, StrandedReads, testing::Range(1, 9), testing::PrintToStringParamName());

TEST_P(StrandedReads, OfAHolderThatIsDownGetNoOtherReadRefused) {
  PauseHolder();
  sim->RunFor(4s);
  EXPECT_EQ(RefusalsOfOtherReads(), 0);
}

TEST_P(StrandedReads, OfAnObjectThatIsBeingRemovedGetNoOtherReadRefused) {
  PauseHolder();
  sim->Remove(1, "stranded", 30s);
  EXPECT_EQ(RefusalsOfOtherReads(), 0);
}

TEST_P(StrandedReads, OfAHolderThatIsNotYetDownGetNoOtherReadRefused) {
  PauseHolder();
  EXPECT_EQ(RefusalsOfOtherReads(), 0);
}

TEST_P(StrandedReads, ThatAreImpatientGetNoOtherReadRefused) {
  PauseHolder();
  EXPECT_EQ(RefusalsOfOtherReads(2ms, /*timeout=*/100ms), 0);
}

// They never get a turn to ask the node, and so make no lookup that would say that it is down.
TEST_P(StrandedReads, ThatQueueBehindOthersGetNoOtherReadRefused) {
  PauseHolder();
  for (uint64_t i = 0; i < 100; ++i) sim->Read(0, {{"stranded", {{i, 8}}}}, 10s);
  sim->RunFor(4s);
  EXPECT_EQ(RefusalsOfOtherReads(), 0);
}

TEST_P(StrandedReads, OfAHolderThatWasKilledGetNoOtherReadRefused) {
  PauseHolder();
  Program& holder = *Holders("stranded")[0];
  CutFromMetas(holder);
  sim->Kill(holder);
  EXPECT_EQ(RefusalsOfOtherReads(2ms, /*timeout=*/200ms), 0);
}

// On more seeds than the other stories, since abandoned answers jammed the link for good on only 1 in 15.
class OverloadedLink : public Story {};
INSTANTIATE_TEST_SUITE_P(, OverloadedLink, testing::Range(1, 65), testing::PrintToStringParamName());

TEST_P(OverloadedLink, ReadsThatOverloadALinkAreStillRefused) {
  Begin({.nodes = 2, .clients = 3, .network = {.link_bytes_per_second = 2'000'000}});
  Put("k");
  std::vector<const Call*> reads;
  for (int i = 0; i < 200; ++i, sim->RunFor(25ms)) reads.push_back(&sim->Read(2, {{"k", {{0, kSize}}}}, 1s));
  const auto busy = [](const Call* read) { return read->status.code() == Code::kBusy; };
  EXPECT_GT(std::ranges::count_if(reads, busy), 50);
}

TEST_P(Story, AReadDoesNotLeaveAHolderThatHasStalledForOneThatHasLongBeenSilent) {
  Begin({.nodes = 2, .clients = 3});
  Put("k");
  for (int i = 0; i < 20; ++i) Read("k", 2);
  Program &stalls = sim->nodes()[0], &silent = sim->nodes()[1];
  sim->Pause(silent);
  for (int i = 0; i < 100; ++i, sim->RunFor(10ms)) sim->Await(sim->Read(2, {{"k", {{0, 1000}}}}));
  sim->Pause(stalls);
  const Call& read = sim->Read(2, {{"k", {{0, 1000}}}}, 150ms);
  sim->RunFor(40ms);
  sim->Resume(stalls);
  EXPECT_CODE(sim->Await(read), kOk);
  sim->Resume(silent);
}

TEST_P(Story, AReadGoesBackToASlowHolderWhileTheOtherIsJammed) {
  Begin({.nodes = 2});
  Put("k");
  Read("k");
  Program& slow = sim->nodes()[0];
  Program& jammed = sim->nodes()[1];
  sim->Pause(slow);
  sim->Pause(jammed);
  for (uint64_t i = 0; i < 1024; ++i) sim->Read(0, {{"k", {{i, 8}}}}, 30s);
  sim->RunFor(500ms);
  sim->Resume(slow);
  sim->RunFor(4s);
  for (int i = 0; i < 100; ++i) {  // Until the client expects quick answers again.
    sim->Read(0, {{"k", {{0, 8}}}}, 30s);
    sim->RunFor(1ms);
  }

  sim->Pause(slow);
  std::vector<const Call*> reads;
  const uint64_t retries = Client(0).client->counters().retries;
  for (uint64_t i = 0; i < 40; ++i) reads.push_back(&sim->Read(0, {{"k", {{i, 8}}}}, 1s));
  sim->RunFor(50ms);
  sim->Resume(slow);
  sim->RunFor(1100ms);
  // A probe may have taken a few of them to the jammed one for good.
  EXPECT_GE(std::ranges::count_if(reads, &Call::ok), 35);
  EXPECT_GT(Client(0).client->counters().retries, retries);
  sim->Resume(jammed);
}

TEST_P(Story, AReadDoesNotSitOutTheJamOfOneHolderWhileTheOtherIsOnlySlow) {
  Begin({.nodes = 2});
  Put("k");
  Put("flooded", /*replicas=*/1);
  Read("k");
  Read("flooded");
  Program& jammed = *Holders("flooded")[0];
  Program& slow = sim->nodes()[&jammed == &sim->nodes()[0] ? 1 : 0];
  sim->Pause(jammed);
  for (uint64_t i = 0; i < 600; ++i) sim->Read(0, {{"flooded", {{i, 8}}}}, 30s);
  sim->RunFor(4s);

  sim->Pause(slow);
  std::vector<const Call*> reads;
  for (uint64_t i = 0; i < 40; ++i) reads.push_back(&sim->Read(0, {{"k", {{i, 8}}}}, 30s));
  sim->RunFor(600ms);  // A little longer than the most patience.
  sim->Resume(slow);
  sim->RunFor(1s);
  const auto prompt = [](const Call* read) { return read->ok() && read->end - read->start < 650ms; };
  EXPECT_GE(std::ranges::count_if(reads, prompt), 35);  // A few may go to the jammed one, as probes.
  sim->Resume(jammed);
}

TEST_P(Story, AReadThatAcceptsAnExpiredPlacementStillFindsTheRepairedReplica) {
  Begin();
  Put("k");
  Read("k", 1);
  const std::vector<Program*> first_holders = Holders("k");
  sim->Kill(*first_holders[0]);
  sim->RunFor(15s);
  ASSERT_EQ(Holders("k").size(), 2u);

  sim->Pause(*first_holders[1]);
  EXPECT_CODE(sim->Await(sim->Read(1, {{"k", {{0, 10}}}}, 200ms, /*accept_expired=*/true)), kOk);
  sim->Resume(*first_holders[1]);
}

TEST_P(Story, AReadThatAcceptsAnExpiredPlacementWaitsForItsHolderWhileNoMetaServerAnswers) {
  Begin();
  Put("k", /*replicas=*/1);
  Read("k", 1);
  Program& holder = *Holders("k")[0];
  for (const Program& meta : sim->metas()) Cut(Client(1), meta);
  sim->RunFor(15s);

  sim->Pause(holder);
  const Call& read = sim->Read(1, {{"k", {{0, 10}}}}, 5s, /*accept_expired=*/true);
  sim->RunFor(2s);
  sim->Resume(holder);
  EXPECT_CODE(sim->Await(read), kOk);
}

TEST_P(Story, ABurstOfReadsKeepsToTheHolderThatIsOnlySlowToShakeHands) {
  Begin({.nodes = 4, .clients = 5, .tokens = true});
  Put("k");
  Read("k", 4);
  const std::vector<Program*> holders = Holders("k");
  sim->Pause(*holders[0]);
  Slow(Client(4).id(), holders[1]->id(), 40ms);
  std::vector<const Call*> reads;
  for (uint64_t i = 0; i < 200; ++i) reads.push_back(&sim->Read(4, {{"k", {{i, 8}}}}, 1s));
  for (const Call* read : reads) EXPECT_CODE(sim->Await(*read), kOk);
  sim->Resume(*holders[0]);
}

TEST_P(Story, BurstsOfSmallCallsShareAFewHandshakes) {
  Begin({.nodes = 2, .clients = 3, .tokens = true});
  Put("k");
  Read("k", 2);
  std::vector<const Call*> calls;
  for (uint64_t i = 0; i < 500; ++i) calls.push_back(&sim->Read(2, {{"k", {{i, 8}}}}, 1s));
  for (int i = 0; i < 20; ++i) calls.push_back(&sim->Put(2, "small" + std::to_string(i), 64));
  for (const Call* call : calls) EXPECT_CODE(sim->Await(*call), kOk);
  EXPECT_LT(sim->network().OpenConnections(Client(2).id()), 200u);
}

TEST_P(Story, AReadLeavesAPausedHolderEvenWithNoRetriesToSpare) {
  Begin({.nodes = 2});
  Put("k");
  Read("k");
  Program& slow = sim->nodes()[0];
  Program& paused = sim->nodes()[1];
  sim->Pause(slow);
  sim->Pause(paused);
  // These give up on the holder on their own host, which spends the budget, and turn to the other.
  std::vector<const Call*> reads;
  for (uint64_t i = 0; i < 200; ++i) reads.push_back(&sim->Read(0, {{"k", {{i, 8}}}}, 2s));
  sim->RunFor(50ms);
  sim->Resume(slow);
  for (const Call* read : reads) EXPECT_CODE(sim->Await(*read), kOk);
  sim->Resume(paused);
}

TEST_P(Story, HoldersThatAreSlowToGiveTheChecksumsAreWaitedFor) {
  Begin();
  Put("k");
  // The standby has no checksums, so a new reader must ask the holders.
  sim->Kill(Owner("k"));
  for (const Program* holder : Holders("k")) Slow(holder->id(), Client(1).id(), 600ms);
  for (Program* holder : Holders("k")) CutFromMetas(*holder);
  EXPECT_CODE(Read("k", 1, 30s), kOk);
}

TEST_P(Story, AReadOfManyObjectsTakesOnAFewAtATime) {
  Begin();
  Put("k");
  Read("k");
  std::vector<Call::Piece> pieces;
  for (uint64_t i = 0; i < 300; ++i) pieces.push_back({"k", {{i, 10}}});
  const uint64_t before = Client(0).client->counters().requests;
  const Call& read = sim->Read(0, pieces, 30s);
  Until([&] { return Client(0).client->counters().requests > before; });
  EXPECT_LE(Client(0).client->counters().requests - before, 32u);
  EXPECT_CODE(sim->Await(read), kOk);
}

TEST_P(Story, APutIntoAFullPoolDoesNotTryEveryNode) {
  Begin({.nodes = 12, .node_memory = kSize * 3 / 2, .network = {.socket_buffer = 16 << 10}});
  sim->Put(1, "stalled", kSize, 30s, 12);
  Until(
      [&] { return std::ranges::all_of(sim->nodes(), [](Program& n) { return n.node->stats().used > 0; }); });
  sim->Pause(Client(1));

  Slow(Client(0).id(), Obstacle::kAnywhere, 20ms);  // As when its thread has to wait for a core.
  EXPECT_CODE(Put("k"), kBusy);
  uint64_t refusals = 0;
  for (Program& node : sim->nodes()) refusals += node.node->traffic().refusals[wire::BUSY];
  EXPECT_GE(refusals, 4u);
  EXPECT_LE(refusals, 8u);
}

}  // namespace rangewell::sim
