// What a shard's owner makes of its index, and the only code that changes it.
#pragma once

#include <optional>

#include "meta/index/fates.h"
#include "meta/index/shortlists.h"
#include "meta/ownership/tenure.h"

namespace rangewell::meta {

// Is used only while the shard is open.
class Catalog {
 public:
  enum class Standing {
    kReadable,
    kUnknown,  // Not readable, but it is too soon to call it lost.
    kLost,
  };

  // Of the nodes that may hold a key, and have not said whether they do.
  struct Unheard {
    bool awaited = false;      // One has not been silent for a lease, so the key is not yet a miss.
    bool leased = false;       // One may still serve it, so no change can take effect.
    bool may_list = false;     // The same, but for succeeded runs, which a repair does not wait for.
    bool passed_by = false;    // A change needs a tombstone.
    bool above_floor = false;  // One is down or absent, and cannot be passed by until the floor has risen.
    // One holds up misses though it is not awaited. It cannot list, or may be serving beyond a partition.
    bool may_be_heard = false;
  };

  Catalog(Services& services, Tenure& tenure) : services_(services), tenure_(tenure) {}

  Services& services() const { return services_; }
  Tenure& tenure() const { return tenure_; }
  uint32_t shard() const { return tenure_.shard(); }
  Time taken_over() const { return tenure_.places().began(); }
  size_t size() const { return index().size(); }

  // These first apply DropUnlisted.
  Entry* Find(std::string_view key);
  Entry* Find(std::string_view key, const Version& version);
  Entry* Find(std::string_view key, uint64_t serial);
  Entry* Next(const std::optional<std::string>& key);  // As in Index.

  // Begins an entry for another version. Nodes that may hold the one before it are told to drop that, and
  // those that are not attached count as away.
  Entry& Begin(const std::string& key, const Version& version);
  void Erase(Entry& entry);
  const Fates& fates() const { return fates_; }
  // One call at a time changes a key's pin, so that none undoes another's work. See ObjectCalls.
  std::set<std::string>& being_pinned() { return being_pinned_; }
  // These tell the standby. The first shortens no pin.
  void NotePin(Entry& entry, Time until);
  void NotePinEnded(Entry& entry);

  // An entry is on the list of each node that has a copy which is not gone, from when this owner first uses
  // it. It is also on this list from when it loses a copy, until a review finds nothing amiss.
  static constexpr Shortlists::List kUnsettled = Shortlists::kExtra;
  void SetUnsettled(Entry& entry, bool unsettled);
  // Visits the list's next entry, and rarely others with it. It may be erased meanwhile. False at the end.
  using ListPosition = std::optional<Shortlists::Hashes>;
  bool VisitNext(Shortlists::List list, ListPosition& position, const std::function<void(Entry&)>& visit);
  bool lists_are_whole() const { return lists_are_whole_; }
  void NoteAllUsed() { lists_are_whole_ = true; }

  // Runs one step of a pass over the entries, behind whatever callers wait for, here and at the standby.
  void InTurn(io::Callback step);

  // Every change of a copy's state goes through here, which tells the standby.
  void Set(Entry& entry, NodeId node, Copy::State state);
  // A copy that the node's latest inventory did not list is gone. Each entry finds that out when it is next
  // used, so that neither an inventory nor a takeover costs a pass over all of them.
  void DropUnlisted(Entry& entry);
  // The copy's node, or one of its drives, may have gone away with it. See AbsentHolders.
  void IssueReceipt(const Entry& entry, const Copy& copy);
  // Frees the entries that only absent nodes may hold, at the cost of a tombstone for every change.
  void ForgetAbsentNodes(const io::Callback& done);
  // Caches the manifest in the entry, if there is room. Without it, readers get the manifest from a holder.
  void KeepManifest(Entry& entry, std::string manifest);

