// Carries out a workload on real processes, on time whether or not earlier calls have returned.
#pragma once

#include <filesystem>
#include <functional>

#include "pool/pool.h"
#include "rangewell/client.h"
#include "workload/record_file.h"

namespace rangewell::bench {

// A pool that someone else runs, loaded by one or more generators that each replay a share of the workload.
// Its links are as they are, and the workload's faults are left out.
struct RunningPool {
  std::string address;
  Share share;
  std::optional<double> start_at;  // Unix time at which the workload's clock starts. Names the run, too.
  double set_up_seconds = 30;      // With `start_at`: the set-up is spread over this long before it.
};

struct ReplayOptions {
  std::optional<RunningPool> running;  // Otherwise the replay starts a pool of its own.
  // Even if each server could have a host of its own. That gained nothing that we could see, and it is off
  // because links can then be neither capped nor cut. Turn it on to rule out the namespaces
  // (journal/capped-links.md).
  bool loopback = false;
  // Divides each read's wait among its phases. It is off because the marks cost the clients processor time.
  // Turn it on to see where the time goes (journal/where-the-time-goes.md).
  bool phases = false;
  std::filesystem::path logs;  // Where to keep the servers' logs.

  // For a scenario that depends on where the set-up's objects landed. May point timed reads at other keys.
  std::function<void(const Workload& workload, Client& client, std::span<Op> timed)> aim;
};

// Call it before the process has any other thread.
Record Replay(Workload workload, const ReplayOptions& options);

}  // namespace rangewell::bench
