// A process that holds some of a replay's clients. Its threads form a line, so that the one that keeps time
// does nothing else: one prepares calls ahead of time, one makes them when they are due, others check
// answers.
#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <thread>
#include <unordered_map>

#include "common/coding.h"
#include "rangewell/client.h"
#include "replay/buffer_arena.h"
#include "replay/directory.h"
#include "replay/schedule.h"
#include "replay/shared_state.h"

namespace rangewell::bench {

class Worker {
 public:
  // The same for all workers.
  struct Job {
    const Workload& workload;  // For all but its operations, which are those in `shared`.
    const Schedule& schedule;
    SharedState& shared;
    uint64_t nonce = 0;
    uint64_t memory = 0;  // For buffers.
    size_t checkers = 1;
    std::optional<Interval> set_up_pace;  // If set, the set-up is spread evenly over this time.
    std::optional<Directory> directory;   // Unless the pool is someone else's.
  };

  Worker(const Job& job, WorkerState& state, std::map<uint32_t, std::unique_ptr<Client>> clients);

  // Ends the process once the driver says that the replay is over, even if a call has not returned.
  [[noreturn]] void Run();

 private:
  struct Call {
    OpId id;
    Buffer buffer;
    Status status;
    std::optional<Encoded> encoded;
  };

  void PrepareAll();
  Buffer AwaitBuffer(const Op& op, uint64_t bytes);
  uint64_t PeakBufferBytes() const;
  void DispatchAll();
  void AwaitTurn(OpId id) const;
  void Issue(Call* call);
  void IssueCodedRead(Call* call, Client& client, Duration timeout);
  std::vector<ObjectRead> ObjectReads(const Call& call) const;
  void Returned(Call* call, const Status& status);
  void CheckAll();
  void Check(Call* call);
  OpId SourceOf(const Op& read, ConstBuffer bytes) const;
  uint16_t MessageNumber(const std::string& message);
  void AddUsage(int sign);

  const Job& job_;
  SharedState& shared_;
  Control& control_;
  WorkerState& state_;
  const std::map<uint32_t, std::unique_ptr<Client>> clients_;
  std::vector<OpId> ids_;     // Of the operations that start this worker's calls.
  std::vector<Call*> calls_;  // One for each id, once prepared. Whoever checks a call deletes it.
  std::atomic<size_t> prepared_ = 0;
  std::atomic<bool> may_begin_ = false;
  BufferArena buffers_;
  std::vector<std::thread> own_threads_;  // Those whose processor time is not the system's.

  std::mutex mutex_;
  std::deque<Call*> returned_;
  std::unordered_map<std::string, uint16_t> message_numbers_;
};

}  // namespace rangewell::bench
