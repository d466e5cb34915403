// What the floor and Redis share: servers on loopback, read through blocking sockets by a thread for each
// reader.
#pragma once

#include <unistd.h>

#include <atomic>

#include "closed/reader_threads.h"
#include "closed/systems/connections.h"
#include "closed/systems/servers.h"
#include "closed/systems/system.h"

namespace rangewell::bench {

class SocketSystem : public System {
 public:
  void Read(int reader, uint32_t object, Buffer into, Done done) final {
    threads_.Run(reader, [=, this] {
      const bool read = connections_.With(object % connections_.servers(),
                                          [&](const Socket& socket) { return Get(socket, object, into); });
      done(read ? Code::kOk : Code::kUnavailable);
    });
  }

  std::vector<pid_t> processes() const final {
    std::vector<pid_t> pids = servers_.pids();
    pids.push_back(getpid());
    return pids;
  }

  std::optional<Counters> counters() const final { return Counters{.requests = requests_}; }

 protected:
  explicit SocketSystem(const Deployment& deployment)
      : shape_(deployment.shape), threads_(deployment.readers) {}

  // Reads an object's prefixes from the server that has it, and counts the requests.
  virtual bool Get(const Socket& socket, uint32_t object, Buffer into) = 0;

  const Shape shape_;
  Servers servers_;
  Connections connections_;
  std::atomic<uint64_t> requests_ = 0;

 private:
  ReaderThreads threads_;
};

}  // namespace rangewell::bench
