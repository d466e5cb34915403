#include "meta/standby.h"

#include "base/ids.h"
#include "wire/fields.h"

namespace rangewell::meta {
namespace {

constexpr Duration kSyncTimeout = 2s;
constexpr Duration kRetryAfter = 100ms;

}  // namespace

void Standby::FollowMap() {
  const wire::PoolMap& map = membership_.map();
  if (std::exchange(pool_id_, map.pool_id()) != map.pool_id()) ForgetAll();
  std::set<uint64_t> owners;
  for (uint32_t shard = 0; shard < mirrors_.size(); ++shard) {
    const wire::Member* owner = wire::OwnerOf(map, shard);
    const wire::Member* standby = wire::StandbyOf(map, shard);
    bool follows = owner != nullptr && standby != nullptr && standby->id() == membership_.id();
    mirrors_[shard].owner = follows ? owner->id() : 0;
    if (follows) owners.insert(owner->id());
  }
  std::erase_if(links_, [&](const auto& link) { return !owners.contains(link.first); });
  for (uint64_t owner : owners) {
    Link& link = links_[owner];
    if (link.caller) continue;
    link = {std::make_unique<wire::Caller>(loop_, credentials_, wire::FindMember(map, owner)->address()),
            loop_.NewTimer()};
    Ask(owner);
  }
  tidy_timer_->Set(loop_.Now() + kLease, [this] { Tidy(); });
}

// A mirror that is no longer followed stays useful until its lease is over, above all to a new owner.
// Freeing a large one takes a while, so only one goes in each turn of the loop.
void Standby::Tidy() {
  const auto unfollowed = std::ranges::find_if(mirrors_, [](const Mirror& mirror) {
    return mirror.owner == 0 && !mirror.inherited && (mirror.incoming || !mirror.entries.empty());
  });
  if (!handed_over_.empty()) {
    handed_over_.erase(handed_over_.begin());
  } else if (unfollowed != mirrors_.end()) {
    *unfollowed = {};
  } else {
    return;
  }
  tidy_timer_->Set(loop_.Now(), [this] { Tidy(); });
}

void Standby::KeepHandedOver(uint32_t shard, Entries entries, Time good_until) {
  handed_over_[shard] = {.entries = std::move(entries), .good_until = good_until};
  tidy_timer_->Set(loop_.Now() + kLease, [this] { Tidy(); });
}

void Standby::Forget(uint32_t shard, const std::string& key) {
  mirrors_[shard].entries.erase(key);
  if (auto kept = handed_over_.find(shard); kept != handed_over_.end()) kept->second.entries.erase(key);
}

void Standby::Disinherit(uint32_t shard) {
  if (shard < mirrors_.size() && std::exchange(mirrors_[shard].inherited, false))
    tidy_timer_->Set(loop_.Now() + kLease, [this] { Tidy(); });
}

const wire::Changes::Change* Standby::Inherited(uint32_t shard, const std::string& key) const {
  const Mirror& mirror = mirrors_[shard];
  const auto found = mirror.entries.find(key);
  return mirror.inherited && found != mirror.entries.end() ? &found->second : nullptr;
}

bool Standby::caught_up() const {
  return caught_up_ |= std::ranges::all_of(mirrors_, [&](const Mirror& mirror) {
           return mirror.owner == 0 || loop_.Now() < mirror.good_until;
         });
}

void Standby::ForgetAll() {
  caught_up_ = false;
  links_.clear();
  handed_over_.clear();
  mirrors_ = std::vector<Mirror>(membership_.map().shards_size());
}

void Standby::Ask(uint64_t owner) {
  wire::Message call;
  call.set_for_pool(membership_.map().pool_id());
  wire::Sync& sync = *call.mutable_sync();
  sync.set_member(membership_.id());
  sync.set_nodes(static_cast<uint32_t>(count_nodes_()));
  for (uint32_t shard = 0; shard < mirrors_.size(); ++shard) {
    if (mirrors_[shard].owner == owner) sync.add_shards(shard);
  }
  if (Time& told = links_.at(owner).told_of_nodes; loop_.Now() >= told + kPulseInterval) {
    told = loop_.Now();
    *sync.mutable_heard() = roster_.Heard();
  }
  links_.at(owner).caller->Call(
      call, kSyncTimeout, [this, owner, asked = loop_.Now()](wire::Message* answer) {
        Link& link = links_.at(owner);
        if (answer == nullptr || !answer->has_changes()) {
          // The changes in a lost answer are not sent again, so start over on a new stream.
          link.caller->HangUp("it did not answer a sync");
          membership_.PollNow();  // It may have handed its shards over and gone.
          return link.retry->Set(loop_.Now() + kRetryAfter, [this, owner] { Ask(owner); });
        }
        Apply(owner, *answer->mutable_changes(), asked);
        if (answer->map_version() != wire::Fingerprint(membership_.map())) membership_.PollNow();
        Ask(owner);
      });
}

void Standby::Apply(uint64_t owner, wire::Changes& changes, Time asked) {
  auto followed = [&](uint32_t shard) {
    return shard < mirrors_.size() && mirrors_[shard].owner == owner ? &mirrors_[shard] : nullptr;
  };
  for (uint32_t shard : changes.restarted()) {
    if (Mirror* mirror = followed(shard)) mirror->incoming.emplace();
  }
  for (wire::Changes::Change& change : *changes.mutable_changes()) {
    Mirror* mirror = followed(ShardOf(StableHash(change.key()), mirrors_.size()));
    if (mirror == nullptr) continue;
    Entries& entries = mirror->incoming ? *mirror->incoming : mirror->entries;
    std::string key = std::move(*change.mutable_key());
    if (change.holders().empty()) {
      entries.erase(key);
    } else {
      entries[std::move(key)] = std::move(change);
    }
  }
  for (uint32_t shard : changes.current()) {
    Mirror* mirror = followed(shard);
    if (mirror == nullptr) continue;
    if (mirror->incoming) mirror->entries = *std::exchange(mirror->incoming, std::nullopt);
    mirror->good_until = asked + kLease;
  }
}

bool Standby::Lookup(uint32_t shard, const std::string& key, wire::Placement& placement) const {
  if (shard < mirrors_.size() && Grant(mirrors_[shard], key, placement)) return true;
  auto kept = handed_over_.find(shard);
  return kept != handed_over_.end() && Grant(kept->second, key, placement);
}

bool Standby::Grant(const Mirror& mirror, const std::string& key, wire::Placement& placement) const {
  Duration lease = mirror.good_until - loop_.Now();
  if (lease <= 0s) return false;
  auto found = mirror.entries.find(key);
  if (found == mirror.entries.end()) {
    placement.set_absent_from_mirror(true);
    return false;
  }
  const wire::Changes::Change* entry = &found->second;
  placement.Clear();
  placement.set_answer(wire::OK);
  placement.set_lease_us(wire::ToMicros(lease));
  *placement.mutable_version() = entry->version();
  placement.set_digest(entry->digest());
  *placement.mutable_holders() = entry->holders();
  placement.set_more_holders(true);  // The mirror may be behind.
  return true;
}

}  // namespace rangewell::meta
