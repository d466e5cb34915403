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

inline std::string_view NamespaceOf(std::string_view key) { return key.substr(0, key.find('/')); }

// A version begins with a mark of its object's namespace, so a server can refuse most who may not use it
// without finding the object, and can charge that namespace for it. The other 72 bits are
// random.
uint64_t MarkOfNamespace(std::string_view name_space);
inline uint64_t MarkOf(const Version& version) { return version.high >> 8; }
inline Version NewVersion(std::string_view qualified_key, Version random) {
  return {MarkOfNamespace(NamespaceOf(qualified_key)) << 8 | (random.high & 0xff), random.low};
}

// The same in every process and every release, since it decides which shard a key is in. Anyone can therefore
// find keys whose hashes are equal, so a table of keys or versions that peers choose is a tree, never a hash
// table.
uint64_t StableHash(std::string_view bytes);
uint64_t Scramble(uint64_t value);
inline uint32_t ShardOf(uint64_t key_hash, size_t shards) { return static_cast<uint32_t>(key_hash % shards); }

// "10.0.0.1:7410" gives "10.0.0.1", and "[::1]:7410" gives "::1".
std::string_view HostOf(std::string_view address);

}  // namespace rangewell
