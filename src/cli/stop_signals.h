// Ctrl-C and its kin as something to wait for.
#pragma once

#include <algorithm>
#include <array>
#include <csignal>
#include <ctime>
#include <initializer_list>

#include "rangewell/types.h"

namespace rangewell::cli {

// Make this before any thread, so that every thread leaves these signals to it.
class StopSignals {
 public:
  // `more` are waited for as well.
  explicit StopSignals(std::initializer_list<int> more = {}) {
    sigemptyset(&signals_);
    for (const int number : more) sigaddset(&signals_, number);
    sigaddset(&signals_, SIGINT);
    sigaddset(&signals_, SIGTERM);
    struct sigaction hangup {};
    sigaction(SIGHUP, nullptr, &hangup);
    if (hangup.sa_handler != SIG_IGN) sigaddset(&signals_, SIGHUP);  // Ignored under nohup.
    pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
    std::signal(SIGPIPE, SIG_IGN);  // A log reader that goes away must not end a server.
  }

  // Gives the one that came.
  int Wait() const {
    for (;;) {
      if (const int number = sigwaitinfo(&signals_, nullptr); number > 0) return number;
    }
  }

  // The same, or 0 if none came.
  int WaitFor(Duration limit) const {
    const timespec timeout{limit.count() / std::nano::den, limit.count() % std::nano::den};
    return std::max(sigtimedwait(&signals_, nullptr, &timeout), 0);
  }

  // Whether one that stops the process has come. It is left for the next wait.
  bool IsPending() const {
    sigset_t pending;
    sigpending(&pending);
    return std::ranges::any_of(std::array{SIGINT, SIGTERM, SIGHUP}, [&](int number) {
      return sigismember(&pending, number) == 1 && sigismember(&signals_, number) == 1;
    });
  }

 private:
  sigset_t signals_;
};

}  // namespace rangewell::cli
