// What a pool is made of, and the names of its servers.
#pragma once

#include <cstdint>
#include <string>

namespace rangewell::bench {

// How far apart hosts are. Host h is in zone h mod `count`.
struct Zones {
  uint32_t count = 1;
  double rtt_ms = 0;         // The round trip between zones,
  double inside_rtt_ms = 0;  // and inside one.
  double jitter = 0;         // A round trip takes longer by a random amount, up to this share of itself.
  bool are_domains = false;  // Whether a node's failure domain is its zone. Otherwise it is its host.

  uint32_t Of(size_t host) const { return host % count; }
  double RttMs(size_t from, size_t to) const { return Of(from) == Of(to) ? inside_rtt_ms : rtt_ms; }
  bool delayed() const { return inside_rtt_ms > 0 || (count > 1 && rtt_ms > 0); }
};

struct PoolShape {
  uint32_t nodes = 4;
  uint64_t node_bytes = 256 << 20;
  uint64_t disk_bytes = 0;           // For each node, under $TMPDIR.
  double disk_writes_per_day = 1e6;  // The default is as good as no budget for wear.
  uint32_t replicas = 2;
  bool shedding = true;
  uint32_t metas = 2;
  uint32_t meta_threads = 1;
  uint32_t etcds = 0;         // With none, the ledger is a SQLite file.
  uint32_t node_threads = 0;  // 0 leaves the node's default.
  bool replica_logs = false;  // Nodes log what they store and evict, for the checker.
  bool hosts = false;         // A network namespace for each server. Otherwise all are on loopback.
  double link_mbit = 0;       // Caps the links of the nodes' hosts; 0 is no cap. Needs `hosts`.
  bool priority = false;      // Capped links serve unmarked packets before those marked as background.
  bool link_faults = false;   // Links will be throttled or lose packets. Needs `hosts`.
  Zones zones = {};           // Delays need `hosts`.
  bool sockets_only = false;  // Nodes share no memory.
  bool custodians = false;    // Each node has one, so that it can be suspended.
};

enum class Role : uint8_t { kNode, kMeta, kEtcd };

// One server process.
struct Target {
  Role role = Role::kNode;
  uint32_t index = 0;

  auto operator<=>(const Target&) const = default;
};

inline std::string ToString(Role role) {
  return role == Role::kNode ? "node" : role == Role::kMeta ? "meta" : "etcd";
}

inline std::string ToString(Target target) {
  return ToString(target.role) + ":" + std::to_string(target.index);
}

}  // namespace rangewell::bench
