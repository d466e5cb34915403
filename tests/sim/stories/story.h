// The words in which stories are told. A story is a hard case, played out on purpose. Every call in it goes
// through the same checks as in a random run, so a story adds only what is special to it.
//
// Each story runs with several seeds. To watch one:
//   RANGEWELL_NARRATE=1 build/bin/sim_stories --gtest_filter='*RemoveRacesARepair/1'
#pragma once

#include <gtest/gtest.h>

#include <optional>

#include "simulation.h"

namespace rangewell::sim {

class Story : public testing::TestWithParam<int> {
 protected:
  static constexpr size_t kSize = 200'000;

  // By default: 4 nodes, 2 meta servers, 2 clients, 2 replicas.
  void Begin(PoolShape shape = {});
  // Heals everything, and checks that the pool recovers.
  void TearDown() override;

  // These return when the call has ended.
  const Call& Put(const std::string& key, uint32_t replicas = 0);
  const Call& Read(const std::string& key, int client = 0, Duration timeout = 1s);
  const Call& Remove(const std::string& key) { return sim->Await(sim->Remove(0, key, 30s)); }

  Program& Owner(const std::string& key) { return *sim->OwnerOf(key); }
  Program& Standby(const std::string& key) { return *sim->StandbyOf(key); }
  Program& Client(int index) { return sim->clients()[index]; }
  const Tenure& Latest(const std::string& key) { return sim->truth().history().Latest(key); }
  std::vector<Program*> Holders(const std::string& key) { return sim->truth().HoldersOf(Latest(key)); }

  // Both ways, until Heal.
  void Cut(int one, int other = Obstacle::kAnywhere);
  void Cut(const Program& one, const Program& other) { Cut(one.id(), other.id()); }
  void CutFromMetas(const Program& node);
  // Adds a node that only this server hears, so that it keeps its shards though it does not hear another.
  void AddNodeHeardOnlyBy(const Program& meta);
  void Slow(int from, int to, Duration delay) { cuts_.push_back(sim->network().Add({from, to, delay})); }
  void Heal();

  // Begins a story in which client 0 is cut off as its put of "k" lands, and client 1 reads and removes that.
  const Call& PutUnheardAndRemove();

  void Until(const std::function<bool()>& condition);
  // Until the first put of the key has got as far as it can without any node having committed it.
  void UntilDecided(const std::string& key);

  std::optional<Simulation> sim;

 private:
  std::vector<Network::ObstacleId> cuts_;
};

#define EXPECT_CODE(call, expected)                                                          \
  do {                                                                                       \
    const Call& ended = (call);                                                              \
    EXPECT_TRUE(ended.ended() && ended.status.code() == Code::expected) << ended.ToString(); \
  } while (false)

}  // namespace rangewell::sim
