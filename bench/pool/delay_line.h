// Distance between the hosts of a benchmark, for kernels that have no netem. The switch routes packets into a
// TUN device, and a process of ours hands each back to it once the packet's time has come.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <string>

namespace rangewell::bench {

class DelayLine {
 public:
  struct Path {
    double delay = 0;   // One way, in seconds.
    double jitter = 0;  // Each packet takes up to this much longer, but never overtakes another on its path.
    bool between_zones = false;
  };
  // The arguments are IPv4 addresses in host byte order.
  using PathOf = std::function<Path(uint32_t source, uint32_t destination)>;

  // Makes `devices` devices in the calling thread's network namespace, each served by a thread of a new
  // process. Call it while this process has no other thread.
  DelayLine(size_t devices, const PathOf& path_of);
  DelayLine(const DelayLine&) = delete;
  ~DelayLine();

  static std::string DeviceName(size_t index) { return "delay" + std::to_string(index); }

  uint64_t BytesBetweenZones() const { return *bytes_between_zones_; }

 private:
  std::atomic<uint64_t>* bytes_between_zones_;  // In memory that the other process shares.
  pid_t process_;
};

}  // namespace rangewell::bench
