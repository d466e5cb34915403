#pragma once

#include <map>
#include <thread>

#include "rangewell/client.h"
#include "workload/record.h"

namespace rangewell::bench {

// Asks a pool about itself now and then, to learn when it evicted and when it was short of replicas.
class Monitor {
 public:
  // `watched` has the numbers, by address, of the nodes whose reads are to be noted as well.
  Monitor(Client& client, double interval, std::map<std::string, uint32_t> watched = {});

  // Stops, and adds what was seen to the record, whose clock started at `zero`.
  void Finish(double zero, Record& record);

 private:
  void Ask();

  Client& client_;
  const std::map<std::string, uint32_t> watched_;
  double last_answered_;
  std::map<std::string, uint64_t> evictions_;  // By node.
  std::vector<Interval> evicting_;
  std::vector<PoolSample> samples_;
  std::jthread thread_;
};

// The bytes of the pool's objects over the memory that its nodes were given, or 0 if it does not answer.
double MemoryUse(Client& client, const PoolShape& shape);

}  // namespace rangewell::bench
