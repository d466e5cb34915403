// Opens relays, brings them the bytes that their readers want, and lets them go when they have cooled.
#pragma once

#include <map>

#include "node/relay_shelf.h"
#include "transfer/fetch.h"
#include "transfer/inquiry.h"

namespace rangewell::node {

// Lives on the node's first loop.
class RelayPuller {
 public:
  RelayPuller(transfer::ConnectionPool& connections, RelayShelf& shelf);

  // Carries out an order to relay. False if it is malformed or there is no room.
  bool Open(const wire::Order& order);
  void Pull(const Version& version);
  void Drop(const Version& version);

 private:
  struct Job {
    std::shared_ptr<Relay> relay;
    std::shared_ptr<Excerpt> excerpt;
    uint64_t verified_to = 0;
    std::vector<transfer::Piece> missing;
    size_t source = 0;
    int early_tries = 0;
    std::unique_ptr<transfer::Fetch> fetch;
    std::unique_ptr<transfer::Inquiry> recheck;
    std::unique_ptr<io::Timer> pause;
  };

  void NextBatch(Job& job);
  void Fetch(Job& job);
  void Fetched(Job& job, const transfer::FetchResult& result);
  static void PassOn(Job& job, uint64_t verified_to);
  void Cool();

  transfer::ConnectionPool& connections_;
  io::Loop& loop_;
  RelayShelf& shelf_;
  std::map<Version, Job> jobs_;
  std::unique_ptr<io::Timer> cool_timer_;
};

}  // namespace rangewell::node
