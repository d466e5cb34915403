#include "closed/systems/python_clients.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/sandbox.h"

namespace rangewell::bench {
namespace {

enum Verb : uint32_t { kLoad, kRead };

}  // namespace

launch::Argv PythonCommand(const std::string& venv, const nlohmann::json& settings) {
  const std::filesystem::path source = RANGEWELL_SOURCE_DIR;
  const std::filesystem::path python = source / venv / "bin/python";
  if (!exists(python)) throw std::runtime_error(python.string() + " does not exist; run `make bench`");
  return {python, source / "bench/closed/systems/python_client.py", settings.dump()};
}

PythonClients::PythonClients(const Deployment& deployment, const SharedMemory& memory, Setup setup)
    : memory_(memory.bytes()),
      loading_(deployment.readers),
      readers_(deployment.readers),
      threads_(deployment.readers) {
  const int processes = std::min(setup.processes, deployment.readers);
  setup.settings.update({{"memory", memory.path()},
                         {"objects", deployment.shape.objects},
                         {"copies", deployment.copies},
                         {"layers", deployment.shape.layers},
                         {"layer_bytes", deployment.shape.layer_bytes},
                         {"prefix_bytes", deployment.shape.prefix_bytes}});
  std::vector<Socket> listeners;
  for (int i = 0; i < processes; ++i) {
    const std::string path = ScratchFolder() / fmt::format("{}-{}", setup.settings.value("role", ""), i);
    listeners.push_back(Socket::ListenAt(path));
    setup.settings["orders"] = path;
    setup.settings["readers"] = (deployment.readers - i + processes - 1) / processes;
    processes_.Start(PythonCommand(setup.venv, setup.settings), setup.environment);
  }
  try {
    for (int i = 0; i < deployment.readers; ++i) readers_[i] = listeners[i % processes].Accept();
  } catch (const std::system_error&) {
    processes_.CheckRunning();
    throw;
  }
}

void PythonClients::Load(uint32_t object, ConstBuffer contents) {
  const bool in_place =
      contents.data() >= memory_.data() && contents.data() < memory_.data() + memory_.size();
  const size_t reader = object % std::min(readers_.size(), memory_.size() / contents.size());
  const std::lock_guard lock(loading_[reader]);
  std::byte* staged = &memory_[reader * contents.size()];
  if (!in_place) std::ranges::copy(contents, staged);
  if (!Order(reader, kLoad, object, in_place ? contents.data() : staged))
    throw std::runtime_error("a put failed: " + launch::LogTail(processes_.log(reader % pids().size())));
}

void PythonClients::Read(int reader, uint32_t object, Buffer into, System::Done done) {
  threads_.Run(reader, [=, this, done = std::move(done)] {
    done(Order(reader, kRead, object, into.data()) ? Code::kOk : Code::kUnavailable);
  });
}

bool PythonClients::Order(int reader, uint32_t verb, uint32_t object, const std::byte* at) const {
  const struct {
    uint32_t verb, object;
    int64_t offset;
  } order = {verb, object, at - memory_.data()};
  char failed;
  return readers_[reader].Send(&order, sizeof order) && readers_[reader].Receive(&failed, 1) && !failed;
}

}  // namespace rangewell::bench
