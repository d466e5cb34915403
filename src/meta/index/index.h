// Which nodes may hold each key of one shard. Its owner keeps it, and its standby mirrors it.
#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <memory>
#include <optional>

#include "meta/index/entry.h"

namespace rangewell::meta {

class Index {
 public:
  size_t size() const { return entries_.size(); }
  Entry* Find(std::string_view key) const;
  // The entry that follows `key` in the order of ForEach, or the first if there is no key. Null at the end.
  Entry* Next(const std::optional<std::string>& key) const;
  Entry& Add(const std::string& key);
  void Erase(Entry& entry);

  // `visit` neither adds nor erases.
  template <typename F>
  void ForEach(F visit) const {
    for (auto& [key, entry] : entries_) visit(*entry);
  }

  // Whether the entries list all that the node may hold. Any other node on the roster may hold any key.
  bool Knows(NodeId node) const { return node < known_.size() && known_[node]; }
  void SetKnown(NodeId node, bool known);

  // Names the nodes that may have the key, if there are any. That is safe however old the index is, since a
  // node serves nothing that has been removed.
  bool Suggest(const std::string& key, Roster& roster, wire::Placement& placement) const;

  // The terms of the log for which it is whole. There are two while a new owner's first entry may not land.
  std::array<uint64_t, 2> terms{};
  bool own = false;  // This server has been its owner. A mirror is whole only while a view names the server.

 private:
  // By the key's hash and then the key, so that a search seldom has to look at a key.
  absl::btree_map<std::pair<uint64_t, std::string_view>, std::unique_ptr<Entry>> entries_;
  uint64_t last_serial_ = 0;
  std::vector<bool> known_;
};

// A node and one that has taken its place may both count as holders for a while.
void AddOnce(google::protobuf::RepeatedPtrField<std::string>& addresses, const std::string& address);

}  // namespace rangewell::meta
