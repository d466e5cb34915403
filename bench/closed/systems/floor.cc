#include "closed/systems/floor.h"

#include "closed/systems/floor_client.h"
#include "closed/systems/socket_system.h"

namespace rangewell::bench {
namespace {

class Floor final : public SocketSystem {
 public:
  explicit Floor(const Deployment& deployment)
      : SocketSystem(deployment),
        copies_(deployment.copies),
        slots_((shape_.objects + deployment.nodes - 1) / deployment.nodes) {
    for (int i = 0; i < deployment.nodes; ++i) {
      const uint16_t port = servers_.ReservePort();
      servers_.Start({launch::ThisProgram(), "floor-server", kLoopback, std::to_string(port),
                      std::to_string(copies_ * slots_ * shape_.object_bytes()),
                      std::to_string(deployment.node_threads)});
      connections_.AddServer(port);
    }
  }

  void Load(uint32_t object, ConstBuffer contents) override {
    for (int copy = 0; copy < copies_; ++copy) {
      const bool stored = connections_.With(Server(object, copy), [&](const Socket& socket) {
        return FloorWrite(socket, Offset(object, copy), contents, zero_copy_);
      });
      if (!stored) throw std::runtime_error("a server of the floor closed its connection");
    }
  }

  void Tune(const std::function<double()>& speed) override {
    zero_copy_ = ZeroCopyIsFaster([&](bool zero_copy) {
      zero_copy_ = zero_copy;
      return speed();
    });
  }

  Report settings() const override { return {{"zero_copy", zero_copy_.load()}}; }

 private:
  bool Get(const Socket& socket, uint32_t object, Buffer into) override {
    Range runs = shape_.prefixes();
    runs.offset = Offset(object, 0);
    ++requests_;
    return FloorRead(socket, runs, into, zero_copy_);
  }

  size_t Server(uint32_t object, int copy) const { return (object + copy) % connections_.servers(); }
  uint64_t Offset(uint32_t object, int copy) const {
    return (copy * slots_ + object / connections_.servers() % slots_) * shape_.object_bytes();
  }

  const int copies_;
  const uint64_t slots_;  // On each server, for each copy.
  std::atomic<bool> zero_copy_ = false;
};

}  // namespace

std::unique_ptr<System> StartFloor(const Deployment& deployment) {
  return std::make_unique<Floor>(deployment);
}

}  // namespace rangewell::bench
