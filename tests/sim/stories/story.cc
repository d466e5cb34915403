#include "stories/story.h"

#include "check/recovery.h"

namespace rangewell::sim {

INSTANTIATE_TEST_SUITE_P(, Story, testing::Range(1, 9), testing::PrintToStringParamName());

void Story::Begin(PoolShape shape) {
  sim.emplace(GetParam(), shape);
  if (std::getenv("RANGEWELL_NARRATE")) sim->Narrate();
  sim->AwaitServing();
  sim->RunFor(3s);  // The first server to start hands the others their shards.
}

void Story::TearDown() {
  Heal();
  for (auto* group : {&sim->nodes(), &sim->metas(), &sim->clients()}) {
    for (Program& program : *group) {
      sim->Start(program);
      sim->Resume(program);
    }
  }
  std::map<std::string, size_t> sizes;
  for (const Call& call : sim->calls()) sizes[call.key] = 1;
  sim->AwaitCalls();
  CheckRecovery(*sim, sizes);
  EXPECT_EQ(sim->violations().first(), "");
}

const Call& Story::Put(const std::string& key, uint32_t replicas) {
  return sim->Await(sim->Put(0, key, kSize, 30s, replicas));
}

const Call& Story::Read(const std::string& key, int client, Duration timeout) {
  return sim->Await(sim->Read(client, {{key, {{100, 1000, 2500, 80}}}}, timeout));
}

void Story::Cut(int one, int other) {
  cuts_.push_back(sim->network().Add({one, other}));
  cuts_.push_back(sim->network().Add({other, one}));
}

void Story::CutFromMetas(const Program& node) {
  for (const Program& meta : sim->metas()) Cut(node, meta);
}

void Story::AddNodeHeardOnlyBy(const Program& meta) {
  const Program& node = sim->AddNode();
  for (const Program& other : sim->metas()) {
    if (&other != &meta) Cut(node, other);
  }
}

void Story::Heal() {
  for (const auto cut : std::exchange(cuts_, {})) sim->network().Remove(cut);
}

const Call& Story::PutUnheardAndRemove() {
  Begin();
  const Call& put = sim->Put(0, "k", kSize, 60s);
  UntilDecided("k");
  Cut(Client(0).id());
  sim->network().ResetConnections(Client(0).id(), 100);
  sim->RunFor(1s);
  EXPECT_CODE(Read("k", 1), kOk);
  EXPECT_TRUE(sim->Await(sim->Remove(1, "k")).yes);
  return put;
}

void Story::Until(const std::function<bool()>& condition) {
  EXPECT_TRUE(sim->RunUntil(condition)) << "the story did not get this far";
}

void Story::UntilDecided(const std::string& key) {
  Until([&] { return Owner(key).meta->stats().commits > 0; });
}

}  // namespace rangewell::sim