  uint64_t UnixMillis() const { return services_.loop.UnixTime() / 1ms; }
  // Its nodes drop it by themselves, but a silent one cannot say so.
  bool HasExpired(const Entry& entry) const { return HasExpired(entry.origin); }
  bool HasExpired(const Origin& origin) const {
    return origin.expires_ms != 0 && UnixMillis() >= origin.expires_ms;
  }
  Standing StandingOf(const Entry& entry) const;
  // Whether ending it removes an object. One whose holders are all away is a miss, but would return with
  // them.
  bool IsThereToRemove(const Entry& entry) const;
  Unheard UnheardOf(const Entry* entry) const;  // Null stands for a key that has no entry.
  Time SilentAt(const NodeInfo& node) const;    // From when on the node holds up no miss, at the earliest.
  // The node is down, and another run at its address has yet to list what it has found on the disks.
  bool SuccessorIsListing(const NodeInfo& node) const;
  // As UnheardOf, for a change. That also waits for the floor, which rises if this is called each second.
  Unheard UnheardForChange(const Entry* entry) const;
  // The same for a put, which also passes by the disks and the receipts that may name an earlier version.
  Unheard UnheardForChange(std::string_view key, const Entry* entry) const;
  // Why a change cannot begin, if waiting a moment will not help.
  std::optional<wire::Message> Refusal(const Unheard& unheard) const;
  // The holders that are up, or if none is, those that a client might still reach.
  std::vector<NodeInfo*> Holders(const Entry& entry) const;
  // Whether a node has told this very owner that it holds the version.
  bool IsVouchedFor(const Entry& entry) const;

  // A node is attached from the end of its inventory until its stream closes. Only then are all its copies
  // known for certain.
  bool attached(NodeId node) const { return tenure_.attachments().StateOf(node) == Attachment::kSynced; }
  // One that has stayed current through a warm takeover takes part in changes while its inventory is under
  // way.
  bool TakesPuts(NodeId node) const;
  // Whether an order can settle what became of the copy. A node that was away may have another version.
  bool Reaches(const Copy& copy) const {
    return copy.state == Copy::kAway ? attached(copy.node) : TakesPuts(copy.node);
  }
  // Whether its state was ordered or reported under its node's present attachment.
  bool IsListed(const Copy& copy) const {
    return copy.state != Copy::kGone && copy.attachment == tenure_.attachments()[copy.node].serial;
  }
  void NoteAttachmentChanged() { survey_.good_until = kLongAgo; }

  // The node is up. `on_response`, if there is one, is given the entry that the order was about, if it is
  // still there, and the response, if one came.
  using OnResponse = std::function<void(Entry*, wire::Response*)>;
  void Order(NodeId node, wire::Order order, OnResponse on_response);
  void Order(NodeId node, wire::Order::Kind kind, const Entry& entry, OnResponse on_response);
  // For an order that makes a further copy readable. That is noted first, here and at the standby.
  void OrderCopy(Entry& entry, NodeId node, Copy::State state, wire::Order order, OnResponse on_response);
  static wire::Order OrderFor(wire::Order::Kind kind, const std::string& key, const Version& version);
  static wire::Order OrderFor(wire::Order::Kind kind, const Entry& entry);

 private:
  // What holds for every key.
  struct Findings {
    Unheard unknown;  // Of the nodes whose inventories are unknown.
    Time good_until = kLongAgo;
    uint64_t places_changes = 0;
  };

  Index& index() const { return *tenure_.index(); }
  Entry* Current(Entry* entry);
  void AddToLists(const Entry& entry);
  bool IsUnlisted(const Copy& copy) const;
  void Count(NodeId node, Unheard& unheard) const;
  const Findings& Survey() const;

  Services& services_;
  const Time assigned_ = services_.loop.Now();  // No earlier owner has been confirmed since.
  Tenure& tenure_;
  mutable Findings survey_;
  Shortlists lists_;
  Fates fates_{*this};
  std::set<std::string> being_pinned_;
  bool lists_are_whole_ = false;
  Lifetime lifetime_;
};

size_t CountDomains(const std::vector<NodeInfo*>& nodes);

inline bool Confirms(const wire::Response* response) {
  return response != nullptr && response->answer() == wire::OK;
}

}  // namespace rangewell::meta
