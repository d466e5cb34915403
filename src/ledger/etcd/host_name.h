// Finds where an etcd member is, and does not let a slow name server keep anyone from it.
//
// A lookup can block for seconds, and cannot be cancelled. So each name has at most one at a time, on a
// thread that nobody waits for, and the last answer stands in while that is overdue.
#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "ledger/backend.h"

namespace rangewell::ledger::etcd {

// Its copies share what it knows, and may be used on different threads.
class HostName {
 public:
  using Endpoints = std::vector<boost::asio::ip::tcp::endpoint>;

  HostName(std::string host, uint16_t port);

  const std::string& host() const { return host_; }
  std::string WithPort() const { return host_ + ":" + std::to_string(port_); }

  // Empty if it has no address, or none is known in time.
  boost::asio::awaitable<Endpoints> Resolve(Deadline deadline) const;

 private:
  struct Shared;

  // Unless one is under way. Gives its number.
  uint64_t BeginLookup() const;
  // None while it is worth waiting for.
  std::optional<Endpoints> AnswerTo(uint64_t lookup, Deadline deadline) const;

  std::string host_;
  uint16_t port_;
  std::shared_ptr<Shared> shared_;
};

}  // namespace rangewell::ledger::etcd
