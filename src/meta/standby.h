// Mirrors of the shards that this server would own next, from which it answers lookups when the owner can't.
#pragma once

#include <map>
#include <optional>

#include "meta/membership.h"
#include "meta/roster.h"
#include "wire/caller.h"

namespace rangewell::meta {

// A mirror may be behind, so it never says "miss". What it does say is safe for what is left of one lease,
// counted from when it last asked a confirmed owner for changes and got them all.
class Standby {
 public:
  // `count_nodes` says how many nodes this server could attach to a shard at once.
  Standby(io::Loop& loop, access::CredentialsPtr credentials, Membership& membership, const Roster& roster,
          std::function<size_t()> count_nodes)
      : loop_(loop),
        credentials_(std::move(credentials)),
        membership_(membership),
        roster_(roster),
        count_nodes_(std::move(count_nodes)),
        tidy_timer_(loop.NewTimer()) {}

  void FollowMap();

  // Keeps what this server knew of a shard that it is handing over, for clients that cannot reach the new
  // owner yet. That is safe until `good_until`, a lease from now at most, since the new owner allows for such
  // leases.
  using Entries = std::map<std::string, wire::Changes::Change>;
  void KeepHandedOver(uint32_t shard, Entries entries, Time good_until);

  // A mirror can outlive the objects in it. No read of them can succeed, but a stat would still describe
  // them. So a server forgets what it retires itself, and everything when it finds that it was expelled.
  void Forget(uint32_t shard, const std::string& key);
  void ForgetAll();

  // For the shard's new owner. A mirror that is still good at the takeover lacks no removal that its holders
  // have not carried out, and no other can be made without the new owner. So that may go on using it.
  void Inherit(uint32_t shard) { mirrors_[shard].inherited = loop_.Now() < mirrors_[shard].good_until; }
  void Disinherit(uint32_t shard);
  bool HasInherited(uint32_t shard) const {
    return mirrors_[shard].inherited && !mirrors_[shard].entries.empty();
  }
  const wire::Changes::Change* Inherited(uint32_t shard, const std::string& key) const;

  // Whether it has every mirror that it should, or has had since it joined.
  bool caught_up() const;

  // False if it has nothing to offer. `placement` then keeps its answer, and may gain `absent_from_mirror`.
  bool Lookup(uint32_t shard, const std::string& key, wire::Placement& placement) const;

 private:
  struct Mirror {
    uint64_t owner = 0;  // The member that it follows, if any.
    Entries entries;
    std::optional<Entries> incoming;  // A fresh copy, which replaces `entries` when it is whole.
    Time good_until = kLongAgo;
    bool inherited = false;
  };
  struct Link {
    std::unique_ptr<wire::Caller> caller;
    std::unique_ptr<io::Timer> retry;
    Time told_of_nodes = kLongAgo;
  };

  bool Grant(const Mirror& mirror, const std::string& key, wire::Placement& placement) const;
  void Ask(uint64_t owner);
  void Apply(uint64_t owner, wire::Changes& changes, Time asked);
  void Tidy();

  io::Loop& loop_;
  access::CredentialsPtr credentials_;
  Membership& membership_;
  const Roster& roster_;
  std::function<size_t()> count_nodes_;
  uint64_t pool_id_ = 0;
  mutable bool caught_up_ = false;
  std::vector<Mirror> mirrors_;
  std::map<uint32_t, Mirror> handed_over_;
  std::map<uint64_t, Link> links_;
  std::unique_ptr<io::Timer> tidy_timer_;
};

}  // namespace rangewell::meta
