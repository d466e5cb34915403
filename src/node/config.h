#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "access/credentials.h"
#include "node/replica_event.h"

namespace rangewell::node {

struct Config {
  std::string listen;              // HOST:PORT
  std::string advertise;           // The address that others use. Empty means the one it listens on.
  std::vector<std::string> metas;  // Any one that answers is enough to find the rest.
  std::string domain;              // No two replicas share one. Empty means the advertised host.
  // Names the kernel's table of ports, in which only one process at a time can listen on `listen`. A node
  // that does so has therefore outlived the one that did before. Empty means that this cannot be known.
  std::string network_stack = {};
  uint64_t memory = 0;
  bool sockets_only = false;  // It shares no memory with the clients on its host.
  // Off by default. In a pool with a secret, it lets this host's clients read and put without a copy through
  // sockets, and use views. It is off because a mapping cannot be taken back, so such a client could keep
  // memory that the node has given up. Turn it on for hosts whose clients you trust. journal/shared-memory.md
  // has the gain, and journal/bugs/old-slabs-kept.md the risk.
  bool share_memory = false;
  size_t max_connections = SIZE_MAX;  // If the process has too few descriptors for the usual limit.
  access::CredentialsPtr credentials = nullptr;
  ReplicaObserver observer = {};
};

}  // namespace rangewell::node
