// What a pool does about late or dead servers has a budget, which must not slow the answer to a real fault.
#include "stories/messages.h"
#include "stories/story.h"

namespace rangewell::sim {
namespace {

class Budgets : public Story {
 protected:
  static std::string Key(int number) { return std::to_string(number); }

  // Client 1 looks up absent keys, and the owner's answer to every fourth is late.
  void LookUpThroughHiccups(int lookups) {
    for (int i = 0; i < lookups; ++i) {
      if (i % 4 == 0) sim->Pause(Owner("k"));
      const Call& read = sim->Read(1, {{"absent" + Key(i), {{0, 8}}}}, 1s);
      if (i % 4 == 0) sim->RunFor(90ms), sim->Resume(Owner("k"));
      EXPECT_CODE(sim->Await(read), kMiss);
    }
  }

  // For the second after the owner of "k" is killed, client 1 reads an absent key of its every 10 ms.
  void MissThroughAFailover() {
    Begin({.nodes = 8, .metas = 4, .shards = 16});
    sim->RunFor(25s);  // Until no third server has an index left from the start.
    Program& owner = Owner("k");
    std::vector<std::string> its, others;
    for (int i = 0; its.size() < 100 || others.size() < 100; ++i)
      (&Owner(Key(i)) == &owner ? its : others).push_back(Key(i));
    for (int i = 0; i < 20; ++i) Read(its[i], 1), Read(others[i], 1);
    sim->Kill(owner);
    const uint64_t lookups = Client(1).client->counters().lookups;
    const uint64_t at_metas = Total(&meta::Stats::lookups);
    const uint64_t received = Messages("lookup", wire::Direction::kReceived);
    const uint64_t sent = Messages("lookup"), maps = Messages("get_map");
    for (int i = 0; i < 100; ++i, sim->RunFor(10ms)) {
      sim->Read(1, {{its[i], {{0, 8}}}}, 250ms);
      sim->Read(1, {{others[i], {{0, 8}}}}, 250ms);
    }
    ASSERT_GT(Client(1).client->counters().lookups - lookups, 500u);
    const uint64_t arrived = Messages("lookup", wire::Direction::kReceived) - received;
    lookups_at_nodes_ = static_cast<int64_t>(arrived - (Total(&meta::Stats::lookups) - at_metas));
    lookups_to_the_dead_ = Messages("lookup") - sent - arrived;
    maps_fetched_ = Messages("get_map") - maps;
  }

  // Both servers stand still for 240 ms at a time, as if they seldom had a processor. Each time, client 1
  // looks up an absent key at each. Gives the lookups that it sent.
  uint64_t LookUpThroughAShortage(int times) {
    Program &one = Owner("k"), &other = Standby("k");
    std::string others_key = "absent";
    while (&Owner(others_key) != &other) others_key += "+";
    const uint64_t before = Client(1).client->counters().lookups;
    for (int i = 0; i < times; ++i, sim->RunFor(20ms)) {
      sim->Pause(one), sim->Pause(other);
      const Call& first = sim->Read(1, {{"k", {{0, 8}}}}, 1s);
      const Call& second = sim->Read(1, {{others_key, {{0, 8}}}}, 1s);
      sim->RunFor(240ms);
      sim->Resume(one), sim->Resume(other);
      EXPECT_CODE(sim->Await(first), kMiss);
      EXPECT_CODE(sim->Await(second), kMiss);
    }
    return Client(1).client->counters().lookups - before;
  }

  int64_t lookups_at_nodes_ = 0;  // At least, since a message to a meta server may have several keys.
  uint64_t lookups_to_the_dead_ = 0;
  uint64_t maps_fetched_ = 0;
};
INSTANTIATE_TEST_SUITE_P(, Budgets, testing::Range(1, 9), testing::PrintToStringParamName());

TEST_P(Budgets, FewLookupsAreHedgedThoughManyAreLate) {
  Begin({.shards = 1});
  LookUpThroughHiccups(400);
  EXPECT_LE(Client(1).client->counters().lookups, 400u + 400 / 20 + 8);
}

TEST_P(Budgets, AllLookupsThatMeetASilentOwnerAreHedgedAtOnce) {
  Begin({.shards = 1});
  for (int i = 0; i < 50; ++i) Put(Key(i));
  Read("absent", 1);
  sim->Pause(Owner("k"));
  std::vector<const Call*> reads;
  for (int i = 0; i < 50; ++i, sim->RunFor(1ms)) reads.push_back(&sim->Read(1, {{Key(i), {{0, 8}}}}, 60ms));
  for (const Call* read : reads) EXPECT_CODE(sim->Await(*read), kOk);
}

TEST_P(Budgets, ALookupGoesRoundASilentOwnerEvenWithNoHedgeToSpare) {
  Begin({.shards = 1});
  Put("k");
  LookUpThroughHiccups(101);
  sim->Pause(Owner("k"));
  EXPECT_CODE(Read("k", 1, 200ms), kOk);
}

TEST_P(Budgets, ButFewAreHedgedWhileAllServersAreThatSlow) {
  Begin({.metas = 2, .shards = 16});
  LookUpThroughAShortage(10);  // This spends the hedges that it had saved.
  EXPECT_LE(LookUpThroughAShortage(100), 200u + 200 / 20);
}

TEST_P(Budgets, AndALookupGoesRoundASilentOwnerAgainOnceTheyAreNot) {
  Begin({.metas = 2, .shards = 16});
  LookUpThroughAShortage(10);
  Put("k");
  sim->RunFor(1s);
  sim->Pause(Owner("k"));
  EXPECT_CODE(Read("k", 1, 200ms), kOk);
}

TEST_P(Budgets, NoNodeIsAskedAboutAKeyWhileItsStandbyHasAMirror) {
  MissThroughAFailover();
  EXPECT_LE(lookups_at_nodes_, 0);
}

TEST_P(Budgets, ButAThirdServerAsksThemIfTheOtherTwoRestartWithoutTheLedger) {
  Begin({.metas = 3, .shards = 1});
  sim->RunFor(25s);  // Until the third has no index left from the start.
  Put("k");
  Read("absent", 1);
  Program &owner = Owner("k"), &standby = Standby("k");
  Cut(sim->ledger().place().id);
  Restart(owner), Restart(standby);
  sim->RunFor(5s);
  EXPECT_CODE(Read("k", 1), kOk);
}

TEST_P(Budgets, ADeadServerIsDialledEverMoreRarely) {
  MissThroughAFailover();
  EXPECT_LT(lookups_to_the_dead_, 30u);
}

TEST_P(Budgets, TheMapIsSeldomFetchedWhileOtherAnswersShowThatItIsTheSame) {
  MissThroughAFailover();
  EXPECT_LE(maps_fetched_, 5u);
}

TEST_P(Budgets, ALargePoolsAddressesAreCheckedAFewAtATime) {
  Begin({.nodes = 100, .metas = 1, .shards = 1});
  uint64_t all = 0;
  for (int second = 0; second < 20; ++second) {
    const uint64_t before = Messages("identify");
    sim->RunFor(1s);
    EXPECT_LE(Messages("identify") - before, 35u) << second;
    all += Messages("identify") - before;
  }
  EXPECT_GE(all, 100u);
}

}  // namespace
}  // namespace rangewell::sim
