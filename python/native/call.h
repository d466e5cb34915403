// A call in flight, between the library's threads and Python's.
//
// Library threads never take the GIL: a busy interpreter would stall every transfer on them, and an exiting
// one would kill them. They leave news in a Mailbox, and Python fetches it.
#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "interpreter.h"
#include "loans.h"

namespace rangewell::python {

// A file descriptor that an event loop can watch, readable while some call has news.
class Bell {
 public:
  Bell();
  ~Bell();

  int fileno() const { return fd_; }
  void Ring(uint64_t ticket);
  std::vector<uint64_t> Take();

 private:
  const int fd_;
  std::mutex mutex_;
  std::vector<uint64_t> tickets_;
};

// Holds no Python object, so either side may be the last to let go of it.
class Mailbox {
 public:
  // Runs later, with the GIL, and returns the call's result or the exception that it failed with.
  using Outcome = std::function<nb::object()>;

  void Progress(size_t object, uint64_t bytes);
  void Finish(Outcome outcome);

  // For Python's threads. It releases the GIL if it has to wait.
  void AwaitEnd();

 private:
  friend class Call;
  bool has_news() const { return outcome_ || !progress_.empty(); }
  void FinishIfDropped();
  void Announce(std::unique_lock<std::mutex> lock);

  std::mutex mutex_;
  std::condition_variable changed_;
  std::map<size_t, uint64_t> progress_;  // Only the latest of each object, so a slow reader sees fewer steps.
  Outcome outcome_;
  std::shared_ptr<Bell> bell_;
  uint64_t ticket_ = 0;
};

class Call {
 public:
  Call() = default;
  Call(const Call&) = delete;
  Call& operator=(const Call&) = delete;
  // No way of dropping a call frees memory that is in use. If that is the caller's, this waits for the end.
  ~Call();

  Loans& loans() { return loans_; }

  // Returns the library's reference to the mailbox. If the library lets go of that with no outcome, as when
  // it throws for lack of memory, the call has ended.
  std::shared_ptr<Mailbox> Start();
  const std::shared_ptr<Mailbox>& mailbox() const { return mailbox_; }

  // What result() returns if the outcome is None.
  void set_result(nb::object result) { result_ = std::move(result); }

  // It ended as it was being made, on its caller's thread.
  void set_refused() { refused_ = true; }
  bool refused() const { return refused_; }

  // Wait() then raises for Ctrl-C.
  void set_interruptible() { interruptible_ = true; }

  bool done() const;
  void Wait();
  bool WaitForNews();  // True if the call has ended.
  void RingOnNews(std::shared_ptr<Bell> bell, uint64_t ticket);
  std::vector<std::pair<size_t, uint64_t>> TakeProgress();
  nb::object result();

 private:
  std::unique_lock<std::mutex> Lock() const;

  Birthplace birthplace_;
  Loans loans_;
  nb::object result_;
  bool refused_ = false;
  bool interruptible_ = false;
  std::shared_ptr<Mailbox> mailbox_;
};

}  // namespace rangewell::python
