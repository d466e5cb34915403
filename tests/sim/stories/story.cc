#include "stories/story.h"

#include "base/ids.h"
#include "check/recovery.h"
#include "meta/log/ledger_keys.h"

namespace rangewell::sim {
namespace {

wire::LogHead HeadAt(const LedgerService& ledger, const std::string& key) {
  wire::LogHead head;
  const auto& cells = ledger.contents().cells;
  if (const auto cell = cells.find(key); cell != cells.end()) head.ParseFromString(cell->second);
  return head;
}

}  // namespace

INSTANTIATE_TEST_SUITE_P(, Story, testing::Range(1, 9), testing::PrintToStringParamName());

void Story::Begin(PoolShape shape) {
  sim.emplace(GetParam(), shape);
  if (std::getenv("RANGEWELL_NARRATE")) sim->Narrate();
  sim->AwaitServing();
  sim->RunFor(3s);  // The first server to start hands the others their shards.
}

void Story::TearDown() {
  if (!sim) return;
  Heal();
  for (auto* group : {&sim->nodes(), &sim->metas(), &sim->clients()}) {
    for (Program& program : *group) {
      sim->Start(program);
      sim->Resume(program);
    }
  }
  std::map<std::string, size_t> sizes;
  for (const Call& call : sim->calls()) sizes[call.key] = 1;
  sizes.erase("");
  sim->AwaitCalls();
  CheckRecovery(*sim, sizes);
  EXPECT_EQ(sim->violations().first(), "");
}

void Story::KnownViolation(std::string_view words) {
  const std::string first = sim->violations().first();
  KNOWN_ISSUE(first.empty());
  EXPECT_TRUE(first.empty() || first.find(words) != std::string::npos) << first;
  sim.reset();
}

const Call& Story::Put(const std::string& key, uint32_t replicas) {
  return sim->Await(sim->Put(0, key, kSize, 30s, replicas));
}

const Call& Story::Read(const std::string& key, int client, Duration timeout) {
  return sim->Await(sim->Read(client, {{key, {{100, 1000, 2500, 80}}}}, timeout));
}

std::vector<Program*> Story::NodesWith(const std::string& key, node::Stage stage) {
  const auto sought = [&](const node::Holding& holding) {
    return holding.stage == stage && KeyIn(kNamespace, holding.key) == key;
  };
  std::vector<Program*> nodes;
  for (Program& node : sim->nodes()) {
    if (node.running() && std::ranges::any_of(node.node->store().List(), sought)) nodes.push_back(&node);
  }
  return nodes;
}

std::string Story::HeadCell(const std::string& key) {
  return meta::keys::Head(ShardOf(StableHash(*QualifiedKey(kNamespace, key)), sim->shape().shards));
}

wire::LogHead Story::Head(const std::string& key) { return HeadAt(sim->ledger(), HeadCell(key)); }

const meta::ViewLog& Story::Views() {
  static const meta::ViewLog none = meta::ViewLog::FirstOf({});
  const meta::ViewLog* views = stored_views_.In(sim->ledger().contents(), sim->Map().generation());
  return views != nullptr ? *views : none;
}

int64_t Story::AbsentRuns() {
  return std::ranges::count_if(Views().roster(), [](const auto& run) { return run.second.absent(); });
}

int64_t Story::AbsentRuns(const std::string& key) {
  return std::ranges::count_if(Views().roster(), [passed = Head(key).passed()](const auto& run) {
    return run.second.absent() && run.second.absent_since > passed;
  });
}

uint64_t Story::Total(uint64_t meta::Stats::*counter) {
  uint64_t total = 0;
  for (const Program& meta : sim->metas()) total += meta.running() ? meta.meta->stats().*counter : 0;
  return total;
}

void Story::RestartMetas(Duration outage) {
  for (Program& meta : sim->metas()) sim->Kill(meta);
  if (outage > 0s) sim->RunFor(outage);
  for (Program& meta : sim->metas()) sim->Start(meta);
}

void Story::MakeAbsent(Program& node) {
  sim->Pause(node);
  UntilAbsent(node);
}

void Story::MakeAbsentAndUnknown(Program& node) {
  sim->Pause(node);
  RestartMetas();
  UntilAbsent(node);
}

void Story::UntilAbsent(const Program& node) {
  const Instant silent_for_a_lease = sim->now() + kSilenceLimit + kLease;
  const auto is_there = [&](const auto& run) {
    return !run.second.absent() && run.second.name.address() == node.address;
  };
  Until([&] {
    return Views().views().size() == 1 && AbsentRuns() > 0 &&
           std::ranges::none_of(Views().roster(), is_there);
  });
  sim->RunFor(std::max<Duration>(2s, silent_for_a_lease - sim->now()));
}

Program& Story::PutOnAbsentNode(const std::string& key) {
  Put(key, /*replicas=*/1);
  Program& holder = *Holders(key).at(0);
  MakeAbsent(holder);
  return holder;
}

void Story::NextLogWrite(const std::string& key, LedgerService::Mishap mishap, Duration delay) {
  sim->ledger().fate = [head = HeadCell(key), next = LedgerService::Fate{mishap, delay}](
                           const ledger::Transaction& transaction) mutable {
    const bool logs = std::ranges::count(transaction.writes, head, &ledger::Cell::key) > 0;
    return logs ? std::exchange(next, {}) : LedgerService::Fate{};
  };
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

void Story::Recover(meta::RecoveryOptions::Unproved order) {
  Until([&] { return sim->on_call().IsNeeded(); });
  sim->RunFor(2 * kRenewalInterval);  // Until every server has read the halt.
  const Result<meta::RecoveryPlan> plan = sim->Recover(order);
  ASSERT_TRUE(plan.ok()) << plan.status().ToString();
  ASSERT_EQ(plan->step, meta::RecoveryPlan::kReady) << plan->text;
  sim->RunFor(2 * kRenewalInterval);
}

void Story::Until(const std::function<bool()>& condition) {
  EXPECT_TRUE(sim->RunUntil(condition)) << "the story did not get this far";
}

Program& Story::UntilHalfPrepared(const std::string& key) {
  Until([&] { return !NodesWith(key, node::Stage::kPrepared).empty(); });
  return *NodesWith(key, node::Stage::kSealed).at(0);
}

void Story::UntilDecided(const std::string& key) {
  Until([&, before = Total(&meta::Stats::commits)] { return Total(&meta::Stats::commits) > before; });
  EXPECT_EQ(NodesWith(key, node::Stage::kPrepared).size(), 2);
}

Program& Story::UntilHalfCommitted(const std::string& key) {
  UntilDecided(key);
  Until([&] { return NodesWith(key, node::Stage::kPrepared).size() == 1; });
  return *NodesWith(key, node::Stage::kPrepared).at(0);
}

}  // namespace rangewell::sim
