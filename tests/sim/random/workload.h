// Random calls on a few keys, so that they collide.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "random/variant.h"
#include "simulation.h"

namespace rangewell::sim {

enum class Theme {
  kPlain,
  kCrowds,       // Slow links and large reads, so that relays are made.
  kLargeObject,  // One key is large enough for its reads to be split over holders and threads.
  kFullPool,     // Every node is full throughout, of objects that have mostly shed their spares.
};

class Workload {
 public:
  static constexpr size_t kLargestObject = 160 << 10;

  Workload(Simulation& simulation, Theme theme, Variant variant);

  // Stores more than the pool can hold, one object after another, under keys that no other call uses.
  void Fill();

  // Plans at least `count` calls over the next `span`. Returns when the puts and removes among them begin.
  std::vector<Instant> Plan(int count, Duration span);

  // Every client reads the same ranges of one key, again and again.
  void Crowd();

  // Each key that has been used, with a size to write it at.
  std::map<std::string, size_t> Sizes() const;

 private:
  const Call& PutFiller();
  void Put(const std::string& key);
  void Remove(const std::string& key);
  void Clear(const std::string& prefix = "");
  void PlanKeeping(Duration span, std::vector<Instant>& changes);
  void ReadEverywhere(const std::string& key, uint64_t percent);
  void Read(const std::string& key);
  Call::Piece PieceOf(const std::string& key);
  int Client();
  Duration Timeout(Duration usual);

  Simulation& simulation_;
  Dice& dice_;
  const Theme theme_;
  const Variant variant_;
  Instant planned_until_{};
  // Every version of a key has at least this many bytes, so reads within them are always valid.
  std::map<std::string, size_t> least_sizes_;
  std::map<std::string, size_t> fillers_;
};

}  // namespace rangewell::sim
