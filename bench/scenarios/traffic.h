// The stream of puts and reads that most open-loop scenarios are made of.
#pragma once

#include <random>
#include <string>

#include "workload/workload.h"

namespace rangewell::bench {

using Random = std::mt19937_64;

inline constexpr uint64_t kLayers = 80;

// The first `share` of each layer of an object.
Range Prefix(uint64_t object_bytes, double share);

// When things happen that are independent of each other, `rate` a second on average.
std::vector<double> Arrivals(Random& random, double rate, double from, double to);

uint32_t AnyOf(Random& random, uint32_t count);

// Draws ranks from 0 up, each as often as Zipf's law has it.
inline constexpr double kZipfExponent = 0.9;
std::discrete_distribution<uint32_t> Zipf(uint32_t ranks, double exponent = kZipfExponent);

// The defaults are the 1:1000 model of Kestrel's objects and reads.
struct Traffic {
  std::string name = "object";  // Begins the keys, and labels the operations.
  uint32_t clients = 1;
  uint64_t smallest = 40'000;  // Sizes are log-uniform.
  uint64_t largest = 400'000;
  double prefix = 0.3;
  bool vary_prefix = false;   // From 1% to 100%, with a mean of 30%.
  bool whole_pages = false;   // Rounds objects and prefixes, as the bf16 coder needs.
  bool uniform_keys = false;  // Otherwise they follow Zipf's law.
  double zipf_exponent = kZipfExponent;
  uint32_t objects_per_read = 1;  // The one that it picks, and those of the next ranks.
  double reads_per_s = 0;
  double puts_per_s = 0;
  double read_deadline = 0.25;
  double put_deadline = 10;
  double from = 0;  // Until the workload's end.

  uint64_t stored_bytes = 0;  // Put during the set-up.
  uint64_t read_bytes = 0;    // Reads pick among the newest objects that add up to this.
  double readable_after = 1;  // From when its put is due.

  double MeanSize() const;
  void FillPool(const PoolShape& pool);  // Sets the two above: a full pool, of which half is read.
};

// Kestrel's peak load for each host of the workload's pool, or `reads_per_s` in all, on a full pool.
Traffic PeakTraffic(const Workload& workload, std::optional<double> reads_per_s);

// Each rank of popularity has an object, until a new object replaces it as the oldest. So the hot set moves.
// Returns the key that is hottest at time `watch`.
uint32_t AddTraffic(const Traffic& traffic, Random& random, Workload& workload, double watch = 0);

}  // namespace rangewell::bench
