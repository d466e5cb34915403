// Real chat traffic on a pool that is as short of memory as Kestrel's. docs/benchmarks.md describes it.
#pragma once

#include "scenarios/scenario.h"

namespace rangewell::bench {

struct ChatOptions {
  std::filesystem::path trace;
  std::filesystem::path record_to;  // Where to save the record, if anywhere.
  bool routed = false;
  double memory_share = 0.08;  // Of the distinct bytes.
  double link_share = 0.4;     // What the hits and writes of an ideal cache with one replica would use.
};

Report Chat(const Options& options, const Tuning& tuning, const ChatOptions& chat, Tolerances tolerances);

}  // namespace rangewell::bench
