// A meta server that renews its membership, but that cannot serve, gets no shards and keeps none.
#include <numeric>

#include "meta/log/ledger_keys.h"
#include "stories/story.h"
#include "wire/pool_map.h"

namespace rangewell::sim {

TEST_P(Story, AnOwnerThatHearsTheLedgerLateIsReplaced) {
  Begin();
  Put("k");
  Program& owner = Owner("k");
  sim->ledger().answer_delay = [&](Place to) { return to.id == owner.id() ? 1500ms : 0ms; };
  sim->RunFor(15s);

  EXPECT_NE(&Owner("k"), &owner);
  EXPECT_CODE(Read("k", 1), kOk);
  EXPECT_TRUE(Remove("k").yes);
  sim->ledger().answer_delay = nullptr;
}

TEST_P(Story, AnOwnerWhoseReadsOfTheLedgerAloneAreAnsweredIsReplaced) {
  Begin();
  Put("k");
  Program& owner = Owner("k");
  const std::string renewal = meta::keys::Renewal(owner.meta->membership().id());
  sim->ledger().fate = [&](const ledger::Transaction& transaction) -> LedgerService::Fate {
    if (transaction.writes.front().key == renewal) return {LedgerService::Mishap::kAnswerLost};
    return {};
  };
  sim->RunFor(15s);

  EXPECT_CODE(Read("k", 1), kOk);
  EXPECT_TRUE(Remove("k").yes);
  sim->ledger().fate = nullptr;
}

TEST_P(Story, AServerThatNoNodeReachesGetsNoShard) {
  Begin({.spare_metas = 1, .shards = 16});
  Program& newcomer = sim->metas().back();
  for (const Program& node : sim->nodes()) Cut(node, newcomer);
  sim->Start(newcomer);
  for (int i = 0; i < 40; ++i, sim->RunFor(250ms)) {
    const std::string key = "k" + std::to_string(i);
    EXPECT_TRUE(sim->Await(sim->Put(0, key, 100, 1s)).yes);
    EXPECT_NE(&Owner(key), &newcomer);
    EXPECT_NE(&Standby(key), &newcomer);
  }
  EXPECT_EQ(sim->Map().members_size(), 3);
}

TEST_P(Story, AStallOfTheLedgerGivesNoShardToAServerThatFewNodesReach) {
  Begin({.spare_metas = 1, .shards = 16});
  Program& newcomer = sim->metas().back();
  for (int i = GetParam() % 2; i < 4; ++i) Cut(sim->nodes()[i], newcomer);
  sim->Start(newcomer);
  sim->RunFor(10s);
  const uint64_t version = sim->Map().version();
  for (int stalls = 0; stalls < 10; ++stalls) {
    sim->ledger().Close();
    sim->RunFor(2s + stalls * 110ms);
    sim->ledger().Reopen();
    sim->RunFor(3s);
  }
  EXPECT_EQ(sim->Map().version(), version);
}

TEST_P(Story, AMetaServerThatRestartsGetsItsAddressBackFromATwin) {
  const int metas = 1 + GetParam() % 2;
  Begin({.metas = metas, .spare_metas = 1});
  Put("k");
  Program& real = sim->metas()[0];
  Program& twin = sim->metas().back();
  twin.advertise = real.address;
  sim->Start(twin);
  sim->RunFor(3s);
  sim->Kill(real);
  sim->RunFor(5s);
  ASSERT_NE(wire::FindMember(sim->Map(), twin.meta->membership().id()), nullptr);
  sim->Start(real);
  sim->RunFor(10s);

  EXPECT_EQ(sim->Map().members_size(), metas);
  if (metas == 2) sim->Kill(sim->metas()[1]);
  EXPECT_CODE(Read("k", 1, 10s), kOk);
  EXPECT_TRUE(Put("new").yes);
  sim->Kill(twin);
  twin.advertise.clear();
}

TEST_P(Story, AnOwnerThatMostNodesCannotReachGivesItsShardsUpUntilTheyCan) {
  Begin();
  Put("k");
  Program& owner = Owner("k");
  for (int i = 1; i < 4; ++i) Cut(sim->nodes()[i], owner);
  sim->RunFor(10s);
  EXPECT_NE(&Owner("k"), &owner);
  EXPECT_CODE(Read("k", 1), kOk);

  Heal();
  Until([&] { return sim->OwnerOf("k") == &owner; });
}

TEST_P(Story, AClientThatCannotReachAnOwnerIsServedThroughAnotherServer) {
  Begin({.tokens = GetParam() % 2 == 0});
  Program& owner = Owner("k");
  Cut(Client(0), owner);
  EXPECT_CODE(Read("k", 0, 10s), kMiss);
  EXPECT_TRUE(sim->Await(sim->Put(0, "k", kSize, 1s, /*replicas=*/3)).yes);
  EXPECT_EQ(Holders("k").size(), 3);
  EXPECT_CODE(Read("k"), kOk);
  EXPECT_TRUE(Remove("k").yes);
  EXPECT_CODE(Read("k"), kMiss);
  sim->RunFor(20s);
  EXPECT_CODE(Read("k", 0, 100ms), kMiss);

  Heal();
  EXPECT_CODE(Read("k"), kMiss);
  sim->RunFor(2s);
  Cut(Client(0), Standby("k"));
  EXPECT_TRUE(sim->Await(sim->Put(0, "k", kSize, 500ms)).yes);
}

TEST_P(Story, ForwardedAnswersDoNotPileUpForAClientThatReadsNone) {
  constexpr int kCalls = 100;
  Begin();
  Program& between = Standby("k");
  wire::Message lookup;
  lookup.set_forward_to(Owner("k").meta->membership().id());
  for (size_t i = 0; i < kMaxKeysPerLookup; ++i) lookup.mutable_lookup()->add_keys()->set_key("sim/k");
  std::optional<wire::Caller> caller;
  std::vector<size_t> answers;
  const auto call = [&](int times) {
    Client(0).process->After(0s, [&, times] {
      if (!caller) caller.emplace(*Client(0).loops[0], nullptr, between.address);
      for (int i = 0; i < times; ++i)
        caller->Call(lookup, 30s, [&](wire::Message* answer) { answers.push_back(answer->ByteSizeLong()); });
    });
  };
  call(1);
  Until([&] { return answers.size() == 1; });
  ASSERT_GT(answers[0] * kCalls, kMiB);

  // The owner's answers come only when every call has been read.
  const auto held = sim->network().Add({Owner("k").id(), between.id()});
  const auto unread = sim->network().Add({between.id(), Client(0).id()});
  call(kCalls);
  sim->RunFor(100ms);
  sim->network().Remove(held);
  sim->RunFor(1s);
  sim->network().Remove(unread);
  Until([&] { return answers.size() == 1 + kCalls; });
  EXPECT_LT(std::reduce(answers.begin(), answers.end()), 512 * kKiB);
}

// The nodes' and the clients' streams to its earlier run are dead, and none of them knows it yet.
TEST_P(Story, AServerThatIsBackSoonAfterAPowerCutFailsNoRead) {
  Begin({.shards = 8});
  for (int i = 0; i < 160; ++i) sim->Await(sim->Put(0, "k" + std::to_string(i), 100));
  sim->RunFor(sim->dice().Between(11s, 12s));
  sim->Await(sim->Stat(1, "k0"));
  Program& meta = Owner("k0");
  sim->Kill(meta, /*lose_power=*/true);
  sim->RunFor(sim->dice().Magnitude(1ms, 3s));
  sim->Start(meta);
  std::vector<const Call*> reads;
  for (int i = 0; i < 160; ++i, sim->RunFor(i < 40 ? 150ms : 50ms))
    reads.push_back(&sim->Read(i % 2, {{"k" + std::to_string(i), {{0, 100}}}}));
  for (const Call* read : reads) EXPECT_CODE(sim->Await(*read), kOk);
}

TEST_P(Story, AServerThatIsBackAtOnceFromAPowerCutFailsNoRead) {
  Begin({.shards = 8});
  for (int i = 0; i < 160; ++i) sim->Await(sim->Put(0, "k" + std::to_string(i), 100));
  sim->RunFor(sim->dice().Between(11s, 12s));
  sim->Await(sim->Stat(1, "k0"));
  Program& meta = Owner("k0");
  // The others hear a little late, so it is the new run that expels the old one.
  sim->ledger().answer_delay = [&](Place to) { return to.id == meta.id() ? 0ms : 400ms; };
  sim->Kill(meta, /*lose_power=*/true);
  sim->Start(meta);
  std::vector<const Call*> reads;
  for (int i = 0; i < 160; ++i, sim->RunFor(i < 10 ? 200ms : 20ms))
    reads.push_back(&sim->Read(i % 2, {{"k" + std::to_string(i), {{0, 100}}}}, 500ms));
  for (const Call* read : reads) EXPECT_CODE(sim->Await(*read), kOk);
  sim->ledger().answer_delay = nullptr;
}

}  // namespace rangewell::sim
