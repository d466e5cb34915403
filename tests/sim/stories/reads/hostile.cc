#include <malloc.h>

#include "random/hostile_tenant.h"
#include "stories/story.h"

namespace rangewell::sim {
namespace {

size_t HeapBytes() { return mallinfo2().uordblks + mallinfo2().hblkhd; }

}  // namespace

// With no faults to excuse anything, the honest tenant must lose nothing and be refused nothing.
TEST_P(Story, AHostileTenantWorksBesideAnHonestOne) {
  // The nodes have room for all that is really sent, but not for what is announced.
  Begin({.node_memory = 8 * kMiB, .tokens = true});
  for (int i = 0; i < 20; ++i) Put("kept" + std::to_string(i));
  HostileTenant hostile(*sim, [&](uint64_t most) { return sim->dice().Between(0, most); });
  const size_t heap_before = HeapBytes();
  size_t max_keys = 0;
  for (int round = 0; round < 20; ++round) {
    // Orders to a node that is slow to answer overtake each other.
    Program& slow = sim->dice().Pick(sim->nodes());
    sim->Pause(slow);
    for (int i = 0; i < 200; ++i) {
      hostile.Act();
      sim->RunFor(2ms);
    }
    sim->Resume(slow);
    max_keys = std::max(max_keys, hostile.Keys().size());
    const std::string key = "k" + std::to_string(round);
    EXPECT_TRUE(Put(key).yes);
    EXPECT_CODE(Read(key, 1), kOk);
    EXPECT_CODE(Read("kept" + std::to_string(round), 1), kOk);
    EXPECT_TRUE(Remove(key).yes);
  }
  // Or the servers may have hung up on everything that it sent.
  EXPECT_GT(hostile.denials(), 0);
  EXPECT_GT(max_keys, 0u);
  EXPECT_EQ(sim->truth().evictions(), 0);
  EXPECT_LT(HeapBytes(), heap_before + 32 * kMiB);

  // Every key that it has left is backed by a replica of that key.
  sim->RunFor(kLeaseWait + 5s);
  for (const std::string& key : hostile.Keys()) {
    EXPECT_TRUE(std::ranges::any_of(sim->nodes(), [&](Program& node) {
      return std::ranges::count(node.node->store().List(), "evil/" + key, &node::Holding::key) > 0;
    })) << key;
  }
  hostile.Leave();
}

TEST_P(Story, APutDoesNotWaitBehindAnotherNamespacesTombstones) {
  Begin({.metas = 1, .tokens = true});
  MakeAbsentAndUnknown(sim->nodes()[3]);
  sim->ledger().fate = [](const ledger::Transaction& transaction) {
    return LedgerService::Fate{.delay = transaction.urgent ? 0ms : 200ms};
  };
  client::Engine& other =
      *sim->StartTenant("other", Pool::CredentialsOfTenant("other", access::Right::kWrite)).client;
  auto ended = std::make_shared<int>(0);
  for (int i = 0; i < 1000; ++i)
    other.PutAsync(std::to_string(i), {}, {.timeout = 30s}, [ended](const auto&) { ++*ended; });
  sim->RunFor(100ms);
  ASSERT_LT(*ended, 500);
  // It waits for the entry that is on its way and for its own, and each of those for another shard's group.
  EXPECT_TRUE(sim->Await(sim->Put(0, "k", kSize, 900ms)).yes);
  Until([&] { return *ended == 1000; });
  for (int i = 0; i < 1000; ++i) other.RemoveAsync(std::to_string(i), 30s, [](const auto&) {});
}

}  // namespace rangewell::sim
