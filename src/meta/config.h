#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "access/credentials.h"

namespace rangewell::meta {

struct Config {
  static constexpr size_t kSentinels = 32;

  uint64_t pool_id = 0;
  std::string listen;       // HOST:PORT
  std::string advertise;    // The address that others use. Empty means the one it listens on.
  std::string domain = {};  // A shard's standby is in another, if there is one. Empty means its host.
  std::string ledger = {};  // Its address, as in a wire::PoolMark.
  uint64_t process = 0;     // As in wire::Member.
  // These three are wishes: see settings.h.
  std::optional<uint32_t> replicas = {};      // For puts that name no count.
  std::optional<bool> shedding = {};          // Whether those replicas, but for one, are made spares.
  std::optional<Duration> outage_limit = {};  // For how long polls may renew leases. 0 turns them off.
  size_t max_connections = SIZE_MAX;          // If the process has too few descriptors for the usual limit.
  size_t open_entries = 32768;                // The rest are packed: see Index.
  size_t sentinels = kSentinels;              // See Rests.
  access::CredentialsPtr credentials = nullptr;
  std::function<bool()> certificate_expired = [] { return false; };
};

}  // namespace rangewell::meta
