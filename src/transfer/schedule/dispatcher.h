// Lets all the threads of a process use its one Scheduler, and brings each order to the loop that runs its
// job.
#pragma once

#include <functional>
#include <mutex>

#include "io/loop.h"
#include "transfer/schedule/scheduler.h"

namespace rangewell::transfer {

// Safe to use from any thread. It outlives its jobs.
class Dispatcher {
 public:
  // What the owner of a job is to do next.
  struct Orders {
    absl::InlinedVector<Permit, 2> permits;
    bool complete = false;
    bool out_of_sources = false;
  };

  // A job in the scheduler, for as long as this exists. The calls are the Scheduler's. Each gives the orders
  // that it led to for this job, and those that other jobs' calls lead to are posted to `loop`.
  class Job {
   public:
    // `on_orders` may destroy the job, and is not called after that.
    Job(Dispatcher& dispatcher, const JobSpec& spec, io::Loop& loop, std::function<void(Orders)> on_orders);
    Job(const Job&) = delete;
    ~Job();

    Orders SetSources(std::span<const Provider> sources);
    Orders OnReply(uint64_t permit, const Reply& reply);
    // This one may be called from any loop, so all its orders are posted.
    Decision OnTick(uint64_t permit, const Progress& progress);

   private:
    friend class Dispatcher;

    void Post(Orders orders);

    Dispatcher& dispatcher_;
    io::Loop& loop_;
    const std::function<void(Orders)> on_orders_;
    // A copy, for as long as the job lasts, once orders have been posted. Most jobs get none.
    std::shared_ptr<std::function<void(Orders)>> for_posted_;
    Scheduler::Job state_;
  };

  explicit Dispatcher(uint64_t seed) : process_id_(seed >> 32), scheduler_(seed) {}

  // A random number of 32 bits, by which nodes can tell this process's reads from those of others.
  uint64_t process_id() const { return process_id_; }

  // These are as in Scheduler and PeerTable.
  Duration LinkTime(uint64_t bytes);
  uint64_t UploadedIn(Duration time);
  Duration Silence(std::string_view peer, Time now);
  std::vector<std::string> DistrustedPeers(size_t most, Time now);

 private:
  Orders Deliver(const Job* caller);

  const uint64_t process_id_;
  std::mutex mutex_;
  Scheduler scheduler_;
};

}  // namespace rangewell::transfer
