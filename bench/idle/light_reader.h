// A client that reads 10 KB from each node twenty times a second. A pool in use is never quite idle, and a
// transfer that gives way to readers must not crawl because of so few.
#pragma once

#include <atomic>
#include <limits>
#include <map>
#include <mutex>
#include <thread>

#include "common/contents.h"
#include "common/report.h"
#include "rangewell/client.h"

namespace rangewell::bench {

class LightReader {
 public:
  // Stores an object with one replica on each node of the pool, and starts to read them all.
  explicit LightReader(std::unique_ptr<Client> client);
  ~LightReader();

  // Leaves the other nodes out, to spare a link that it may share with a timed read.
  void ReadFrom(const std::vector<std::string>& nodes);
  void ReadFromAll();  // Returns once each has been read a few times.

  // Its reads from these nodes that were due between two times, by Now(), and have returned.
  std::vector<Sample> Reads(const std::vector<std::string>& nodes, double from = 0,
                            double to = std::numeric_limits<double>::infinity()) const;
  const std::vector<std::string>& nodes() const { return nodes_; }

 private:
  struct Target {
    uint64_t object = 0;
    std::atomic<bool> wanted = true;
    std::vector<Sample> reads;  // Guarded by mutex_.
  };

  std::string KeyOf(uint64_t object) const;
  void StoreOnEachNode();
  void Read(const std::stop_token& stop, Target& source, double first_due);

  const std::unique_ptr<Client> client_;
  const uint64_t nonce_ = NewNonce();
  mutable std::mutex mutex_;
  std::vector<std::string> nodes_;
  std::map<std::string, Target> sources_;  // By the node's address.
  std::vector<std::jthread> threads_;
};

}  // namespace rangewell::bench
