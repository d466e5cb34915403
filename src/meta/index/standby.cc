#include "meta/index/standby.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/ids.h"
#include "wire/fields.h"

namespace rangewell::meta {
namespace {

constexpr Duration kSyncTimeout = 2s;
constexpr Duration kRetryAfter = 100ms;
// In a larger pool, the nodes are asked about a key only once its servers have missed three renewals.
constexpr size_t kMostNodesAskedOnSuspicion = 128;
constexpr Duration kGoneAfter = 3 * kRenewalInterval;
constexpr size_t kFreedPerTurn = 2048;
constexpr size_t kMaxReported = size_t{1} << 20;  // In all the pool's shards.

}  // namespace

void Standby::FollowMap() {
  const wire::PoolMap& map = membership_.map();
  if (map.pool_id() == 0) return;
  if (std::exchange(generation_, map.generation().id()) != map.generation().id())
    mirrors_ = std::vector<Mirror>(map.shards_size());
  if (std::exchange(member_, membership_.id()) != membership_.id()) caught_up_ = false;

  std::set<uint64_t> owners;
  for (uint32_t shard = 0; shard < mirrors_.size(); ++shard) {
    const wire::Member* owner = wire::OwnerOf(map, shard);
    const wire::Member* standby = wire::StandbyOf(map, shard);
    // By its address, since after a restart this server joins only once its earlier run has been expelled.
    const bool stands_by = owner != nullptr && standby != nullptr &&
                           standby->address() == membership_.address() &&
                           owner->address() != membership_.address();
    const uint64_t followed = stands_by ? owner->id() : 0;
    if (followed != 0) owners.insert(followed);
    Mirror& mirror = mirrors_[shard];
    const bool owned = owner != nullptr && owner->id() == member_;
    mirror.owned_since = owned ? std::min(mirror.owned_since, loop_.Now()) : kNever;
    if (std::exchange(mirror.owner, followed) == followed) continue;
    mirror.following = false;
    Replace(mirror.incoming, nullptr);
  }

  std::erase_if(links_, [&](const auto& link) { return !owners.contains(link.first); });
  for (uint64_t owner : owners) {
    Link& link = links_[owner];
    if (link.caller) continue;
    link = {std::make_unique<wire::Caller>(loop_, credentials_, wire::FindMember(map, owner)->address()),
            loop_.NewTimer()};
    Ask(owner);
  }
  if (!tidy_timer_->pending()) Tidy();
}

// Other servers have long been there to answer instead.
bool Standby::IsOutOfDate(uint32_t shard) const {
  const Time now = loop_.Now();
  return mirrors_[shard].owner == 0 &&
         now - kLease >= std::max(mirrors_[shard].fed_at, membership_.confirmed_since()) &&
         membership_.map().shards(static_cast<int>(shard)).owner() != membership_.id();
}

void Standby::Keep(uint32_t shard, std::shared_ptr<Index> index) {
  Replace(mirrors_[shard].index, std::move(index));
  Replace(mirrors_[shard].reported, nullptr);
  mirrors_[shard].fed_at = loop_.Now();
  mirrors_[shard].following = false;
}

void Standby::Replace(std::shared_ptr<Index>& index, std::shared_ptr<Index> next) {
  if (index && index != next) {
    discarded_.push_back(std::move(index));
    tidy_timer_->Set(loop_.Now(), [this] { Tidy(); });
  }
  index = std::move(next);
}

// Freeing a large index takes a while, so only a part of one goes in each turn of the loop.
void Standby::Tidy() {
  for (uint32_t shard = 0; discarded_.empty() && shard < mirrors_.size(); ++shard) {
    if (!IsOutOfDate(shard)) continue;
    Replace(mirrors_[shard].index, nullptr);
    Replace(mirrors_[shard].reported, nullptr);
  }
  tidy_timer_->Set(loop_.Now() + (discarded_.empty() ? kLease : 0s), [this] { Tidy(); });
  if (discarded_.empty()) return;
  const bool unused = discarded_.front().use_count() == 1;
  if (unused) discarded_.front()->EraseSome(kFreedPerTurn);
  if (!unused || discarded_.front()->size() == 0) discarded_.pop_front();
}

void Standby::MarkKnown(std::vector<bool>& nodes) const {
  for (const Mirror& mirror : mirrors_) {
    for (NodeId node = 0; mirror.index && node < nodes.size(); ++node) {
      if (mirror.index->Knows(node)) nodes[node] = true;
    }
  }
  if (std::ranges::none_of(mirrors_, [](const Mirror& mirror) { return mirror.incoming != nullptr; })) return;
  for (const auto& [owner, link] : links_) {
    for (const Named& node : link.nodes) {
      if (node.id) nodes[*node.id] = true;
    }
  }
}

bool Standby::caught_up() const {
  return caught_up_ |= std::ranges::all_of(mirrors_, [&](const Mirror& mirror) {
           return mirror.owner == 0 || (mirror.following && !mirror.incoming);
         });
}

void Standby::Ask(uint64_t owner) {
  wire::Message call;
  call.set_for_pool(membership_.pool_id());
  wire::Sync& sync = *call.mutable_sync();
  sync.set_member(membership_.id());
  sync.set_nodes(static_cast<uint32_t>(roster_.count_up()));
  for (uint32_t shard = 0; shard < mirrors_.size(); ++shard) {
    if (mirrors_[shard].owner != owner) continue;
    sync.add_shards(shard);
    if (mirrors_[shard].following) sync.add_following(shard);
  }

  links_.at(owner).caller->Call(call, kSyncTimeout, [this, owner](wire::Message* answer) {
    Link& link = links_.at(owner);
    if (answer == nullptr || !answer->has_changes() || !Apply(owner, answer->changes())) {
      // The changes in a lost answer are not sent again, so start over on a new stream.
      link.caller->HangUp("it did not answer a sync");
      membership_.PollNow();  // It may have handed its shards over and gone.
      return link.retry->Set(loop_.Now() + kRetryAfter, [this, owner] { Ask(owner); });
    }
    if (answer->map_version() != wire::Fingerprint(membership_.map())) membership_.PollNow();
    Ask(owner);
  });
}

bool Standby::Apply(uint64_t owner, const wire::Changes& changes) {
  Link& link = links_.at(owner);
  if (changes.numbers_size() != changes.nodes_size() || changes.whole_size() != changes.terms_size())
    return false;
  for (int i = 0; i < changes.nodes_size(); ++i) {
    const size_t number = changes.numbers(i);
    if (number > link.nodes.size() || number >= kMaxNodes) return false;
    link.nodes.resize(std::max(link.nodes.size(), number + 1));
    link.nodes[number] = {changes.nodes(i)};
  }

  for (uint32_t shard : changes.restarted()) {
    if (shard >= mirrors_.size() || mirrors_[shard].owner != owner) continue;
    mirrors_[shard].following = true;
    Replace(mirrors_[shard].incoming, std::make_shared<Index>(open_entries_));
  }
  const auto followed = [&](uint32_t shard) {
    return shard < mirrors_.size() && mirrors_[shard].owner == owner && mirrors_[shard].following;
  };
  for (const wire::Changes::Change& change : changes.changes()) {
    if (!followed(change.shard())) continue;
    Mirror& mirror = mirrors_[change.shard()];
    if (!Apply(link, change, mirror.incoming ? *mirror.incoming : *mirror.index)) return false;
    if (Entry* superseded = mirror.reported ? mirror.reported->Find(change.key()) : nullptr)
      mirror.reported->Erase(*superseded);
  }
  for (int i = 0; i < changes.whole_size(); ++i) {
    if (!followed(changes.whole(i))) continue;
    Mirror& mirror = mirrors_[changes.whole(i)];
    if (mirror.incoming) Replace(mirror.index, std::exchange(mirror.incoming, nullptr));
    Replace(mirror.reported, nullptr);
    mirror.index->terms = {changes.terms(i)};
  }
  const Time now = loop_.Now();
  for (uint32_t shard = 0; shard < mirrors_.size(); ++shard) {
    if (followed(shard) && !mirrors_[shard].incoming) mirrors_[shard].fed_at = now;
  }
  return true;
}

// A node is enrolled only when it is needed, or servers would keep the departed on each other's rosters. If
// it has been released since, the mirror has lost its copies, and must begin again.
std::optional<NodeId> Standby::Resolve(Named& node) {
  if (node.id) return roster_[*node.id].incarnation() == node.name.incarnation() ? node.id : std::nullopt;
  if (const NodeInfo* enrolled = roster_.Enrol(node.name.address(), node.name.incarnation()))
    node.id = enrolled->id;
  return node.id;
}

bool Standby::Apply(Link& link, const wire::Changes::Change& change, Index& index) {
  const auto unnamed = [&](uint32_t node) { return node >= link.nodes.size(); };
  if (change.key().empty()) {
    if (unnamed(change.node())) return false;
    Named& node = link.nodes[change.node()];
    const std::optional<NodeId> id = change.known() || node.id ? Resolve(node) : std::nullopt;
    if (id) index.SetKnown(*id, change.known());
    return id || !change.known();
  }
  const auto unusable = [&](uint32_t node) { return unnamed(node) || !Resolve(link.nodes[node]); };
  if (std::ranges::any_of(change.nodes(), unusable) || std::ssize(change.states()) != change.nodes_size())
    return false;

  Entry* entry = index.Find(change.key());
  if (change.nodes().empty() && !change.has_unfinished()) {
    if (entry != nullptr) index.Erase(*entry);
    return true;
  }
  if (entry == nullptr) entry = &index.Add(change.key());
  entry->version = wire::VersionOf(change.version());
  entry->digest = change.digest();
  entry->unfinished = change.has_unfinished();
  entry->size = change.size();
  entry->origin = wire::OriginOf(change.unfinished());
  entry->origin.expires_ms = change.expires_ms();
  entry->pinned_until =
      change.pinned_ms() != 0 ? loop_.Now() + wire::FromPinMillis(change.pinned_ms()) : kLongAgo;
  entry->pin_was_ended = change.pin_was_ended();
  entry->copies.clear();
  for (int i = 0; i < change.nodes_size(); ++i) {
    const auto state = static_cast<Copy::State>(change.states()[i]);
    entry->AddCopyOn(link.nodes[change.nodes(i)].id.value_or(0)).state = std::min(state, Copy::kAway);
  }
  return true;
}

bool Standby::Lookup(uint32_t shard, const std::string& key, wire::Placement& placement) const {
  if (shard >= mirrors_.size() || IsOutOfDate(shard)) return false;
  const Mirror& mirror = mirrors_[shard];
  for (const Index* index : {mirror.reported.get(), mirror.incoming.get(), mirror.index.get()}) {
    if (index != nullptr && index->Suggest(key, roster_, placement)) return true;
  }
  placement.set_absent_from_mirror(mirror.index != nullptr);
  return false;
}

// While its streams from the nodes live, a mirror hears of every commit from its owner or from them. So an
// ordinary failover asks no node. Nor does it age while this server takes the shard over, however long that
// takes, since nobody else can change the shard.
bool Standby::AskNodes(uint32_t shard, const std::string& key, wire::Placement& placement) {
  if (shard < mirrors_.size()) {
    const Mirror& mirror = mirrors_[shard];
    const Time changed_until = std::min(loop_.Now(), membership_.confirmed() ? mirror.owned_since : kNever);
    if (changed_until < mirror.fed_at + kSilenceLimit) return false;
    if (roster_.count_up() > kMostNodesAskedOnSuspicion && AnotherAnswersFor(shard)) return false;
  }
  return canvass_.Lookup(key, placement);
}

// A reader also turns to this server when the shard's own are only slow. A question to every node would slow
// them further, and bring more readers.
bool Standby::AnotherAnswersFor(uint32_t shard) const {
  const Watches& watches = membership_.watches();
  const auto renews = [&](const wire::Member* member) {
    const Watch* watch = member != nullptr && member->id() != member_ ? watches.Find(member->id()) : nullptr;
    return watch != nullptr && watch->unchanged_for < kGoneAfter;
  };
  return mirrors_[shard].owned_since == kNever && loop_.Now() < watches.last_poll() + kTakeoverWait &&
         (renews(wire::OwnerOf(membership_.map(), shard)) ||
          renews(wire::StandbyOf(membership_.map(), shard)));
}

void Standby::TakeReport(NodeId holder, const wire::Inventory::Item& item) {
  canvass_.TakeReport(holder, item);
  if (mirrors_.empty()) return;
  Mirror& mirror = mirrors_[ShardOf(StableHash(item.key()), mirrors_.size())];
  const Version version = wire::VersionOf(item.version());
  const auto has_it = [&](const std::shared_ptr<Index>& index) {
    const Entry* entry = index ? index->Find(item.key()) : nullptr;
    return entry != nullptr && entry->version == version;
  };
  if (mirror.owner == 0 || has_it(mirror.incoming) || has_it(mirror.index)) return;
  if (!mirror.reported) mirror.reported = std::make_shared<Index>(open_entries_);
  Entry* entry = mirror.reported->Find(item.key());
  if (entry == nullptr && mirror.reported->size() >= kMaxReported / mirrors_.size()) return;
  NoteHolder(entry != nullptr ? *entry : mirror.reported->Add(item.key()), holder, item);
}

}  // namespace rangewell::meta
