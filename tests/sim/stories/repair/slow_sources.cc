// Copies from a drive that takes seconds for each read.
#include "stories/story.h"

namespace rangewell::sim {

TEST_P(Story, AReplicaIsRebuiltFromASlowDrive) {
  Begin({.nodes = 2, .shedding = false, .node_memory = 4 * kMiB, .drives = 1});
  for (Program& node : sim->nodes()) node.media[0].one_write_fails_in = 0;
  Put("k");
  for (int i = 0; i < 40; ++i, sim->RunFor(100ms)) Put(std::to_string(i));
  for (int i = 0; i < 40; ++i) Remove(std::to_string(i));
  sim->AddNode();
  sim->nodes()[0].media[0].slowness = GetParam() % 2 == 0 ? 800ms : 4500ms;
  sim->Kill(sim->nodes()[1]);
  sim->RunFor(60s);
  EXPECT_EQ(Holders("k").size(), 2);
  sim->nodes()[0].media[0].slowness = 0s;
}

TEST_P(Story, ALongCopyFromASlowDriveGivesWayToOthers) {
  Begin({.nodes = 1, .replicas = 1, .shedding = false, .node_memory = 5 * kMiB, .drives = 1});
  Program& slow = sim->nodes()[0];
  slow.media[0].one_write_fails_in = 0;
  EXPECT_CODE(sim->Await(sim->Put(0, "large", 3500 * kKiB, 30s)), kOk);
  sim->RunFor(5s);
  for (int i = 0; i < 12; ++i, sim->RunFor(100ms))
    sim->Await(sim->Put(0, std::to_string(i), 256 * kKiB, 30s));
  for (int i = 0; i < 12; ++i) Remove(std::to_string(i));
  Program& sound = sim->AddNode(2 * kMiB);
  sim->RunFor(5s);
  slow.media[0].slowness = 4800ms;
  ASSERT_EQ(Holders("large"), std::vector{&slow});
  sim->Drain(0, slow, 2min, [](const Status&) {});
  sim->RunFor(1s);
  Put("small");
  ASSERT_EQ(Holders("small"), std::vector{&sound});

  Program& target = sim->AddNode();
  for (int i = 0; i < 600 && NodesWith("large", node::Stage::kFilling).empty(); ++i) sim->RunFor(100ms);
  ASSERT_EQ(NodesWith("large", node::Stage::kFilling), std::vector{&target});
  sim->Drain(0, sound, 2min, [](const Status&) {});
  sim->RunFor(9s);
  EXPECT_EQ(std::ranges::count(Holders("small"), &target), 1);
  sim->RunFor(60s);
  EXPECT_EQ(std::ranges::count(Holders("large"), &target), 1);
  slow.media[0].slowness = 0s;
}

TEST_P(Story, LongCopiesFromTwoSlowDrivesDoNotStopEachOther) {
  Begin({.nodes = 2, .replicas = 1, .shedding = false, .node_memory = 5 * kMiB, .drives = 1});
  for (Program& node : sim->nodes()) node.media[0].one_write_fails_in = 0;
  const auto put_on_a_drive = [&](const std::string& key) {
    for (int tries = 0; tries < 40; ++tries, Remove(key)) {
      EXPECT_CODE(sim->Await(sim->Put(tries % 2, key, 3500 * kKiB, 30s)), kOk);  // Each prefers its host.
      if (key == "a" || Holders(key) != Holders("a")) break;
    }
    sim->RunFor(5s);
    int puts = 0;
    for (; puts < 100 && Holders(key).at(0)->node->store().Peek(Latest(key).version); sim->RunFor(100ms))
      sim->Await(sim->Put(0, std::to_string(puts++), 256 * kKiB, 30s));
    while (puts > 0) Remove(std::to_string(--puts));
  };
  put_on_a_drive("a");
  put_on_a_drive("b");
  ASSERT_NE(Holders("a"), Holders("b"));
  Program& target = sim->AddNode(16 * kMiB);
  sim->RunFor(5s);
  for (const std::string key : {"a", "b"}) {
    Program& slow = *Holders(key).at(0);
    ASSERT_FALSE(slow.node->store().Peek(Latest(key).version));
    slow.media[0].slowness = 4500ms;
    sim->Drain(0, slow, 2min, [](const Status&) {});
  }
  sim->RunFor(90s);
  for (const std::string key : {"a", "b"}) EXPECT_EQ(std::ranges::count(Holders(key), &target), 1) << key;
  for (Program& node : sim->nodes()) node.media[0].slowness = 0s;
}

}  // namespace rangewell::sim
