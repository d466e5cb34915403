#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "access/credentials.h"

namespace rangewell::meta {

struct Config {
  std::string listen;       // HOST:PORT
  std::string advertise;    // The address that others use. Empty means the one it listens on.
  std::string domain = {};  // A shard's standby is in another, if there is one. Empty means its host.
  // These three are wishes: see settings.h.
  std::optional<uint32_t> replicas = {};      // For puts that name no count.
  std::optional<bool> shedding = {};          // Whether those replicas, but for one, are made spares.
  std::optional<Duration> outage_limit = {};  // For how long polls may renew leases. 0 turns them off.
  uint32_t shards = 256;              // Used only if this server finds the ledger empty and founds the pool.
  size_t max_connections = SIZE_MAX;  // If the process has too few descriptors for the usual limit.
  access::CredentialsPtr credentials = nullptr;
  // What turns the loop's time into Unix time. Epochs keep up with that, so that they rise even past those
  // which the ledger has lost and no running server knows. Nothing else depends on it.
  std::optional<Duration> to_unix_time = {};
  std::function<bool()> certificate_expired = [] { return false; };
};

}  // namespace rangewell::meta
