#include "stories/story.h"

namespace rangewell::sim {
namespace {

uint64_t BytesHeld(Simulation& sim) {
  uint64_t bytes = 0;
  for (const Program& node : sim.nodes())
    bytes += node.running() && !node.paused() ? node.node->stats().object_bytes : 0;
  return bytes;
}

Status SetQuota(Simulation& sim, int client, std::optional<uint64_t> bytes, Duration timeout = 30s) {
  std::optional<Status> outcome;
  Program& caller = sim.clients()[client];
  caller.process->After(0s, [&] {
    caller.client->SetQuotaAsync(kNamespace, bytes, timeout,
                                 [&](Status status) { outcome = std::move(status); });
  });
  while (!outcome) sim.RunFor(1ms);
  return *outcome;
}

}  // namespace

TEST_P(Story, AQuotaKeepsTheNewestObjectsThroughFaults) {
  Begin({.nodes = 6});
  constexpr uint64_t kQuota = 8 * kSize;
  ASSERT_TRUE(SetQuota(*sim, 0, kQuota).ok());
  int next = 0;
  const auto flood = [&] {
    for (int i = 0; i < 12; ++i, sim->RunFor(100ms)) EXPECT_CODE(Put(std::to_string(next++)), kOk);
    sim->RunFor(3s);
    EXPECT_EQ(BytesHeld(*sim), kQuota);
    for (int i = 1; i <= 4; ++i) EXPECT_CODE(Read(std::to_string(next - i)), kOk);
  };
  flood();
  for (Program& meta : sim->metas()) {
    sim->Kill(meta);
    flood();
    sim->Start(meta);
    sim->RunFor(5s);
  }
  sim->Pause(*Holders(std::to_string(next - 4))[0]);
  flood();
  for (Program& node : sim->nodes()) sim->Resume(node);
  sim->ReplaceLedger({});
  sim->RunFor(30s);
  flood();
}

TEST_P(Story, AQuotaThatWasHeldUpDoesNotUndoALaterOne) {
  Begin();
  for (int i = 0; i < 5; ++i) Put(std::to_string(i));
  ASSERT_TRUE(SetQuota(*sim, 1, 100 * kSize).ok());
  for (const Program& meta : sim->metas()) Slow(Client(1).id(), meta.id(), 300ms);
  EXPECT_EQ(SetQuota(*sim, 1, 2 * kSize, 350ms).code(), Code::kTimeout);
  ASSERT_TRUE(SetQuota(*sim, 0, std::nullopt).ok());
  sim->RunFor(5s);
  EXPECT_EQ(BytesHeld(*sim), 10 * kSize);
}

TEST_P(Story, ADrainCostsANamespaceAtItsQuotaNothing) {
  Begin();
  ASSERT_TRUE(SetQuota(*sim, 0, 20 * kSize).ok());
  for (int i = 0; i < 10; ++i) Put(std::to_string(i));
  bool drained = false;
  sim->Drain(1, *Holders("0")[0], 30s, [&](const Status& status) { drained = status.ok(); });
  Until([&] { return drained; });
  sim->RunFor(3s);
  EXPECT_EQ(BytesHeld(*sim), 20 * kSize);
}

}  // namespace rangewell::sim
