// Opens relays, brings them the bytes that their readers want, and lets them go when they have cooled.
#pragma once

#include <map>

#include "node/relay/relay_cache.h"
#include "node/relay/relay_fill.h"

namespace rangewell::node {

// Lives on the node's first loop.
class RelayPuller {
 public:
  RelayPuller(transfer::ConnectionPool& connections, transfer::Dispatcher& dispatcher, RelayCache& cache);

  // Carries out an order to relay. False if it is malformed or there is no room.
  bool Open(const wire::Order& order);
  void Pull(const Version& version);
  void Drop(const Version& version);

 private:
  void Cool();

  transfer::ConnectionPool& connections_;
  transfer::Dispatcher& dispatcher_;
  io::Loop& loop_;
  RelayCache& cache_;
  std::map<Version, std::unique_ptr<RelayFill>> fills_;
  std::unique_ptr<io::Timer> cool_timer_;
};

}  // namespace rangewell::node
