// Ctrl-C and its kin as something to wait for.
#pragma once

#include <csignal>
#include <ctime>

#include "rangewell/types.h"

namespace rangewell::cli {

// Make this before any thread, so that every thread leaves these signals to it.
class StopSignals {
 public:
  StopSignals() {
    sigemptyset(&signals_);
    sigaddset(&signals_, SIGINT);
    sigaddset(&signals_, SIGTERM);
    struct sigaction hangup {};
    sigaction(SIGHUP, nullptr, &hangup);
    if (hangup.sa_handler != SIG_IGN) sigaddset(&signals_, SIGHUP);  // Ignored under nohup.
    pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
    std::signal(SIGPIPE, SIG_IGN);  // A log reader that goes away must not end a server.
  }

  void Wait() const {
    while (sigwaitinfo(&signals_, nullptr) < 0) {
    }
  }

  // True if one came.
  bool WaitFor(Duration limit) const {
    const timespec timeout{limit.count() / std::nano::den, limit.count() % std::nano::den};
    return sigtimedwait(&signals_, nullptr, &timeout) > 0;
  }

 private:
  sigset_t signals_;
};

}  // namespace rangewell::cli
