// What the scheduler keeps for one job. Only the scheduler changes it.
#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>

#include "transfer/job.h"
#include "transfer/peer_table.h"
#include "transfer/rate_estimator.h"

namespace rangewell::transfer {

// One of a job's sources.
struct Candidate {
  std::shared_ptr<Peer> peer;
  bool local = false;
  int rank = 0;
  Duration handicap{};    // Drawn at random, so that equal sources share the jobs.
  bool declined = false;  // A chunk of this job, because of its queue.
};

// A chunk that has been granted, and has not ended.
struct InFlight {
  uint64_t id = 0;
  Candidate source;
  Chunk chunk;
  Time granted;
  Time expected;
  Credit* credit = nullptr;  // Null once it has been given back.
  uint64_t charge = 0;
  Flow* flow = nullptr;  // Unless its priority is high.
  bool behind_own_bytes = false;
  bool window_in_use = false;
};

struct JobState : Waiter {
  JobState(const JobSpec& spec, Time now)
      : spec(spec), submitted(now), queue(spec.pieces, spec.bytes, spec.alignment) {}

  bool complete() const { return queue.empty() && in_flight.empty(); }
  bool out_of_sources() const { return !queue.empty() && sources.empty(); }

  JobSpec spec;
  const Time submitted;
  ChunkQueue queue;
  absl::InlinedVector<Candidate, 4> sources;
  absl::InlinedVector<InFlight, 2> in_flight;
  const Peer* last_abandoned = nullptr;  // Only compared.
  int reconnections = 0;
  void* owner = nullptr;  // For the caller.
};

}  // namespace rangewell::transfer
