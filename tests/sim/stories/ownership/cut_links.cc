// What a cut link must not cost.
#include "stories/story.h"

namespace rangewell::sim {

// It depends on who redials first, so there are several cuts.
TEST_P(Story, APutThatWaitsThroughACutOfTheServersIsStoredOnceItEnds) {
  Begin({.nodes = 3});
  for (int round = 0; round < 40; ++round) {
    for (const Program& node : sim->nodes()) CutFromMetas(node);
    CutFromMetas(Client(0));
    const Call& put = sim->Put(0, std::to_string(round), 100, 40s);
    sim->RunFor(8s + round * 30ms);
    ASSERT_FALSE(put.ended()) << put.ToString();
    Heal();
    EXPECT_CODE(sim->Await(put), kOk);
    sim->RunFor(10s);
  }
}

TEST_P(Story, AnObjectThatIsBeingReadKeepsItsReplicasThoughItsReadersNodeIsCutOffFromItsOwner) {
  for (const bool cut : {false, true}) {
    Begin({.nodes = 2, .shards = 1, .node_memory = 4 << 20});
    std::vector<std::string> keys;
    for (int i = 0; i < 12; ++i)
      sim->Await(sim->Put(0, keys.emplace_back("hot" + std::to_string(i)), 20'000));
    const auto read_all = [&] {
      for (const std::string& key : keys) sim->Read(0, {{key, {{0, 1000, 1000, 1}}}});
    };
    read_all();
    sim->RunFor(1s);
    if (cut) Cut(sim->nodes()[0], Owner(keys[0]));
    for (int i = 0; i < 100; ++i, sim->RunFor(100ms)) {
      read_all();
      sim->Put(1, std::to_string(i), kSize, 100ms, /*replicas=*/1);
    }
    const bool whole = std::ranges::all_of(keys, [&](const auto& key) { return Holders(key).size() == 2; });
    EXPECT_TRUE(whole) << cut;
    TearDown();
    sim.reset();
  }
}

}  // namespace rangewell::sim
