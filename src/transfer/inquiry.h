// One message to a node, and its Verdict.
#pragma once

#include <functional>

#include "base/lifetime.h"
#include "transfer/contact.h"

namespace rangewell::transfer {

class Inquiry {
 public:
  // Is given null if no answer came in time. It may destroy the Inquiry, and never runs in the constructor.
  using Done = std::function<void(wire::Verdict* verdict)>;

  Inquiry(ConnectionPool& pool, const std::string& node, wire::Message question, Duration timeout, Done done);

  bool nobody_listens() const { return nobody_listens_; }

 private:
  void Ask();
  void Send();
  void Receive();
  void Finish(wire::Verdict* verdict);

  wire::Message question_;
  Done done_;
  Contact contact_;
  std::unique_ptr<io::Timer> timer_;
  bool nobody_listens_ = false;
  Lifetime lifetime_;
};

}  // namespace rangewell::transfer
