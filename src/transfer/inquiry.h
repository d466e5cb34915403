// One message to a node, and its Verdict.
#pragma once

#include <functional>
#include <optional>

#include "base/lifetime.h"
#include "transfer/connection_pool.h"

namespace rangewell::transfer {

class Inquiry {
 public:
  // Is given null if no answer came in time. It may destroy the Inquiry, and never runs in the constructor.
  using Done = std::function<void(wire::Verdict* verdict)>;

  Inquiry(ConnectionPool& pool, const std::string& node, wire::Message question, Duration timeout, Done done);

 private:
  void Ask(std::unique_ptr<Connection> connection);
  void Send();
  void Receive();
  void Finish(wire::Verdict* verdict);

  ConnectionPool& pool_;
  wire::Message question_;
  Done done_;
  std::optional<ConnectionPool::Wait> wait_;
  std::unique_ptr<Connection> connection_;  // Null while it waits for one.
  std::unique_ptr<io::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace rangewell::transfer
