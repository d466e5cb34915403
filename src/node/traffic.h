// What a node's threads count together.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "base/histogram.h"
#include "wire/messages.pb.h"

namespace rangewell::node {

struct Traffic {
  std::atomic<uint64_t> reads = 0;
  std::atomic<uint64_t> turned_away = 0;  // Connections.
  std::atomic<uint64_t> relay_reads = 0;
  std::atomic<uint64_t> disk_reads = 0;
  std::atomic<uint64_t> bytes_read = 0;
  std::atomic<uint64_t> bytes_lent_to_kernel = 0;
  std::atomic<uint64_t> bytes_written = 0;
  std::atomic<uint64_t> repairs = 0;
  std::array<std::atomic<uint64_t>, wire::Answer_ARRAYSIZE> refusals{};
  std::atomic<uint64_t> overdue = 0;
  std::atomic<uint64_t> corrupt_writes = 0;
  std::atomic<uint64_t> corrupt_reads = 0;   // As told by readers.
  std::atomic<uint64_t> corrupt_copies = 0;  // Those of them that were this node's memory's fault.
  Histogram read_waits;                      // From memory.
  Histogram disk_read_waits;
  Histogram write_waits;
  std::atomic<uint32_t> unattached_shards = 1;  // Never 0 before the node has joined a pool.
  std::atomic<bool> unreachable = false;        // Some meta server cannot reach it at its advertised address.
  std::atomic<bool> stays_out = false;          // Its pool has yet to admit its memory.
  std::atomic<uint64_t> incarnation = 0;
  // Of the replicas that the process before this one left: those that were taken over, and the rest.
  std::atomic<uint64_t> kept_replicas = 0;
  std::atomic<uint64_t> kept_bytes = 0;
  std::atomic<uint64_t> abandoned_replicas = 0;
};

}  // namespace rangewell::node
