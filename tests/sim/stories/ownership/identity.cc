// Every server takes a node for the same one, whatever each has seen of it, and knows its latest run.
#include "base/ids.h"
#include "meta/views/view_cells.h"
#include "stories/story.h"

namespace rangewell::sim {
namespace {

class Identity : public Story {
 protected:
  // Gives the keys of some objects whose only replica is on that node.
  std::vector<std::string> PutOn(const Program& node) {
    std::vector<std::string> keys;
    for (int i = 0; keys.size() < 8 && i < 400; ++i) {
      sim->RunFor(5ms);
      const std::string key = "key " + std::to_string(puts_++);
      EXPECT_CODE(sim->Await(sim->Put(1, key, 1000, 30s, /*replicas=*/1)), kOk);
      if (Holders(key).at(0) == &node) keys.push_back(key);
    }
    EXPECT_EQ(keys.size(), 8);
    return keys;
  }

  void ExpectFoundAndThenRemoved(const std::vector<std::string>& keys) {
    for (const std::string& key : keys) {
      EXPECT_CODE(sim->Await(sim->Stat(0, key, 5s)), kOk);
      const Version version = Latest(key).version;
      EXPECT_TRUE(Remove(key).yes);
      for (const Program& node : sim->nodes()) EXPECT_FALSE(node.Holds(version)) << key;
    }
  }

  enum Ledger : uint8_t { kSound, kRestored, kWiped };
  bool KeepsARemovedObjectOfTheRunBefore(Ledger ledger);

  void StopKeepingMemory(Program& node) {
    sim->StopToRestart(node);
    Until([&] { return node.paused(); });
  }

  int64_t AbsentRunsOf(const Program& node, const std::string& key) {
    return std::ranges::count_if(Views().roster(), [&](const auto& run) {
      return run.second.name.address() == node.address && run.second.absent() &&
             run.second.absent_since > Head(key).passed();
    });
  }

  // As the lists of release 0.2.0 could, the view log names another run of the node beside the present one.
  void ListTwice(const Program& node, Incarnation earlier) {
    wire::ViewSnapshot snapshot = Views().Snapshot();
    wire::ViewSnapshot::Run& twin = *snapshot.add_runs();
    twin.mutable_name()->set_address(node.address);
    twin.mutable_name()->set_incarnation(earlier);
    twin.set_absent_since(Views().number());
    const meta::ViewLog log = meta::ViewLog::Of(Views().generation(), snapshot).value();
    std::vector<ledger::Cell> cells = meta::SnapshotCells(log);
    wire::ViewLogHead head;
    *head.mutable_snapshot() = log.position();
    head.set_snapshot_parts(static_cast<uint32_t>(cells.size()));
    cells.push_back(meta::HeadCell(log, head));
    LedgerService::Contents contents = sim->ledger().contents();
    for (const ledger::Cell& cell : cells) contents.cells[cell.key] = cell.value.value();
    sim->ledger().Replace(std::move(contents));
    EXPECT_EQ(Views().roster().size(), sim->nodes().size() + 1);
  }

