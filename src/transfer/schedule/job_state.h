// What the scheduler keeps for one job. Only the scheduler changes it.
#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>

#include "transfer/schedule/job.h"
#include "transfer/schedule/peer_table.h"

namespace rangewell::transfer {

// One of a job's sources.
struct Candidate {
  std::shared_ptr<Peer> peer;
  bool local = false;
  int rank = 0;
  Duration handicap{};      // Drawn at random, so that equal sources share the jobs.
  bool declined = false;    // A chunk of this job, because of its queue.
  bool slow_drive = false;  // It kept this job, a repair, waiting for its last chunk.
};

// A chunk that has been granted, and has not ended.
struct InFlight {
  uint64_t id = 0;
  Candidate source;
  Chunk chunk{};
  Time granted;
  Time expected{};
  Credit* credit = nullptr;
  uint64_t charge = 0;
  Flow* flow = nullptr;   // If it is in the background.
  int aborts_before = 0;  // Its job's, when it was granted.
  bool behind_own_bytes = false;
  bool window_in_use = false;
  bool awaited_drive = false;
};

struct JobState : Waiter {
  JobState(const JobSpec& spec, Time now)
      : spec(spec),
        submitted(now),
        call(spec.call.value_or(Call{now, spec.bytes})),
        queue(spec.pieces, spec.bytes, spec.alignment) {}

  bool complete() const { return queue.empty() && in_flight.empty(); }
  bool out_of_sources() const { return !queue.empty() && sources.empty(); }

  const JobSpec spec;
  const Time submitted;
  const Call call;
  ChunkQueue queue;
  absl::InlinedVector<Candidate, 4> sources;
  absl::InlinedVector<InFlight, 2> in_flight;
  int aborts = 0;                        // In a row, with no chunk delivered between them.
  const Peer* last_abandoned = nullptr;  // Only compared.
  void* owner = nullptr;                 // For the caller.
};

}  // namespace rangewell::transfer
