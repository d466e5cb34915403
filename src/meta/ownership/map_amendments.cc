// What a member puts right in the pool's map: see membership.h.
#include <spdlog/spdlog.h>

#include "meta/log/ledger_keys.h"
#include "meta/ownership/membership.h"

namespace rangewell::meta {
namespace {

constexpr Duration kComplainEvery = 1min;
constexpr int kMaxMembers = 100;  // A new generation expels them all in one transaction.
constexpr size_t kMaxExpulsionsAtOnce = 32;
// Nodes that start, or that come back, reach all the servers within this time of each other.
constexpr Duration kCutOffAfter = kLongestRedialPause + kHeartbeatInterval;
constexpr Duration kAdmissionsStandFor = 10min;

// Only of nodes that are up together, since a machine's domain gets a new name when it reboots.
uint32_t DomainsUp(Roster& roster) {
  std::set<std::string_view> domains;
  for (const NodeInfo& node : roster.nodes()) {
    if (node.up()) domains.insert(node.heartbeat.domain());
    if (domains.size() == kMaxReplicas) break;
  }
  return domains.size();
}

}  // namespace

// An owner never learns what a node that it does not hear holds or evicts, nor may it give that node up.
bool Membership::IsBetterInformed(const Watch& other) const {
  if (other.renewal.unsteady()) return false;
  // Without a standby nobody renews that node's leases, so the shards must have moved before they end.
  const bool unmirrored = loop_.Now() < unmirrored_until_;
  const Duration patience = unmirrored || cut_off() ? 2 * kRenewalInterval : kLease;
  return other.lead.length() >= patience && other.nodes >= nodes_up_;
}

// Only by a member that may own shards, so there is always one left that does.
bool Membership::Outdone(const wire::PoolMap& map) const {
  return std::ranges::any_of(map.members(), [&](const wire::Member& other) {
    const Watch* watch = watches_.Find(other.id());
    if (other.id() == id_ || other.leaving() || other.cut_off() || watch == nullptr) return false;
    const size_t theirs = watch->nodes;
    const bool steadier = !watch->renewal.unsteady() && !Steady();
    return IsBetterInformed(*watch) || theirs > 2 * UsableNodes() || (steadier && 2 * theirs > nodes_up_);
  });
}

// Another member with this server's address: an earlier run, or a twin.
const wire::Member* Membership::Namesake(const wire::PoolMap& map) const {
  const auto found = std::ranges::find_if(map.members(), [&](const wire::Member& other) {
    return other.id() != id_ && other.address() == address_;
  });
  return found != map.members().end() ? &*found : nullptr;
}

void Membership::Amend(const StoredMap& stored) {
  if (wire::Fingerprint(*stored.map) != wire::Fingerprint(map_)) return;
  wire::PoolMap next = map_;
  ledger::Transaction transaction{.urgent = true};
  for (uint32_t shard : logged_) next.mutable_shards(static_cast<int>(shard))->set_logged(true);
  next.set_settled(true);
  next.set_has_view_log(views_.latest() != nullptr);
  if (next.has_admissions() && loop_.Now() - kAdmissionsStandFor > admissions_seen_) {
    next.mutable_admissions()->clear_proved();
    next.mutable_admissions()->clear_kept();
    next.mutable_admissions()->clear_dropped();
  }
  next.set_max_domains(std::max(next.max_domains(), DomainsUp(roster_)));
  next.set_has_had_disks(has_had_disks());
  departures_.ForgetOld(next, loop_.Now());
  ExpelSilent(next, transaction);
  UpdateSelf(next, transaction);
  if (next.members_size() > 0) GrantSaferWishes(next);
  if (proposed_quota_ && proposed_quota_->follows() != next.settings().quotas_revision())
    proposed_quota_.reset();
  if (proposed_quota_)
    SetQuota(next, proposed_quota_->name_space(), proposed_quota_->bytes(), loop_.UnixTime() / 1ms);
  AssignShards(next);
  // It also differs if a flipped bit has been put right, and is then written again.
  if (stored.Is(next) && next.has_ledger_lead()) {
    if (on_left_ && !joined_) std::exchange(on_left_, nullptr)();
    return;
  }
  stored.Replace(std::move(next), loop_.Random(), transaction);
  Swap(std::move(transaction));
}

void Membership::ExpelSilent(wire::PoolMap& next, ledger::Transaction& transaction) const {
  for (auto member = next.mutable_members()->begin(); member != next.mutable_members()->end();) {
    const Watch* watch = watches_.Find(member->id());
    if (member->id() == id_ || watch == nullptr || !watch->silent() ||
        transaction.guards.size() > kMaxExpulsionsAtOnce) {
      ++member;
      continue;
    }
    transaction.guards.push_back({keys::Renewal(member->id()), watch->cell});
    keys::Expel(member->id(), transaction);
    NoteDeparture(next, *member);
    member = next.mutable_members()->erase(member);
  }
}

std::string Membership::WhyCutOff() const {
  if (certificate_expired()) return "its certificate has expired: renew it";
  if (!confirmed() || !Steady()) return "the ledger does not answer its renewals in time";
  return fmt::format(
      "only {} nodes reach it at {}: check its --advertise, its secret, its certificate and its network",
      nodes_up_, address_);
}

void Membership::UpdateSelf(wire::PoolMap& next, ledger::Transaction& transaction) {
  const bool outdone = Outdone(next);
  outdone_since_ = outdone ? std::min(outdone_since_, loop_.Now()) : kNever;
  auto& members = *next.mutable_members();
  auto self = std::ranges::find_if(members, [&](auto& m) { return m.id() == id_; });
  // An earlier run at this address has to be expelled like anyone else. A twin keeps renewing, so there the
  // nodes decide: the one that they reach joins, and the other makes way.
  const wire::Member* namesake = Namesake(next);
  const Watch* twin = namesake != nullptr ? watches_.Find(namesake->id()) : nullptr;
  if (twin != nullptr && !twin->lives()) twin = nullptr;
  const bool may_join = namesake == nullptr || (twin != nullptr && twin->nodes == 0 && nodes_up_ > 0);
  const bool make_way = twin != nullptr && twin->nodes > 0 && nodes_up_ == 0;
  if (make_way && loop_.Now() >= next_complaint_) {
    next_complaint_ = loop_.Now() + kComplainEvery;
    spdlog::error(
        "another meta server answers at {}, so this one is kept out: stop it, or correct its --advertise",
        address_);
  }
  if (self == members.end() && may_join && !leaving_ && members.size() < kMaxMembers) {
    const uint64_t seed = wire::EvenestSeed(next, address_);
    wire::Member& member = *members.Add();
    member.set_seed(seed);
    member.set_id(id_);
    member.set_address(address_);
    member.set_domain(domain_);
    member.set_process(process_);
    member.set_cut_off(outdone);
    *member.mutable_wishes() = wishes_;
    next.mutable_settings();
    TakeDepartedPlace(next, member);
    if (!ever_joined_) GrantCommonWishes(next);
    transaction.writes.push_back({keys::Membership(id_), keys::kPresent});
    transaction.writes.push_back({keys::WriteCount(id_), keys::Count(0)});
    transaction.writes.push_back(NextRenewal(0));
    return;
  }
  if (self == members.end()) return;
  self->set_cut_off(outdone && (self->cut_off() || loop_.Now() >= outdone_since_ + kCutOffAfter));
  if (self->cut_off() && loop_.Now() >= outdone_since_ + kCutOffAfter && loop_.Now() >= next_complaint_) {
    next_complaint_ = loop_.Now() + kComplainEvery;
    spdlog::error("this server is given no shards, since {}", WhyCutOff());
  }
  self->set_leaving(leaving_);
  if ((leaving_ || make_way) && !OwnsShards(next)) {
    if (leaving_) next.add_stopped(id_);
    if (next.stopped_size() > kMaxMembers) next.mutable_stopped()->erase(next.stopped().begin());
    NoteDeparture(next, *self);
    members.erase(self);
    withdrew_from_ = wire::Fingerprint(map_);
    keys::Expel(id_, transaction);
  }
}

void Membership::AssignShards(wire::PoolMap& next) const {
  for (int index = 0; index < next.shards_size(); ++index) {
    wire::PoolMap::Shard& shard = *next.mutable_shards(index);
    auto released = released_.find(index);
    bool free =
        wire::FindMember(next, shard.owner()) == nullptr ||
        (shard.owner() == id_ && released != released_.end() && released->second == shard.assignment());
    if (!free) continue;
    // An owner that has just been expelled is followed by its standby, which has a mirror.
    const wire::Member* standby = wire::OwnerOf(map_, index) != nullptr && shard.owner() != id_
                                      ? wire::StandbyOf(map_, index)
                                      : nullptr;
    const wire::Member* heir = standby != nullptr ? wire::FindMember(next, standby->id()) : nullptr;
    if (heir == nullptr || heir->cut_off() || heir->leaving()) heir = wire::HeirOf(next, index);
    if (heir == nullptr && shard.owner() == 0) continue;
    shard.set_owner(heir != nullptr ? heir->id() : 0);
    shard.set_assignment(shard.assignment() + 1);
  }
}

}  // namespace rangewell::meta
