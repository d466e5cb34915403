#pragma once

#include "common/report.h"
#include "pool.h"
#include "workload/workload.h"

namespace rangewell::sim {

// Plays a workload's puts and reads on a simulated pool, and times the reads. Every object is all zeros, so
// that all arenas can be the same memory: it is the fault simulator that checks bytes, not this.
class Player {
 public:
  Player(const bench::Workload& workload, Duration round_trip, uint64_t seed);

  bench::Report Play();

 private:
  using Counts = std::map<std::string, double>;

  void ShareOneArena();
  void SetUp();
  void Issue(const bench::Op& op);
  Counts Count();

  const bench::Workload& workload_;
  Pool pool_;
  std::vector<std::byte> zeros_;
  size_t in_flight_ = 0;
  uint64_t useful_bytes_ = 0;
  uint64_t failures_ = 0;
  std::vector<double> read_waits_;
  std::map<uint64_t, std::vector<double>> waits_by_size_;
  std::vector<double> put_waits_;
};

}  // namespace rangewell::sim
