// The indexes that a server has of shards which it does not serve: mirrors of those that it would own next,
// and what it knew of those that it has owned. It answers lookups from them when the owner can't.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>

#include "meta/index/canvass.h"
#include "meta/index/index.h"
#include "meta/ownership/membership.h"
#include "wire/caller.h"

namespace rangewell::meta {

class Standby {
 public:
  Standby(io::Loop& loop, access::CredentialsPtr credentials, Membership& membership, Roster& roster,
          std::shared_ptr<OpenEntries> open_entries)
      : loop_(loop),
        credentials_(std::move(credentials)),
        membership_(membership),
        roster_(roster),
        open_entries_(std::move(open_entries)),
        tidy_timer_(loop.NewTimer()) {}

  void FollowMap();

  // For the shard's owner. Null if there is none.
  const std::shared_ptr<Index>& IndexOf(uint32_t shard) const { return mirrors_[shard].index; }
  void Keep(uint32_t shard, std::shared_ptr<Index> index);

  // The nodes whose inventories an index knows, or is about to.
  void MarkKnown(std::vector<bool>& nodes) const;

  // Whether it has every mirror that it should, or has had since it joined.
  bool caught_up() const;

  // An index may be behind, so this never says "miss". If it is false, `placement` keeps its answer, and may
  // gain `absent_from_mirror`.
  bool Lookup(uint32_t shard, const std::string& key, wire::Placement& placement) const;
  // As Canvass::Lookup, unless this server's index of the shard is recent, or another server has one.
  bool AskNodes(uint32_t shard, const std::string& key, wire::Placement& placement);
  bool AwaitsNodes(const std::string& key) const { return canvass_.Awaits(key); }
  // A node has a replica, and the shard's owner may be unable to say so.
  void TakeReport(NodeId holder, const wire::Inventory::Item& item);

 private:
  struct Mirror {
    uint64_t owner = 0;      // The member that it should follow, if any.
    bool following = false;  // It has had every change since a copy began.
    std::shared_ptr<Index> index;
    std::shared_ptr<Index> incoming;  // A fresh copy, which replaces `index` when it is whole.
    std::shared_ptr<Index> reported;  // What only nodes have told of. It is for lookups alone.
    Time fed_at = kLongAgo;
    Time owned_since = kNever;  // By this server, as the map has it.
  };
  struct Named {
    wire::NodeName name;
    std::optional<NodeId> id = {};  // From when a change first needed it.
  };
  struct Link {
    std::unique_ptr<wire::Caller> caller;
    std::unique_ptr<io::Timer> retry;
    std::vector<Named> nodes = {};  // By the owner's numbers for them.
  };

  void Ask(uint64_t owner);
  bool Apply(uint64_t owner, const wire::Changes& changes);
  bool Apply(Link& link, const wire::Changes::Change& change, Index& index);
  std::optional<NodeId> Resolve(Named& node);
  bool AnotherAnswersFor(uint32_t shard) const;
  bool IsOutOfDate(uint32_t shard) const;
  void Replace(std::shared_ptr<Index>& index, std::shared_ptr<Index> next);
  void Tidy();

  io::Loop& loop_;
  access::CredentialsPtr credentials_;
  Membership& membership_;
  Roster& roster_;
  const std::shared_ptr<OpenEntries> open_entries_;
  Canvass canvass_{loop_, roster_};
  std::optional<uint64_t> generation_;  // Its id.
  uint64_t member_ = 0;
  mutable bool caught_up_ = false;
  std::vector<Mirror> mirrors_;
  std::deque<std::shared_ptr<Index>> discarded_;
  std::map<uint64_t, Link> links_;
  std::unique_ptr<io::Timer> tidy_timer_;
};

}  // namespace rangewell::meta
