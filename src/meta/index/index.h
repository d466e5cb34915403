// Which nodes may hold each key of one shard. Its owner keeps it, and its standby mirrors it.
//
// Only the entries that were used lately are open. The rest are packed, and are opened again when they are
// found.
#pragma once

#include <absl/container/btree_set.h>

#include <array>
#include <boost/intrusive/list.hpp>
#include <memory>
#include <optional>
#include <utility>

#include "base/ids.h"
#include "meta/index/packed_entry.h"
#include "wire/fair_queue.h"

namespace rangewell::meta {

class Index;

struct OpenEntry : Entry, boost::intrusive::list_base_hook<> {
  const Index* index = nullptr;
};

// Of all a server's indexes. It packs those beyond the `most` latest, in a callback of its own.
//
// Packing costs as much as the pass or inventory that opened the entries. So it takes its turns in their
// queue, which would otherwise take it for the clients' work, and give them as long again.
class OpenEntries {
 public:
  OpenEntries(io::Loop& loop, size_t most, wire::FairQueue& turns, uint64_t tenant)
      : loop_(loop), most_(most), turns_(turns), tenant_(tenant), timer_(loop.NewTimer()) {}

  void NoteUse(OpenEntry& entry);
  void Forget(OpenEntry& entry);

 private:
  void PackOldest();

  io::Loop& loop_;
  const size_t most_;
  wire::FairQueue& turns_;
  const uint64_t tenant_;
  boost::intrusive::list<OpenEntry> by_use_;  // One that could not be packed is left out until its next use.
  std::unique_ptr<io::Timer> timer_;
};

class Index {
 public:
  // Without `open`, no entry is ever packed.
  explicit Index(std::shared_ptr<OpenEntries> open = nullptr) : open_(std::move(open)) {}
  Index(const Index&) = delete;
  Index& operator=(const Index&) = delete;
  ~Index() { EraseSome(size()); }

  size_t size() const { return entries_.size(); }
  Entry* Find(std::string_view key) const;
  // The entry that follows `key` in the order of ForSome, or the first if there is no key. Null at the end.
  Entry* Next(const std::optional<std::string>& key) const;
  // The first entry whose hash and key, compared in that order, are not less than these.
  Entry* Seek(uint64_t hash, std::string_view key) const;
  Entry& Add(const std::string& key);
  void Erase(Entry& entry);
  void EraseSome(size_t most);

  // Visits up to `most` entries, beginning with Next(key). Gives the last one's key, unless it reached the
  // end. `visit` neither finds, adds nor erases, and may be given a passing copy.
  template <typename F>
  std::optional<std::string> ForSome(const std::optional<std::string>& key, size_t most, F visit) const {
    Entry unpacked;
    auto next = After(key), ahead = next;
    for (int i = 0; i < kPrefetched; ++i) Prefetch(ahead);
    for (; next != entries_.end(); ++next) {
      Prefetch(ahead);
      if (next->open() == nullptr) next->packed()->UnpackInto(unpacked);
      visit(std::as_const(next->open() != nullptr ? *next->open() : unpacked));
      if (--most == 0) return std::string(next->key());
    }
    return std::nullopt;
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
  friend class OpenEntries;

  // The index owns what it points to.
  struct Slot {
    uint64_t hash = 0;
    mutable char* entry = nullptr;  // Its lowest bit is set if it is packed.

    bool is_packed() const { return (reinterpret_cast<uintptr_t>(entry) & 1) != 0; }
    OpenEntry* open() const { return is_packed() ? nullptr : reinterpret_cast<OpenEntry*>(entry); }
    PackedEntry* packed() const { return reinterpret_cast<PackedEntry*>(entry - 1); }
    std::string_view key() const { return is_packed() ? packed()->key() : open()->key; }
  };
  struct Wanted {
    explicit Wanted(std::string_view of) : hash(StableHash(of)), key(of) {}
    Wanted(uint64_t of_hash, std::string_view of) : hash(of_hash), key(of) {}

    uint64_t hash;
    std::string_view key;
  };
  // By the key's hash and then the key, so that a search seldom has to look at a key.
  struct Order {
    using is_transparent = void;

    static std::string_view KeyOf(const Slot& slot) { return slot.key(); }
    static std::string_view KeyOf(const Wanted& wanted) { return wanted.key; }
    template <typename A, typename B>
    bool operator()(const A& a, const B& b) const {
      return a.hash != b.hash ? a.hash < b.hash : KeyOf(a) < KeyOf(b);
    }
  };
  using Entries = absl::btree_set<Slot, Order>;

  Entries::const_iterator After(const std::optional<std::string>& key) const;
  // Otherwise a pass waits for memory at each entry, which is most of its time.
  static constexpr int kPrefetched = 4;
  void Prefetch(Entries::const_iterator& slot) const;
  Entry* Open(Entries::const_iterator slot) const;
  void Pack(const Entry& entry) const;
  void Free(const Slot& slot) const;

  const std::shared_ptr<OpenEntries> open_;
  Entries entries_;
  uint64_t last_serial_ = 0;
  std::vector<bool> known_;
};

// For an entry that is only suggested: the node says that it holds this version.
void NoteHolder(Entry& entry, NodeId holder, const wire::Inventory::Item& item);

// A node and one that has taken its place may both count as holders for a while.
void AddOnce(google::protobuf::RepeatedPtrField<std::string>& addresses, const std::string& address);

}  // namespace rangewell::meta
