// One message to a node, and its Response.
#pragma once

#include <functional>

#include "base/lifetime.h"
#include "transfer/contact.h"

namespace rangewell::transfer {

class NodeRequest {
 public:
  // Is given null if no answer came in time. It may destroy the NodeRequest, and never runs in the
  // constructor.
  using Done = std::function<void(wire::Response* response)>;

  NodeRequest(ConnectionPool& pool, const std::string& node, wire::Message question, Duration timeout,
              Done done);

  bool nobody_listens() const { return nobody_listens_; }

 private:
  void Ask();
  void Send();
  void Receive();
  void Finish(wire::Response* response);

  wire::Message question_;
  Done done_;
  Contact contact_;
  std::unique_ptr<io::Timer> timer_;
  bool nobody_listens_ = false;
  Lifetime lifetime_;
};

}  // namespace rangewell::transfer
