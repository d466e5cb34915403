// The owner's part in clearing a namespace, or the keys in it that have some prefix.
//
// A clear has a stamp, and ends those keys' older versions in three steps:
//  1. It logs a tombstone for the prefix, so that no inventory brings such a version into the index.
//  2. It passes over the index, and retires each of them as a remove would.
//  3. Once no node with a lease can have one, it logs the tombstone again. That is for the nodes which have
//     become absent meanwhile: the first did not raise the floor to them, and may be trimmed while they need
//     it.
//
// Before all that it counts them. Its caller needs the number if an answer is lost, or another owner goes on.
#pragma once

#include <map>

#include "meta/index/recent_clears.h"
#include "meta/index/retirements.h"

namespace rangewell::meta {

class Clears {
 public:
  Clears(Catalog& catalog, Retirements& retirements)
      : catalog_(catalog), retirements_(retirements), services_(catalog.services()) {}

  // Is called only while the owner is confirmed. A clear goes on without its caller, but not into a new
  // epoch.
  void Clear(const wire::ClearShard& call, const Respond& respond);

  // Whether data of that time may be what a clear of the key was to end. An earlier owner's are not known.
  bool MayHaveEnded(std::string_view key, Stamp as_of) const;

 private:
  struct Job {
    std::string prefix;
    std::string name;  // Its tombstone's.
    Stamp before;
    std::optional<std::string> passed;  // The last key that it has dealt with.
    size_t retiring = 0;
    uint64_t removed = 0;    // Since the last answer.
    uint64_t to_remove = 0;  // Those that it has counted, less those in its answers.
    enum { kCounting, kCounted, kRemoving, kDone } stage = kCounting;
    std::vector<Respond> waiting;
    std::unique_ptr<io::Timer> step_timer;
    std::unique_ptr<io::Timer> answer_timer;
    bool step_due = false;
  };

  void StepSoon(Job& job, Duration delay = 0s);
  void Step(Job& job);
  void Count(Job& job);
  void BeginRemoving(Job& job);
  bool Pass(Job& job, Entry& entry);
  void Finish(Job& job);
  void Answer(Job& job, wire::Message answer);

  Catalog& catalog_;
  Retirements& retirements_;
  Services& services_;
  std::map<std::string, Job> jobs_;  // By prefix.
  RecentClears recent_;
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
