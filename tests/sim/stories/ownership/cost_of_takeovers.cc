// What a meta server's death and return cost the nodes and the clients.
#include "meta/log/ledger_keys.h"
#include "stories/messages.h"
#include "stories/story.h"

namespace rangewell::sim {
namespace {

class CostOfTakeovers : public Story {
 protected:
  static constexpr int kNodes = 60;

  struct Cost {
    int64_t sends = 0;
    int64_t bytes = 0;
  };

  // Between that server and the nodes, beyond what the same time costs at rest.
  Cost CostTo(const Program& server, const std::function<void()>& fault) {
    const Cost at_rest = Watch(server);
    fault();
    const Cost cost = Watch(server);
    return {cost.sends - at_rest.sends, cost.bytes - at_rest.bytes};
  }

 private:
  Cost Watch(const Program& server) {
    std::set<int> nodes;
    for (const Program& node : sim->nodes()) nodes.insert(node.id());
    Cost cost;
    sim->network().on_send = [&](Place from, Place to, size_t bytes) {
      if (bytes == 0 ||
          !(from.id == server.id() ? nodes.contains(to.id) : to.id == server.id() && nodes.contains(from.id)))
        return;
      ++cost.sends;
      cost.bytes += static_cast<int64_t>(bytes);
    };
    sim->RunFor(5s);
    sim->network().on_send = nullptr;
    return cost;
  }
};

INSTANTIATE_TEST_SUITE_P(, CostOfTakeovers, testing::Range(1, 5), testing::PrintToStringParamName());

TEST_P(CostOfTakeovers, AnHeirAsksNoNodeAboutAKeyHoweverLongItTakes) {
  Begin({.nodes = 8, .shards = 1});
  for (int i = 0; i < 20; ++i) Put(std::to_string(i));
  Program& heir = Standby("0");
  sim->ledger().ignores = [](const ledger::Scan& scan) { return scan.begin.starts_with(meta::keys::kLogs); };
  sim->Kill(Owner("0"));
  sim->RunFor(2500ms);
  const auto at_nodes = [&] {
    return Messages("lookup", wire::Direction::kReceived) - heir.meta->stats().lookups;
  };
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
  for (int client = 0; client < kClients; ++client) Read("absent", client);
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

// The heir attaches it, and hears its report. It asks for the inventory, gets that, and syncs the node. The
// rest is the news of the members, and the witnesses.
TEST_P(CostOfTakeovers, ANodeAndAnHeirExchangeAFewMessagesHoweverManyShardsMove) {
  Begin({.nodes = kNodes, .shards = 64, .node_memory = 1 << 20});
  for (int i = 0; i < 200; ++i) sim->Put(0, std::to_string(i), 100, 30s), sim->RunFor(1ms);
  sim->AwaitCalls();
  sim->RunFor(15s);
  Program& heir = Standby("0");
  const Cost cost = CostTo(heir, [&] { sim->Kill(Owner("0")); });
  EXPECT_EQ(heir.meta->Describe().shards_served(), 64);
  EXPECT_LE(cost.sends, 8 * kNodes);
  EXPECT_LE(cost.bytes, 32 * 230 * kNodes);
}

}  // namespace
}  // namespace rangewell::sim
