// The only node sends to client 1, on another host, without a copy. The network forges what a reader has not
// yet taken when the node hangs up.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

constexpr size_t kObject = 30'000;  // One chunk.

// With every other seed, the reader takes an answer in several steps.
PoolShape OneNode(int seed, bool tokens = false) {
  return {.nodes = 1,
          .replicas = 1,
          .node_memory = 2 * kObject,
          .network = {.short_percent = seed % 2 == 0 ? 0U : 90U, .lend_from = 1000},
          .tokens = tokens};
}

node::Node& TheNode(Simulation& sim) { return *sim.nodes()[0].node; }
uint64_t Lent(Simulation& sim) { return TheNode(sim).traffic().bytes_lent_to_kernel; }

// Begins a read of all of "k", and pauses its client while the whole answer lies in its socket.
const Call& PauseInMidRead(Simulation& sim, Duration timeout) {
  EXPECT_TRUE(sim.Await(sim.Put(0, "k", kObject)).yes);
  const Call& read = sim.Read(1, {{"k", {{0, kObject}}}}, timeout);
  EXPECT_TRUE(sim.RunUntil([&] { return Lent(sim) > 0; }));
  sim.Pause(sim.clients()[1]);
  sim.RunFor(10ms);
  EXPECT_FALSE(read.ended());
  return read;
}

}  // namespace

TEST_P(Story, ASocketIsLentOnlyPagesOfSlabsThatHoldOneNamespace) {
  const bool tokens = GetParam() % 2 == 0;
  const bool mixed = GetParam() % 4 == 0;  // So small a node has slabs of their own for two namespaces.
  Begin(OneNode(GetParam(), tokens));
  static constexpr std::array<std::byte, 1> kByte{};
  std::vector<client::Engine*> earlier;
  for (int i = 0; mixed && i < 2; ++i) {
    const std::string name = "earlier" + std::to_string(i);
    const auto stored = std::make_shared<bool>(false);
    earlier.push_back(
        &*sim->StartTenant(name, Pool::CredentialsOfTenant(name, access::Right::kWrite)).client);
    earlier.back()->PutAsync("k", {kByte}, {}, [stored](const auto& result) { *stored = result.ok(); });
    ASSERT_TRUE(sim->RunUntil([&] { return *stored; }));
  }
  EXPECT_TRUE(sim->Await(sim->Put(0, "k", kObject)).yes);
  EXPECT_CODE(sim->Await(sim->Read(1, {{"k", {{100, 3000, 5000, 6}}}}, 1s)), kOk);
  EXPECT_EQ(Lent(*sim), mixed ? 0U : 18'000U);
  for (client::Engine* client : earlier) client->RemoveAsync("k", 30s, [](const auto&) {});
  sim->RunFor(1s);
}

TEST_P(Story, PagesLentToASocketOutlastTheirObjectsRemoval) {
  Begin(OneNode(GetParam()));
  const Call& read = PauseInMidRead(*sim, 30s);
  EXPECT_TRUE(sim->Await(sim->Remove(0, "k")).yes);
  EXPECT_TRUE(sim->Await(sim->Put(0, "other", kObject / 2)).yes);
  sim->Resume(Client(1));
  EXPECT_CODE(sim->Await(read), kOk);
}

TEST_P(Story, APausedReaderOfASocketKeepsNoPutOutAndTakesNothingFromIt) {
  Begin(OneNode(GetParam()));
  const Call& read = PauseInMidRead(*sim, 8s);
  EXPECT_TRUE(sim->Await(sim->Put(0, "other", kObject * 3 / 2)).yes);
  sim->Resume(Client(1));
  EXPECT_CODE(sim->Await(read), kMiss);
  EXPECT_EQ(Client(1).client->counters().failed_checks, 0U);
}

TEST_P(Story, AnAnswerThatWasNeverConfirmedIsFetchedAgain) {
  Begin(OneNode(GetParam()));
  const Call& read = PauseInMidRead(*sim, 30s);
  sim->network().ResetConnections(sim->nodes()[0].id(), 100);
  sim->RunFor(3s);
  sim->Resume(Client(1));
  EXPECT_CODE(sim->Await(read), kOk);
  EXPECT_EQ(Client(1).client->counters().failed_checks, 0U);
}

}  // namespace rangewell::sim
