// Fills a system with objects, then reads them at random and measures.
#pragma once

#include <vector>

#include "closed/answer_checker.h"
#include "closed/machine.h"
#include "closed/systems/system.h"
#include "common/report.h"

namespace rangewell::bench {

struct Run {
  std::vector<Sample> samples;
  std::vector<double> busy_waits;  // Of the reads that were refused as busy.
  std::vector<double> lags;        // In an open loop, from when each read was due until it was asked for.
  Costs costs;
  double buffer_wait_seconds = 0;  // Summed over readers: how long the checker held them up.

  void Append(const Run& later);
};

class Driver {
 public:
  // `memory` has room for a buffer for each read in flight, and some to spare for answers being checked.
  Driver(System& system, const Shape& shape, const Machine& machine, Buffer memory, uint64_t seed);

  void Load();

  // Returns reads a second. Throws if an answer was wrong.
  double WarmUp(int readers, double seconds, double deadline);

  // Each reader starts its next read as soon as its last has ended.
  Run ClosedLoop(int readers, double seconds, double deadline);

  // Reads fall due at a fixed rate, whatever became of earlier ones. The system must allow a reader many.
  Run OpenLoop(int readers, double reads_per_s, double seconds, double deadline);

 private:
  class Measurement;

  System& system_;
  const Shape shape_;
  const Machine& machine_;
  const Buffer memory_;
  const uint64_t nonce_;
  uint64_t next_seed_;
};

// What the system's processes have used so far. Costs are differences of two of these.
Costs CostsSoFar(const System& system);
Costs operator-(const Costs& after, const Costs& before);

}  // namespace rangewell::bench
