// Keys, versions and addresses as the servers see them.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "rangewell/status.h"
#include "rangewell/types.h"

namespace rangewell {

// Inside the pool a key is its namespace, a slash, and the caller's key.
Result<std::string> QualifiedKey(std::string_view name_space, std::string_view key);
bool IsQualifiedKey(std::string_view key);

// The same in every process and every release, since it decides which shard a key is in.
uint64_t StableHash(std::string_view bytes);
uint64_t Scramble(uint64_t value);
inline uint32_t ShardOf(uint64_t key_hash, size_t shards) { return static_cast<uint32_t>(key_hash % shards); }

struct VersionHash {
  size_t operator()(const Version& version) const { return Scramble(version.high) ^ version.low; }
};

// "10.0.0.1:7410" gives "10.0.0.1", and "[::1]:7410" gives "::1".
std::string_view HostOf(std::string_view address);

}  // namespace rangewell
