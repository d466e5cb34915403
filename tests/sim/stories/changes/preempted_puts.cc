// A put that takes nearly all of a node loses that memory when another namespace needs some.
#include "stories/story.h"

namespace rangewell::sim {
namespace {

constexpr uint64_t kMemory = 4 << 20;
constexpr size_t kHuge = kMemory - (128 << 10);

client::Engine& StartNeighbour(Simulation& sim) {
  return *sim.StartTenant("other", Pool::CredentialsOfTenant("other", access::Right::kWrite)).client;
}

// Makes a put that does not fit beside the huge one, and removes it again.
void Intrude(Simulation& sim, client::Engine& neighbour) {
  static const std::vector<std::byte> bytes(512 << 10);
  const auto ended = std::make_shared<int>(0);
  neighbour.PutAsync("k", {ConstBuffer(bytes)}, {.timeout = 5s}, [ended](const auto&) { ++*ended; });
  sim.RunUntil([&] { return *ended == 1; });
  neighbour.RemoveAsync("k", 5s, [ended](const auto&) { ++*ended; });
  sim.RunUntil([&] { return *ended == 2; });
}

bool NodeIsFull(Simulation& sim) { return sim.nodes()[0].node->stats().used >= kHuge; }

// Each time that the put has all its pages, and well before its last byte.
void PreemptEveryAttempt(Simulation& sim, client::Engine& neighbour, const Call& put) {
  while (sim.RunUntil([&] { return put.ended() || NodeIsFull(sim); }) && !put.ended())
    Intrude(sim, neighbour);
}

}  // namespace

TEST_P(Story, APutThatKeepsLosingItsMemoryToAnotherNamespaceIsBusy) {
  Begin({.nodes = 1, .metas = 1, .replicas = 1, .node_memory = kMemory, .tokens = true});
  client::Engine& neighbour = StartNeighbour(*sim);
  Slow(Client(1).id(), sim->nodes()[0].id(), 5ms);
  const Call& put = sim->Put(1, "huge", kHuge, 50s);
  PreemptEveryAttempt(*sim, neighbour, put);
  EXPECT_CODE(put, kBusy);
}

TEST_P(Story, APutThatFirstLosesItsMemoryDuringItsCommitIsBusy) {
  Begin({.nodes = 1, .metas = 1, .replicas = 1, .node_memory = kMemory, .tokens = true});
  client::Engine& neighbour = StartNeighbour(*sim);
  Slow(Client(1).id(), sim->nodes()[0].id(), 5ms);
  const Call& put = sim->Put(1, "huge", kHuge, 50s);
  Until([&] { return !NodesWith("huge", node::Stage::kSealed).empty(); });
  const auto held = sim->network().Add({Client(1).id(), Owner("huge").id()});
  sim->RunFor(20ms);
  Intrude(*sim, neighbour);
  sim->network().Remove(held);
  ASSERT_TRUE(NodesWith("huge", node::Stage::kSealed).empty());
  PreemptEveryAttempt(*sim, neighbour, put);
  EXPECT_CODE(put, kBusy);
}

}  // namespace rangewell::sim
