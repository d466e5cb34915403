#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>

#include "io/endpoint.h"
#include "io/loop.h"

namespace rangewell::io {

// Resolves a loop's host names on another thread, since that can block for seconds. The thread starts with
// the first name, so that a pool that uses only numbers has none.
class NameResolver {
 public:
  using Done = std::function<void(const Result<Endpoint>&)>;

  explicit NameResolver(Loop& loop) : loop_(loop) {}
  ~NameResolver() { Stop(); }

  // Called on the loop, and so is `done`. Those who ask for one address meanwhile share the answer.
  void Resolve(const std::string& address, Done done);
  void Stop();

 private:
  void Work();

  Loop& loop_;
  std::map<std::string, std::vector<Done>> waiting_;  // The loop's alone.

  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<std::string> asked_;
  bool stopped_ = false;
  std::thread thread_;
};

}  // namespace rangewell::io
