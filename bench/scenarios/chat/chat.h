// Real chat traffic on a pool that is as short of memory as Kestrel's. docs/benchmarks.md describes it.
#pragma once

#include "scenarios/scenario.h"

namespace rangewell::bench {

struct ChatOptions {
  std::filesystem::path trace;
  std::filesystem::path record_to;  // Where to save the record, if anywhere.
  // Sends a request to the host that holds most of it, which took `local_share` from 0.07 to 0.88. It is off
  // because the target is for a pool with no router. Turn it on if you have one (journal/shedding.md).
  bool routed = false;
  double memory_share = 0.08;  // Of the distinct bytes.
  double link_share = 0.4;     // What the hits and writes of an ideal cache with one replica would use.
  double disk = 0;             // Each node's, as a multiple of its memory.
  // With a disk, the trace is played again with each of these budgets for wear, in writes a day of 8 TB.
  std::vector<double> budgets = {1, 3};
};

Report Chat(const Options& options, const Tuning& tuning, const ChatOptions& chat, Tolerances tolerances);

}  // namespace rangewell::bench
