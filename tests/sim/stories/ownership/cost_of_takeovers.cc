// What a meta server's death and return cost the nodes and the clients.
#include "meta/log/ledger_keys.h"
#include "stories/messages.h"
#include "stories/story.h"

namespace rangewell::sim {
namespace {

class CostOfTakeovers : public Story {};

INSTANTIATE_TEST_SUITE_P(, CostOfTakeovers, testing::Range(1, 5), testing::PrintToStringParamName());

TEST_P(CostOfTakeovers, AnHeirAsksNoNodeAboutAKeyHoweverLongItTakes) {
  Begin({.nodes = 8, .shards = 1});
  for (int i = 0; i < 20; ++i) Put(std::to_string(i));
  Program& heir = Standby("0");
  sim->ledger().ignores = [](const ledger::Scan& scan) { return scan.begin.starts_with(meta::keys::kLogs); };
  sim->Kill(Owner("0"));
  sim->RunFor(2500ms);
  const auto at_nodes = [&] { return Messages("lookup", wire::Direction::kReceived) - heir.meta->stats().lookups; };
  const uint64_t before = at_nodes();
  for (int i = 0; i < 20; ++i, sim->RunFor(200ms)) EXPECT_CODE(Read(std::to_string(i), 1), kOk);
  EXPECT_EQ(&Owner("0"), &heir);
  EXPECT_EQ(heir.meta->Describe().shards_served(), 0);
  EXPECT_EQ(at_nodes(), before);
  sim->ledger().ignores = nullptr;
}

TEST_P(CostOfTakeovers, AClientIsSentAFewMapsHoweverManyServersThereAre) {
  constexpr int kClients = 20;
  Begin({.metas = 12, .clients = kClients, .shards = 64});
  sim->RunFor(5s);
  Program& server = sim->metas()[0];
  for (const bool returns : {false, true}) {
    const uint64_t before = Messages("map");
    returns ? sim->Start(server) : sim->Kill(server);
    sim->RunFor(10s);
    EXPECT_GE(Messages("map") - before, kClients) << returns;
    EXPECT_LE(Messages("map") - before, 3 * kClients) << returns;
  }
}

}  // namespace
}  // namespace rangewell::sim
