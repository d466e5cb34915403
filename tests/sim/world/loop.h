// The simulated side of the seam in io/loop.h.
#pragma once

#include <deque>
#include <memory>

#include "io/loop.h"
#include "world/network.h"
#include "world/process.h"

namespace rangewell::sim {

// The events of a dead process never run, so its loops may be destroyed while events still name them.
class Loop final : public io::Loop {
 public:
  Loop(Process& process, Network& network) : process_(process), network_(network) {}
  ~Loop() override;

  Time Now() const override { return process_.Now(); }
  Duration UnixTime() const override { return process_.UnixTime(); }
  void Post(io::Callback callback) override;
  uint64_t Random() override { return process_.scheduler().dice().Next(); }
  std::unique_ptr<io::Timer> NewTimer() override;
  std::unique_ptr<io::Stream> Connect(const std::string& address) override;
  Result<std::unique_ptr<io::Listener>> Listen(const std::string& address, std::vector<io::Loop*> workers,
                                               AcceptCallback on_accept) override;
  std::unique_ptr<io::Stream> ConnectLocally(const std::string& address) override {
    return network_.ConnectLocally(process_, address);
  }
  Result<std::unique_ptr<io::Listener>> ListenLocally(const std::string& address,
                                                      std::vector<io::Loop*> workers,
                                                      AcceptCallback on_accept) override {
    return Listen(Network::LocalName(address), std::move(workers), std::move(on_accept));
  }

  // Destroys the callbacks that were posted and never ran. They may refer to any loop of the process.
  void DropPosted();

 private:
  Process& process_;
  Network& network_;
  std::deque<io::Callback> posted_;
};

}  // namespace rangewell::sim
