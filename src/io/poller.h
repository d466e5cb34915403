// Waits for sockets. Each is registered with the kernel once, edge-triggered, and remembers whether it is
// worth trying, so that waiting for it again costs no system call. journal/event-loop.md says why this is
// not a library's job.
#pragma once

#include <boost/intrusive/list.hpp>

#include "io/descriptor.h"
#include "io/loop.h"

namespace rangewell::io {

class Poller {
 public:
  // One direction of a socket.
  class Waiter
      : public boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    explicit Waiter(Poller& poller) : poller_(poller) {}

    // Has `callback` run once by RunReady, when the direction is ready. Replaces one that has not run.
    void When(Callback callback);

    // The kernel has nothing more to give, or no more room. It stays ready all the same once it has ended.
    void Exhausted() { ready_ = ended_; }
    void End();

   private:
    friend class Poller;
    void SetReady();

    Poller& poller_;
    Callback callback_;
    bool ready_ = false;
    bool ended_ = false;
  };

  // A socket that does not block, and its place in the Poller.
  class Socket {
   public:
    explicit Socket(Poller& poller) : input(poller), output(poller), poller_(poller) {}
    ~Socket() { Release(); }

    // Once. False, with errno set, if the kernel will not watch it.
    bool Adopt(Descriptor descriptor);
    // Stops watching it.
    Descriptor Release();
    // While output is not watched, it counts as ready.
    void WatchOutput(bool watch);
    int number() const { return descriptor_.number(); }

    Waiter input;
    Waiter output;

   private:
    Poller& poller_;
    Descriptor descriptor_;
  };

  Poller();  // Throws if the process is out of descriptors.

  // Sleeps until a waiter is ready, `longest` has passed or Interrupt is called.
  void Wait(Duration longest);
  // Runs the callbacks of the waiters that are ready now. One that waits again is left for the next call.
  void RunReady();
  bool any_ready() const { return !ready_.empty(); }

  // From any thread.
  void Interrupt();

 private:
  using Waiters = boost::intrusive::list<Waiter, boost::intrusive::constant_time_size<false>>;

  Descriptor epoll_;
  Descriptor bell_;
  Waiters ready_;
};

}  // namespace rangewell::io
