// Asks each meta server, once a second, how many messages it has sent and received.
#pragma once

#include <map>
#include <mutex>
#include <thread>

#include "common/report.h"

namespace rangewell::bench {

class MessageWatch {
 public:
  // `sites` are the servers' --http addresses. It watches for `seconds` from the time `from`, by Now(), and
  // from the calling thread's network namespace.
  MessageWatch(const std::vector<std::string>& sites, double from, double seconds);

  // Waits for the last second's answers. A server that could not be asked adds its messages to a later row.
  Report BySecond();

 private:
  // By direction, kind, and 0 for messages or 1 for bytes.
  using Counts = std::map<std::tuple<std::string, std::string, size_t>, uint64_t>;

  static Counts Ask(const std::string& site);  // Empty if it does not answer.
  void Watch(const std::string& site, double from);

  std::mutex mutex_;
  std::vector<Counts> seconds_;
  std::vector<std::jthread> threads_;
};

}  // namespace rangewell::bench
