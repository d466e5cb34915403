// Makes sure that a run leaves nothing behind, however it ends, and that several can run at once.
#pragma once

#include <filesystem>
#include <functional>

namespace rangewell::bench {

// Runs `body` in a child process, and returns its exit code once every process it started is gone and its
// scratch folder is removed. Call it before any thread is started.
int RunSandboxed(const std::function<int()>& body);

// A folder of this run's own. Only inside RunSandboxed.
const std::filesystem::path& ScratchFolder();

// Moves the calling thread, and whatever it starts from now on, to a new network namespace with nothing but
// loopback. There no port is taken and no stranger's bytes are counted. False if that is not permitted.
bool EnterNewNetwork();

}  // namespace rangewell::bench
