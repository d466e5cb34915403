#pragma once

#include <set>

#include "common/report.h"
#include "pool.h"
#include "workload/workload.h"

namespace rangewell::sim {

// What the model needs to know beyond the workload.
struct Conditions {
  int clients_per_host = 1;
  double round_trip_ms = 0.1;
  int zones = 1;
  double zone_round_trip_ms = 4;
  double jitter = 0;
  // If set, the calls of the first node's host are left out, and reads of its objects are also timed apart.
  std::string sickness;
  std::optional<double> kill_at;  // Its host's calls go on, as in `kestrel`.
  uint64_t seed = 1;
};

// Plays a workload's puts and reads on a simulated pool, and times the reads. Every object is all zeros, so
// that all arenas can be the same memory: it is the fault simulator that checks bytes, not this.
class Player {
 public:
  Player(const bench::Workload& workload, Conditions conditions);

  bench::Report Play();

 private:
  using Counts = std::map<std::string, double>;

  void ShareOneArena();
  void SetUp();
  void Sicken();
  void WatchSickNode();
  void Issue(const bench::Op& op);
  Counts Count();

  const bench::Workload& workload_;
  const Conditions conditions_;
  Pool pool_;
  std::set<std::string> keys_on_sick_node_;
  std::vector<std::byte> zeros_;
  size_t in_flight_ = 0;
  uint64_t useful_bytes_ = 0;
  uint64_t failures_ = 0;
  std::vector<double> read_waits_;
  std::map<uint64_t, std::vector<double>> waits_by_size_;
  std::map<int, std::vector<double>> waits_by_second_;
  std::map<std::string, std::vector<double>> other_waits_;
};

}  // namespace rangewell::sim
