#include "closed/floor.h"

#include "closed/floor_server.h"
#include "closed/socket_system.h"

namespace rangewell::bench {
namespace {

class Floor final : public SocketSystem {
 public:
  Floor(const Deployment& deployment, int copies)
      : SocketSystem(deployment),
        copies_(copies),
        slots_((shape_.objects + deployment.nodes - 1) / deployment.nodes) {
    for (int i = 0; i < deployment.nodes; ++i) {
      const uint16_t port = servers_.ReservePort();
      servers_.Start({launch::ThisProgram(), "floor-server", std::to_string(port),
                      std::to_string(copies * slots_ * shape_.object_bytes()),
                      std::to_string(deployment.node_threads)});
      connections_.AddServer(port);
    }
  }

  void Load(uint32_t object, ConstBuffer contents) override {
    for (int copy = 0; copy < copies_; ++copy) {
      const FloorRequest request{FloorRequest::kWrite, Offset(object, copy), contents.size(), 0, 1};
      const bool stored = connections_.With(Server(object, copy), [&](const Socket& socket) {
        char confirmation;
        return socket.Send(&request, sizeof request) && socket.Send(contents.data(), contents.size()) &&
               socket.Receive(&confirmation, 1);
      });
      if (!stored) throw std::runtime_error("a server of the floor closed its connection");
    }
  }

 private:
  bool Get(const Socket& socket, uint32_t object, Buffer into) override {
    const FloorRequest request{FloorRequest::kRead, Offset(object, 0), shape_.prefix_bytes,
                               shape_.layer_bytes, shape_.layers};
    ++requests_;
    return socket.Send(&request, sizeof request) && socket.Receive(into.data(), into.size());
  }

  size_t Server(uint32_t object, int copy) const { return (object + copy) % connections_.servers(); }
  uint64_t Offset(uint32_t object, int copy) const {
    return (copy * slots_ + object / connections_.servers() % slots_) * shape_.object_bytes();
  }

  const int copies_;
  const uint64_t slots_;  // On each server, for each copy.
};

}  // namespace

std::unique_ptr<System> StartFloor(const Deployment& deployment, int copies) {
  return std::make_unique<Floor>(deployment, copies);
}

}  // namespace rangewell::bench
