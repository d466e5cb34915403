#include "closed/systems/redis.h"

#include <fmt/format.h>

#include <numeric>

#include "closed/systems/socket_system.h"

namespace rangewell::bench {
namespace {

std::string Argument(const std::string& text) { return fmt::format("${}\r\n{}\r\n", text.size(), text); }

// This speaks the protocol itself. Every reply's length is known, so one call scatters the bytes straight
// into the reader's buffer, where a client library would copy them three times and charge that to Redis.
class Redis final : public SocketSystem {
 public:
  explicit Redis(const Deployment& deployment) : SocketSystem(deployment), copies_(deployment.copies) {
    const auto program = launch::FindProgram("redis-server");
    if (!program) throw std::runtime_error("redis-server is not installed; run `make bench`");
    // A Redis server has one thread, so it takes several to match a node.
    for (int i = 0; i < deployment.nodes * deployment.node_threads; ++i) {
      const uint16_t port = servers_.ReservePort();
      servers_.Start({*program, "--bind", "127.0.0.1", "--port", std::to_string(port), "--save", "",
                      "--appendonly", "no", "--latency-tracking", "no", "--tcp-backlog", "4096"});
      connections_.AddServer(port);
    }
    const std::string header = fmt::format("${}\r\n", shape_.prefix_bytes);
    header_bytes_ = header.size();
    for (uint64_t layer = 0; layer < shape_.layers; ++layer) {
      const uint64_t first = layer * shape_.layer_bytes;
      bounds_.push_back(Argument(std::to_string(first)) +
                        Argument(std::to_string(first + shape_.prefix_bytes - 1)));
      framing_ += header + "\r\n";
    }
  }

  void Load(uint32_t object, ConstBuffer contents) override {
    const std::string command =
        fmt::format("*3\r\n{}{}${}\r\n", Argument("SET"), Key(object), contents.size());
    for (int copy = 0; copy < copies_; ++copy) {
      const bool stored =
          connections_.With((object + copy) % connections_.servers(), [&](const Socket& socket) {
            std::string reply(5, ' ');
            return socket.Send(command.data(), command.size()) &&
                   socket.Send(contents.data(), contents.size()) && socket.Send("\r\n", 2) &&
                   socket.Receive(reply.data(), reply.size()) && reply == "+OK\r\n";
          });
      if (!stored) throw std::runtime_error("Redis refused a SET");
    }
  }

 private:
  // A new object overwrites an old one on the same server, which costs Redis less than evicting would.
  std::string Key(uint32_t object) const {
    return Argument(std::to_string(object % std::lcm(shape_.objects, connections_.servers())));
  }

  bool Get(const Socket& socket, uint32_t object, Buffer into) override {
    const std::string start = "*4\r\n" + Argument("GETRANGE") + Key(object);
    std::string commands;
    std::string framing(framing_.size(), ' ');
    std::vector<iovec> pieces = {{framing.data(), header_bytes_}};
    const size_t gap = header_bytes_ + 2;  // One reply's end and the next one's header.
    for (uint64_t layer = 0; layer < shape_.layers; ++layer) {
      commands.append(start).append(bounds_[layer]);
      pieces.push_back({into.data() + layer * shape_.prefix_bytes, shape_.prefix_bytes});
      pieces.push_back({framing.data() + header_bytes_ + layer * gap, layer + 1 < shape_.layers ? gap : 2});
    }
    requests_ += shape_.layers;
    return socket.Send(commands.data(), commands.size()) && socket.Receive(pieces) && framing == framing_;
  }

  const int copies_;
  std::vector<std::string> bounds_;  // The last two arguments of each layer's command.
  std::string framing_;              // All that the replies hold besides the bytes asked for.
  size_t header_bytes_;
};

}  // namespace

std::unique_ptr<System> StartRedis(const Deployment& deployment) {
  return std::make_unique<Redis>(deployment);
}

}  // namespace rangewell::bench
