// A read of many requests keeps its object from eviction for as long as it lasts, and no longer.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

constexpr size_t kLarge = 3 << 20;

// Its nodes copy what they send, so nothing pins an object between two requests.
PoolShape WithSlowLinks(PoolShape shape) {
  shape.network.link_bytes_per_second = 50'000'000;
  shape.network.lend_from = UINT64_MAX;
  return shape;
}

}  // namespace

TEST_P(Story, PutsEvictIdleObjectsBeforeThoseInMidRead) {
  Begin(WithSlowLinks({.nodes = 1, .clients = 5, .replicas = 1, .node_memory = 16 << 20}));
  std::vector<const Call*> reads;
  sim->Await(sim->Put(0, "for the links' rates", kLarge));
  for (int i = 1; i <= 4; ++i) sim->Await(sim->Read(i, {{"for the links' rates", {{0, kLarge}}}}));
  Remove("for the links' rates");
  for (int i = 1; i <= 4; ++i) sim->Await(sim->Put(0, std::to_string(i), kLarge));
  for (int i = 1; i <= 4; ++i) {
    Slow(Client(i).id(), sim->nodes()[0].id(), 600ms);
    reads.push_back(&sim->Read(i, {{std::to_string(i), {{0, kLarge}}}}, 60s));
  }
  sim->RunFor(700ms);
  // One that must first connect takes longer to reach the node.
  for (const Call* read : reads)
    Until([&] { return Latest(read->key).put->data.starts_with(read->pieces[0].memory->Contents(16)); });
  for (int i = 0; i < 20; ++i) {
    sim->Await(sim->Put(0, "new" + std::to_string(i), kLarge));
    sim->RunFor(100ms);
  }
  Heal();
  for (const Call* read : reads) EXPECT_FALSE(read->ended());
  for (const Call* read : reads) EXPECT_CODE(sim->Await(*read), kOk);
}

// Each read is shared by the two holders, and the pool turns over in under a second.
TEST_P(Story, ButThoseWhoseReadsHaveEndedGoBeforeNewOnes) {
  Begin(WithSlowLinks({.nodes = 2, .clients = 3, .node_memory = 8 << 20}));
  constexpr size_t kBytes = 1'000'000;
  for (int i = 0; i < 30; ++i) {
    EXPECT_CODE(sim->Await(sim->Put(2, std::to_string(i), kBytes, 5s, /*replicas=*/2)), kOk);
    if (i >= 2) EXPECT_CODE(sim->Await(sim->Read(2, {{std::to_string(i - 2), {{0, kBytes}}}})), kOk);
  }
}

TEST_P(Story, SoDoThoseWhoseReadersHaveGivenUp) {
  Begin(WithSlowLinks({.nodes = 1, .clients = 5, .replicas = 1, .node_memory = 16 << 20}));
  for (int i = 1; i <= 4; ++i) {
    sim->Await(sim->Put(0, std::to_string(i), kLarge));
    EXPECT_FALSE(sim->Await(sim->Read(i, {{std::to_string(i), {{0, kLarge}}}}, 30ms)).status.ok());
  }
  sim->RunFor(2500ms);
  for (int i = 0; i < 3; ++i) sim->Await(sim->Put(0, "new" + std::to_string(i), kLarge));
  for (int i = 0; i < 3; ++i) EXPECT_EQ(Holders("new" + std::to_string(i)).size(), 1) << i;
}

}  // namespace rangewell::sim
