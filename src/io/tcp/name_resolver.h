#pragma once

#include <map>
#include <memory>

#include "io/endpoint.h"
#include "io/loop.h"

namespace rangewell::io {

// Resolves a loop's host names on other threads, since that can block for seconds and cannot be cancelled.
// The threads last only while there are names, and nobody waits for them.
class NameResolver {
 public:
  using Found = Result<std::vector<Endpoint>>;
  using Done = std::function<void(const Found&)>;

  explicit NameResolver(Loop& loop);
  ~NameResolver() { Stop(); }

  // Called on the loop, and so is `done`. Those who ask for one address meanwhile share the answer.
  void Resolve(const std::string& address, Done done);
  // From then on, nothing is posted to the loop.
  void Stop();

 private:
  struct Shared;
  static void Work(const std::shared_ptr<Shared>& shared);
  void Deliver(const std::string& address, Found found);

  Loop& loop_;
  std::map<std::string, std::vector<Done>> waiting_;  // The loop's alone.
  std::shared_ptr<Shared> shared_;
};

}  // namespace rangewell::io
