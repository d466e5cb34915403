// A put may go to the nodes that its owner suggested after the last one, without asking about its key.
#include <fmt/format.h>

#include "stories/messages.h"
#include "stories/story.h"

namespace rangewell::sim {
namespace {

class SuggestedNodes : public Story {
 protected:
  size_t size() const { return GetParam() % 2 == 0 ? 3000 : kSize; }
  const Call& PutOne(const std::string& key, int client = 0) {
    return sim->Await(sim->Put(client, key, size(), 30s));
  }

  // Client 0 then has a suggestion from the owner of "k".
  void Warm() {
    std::string key;
    do key = fmt::format("warm{}", ++keys_);
    while (&Owner(key) != &Owner("k"));
    ASSERT_TRUE(PutOne(key).yes);
  }

  uint64_t Unpublished() {
    uint64_t count = 0;
    for (Program& node : sim->nodes()) count += node.running() ? node.node->stats().unpublished : 0;
    return count;
  }

  int keys_ = 0;
};

INSTANTIATE_TEST_SUITE_P(, SuggestedNodes, testing::Range(1, 9), testing::PrintToStringParamName());

TEST_P(SuggestedNodes, SpareAPutItsPlaceAndLeaveItThreeOrdersForEachHolder) {
  Begin();
  Warm();
  const uint64_t places = Messages("place"), orders = Messages("order");
  EXPECT_TRUE(PutOne("k").yes);
  sim->RunFor(100ms);
  EXPECT_EQ(Messages("place"), places);
  EXPECT_EQ(Messages("order"), orders + 6);
  const auto has_spare = [&](Program* node) { return node->node->store().IsSpare(Latest("k").version); };
  EXPECT_EQ(std::ranges::count_if(Holders("k"), has_spare), 1);
}

TEST_P(SuggestedNodes, AreNotForAnotherNumberOfReplicasOrALargeOrLatePut) {
  Begin({.metas = 1, .node_memory = 256 << 20});
  Warm();
  const uint64_t places = Messages("place");
  EXPECT_TRUE(sim->Await(sim->Put(0, "large", 300'000)).yes);
  EXPECT_TRUE(sim->Await(sim->Put(0, "three", size(), 5s, /*replicas=*/3)).yes);
  EXPECT_EQ(Holders("three").size(), 3U);
  Warm();
  sim->RunFor(size() == kSize ? 100ms : 2s);
  EXPECT_TRUE(PutOne("late").yes);
  EXPECT_EQ(Messages("place"), places + 4);
}

TEST_P(SuggestedNodes, APutOfATakenKeyLeavesNothingAndTheNextOnesAskFirst) {
  Begin();
  PutOne("k", 1);
  Warm();
  const Call& second = PutOne("k");
  EXPECT_TRUE(second.ok() && !second.yes) << second.ToString();
  Warm();
  const uint64_t sent = Client(0).client->counters().bytes_sent;
  EXPECT_FALSE(PutOne("k").yes);
  EXPECT_EQ(Client(0).client->counters().bytes_sent, sent);
  EXPECT_EQ(Unpublished(), 0U);
}

TEST_P(SuggestedNodes, APutWhoseOwnerHasJustLostPowerStillSaysWhetherItsKeyWasTaken) {
  Begin();
  const bool taken = GetParam() > 4;
  if (taken) PutOne("k", 1);
  Warm();
  sim->Kill(Owner("k"), /*lose_power=*/true);
  const Call& put = sim->Put(0, "k", size(), 30s);
  Until([&] { return Unpublished() == 2; });
  EXPECT_CODE(sim->Await(put), kOk);
  EXPECT_EQ(put.yes, !taken);
}

TEST_P(SuggestedNodes, APutReplacesOneThatHasDiedOrRestarted) {
  Begin({.nodes = 3});
  Warm();
  GetParam() > 4 ? Restart(sim->nodes()[0]) : sim->Kill(sim->nodes()[0]);
  EXPECT_TRUE(PutOne("k").yes);
  EXPECT_EQ(Holders("k").size(), 2U);
}

TEST_P(SuggestedNodes, LetNoPutPastAQuotaThatItExceeds) {
  Begin({.metas = 1});
  Warm();
  bool set = false;
  Client(1).process->After(0s, [&] {
    Client(1).client->SetQuotaAsync(kNamespace, 5000, 30s, [&](const Status& status) { set = status.ok(); });
  });
  Until([&] { return set; });
  const uint64_t commits = Messages("commit");
  const std::vector<std::byte> data(3000);
  std::optional<Code> outcome;  // The checks know of no put that is invalid.
  Client(0).process->After(0s, [&] {
    Client(0).client->PutAsync("k", {data}, {},
                               [&](const Result<bool>& put) { outcome = put.status().code(); });
  });
  Until([&] { return outcome.has_value(); });
  EXPECT_EQ(outcome, Code::kInvalid);
  EXPECT_EQ(Messages("commit"), commits + 1);
}

TEST_P(SuggestedNodes, AnswerTheOrdersOfManyPutsTogether) {
  Begin({.nodes = 2, .metas = 1, .node_memory = 256 << 20});
  Warm();
  const uint64_t responses = Messages("response");
  constexpr uint64_t kPuts = 200;
  for (uint64_t i = 0; i < kPuts; ++i) sim->Put(0, fmt::format("k{}", i), 100);
  sim->AwaitCalls();
  for (const Call& put : sim->calls()) EXPECT_TRUE(put.yes) << put.ToString();
  EXPECT_LT(Messages("response") - responses, 2 * kPuts);  // The writer's are one for each put.
}

}  // namespace
}  // namespace rangewell::sim
