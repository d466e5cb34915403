// The words in which stories are told. A story is a hard case, played out on purpose. Every call in it goes
// through the same checks as in a random run, so a story adds only what is special to it.
//
// Each story runs with several seeds. To watch one:
//   RANGEWELL_NARRATE=1 build/bin/sim_stories --gtest_filter='*RemoveRacesARepair/1'
#pragma once

#include <gtest/gtest.h>

#include <optional>

#include "known/harm.h"
#include "simulation.h"
#include "stored_views.h"

namespace rangewell::sim {

class Story : public testing::TestWithParam<int> {
 protected:
  static constexpr size_t kSize = 200'000;

  // By default: 4 nodes, 2 meta servers, 2 clients, 2 replicas.
  void Begin(PoolShape shape = {});
  // Heals everything, and checks that the pool recovers.
  void TearDown() override;
  // KNOWN_ISSUE for a promise that the checks watch: their first violation must have these words. Time passes
  // no further than a violation, so this ends the story.
  void KnownViolation(std::string_view words);

  // These return when the call has ended.
  const Call& Put(const std::string& key, uint32_t replicas = 0);
  const Call& Read(const std::string& key, int client = 0, Duration timeout = 1s);
  const Call& Remove(const std::string& key) { return sim->Await(sim->Remove(0, key, 30s)); }

  Program& Owner(const std::string& key) { return *sim->OwnerOf(key); }
  Program& Standby(const std::string& key) { return *sim->StandbyOf(key); }
  Program& Client(int index) { return sim->clients()[index]; }
  const Tenure& Latest(const std::string& key) { return sim->truth().history().Latest(key); }
  std::vector<Program*> Holders(const std::string& key) { return sim->truth().HoldersOf(Latest(key)); }

  // The running nodes that have the key in this stage.
  std::vector<Program*> NodesWith(const std::string& key, node::Stage stage);
  Program& NodeOtherThan(const Program& node) { return sim->nodes()[&node == &sim->nodes()[0] ? 1 : 0]; }
  // The ledger's key for the head of the log of the key's shard, and what the ledger now has there.
  std::string HeadCell(const std::string& key);
  wire::LogHead Head(const std::string& key);
  // The view log in the ledger, and how many runs it has as absent, with the nameless as one.
  const meta::ViewLog& Views();
  int64_t AbsentRuns();
  // Only those for which the key's shard still logs tombstones.
  int64_t AbsentRuns(const std::string& key);
  // One of their counters, summed over the meta servers that are running.
  uint64_t Total(uint64_t meta::Stats::*counter);

  void Restart(Program& program) { sim->Kill(program), sim->Start(program); }
  void RestartMetas(Duration outage = 0s);

  // Both ways, until Heal.
  void Cut(int one, int other = Obstacle::kAnywhere);
  void Cut(const Program& one, const Program& other) { Cut(one.id(), other.id()); }
  void CutFromMetas(const Program& node);
  // Adds a node that only this server hears, so that it keeps its shards though it does not hear another.
  void AddNodeHeardOnlyBy(const Program& meta);
  void Slow(int from, int to, Duration delay) { cuts_.push_back(sim->network().Add({from, to, delay})); }
  void Heal();

  // Pauses the node, and returns when it is in no view. From then on, changes to its keys log tombstones.
  void MakeAbsent(Program& node);
  // The same after a cold takeover. Nobody knows what the node holds, so every change logs a tombstone.
  void MakeAbsentAndUnknown(Program& node);
  // Puts the key on one node, and makes that absent.
  Program& PutOnAbsentNode(const std::string& key);
  void ExcuseDrop(const Program& node, const std::string& key) {
    sim->truth().history().TenuresOf(key).back().behind_the_log = node.first_process;
  }
  // Waits until the pool needs an operator, who runs `rangewell recover`. It must carry its plan out, so
  // without an order everything that answers must be proved.
  void Recover(meta::RecoveryOptions::Unproved order = meta::RecoveryOptions::kAsk);
  void RecoverAndKeep() { Recover(meta::RecoveryOptions::kKeep); }
  void RecoverAndDrop() { Recover(meta::RecoveryOptions::kDrop); }
  // Decides the fate of the next transaction that writes to the log of the key's shard.
  void NextLogWrite(const std::string& key, LedgerService::Mishap mishap, Duration delay = 0s);

  // Begins a story in which client 0 is cut off as its put of "k" lands, and client 1 reads and removes that.
  const Call& PutUnheardAndRemove();

  void Until(const std::function<bool()>& condition);
  // These three stop a put of two replicas that is under way, at one of its steps.
  // One holder has prepared. Gives the other, which has not.
  Program& UntilHalfPrepared(const std::string& key);
  // Its owner has decided to commit it, and no holder has heard of that.
  void UntilDecided(const std::string& key);
  // One holder has committed, so the object exists. Gives the other, which has only prepared.
  Program& UntilHalfCommitted(const std::string& key);

  std::optional<Simulation> sim;

 private:
  void UntilAbsent(const Program& node);

  StoredViews stored_views_;
  std::vector<Network::ObstacleId> cuts_;
};

#define EXPECT_CODE(call, expected)                                                          \
  do {                                                                                       \
    const Call& ended = (call);                                                              \
    EXPECT_TRUE(ended.ended() && ended.status.code() == Code::expected) << ended.ToString(); \
  } while (false)

}  // namespace rangewell::sim
