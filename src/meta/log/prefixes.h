// The tombstones of a shard's log that end every key with some prefix. See journal/clearing-a-prefix.md.
//
// The log has only a prefix's hash, its length and its namespace. That is enough to test a key: hash its
// first bytes, for each length that its namespace has.
//
// Such a tombstone must outlive every receipt for a key that it ends, and receipts have only hashes too. So
// there is a receipt for each key's *folder*, which keeps the tombstones of all prefixes in that folder.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <string>

#include "meta/log/stored.pb.h"

namespace rangewell::meta {

using KeyHash = std::pair<uint64_t, uint64_t>;
KeyHash HashOfName(std::string_view name);

// These three take a qualified key, or a prefix that has a namespace and its slash.
std::string_view NamespacePrefixOf(std::string_view key);
std::string_view FolderOf(std::string_view key);  // Up to the slash after that one, if there is any.
// What a clear's tombstone goes by. It is no key, since any key may be a prefix too.
std::string NameOfClear(std::string_view prefix);

class Prefixes {
 public:
  using Prefix = wire::Tombstone::Prefix;

  // The prefix of a clear that is not of a whole namespace. Empty for any other name.
  static std::string_view InName(std::string_view name);

  void Note(const KeyHash& hash, const Prefix& prefix);
  void Erase(const KeyHash& hash);
  std::optional<Prefix> Find(const KeyHash& hash) const;
  size_t size() const { return by_hash_.size(); }

  // Whether `ends` is true of the hash of some prefix that the key may have.
  bool Any(uint64_t name_space, std::string_view key, absl::FunctionRef<bool(KeyHash)> ends) const;
  // How many are `kept` for a folder, and are not that folder itself. No receipt pays for their room.
  size_t CountGuests(absl::FunctionRef<bool(uint64_t folder)> kept) const;

 private:
  struct Noted {
    uint64_t name_space = 0;
    uint64_t folder = 0;
    uint32_t bytes = 0;
  };

  absl::btree_map<KeyHash, Noted> by_hash_;
  absl::btree_map<std::pair<uint64_t, uint32_t>, size_t> lengths_;  // With their namespaces.
  absl::btree_map<uint64_t, size_t> guests_;                        // By folder.
};

}  // namespace rangewell::meta