 private:
  int puts_ = 0;
};

INSTANTIATE_TEST_SUITE_P(, Identity, testing::Range(1, 5), testing::PrintToStringParamName());

TEST_P(Identity, ServersThatSeeANodeAtDifferentAddressesAgreeOnItsRestart) {
  Begin({.network = {.networks = 2}});
  Program& node = sim->nodes()[1];
  Program& server = sim->metas()[GetParam() % 2];
  sim->Leave(server);
  Until([&] { return !server.running(); });
  sim->Kill(node);
  sim->Start(server);
  sim->RunFor(2s);
  sim->Start(node);
  const std::vector<std::string> keys = PutOn(node);
  sim->RunFor(25s);

  sim->Leave(server);
  sim->RunFor(3s);
  ExpectFoundAndThenRemoved(keys);
}

TEST_P(Identity, ALedgerThatListsANodeTwiceCostsItNothing) {
  Begin();
  Program& node = sim->nodes()[1];
  const std::vector<std::string> keys = PutOn(node);
  StopKeepingMemory(node);
  sim->RunFor(GetParam() > 2 ? 15s : 0s);
  for (Program& meta : sim->metas()) sim->Kill(meta);
  sim->RunFor(1s);
  ListTwice(node, GetParam() % 2 == 0 ? 1 : UINT64_MAX);
  RestartMetas();
  sim->RunFor(20s);
  sim->Resume(node);
  sim->RunFor(15s);

  EXPECT_FALSE(sim->on_call().IsNeeded());
  sim->RunFor(11min);
  for (const std::string& key : keys) EXPECT_EQ(AbsentRuns(key), 0);
  ExpectFoundAndThenRemoved(keys);
}

// A view of each run is left in the log, and a new owner retires both at once.
TEST_P(Identity, KeptMemoryIsNotTakenForThatOfTheRunBefore) {
  Begin({.shards = 1});
  sim->RunFor(12s);
  Program& node = sim->nodes()[1];
  sim->Kill(node);
  sim->Kill(sim->nodes()[2]);
  sim->RunFor(4s);
  sim->Start(node);
  sim->RunFor(1s);
  const std::vector<std::string> keys = PutOn(node);
  sim->Kill(Owner(keys[0]));
  StopKeepingMemory(node);
  sim->RunFor(20s);
  sim->Resume(node);
  sim->RunFor(3s);
  ExpectFoundAndThenRemoved(keys);
}

bool Identity::KeepsARemovedObjectOfTheRunBefore(Ledger ledger) {
  Begin({.shards = 1});
  Program& node = sim->nodes()[1];
  const std::string key = PutOn(node).at(0);
  const Version version = Latest(key).version;
  sim->RunFor(12s);
  sim->Kill(sim->nodes()[2]);
  sim->RunFor(4s);
  node::KeptMemory copy;
  sim->StopToRestart(node, [&](node::KeptMemory& memory) {
    for (const io::Descriptor& descriptor : memory) copy.push_back(descriptor.Duplicate());
  });
  CutFromMetas(node);  // So that it is not heard to give up its leases.
  Until([&] { return node.paused(); });
  sim->Kill(node);
  sim->network().ResetConnections(node.id(), 100);
  Heal();
  sim->Start(node);
  sim->RunFor(2s);
  EXPECT_CODE(Remove(key), kOk);
  EXPECT_EQ(Total(&meta::Stats::tombstones), 1);
  sim->Kill(Owner(key));
  sim->Kill(node);
  sim->RunFor(20s);
  EXPECT_EQ(AbsentRunsOf(node, key), 2);
  if (ledger == kWiped) {
    sim->ReplaceLedger({});
    RestartMetas();
    RecoverAndDrop();
    sim->RunFor(25s);
  }
  if (ledger == kRestored) {  // The backup has the remove.
    const LedgerService::Contents backup = sim->ledger().contents();
    RestartMetas();
    sim->RunFor(20s);
    sim->ReplaceLedger(backup);
    RecoverAndDrop();
    sim->RunFor(25s);
  }

  sim->StartWith(node, std::move(copy));
  EXPECT_TRUE(node.Holds(version));
  sim->on_replica = [](Program&, const node::ReplicaEvent&) {};  // The checks know of no such replica.
  sim->Resume(node);
  if (ledger != kSound) RecoverAndDrop();
  Until([&] { return node.node->store().leases().CoverAll(node.process->Now()); });
  const bool kept = node.Holds(version);
  sim.reset();
  return kept;
}

TEST_P(Identity, NorIsMemoryOfTheRunBeforeTakenForTheLatest) {
  EXPECT_FALSE(KeepsARemovedObjectOfTheRunBefore(kSound));
}

TEST_P(Identity, MemoryOfTheRunBeforeIsNotBelievedAfterARestore) {
  EXPECT_FALSE(KeepsARemovedObjectOfTheRunBefore(kRestored));
}

TEST_P(Identity, NorAfterAWipe) { EXPECT_FALSE(KeepsARemovedObjectOfTheRunBefore(kWiped)); }

TEST_P(Identity, NorIsTheRunThatABackupNamesTakenForALaterOne) {
  Begin();
  Program& node = sim->nodes()[1];
  const LedgerService::Contents backup = sim->ledger().contents();
  Restart(node);
  sim->RunFor(2s);
  const std::vector<std::string> keys = PutOn(node);
  sim->RunFor(15s);
  StopKeepingMemory(node);
  if (GetParam() <= 2) sim->Resume(node);
  sim->RunFor(2s);

  sim->ReplaceLedger(backup);
  sim->RunFor(25s);
  sim->Resume(node);
  sim->RunFor(3s);
  Recover();
  sim->RunFor(15s);
  ExpectFoundAndThenRemoved(keys);
}

TEST_P(Identity, ANodeOnACloneOfARunningMachineIsNoRestart) {
  Begin();
  Program& original = sim->nodes()[1];
  Program& clone = sim->nodes()[2];
  for (Program* node : {&original, &clone}) {
    sim->Stop(*node);
    Until([&] { return !node->running(); });
    node->advertise = original.address;
  }
  sim->Start(original);
  sim->RunFor(3s);
  const std::vector<std::string> keys = PutOn(original);
  if (GetParam() % 2 == 0) CutFromMetas(original);
  sim->Start(clone);
  for (const std::string& key : keys) {
    sim->RunFor(500ms);
    EXPECT_CODE(sim->Await(sim->Stat(0, key, 5s)), kOk);
  }
  Heal();
  sim->RunFor(5s);
  ExpectFoundAndThenRemoved(keys);

  sim->Kill(clone);
  clone.advertise.clear();
}

TEST_P(Identity, NorIsItIfItReachesARestartedServerBeforeThatHasReadTheLogs) {
  Begin();
  Program& original = sim->nodes()[1];
  Program& clone = sim->nodes()[2];
  for (Program* node : {&original, &clone}) {
    sim->Stop(*node);
    Until([&] { return !node->running(); });
    node->advertise = original.address;
  }
  sim->Start(original);
  sim->RunFor(3s);
  const std::vector<std::string> keys = PutOn(original);
  sim->Start(clone);
  sim->RunFor(5s);
  sim->Pause(original);
  GetParam() % 2 == 0 ? RestartMetas() : Restart(sim->metas()[0]);
  sim->RunFor(25s);
  for (const std::string& key : keys) EXPECT_CODE(Remove(key), kOk);
  sim->Resume(original);
  sim->RunFor(20s);
  for (const std::string& key : keys) EXPECT_CODE(Read(key, 1, 10s), kMiss);

  sim->Kill(clone);
  clone.advertise.clear();
}

// It meets servers that have known nothing of the original for 10 s.
TEST_P(Identity, NorIfItsServersHaveBeenWithoutALedger) {
  Begin({.shards = 1});
  Program& original = sim->nodes()[1];
  Program& clone = sim->nodes()[2];
  for (Program* node : {&original, &clone}) {
    sim->Stop(*node);
    Until([&] { return !node->running(); });
    node->advertise = original.address;
  }
  sim->Start(original);
  sim->RunFor(3s);
  const std::vector<std::string> keys = PutOn(original);
  const Version removed = Latest(keys[0]).version;
  sim->Pause(original);
  sim->ledger().Close();
  RestartMetas();
  sim->RunFor(12s);
  sim->Start(clone);
  sim->RunFor(3s);
  sim->ledger().Reopen();
  sim->RunFor(20s);
  EXPECT_CODE(Remove(keys[0]), kOk);
  sim->Kill(clone);
  sim->RunFor(15s);

  sim->Resume(original);
  Until([&] { return original.node->store().leases().CoverAll(original.process->Now()); });
  EXPECT_FALSE(original.Holds(removed));
  if (GetParam() > 2) RestartMetas();
  sim->RunFor(20s);
  EXPECT_CODE(Read(keys[0]), kMiss);
  EXPECT_CODE(sim->Await(sim->Stat(0, keys[1])), kOk);
  clone.advertise.clear();
}

}  // namespace
}  // namespace rangewell::sim
