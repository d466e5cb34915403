// Connects to whichever of a name's addresses accepts first, as in RFC 8305.
#pragma once

#include <deque>

#include "io/epoll_loop.h"

namespace rangewell::io {

class ConnectionRace {
 public:
  // Is given a connected socket, or none and an errno. It may destroy the race.
  using Done = std::function<void(Descriptor connected, int error)>;

  ConnectionRace(EpollLoop& loop, std::vector<Endpoint> endpoints, Done done);

 private:
  void StartNext();
  void Ended(size_t index);
  void Failed(size_t index, int error);

  EpollLoop& loop_;
  std::vector<Endpoint> endpoints_;
  Done done_;
  std::deque<Poller::Socket> attempts_;  // For as many endpoints as have been tried.
  std::unique_ptr<Timer> next_;
  size_t failures_ = 0;
  int error_ = ECONNREFUSED;
};

}  // namespace rangewell::io
