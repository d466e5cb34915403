// What the kernel says a run has used: processor time, memory and bytes on the wire.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <fstream>

#include "rangewell/types.h"

namespace rangewell::bench {

// User plus kernel time of all the threads of a process, or 0 if it is gone. Pid 0 is this process.
double CpuSeconds(pid_t pid = 0);

// The same for the calling thread. Work that is the benchmark's own is measured with this and subtracted.
double ThreadCpuSeconds();

uint64_t ResidentBytes(pid_t pid);
uint64_t PeakResidentBytes(pid_t pid);

// Bytes sent, headers included, on all devices of the calling thread's network namespace, loopback too.
uint64_t WireBytes();

// The same from a file that is kept open, for a run that may use up its descriptors.
std::ifstream OpenWireCounters();
uint64_t WireBytes(std::istream& devices);

// What a client has moved through shared memory, where the kernel does not count it.
inline uint64_t SharedBytes(const Counters& counters) {
  return counters.shared_bytes_received + counters.shared_bytes_sent;
}

// What a process has had block devices move, by the kernel's count.
struct DiskBytes {
  uint64_t read = 0;
  uint64_t written = 0;
};
DiskBytes DiskBytesOf(pid_t pid);

}  // namespace rangewell::bench
