// Processes that run python_client.py, with a thread for each reader. They deliver into shared memory, so
// their answers are checked by the same code as everyone's.
#pragma once

#include <nlohmann/json.hpp>

#include "closed/reader_threads.h"
#include "closed/shared_memory.h"
#include "closed/systems/servers.h"
#include "closed/systems/socket.h"
#include "closed/systems/system.h"

namespace rangewell::bench {

// The command that runs python_client.py in one of the source tree's virtual environments.
launch::Argv PythonCommand(const std::string& venv, const nlohmann::json& settings);

class PythonClients {
 public:
  struct Setup {
    std::string venv;
    nlohmann::json settings;
    launch::Argv environment;
    int processes = 1;
  };

  PythonClients(const Deployment& deployment, const SharedMemory& memory, Setup setup);

  void Load(uint32_t object, ConstBuffer contents);
  void Read(int reader, uint32_t object, Buffer into, System::Done done);
  std::vector<pid_t> pids() const { return processes_.pids(); }

 private:
  bool Order(int reader, uint32_t verb, uint32_t object, const std::byte* at) const;

  const Buffer memory_;
  std::vector<std::mutex> loading_;  // For each reader, and the stretch of memory that it puts from.
  Servers processes_;
  std::vector<Socket> readers_;
  ReaderThreads threads_;
};

}  // namespace rangewell::bench
