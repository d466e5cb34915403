#include "closed/systems/rangewell.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <future>

#include "closed/systems/python_clients.h"
#include "common/coding.h"
#include "common/must.h"
#include "common/usage.h"

namespace rangewell::bench {
namespace {

class Coded final : public Rangewell {
 public:
  using Rangewell::Rangewell;

  void Load(uint32_t object, ConstBuffer contents) override {
    const Encoded encoded(contents, PageBytesOf(deployment_.shape.layer_bytes));
    Rangewell::Load(object, encoded.bytes);
    matches_.at(object) = {encoded.coding, Must(client(object).Stat(std::to_string(object))).version};
  }

  void Read(int reader, uint32_t object, Buffer into, Done done) override {
    const auto& [coding, version] = matches_[object];
    ReadCoded(client(reader), {{std::to_string(object), {deployment_.shape.prefixes()}, {into}, version}},
              {coding}, {.timeout = duration_cast<Duration>(deployment_.deadline)},
              [done = std::move(done)](const Status& status) { done(status.code()); });
  }

 private:
  // What an engine knows of each object from its match.
  std::vector<std::pair<Coding, Version>> matches_{deployment_.shape.objects};
};

class WholeObjects final : public Rangewell {
 public:
  using Rangewell::Rangewell;
  Range Delivered(const Shape& shape) const override { return {0, shape.object_bytes()}; }
};

class ObjectPerBlock final : public Rangewell {
 public:
  using Rangewell::Rangewell;

  void Load(uint32_t object, ConstBuffer contents) override {
    const Shape& shape = deployment_.shape;
    std::vector<std::future<Result<bool>>> puts;
    for (uint64_t layer = 0; layer < shape.layers; ++layer) {
      auto put = std::make_shared<std::promise<Result<bool>>>();
      puts.push_back(put->get_future());
      client(object).PutAsync(Key(object, layer),
                              {contents.subspan(layer * shape.layer_bytes, shape.prefix_bytes)}, {},
                              [put](Result<bool> stored) { put->set_value(std::move(stored)); });
    }
    for (auto& put : puts) put.wait();
    for (auto& put : puts) Must(put.get());
  }

  void Read(int reader, uint32_t object, Buffer into, Done done) override {
    const uint64_t block = deployment_.shape.prefix_bytes;
    std::vector<ObjectRead> blocks;
    for (uint64_t layer = 0; layer < deployment_.shape.layers; ++layer) {
      blocks.push_back({Key(object, layer), {{0, block}}, {into.subspan(layer * block, block)}});
    }
    Submit(reader, std::move(blocks), std::move(done));
  }

 private:
  static std::string Key(uint32_t object, uint64_t layer) { return fmt::format("{}/{}", object, layer); }
};

class FromPython final : public Rangewell {
 public:
  FromPython(const Deployment& deployment, const SharedMemory& memory)
      : Rangewell(deployment, RoomyNodeBytes(deployment)),
        python_(deployment, memory,
                {.venv = ".venv",
                 .settings = {{"role", "rangewell"}, {"address", pool().address()}},
                 .processes = deployment.nodes}) {}

  void Read(int reader, uint32_t object, Buffer into, Done done) override {
    python_.Read(reader, object, into, std::move(done));
  }

  std::vector<pid_t> processes() const override {
    std::vector<pid_t> pids = pool().Pids();
    std::ranges::copy(python_.pids(), back_inserter(pids));
    return pids;
  }

  std::optional<Counters> counters() const override { return std::nullopt; }

 private:
  PythonClients python_;
};

}  // namespace

Rangewell::Rangewell(const Deployment& deployment, uint64_t node_bytes)
    : deployment_(deployment),
      pool_({.nodes = static_cast<uint32_t>(deployment.nodes),
             .node_bytes = node_bytes,
             .disk_bytes = deployment.disk_bytes,
             .replicas = static_cast<uint32_t>(deployment.replicas),
             .node_threads = static_cast<uint32_t>(deployment.node_threads)}) {
  // Clients read this when they connect, and so do those in Python.
  setenv("RANGEWELL_SHARED_MEMORY", deployment.on_nodes_host ? "1" : "0", 1);
  pool_.AwaitServing();
  for (int i = 0; i < std::max(deployment.nodes, deployment.clients); ++i)
    clients_.push_back(Must(Client::Connect(pool_.address())));
}

uint64_t Rangewell::RoomyNodeBytes(const Deployment& deployment) {
  const uint64_t even_share = deployment.replicas * deployment.shape.data_bytes() / deployment.nodes;
  return even_share * 3 / 2 + 2 * deployment.shape.object_bytes();
}

void Rangewell::Load(uint32_t object, ConstBuffer contents) {
  Must(client(object).Put(std::to_string(object), {contents}));
}

void Rangewell::Read(int reader, uint32_t object, Buffer into, Done done) {
  std::vector<ObjectRead> objects;
  objects.push_back({std::to_string(object), {Delivered(deployment_.shape)}, {into}});
  Submit(reader, std::move(objects), std::move(done));
}

void Rangewell::Submit(int reader, std::vector<ObjectRead> objects, Done done) {
  const ReadOptions options{.timeout = duration_cast<Duration>(deployment_.deadline)};
  auto ended = [done = std::move(done)](const Status& status) { done(status.code()); };
  if (!refuse_at_once_) return client(reader).ReadAsync(std::move(objects), options, std::move(ended));
  if (const Status refusal = client(reader).TryReadAsync(objects, options, ended); !refusal.ok())
    ended(refusal);
}

std::vector<pid_t> Rangewell::processes() const {
  std::vector<pid_t> pids = pool_.Pids();
  pids.push_back(getpid());
  return pids;
}

std::optional<Counters> Rangewell::counters() const {
  Counters total;
  for (const auto& client : clients_) {
    total.shared_bytes_received += client->counters().shared_bytes_received;
    total.shared_bytes_sent += client->counters().shared_bytes_sent;
    total.lookups += client->counters().lookups;
    total.requests += client->counters().requests;
  }
  return total;
}

uint64_t Rangewell::PeakNodeBytes() const {
  uint64_t peak = 0;
  for (const pid_t pid : pool_.Pids(Role::kNode)) peak = std::max(peak, PeakResidentBytes(pid));
  return peak;
}

std::unique_ptr<System> StartCoded(const Deployment& deployment) {
  return std::make_unique<Coded>(deployment, Rangewell::RoomyNodeBytes(deployment));
}

std::unique_ptr<System> StartWholeObjects(const Deployment& deployment) {
  return std::make_unique<WholeObjects>(deployment, Rangewell::RoomyNodeBytes(deployment));
}

std::unique_ptr<System> StartObjectPerBlock(const Deployment& deployment) {
  return std::make_unique<ObjectPerBlock>(deployment, Rangewell::RoomyNodeBytes(deployment));
}

std::unique_ptr<System> StartFromPython(const Deployment& deployment, const SharedMemory& memory) {
  return std::make_unique<FromPython>(deployment, memory);
}

}  // namespace rangewell::bench
