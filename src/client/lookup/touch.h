// Tells the owners of a chain's keys that its objects are in use, though nobody has read them.
#pragma once

#include <atomic>
#include <memory>
#include <string>
#include <vector>

#include "client/lookup/router.h"

namespace rangewell::client {

// Nothing waits for their answers: a touch that is lost only lets an object be evicted sooner. So one that
// finds too many others under way is dropped.
class Touches {
 public:
  // From any thread. `chain` has qualified keys, each of which is useless without those before it. It costs a
  // message for each owner, which `router` sends on `loop`.
  void Send(io::Loop& loop, Router& router, std::vector<std::string> chain);

 private:
  // Shared, since what is posted to a loop may outlive this.
  const std::shared_ptr<std::atomic<size_t>> bytes_under_way_ = std::make_shared<std::atomic<size_t>>(0);
};

}  // namespace rangewell::client
