#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "access/credentials.h"
#include "node/replica_event.h"
#include "storage/disk/disk_copy.h"
#include "storage/eviction/policy.h"

namespace rangewell::node {

struct Config {
  uint64_t pool_id = 0;
  std::string listen;              // HOST:PORT
  std::string advertise;           // The address that others use. Empty means the one it listens on.
  std::vector<std::string> metas;  // Any one that answers is enough to find the rest.
  std::string domain;              // No two replicas share one. Empty means the advertised host.
  uint64_t memory = 0;
  std::function<Status(uint64_t memory)> may_grow_to = {};  // Says whether the host has room for a resize.
  // It shares no memory with the clients on its host, so none of them can keep any. It is off because a read
  // or a put through shared memory costs 0.6 of the processor time. Turn it on in a pool without a secret if
  // you don't trust this host's clients, or to compare. See journal/shared-memory.md.
  bool sockets_only = false;
  // In a pool with a secret, lets this host's clients use views, and read and put at 0.6 of the processor
  // time that sockets take. It is off because a mapping cannot be taken back, so such a client could keep
  // memory that the node has given up. Turn it on for hosts whose clients you trust. See
  // journal/shared-memory.md for the gain, and journal/bugs/old-slabs-kept.md for the risk.
  bool share_memory = false;
  storage::DiskOptions disks = {};    // For what memory evicts.
  size_t missing_drives = 0;          // Those that it was told to use, and has started without.
  size_t max_connections = SIZE_MAX;  // If the process has too few descriptors for the usual limit.
  access::CredentialsPtr credentials = nullptr;
  ReplicaObserver observer = {};
  SealObserver on_sealed = {};
  storage::MakePolicy eviction_policy = {};  // Empty means storage::RecencyPolicy.
};

}  // namespace rangewell::node
