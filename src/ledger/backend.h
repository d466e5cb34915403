// What a storage engine supplies. BindToLoop() adds the rules of ledger.h about threads and timeouts.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>

#include "io/loop.h"
#include "ledger/ledger.h"

namespace rangewell::ledger {

using Deadline = std::chrono::steady_clock::time_point;

// Works on threads of its own, and calls `done` from one of them, at most once. It may be late: `deadline`
// only says when the work has stopped being useful. The destructor waits for the threads.
class Backend {
 public:
  virtual ~Backend() = default;
  virtual void Apply(Transaction transaction, Deadline deadline, std::function<void(Commit)> done) = 0;
  virtual void Read(Scan scan, Deadline deadline, std::function<void(std::optional<Page>)> done) = 0;
  virtual Space space() const = 0;
  // The most that it makes in a row for that. Each may take as long as is left until the deadline.
  virtual int CallsFor(const Scan&) const { return 1; }
};

// Past this many unfinished calls of one urgency, further ones get no answer, at once.
inline constexpr size_t kMaxCallsInFlight = 1024;

std::unique_ptr<Ledger> BindToLoop(io::Loop& loop, std::unique_ptr<Backend> backend);

}  // namespace rangewell::ledger
