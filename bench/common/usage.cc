#include "common/usage.h"

#include <unistd.h>

#include <ctime>
#include <fstream>
#include <sstream>
#include <stdexcept>
#include <string>

namespace rangewell::bench {
namespace {

double Read(clockid_t clock) {
  timespec time{};
  return clock_gettime(clock, &time) == 0 ? time.tv_sec + time.tv_nsec * 1e-9 : 0;
}

}  // namespace

double CpuSeconds(pid_t pid) {
  clockid_t clock;
  return clock_getcpuclockid(pid, &clock) == 0 ? Read(clock) : 0;
}

double ThreadCpuSeconds() { return Read(CLOCK_THREAD_CPUTIME_ID); }

uint64_t ResidentBytes(pid_t pid) {
  uint64_t size = 0, resident = 0;
  std::ifstream("/proc/" + std::to_string(pid) + "/statm") >> size >> resident;
  return resident * sysconf(_SC_PAGESIZE);
}

uint64_t PeakResidentBytes(pid_t pid) {
  std::ifstream status("/proc/" + std::to_string(pid) + "/status");
  uint64_t kibibytes = 0;
  for (std::string word; status >> word;) {
    if (word == "VmHWM:") status >> kibibytes;
  }
  return kibibytes << 10;
}

uint64_t WireBytes() {
  std::ifstream devices = OpenWireCounters();
  return WireBytes(devices);
}

std::ifstream OpenWireCounters() { return std::ifstream("/proc/thread-self/net/dev"); }

uint64_t WireBytes(std::istream& devices) {
  constexpr int kSentBytesColumn = 9;
  devices.clear();
  if (!devices.seekg(0)) throw std::runtime_error("cannot read the kernel's byte counters");
  uint64_t total = 0;
  for (std::string line; std::getline(devices, line);) {
    const size_t colon = line.find(':');
    if (colon == std::string::npos) continue;
    std::istringstream columns(line.substr(colon + 1));
    uint64_t value = 0;
    for (int i = 0; i < kSentBytesColumn; ++i) columns >> value;
    total += value;
  }
  return total;
}

DiskBytes DiskBytesOf(pid_t pid) {
  std::ifstream counters("/proc/" + std::to_string(pid) + "/io");
  DiskBytes bytes;
  for (std::string name; counters >> name;) {
    if (name == "read_bytes:") counters >> bytes.read;
    if (name == "write_bytes:") counters >> bytes.written;
  }
  return bytes;
}

}  // namespace rangewell::bench
