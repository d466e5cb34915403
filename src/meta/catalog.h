// One shard's entries, and the only code that changes which nodes its placements name.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <set>
#include <string_view>

#include "meta/entry.h"
#include "meta/services.h"

namespace rangewell::meta {

class Catalog {
 public:
  enum class Standing {
    kReadable,
    kUnknown,  // Not readable, but it is too soon to call it lost.
    kLost,
  };

  Catalog(Services& services, uint32_t shard)
      : services_(services),
        shard_(shard),
        taken_over_(services.loop.Now()),
        budget_(services.ledger, services.membership.map().shards_size(), services.record_totals) {}

  Services& services() const { return services_; }
  uint32_t shard() const { return shard_; }
  Time taken_over() const { return taken_over_; }
  void set_taken_over_by(uint64_t revision) {
    taken_over_by_ = revision;
  }  // The takeover had landed by then.
  // A lease that this owner grants from its mirror counts as one of an earlier owner's.
  void NoteEarlyLease(NodeId node);
  size_t size() const { return entries_.size(); }
  RecordBudget& budget() { return budget_; }  // Of the entries that are live.

  // These first apply DropUnlisted, and Peek does not.
  Entry* Find(std::string_view key);
  Entry* Find(std::string_view key, const Version& version);
  Entry* Peek(std::string_view key);
  // The entry that follows `key` in the order of ForEach, or the first if there is no key. Null at the end.
  Entry* Next(const std::optional<std::string>& key);
  Entry& Add(const std::string& key, const wire::Record& record);
  Entry& Inherit(const std::string& key, const wire::Record& record);  // From an earlier owner.
  void Erase(Entry& entry);

  // `visit` neither adds nor erases.
  template <typename F>
  void ForEach(F visit) {
    for (auto& [key, entry] : entries_) visit(*entry);
  }

  // Every change of a copy's state goes through here, which tells the standby and keeps `named_until`.
  void Set(Entry& entry, NodeId node, Copy::State state);

  // A copy that the node's latest inventory did not list is gone. Each entry finds that out when it is next
  // used, so that an inventory costs no pass over all of them.
  void DropUnlisted(Entry& entry);

  // Caches the manifest in the entry, if there is room. Without it, readers get the manifest from a holder.
  void KeepManifest(Entry& entry, Manifest::Ptr manifest);

  Standing StandingOf(const Entry& entry) const;

  // Whether a node that has not yet shown this owner its inventory may turn out to hold the entry's version.
  bool InventoryAwaited(const Entry& entry) const;

  // The holders that are up, or if none is, those that a client might still reach.
  std::vector<NodeInfo*> Holders(const Entry& entry) const;

  // A node is attached from the end of its inventory until its stream closes. Only then are all its copies
  // known.
  bool attached(NodeId node) const { return node < attached_.size() && attached_[node]; }
  bool ever_attached(NodeId node) const { return ever_attached_.contains(node); }
  void set_attached(NodeId node, bool attached);

  // Takes the hashes of all the nodes that a lease from an earlier owner could name.
  void ExpectInventories(std::set<uint64_t> nodes);
  bool AllReported() const { return unreported_ && unreported_->empty(); }

  Time InheritedLeasesEnd(const Entry& entry) const;
  // Until when a lease from an earlier owner could reach a copy that is not among the entry's `copies`.
  Time UnknownCopiesNamedUntil(const Entry& entry) const;

  // The node is up. `on_verdict`, if there is one, is given the entry that the order was about, if it is
  // still there, and the verdict, if one came.
  using OnVerdict = std::function<void(Entry*, wire::Verdict*)>;
  void Order(NodeId node, wire::Order order, OnVerdict on_verdict);
  void Order(NodeId node, wire::Order::Kind kind, const Entry& entry, OnVerdict on_verdict);
  static wire::Order OrderFor(wire::Order::Kind kind, const std::string& key, const Version& version);
  static wire::Order OrderFor(wire::Order::Kind kind, const Entry& entry);

 private:
  bool HeardWithinALease(const NodeInfo& node) const;

  Services& services_;
  const uint32_t shard_;
  const Time taken_over_;
  uint64_t taken_over_by_ = UINT64_MAX;
  Time last_early_lease_ = kLongAgo;
  std::set<NodeId> named_early_;  // By such leases, and never attached.
  RecordBudget budget_;
  // By the key's hash and then the key, so that a search seldom has to look at a key.
  absl::btree_map<std::pair<uint64_t, std::string_view>, std::unique_ptr<Entry>> entries_;
  uint64_t last_serial_ = 0;
  std::vector<bool> attached_;
  std::set<NodeId> ever_attached_;
  std::optional<std::set<uint64_t>> unreported_;  // The expected nodes that have never been attached.
  Lifetime lifetime_;
};

size_t CountDomains(const std::vector<NodeInfo*>& nodes);

inline bool Confirms(const wire::Verdict* verdict) {
  return verdict != nullptr && verdict->answer() == wire::OK;
}

}  // namespace rangewell::meta
