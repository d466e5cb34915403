#include "meta/placement/quotas.h"

#include "base/ids.h"
#include "base/values.h"
#include "wire/fields.h"

namespace rangewell::meta {
namespace {

// What the nodes have not yet reported is less than this share of a quota, and so is an excess that waits for
// its census.
constexpr uint64_t kSlackOneIn = 128;
// A census costs a message to every holder, so a small excess gets only so many in a period. After the last
// put, one gathers what was unreported, and the next confirms it.
constexpr int kCensusesPerPeriod = 2;
constexpr Duration kPeriod = 500ms;
// Only the age of a node's first victim is known, so it gives up at most this share before it is asked again.
constexpr uint64_t kTrimOneIn = 8;
// The others wait so long for a node that may have older replicas than theirs, or for its answer to a census.
constexpr Duration kPatience = 100ms;
// By then every copy that replaces a replica on a disk has been made, or waits for room.
constexpr Duration kDisksMatterFor = 10min;

}  // namespace

bool Quotas::Enforces(std::string_view name_space) const {
  const wire::PoolMap& map = membership_.map();
  return map.shards_size() > 0 &&
         map.shards(static_cast<int>(ShardOf(StableHash(name_space), map.shards_size()))).owner() ==
             membership_.id();
}

// Only one server answers for a namespace, so no answer is older than a change that has been acknowledged.
wire::Message Quotas::Answer(const wire::QuotaCall& call) {
  const Status valid =
      CheckQuota(call.name_space(), call.bytes() != 0 ? std::optional(call.bytes()) : std::nullopt);
  if (!valid.ok()) return wire::ResponseMessage(wire::INVALID, valid.message());
  if (membership_.ledger_lost()) return wire::ResponseMessage(wire::NO_LEDGER, membership_.WhyHalted());
  if (!membership_.confirmed() || !Enforces(call.name_space()))
    return wire::ResponseMessage(wire::RETRY, "the namespace has no confirmed meta server");

  const wire::PoolMap::Settings& settings = membership_.map().settings();
  const uint64_t quota = QuotaOf(membership_.map(), call.name_space());
  if (call.set() && call.follows() == settings.quotas_revision()) {
    if (quota == 0 && call.bytes() != 0 && settings.quotas_size() >= int{kMaxQuotas}) {
      return wire::ResponseMessage(
          wire::INVALID, fmt::format("a pool has at most {} quotas: set another to none first", kMaxQuotas));
    }
    membership_.ProposeQuota(call);
    return wire::ResponseMessage(wire::RETRY, "the quota is being written to the ledger");
  }
  const auto account = accounts_.find(MarkOfNamespace(call.name_space()));
  if (call.set() && quota == call.bytes() && account != accounts_.end() && TellOtherServers(account->second))
    return wire::ResponseMessage(wire::RETRY, "other meta servers have yet to read the quota");
  wire::Message answer = wire::ResponseMessage(wire::OK);
  answer.mutable_response()->set_quota(quota);
  answer.mutable_response()->set_quotas_revision(settings.quotas_revision());
  return answer;
}

// Each refuses objects by its own map. True while one may still be taking them by a larger quota. One that is
// silent has read the map by itself in the end, or is no longer confirmed.
bool Quotas::TellOtherServers(const Account& account) {
  if (loop_.Now() >= account.lowered_at + kTakeoverWait) return false;
  const wire::PoolMap& map = membership_.map();
  const uint64_t revision = map.settings().quotas_revision();
  std::erase_if(revisions_read_,
                [&](const auto& read) { return wire::FindMember(map, read.first) == nullptr; });
  bool awaited = false;
  for (const wire::Member& member : map.members()) {
    if (member.id() == membership_.id() || revisions_read_[member.id()] >= account.lowered) continue;
    awaited = true;
    announcer_.TellOfQuotas(member.address(), revision, lifetime_.Guard([this, id = member.id(), revision] {
      revisions_read_[id] = revision;
    }));
  }
  return awaited;
}

// Whether a copy may replace a replica that did not count, since it was on a disk or waived.
bool Quotas::CopiesMayAdd() const {
  return membership_.has_had_disks() && loop_.Now() < disks_mattered_ + kDisksMatterFor;
}

bool Quotas::InDoubt() const { return doubted_revision_ > membership_.map().settings().quotas_revision(); }

// A quota is in no log, so only this shows that the ledger has lost one. This server may also just be behind.
void Quotas::CheckRevision(const wire::NodeHeartbeat& heartbeat) {
  const wire::PoolMap& map = membership_.map();
  const uint64_t seen = heartbeat.quotas_revision();
  if (seen <= map.settings().quotas_revision() || map.shards().empty() || membership_.halted() ||
      heartbeat.generation().id() != map.generation().id() || std::exchange(checking_revision_, true))
    return;
  doubted_revision_ = seen;
  membership_.AfterNextPoll(lifetime_.Guard([this, generation = map.generation().id()](bool read) {
    checking_revision_ = false;
    if (!read) return;
    if (InDoubt() && !membership_.halted() && generation == membership_.map().generation().id())
      membership_.HaltPool("a node knows of a later change of a quota than the ledger does");
    doubted_revision_ = 0;
    EnforceAll();
  }));
}

void Quotas::NoteHeartbeat(const wire::NodeHeartbeat& heartbeat, bool copies_wait) {
  CheckRevision(heartbeat);
  if (heartbeat.has_disks()) disk_reported_ = loop_.Now();
  const bool unsettled = copies_wait || !heartbeat.apart().empty() || !membership_.confirmed();
  const bool after_a_gap = loop_.Now() - kLease > std::exchange(last_heartbeat_, loop_.Now());
  if (heartbeat.has_disks() || after_a_gap || (unsettled && CopiesMayAdd())) disks_mattered_ = loop_.Now();
}

bool Quotas::FollowMap() {
  disks_mattered_ = loop_.Now();  // It may have taken over from a server that knew better.
  std::map<uint64_t, Account> before = std::exchange(accounts_, {});
  bool changed = false;
  for (const auto& quota : membership_.map().settings().quotas()) {
    if (!Enforces(quota.name_space())) continue;
    const uint64_t mark = MarkOfNamespace(quota.name_space());
    accounts_.insert(before.extract(mark));
    Account& account = accounts_[mark];
    if (std::exchange(account.lowered, quota.lowered()) != quota.lowered()) account.lowered_at = loop_.Now();
    if (std::exchange(account.quota, quota.bytes()) == quota.bytes()) continue;
    changed = true;
    BeginCensus(mark, account);  // What was held before now may have been within the quota of its time.
  }
  return changed || !before.empty();
}

void Quotas::FillHeartbeat(const NodeInfo& node, wire::MetaHeartbeat& heartbeat) const {
  const wire::PoolMap& map = membership_.map();
  heartbeat.set_pool_has_disks(CopiesMayAdd());
  heartbeat.set_quotas_revision(map.settings().quotas_revision());
  if (!membership_.confirmed()) return;
  if (node.heartbeat.quotas_revision() < map.settings().quotas_revision())
    CopyQuotas(map.settings(), *heartbeat.mutable_all_quotas());
  for (const auto& [mark, account] : accounts_) {
    wire::MetaHeartbeat::QuotaWatch& watch = *heartbeat.add_quotas();
    watch.set_mark(mark);
    watch.set_bytes(account.quota);
    watch.set_lowered(account.lowered);
    watch.set_step(1 + account.quota / kSlackOneIn / roster_.count_up());
  }
}

void Quotas::Account::Add(NodeId node, const Holder& holder) {
  holders.emplace(node, holder);
  total += holder.bytes;
  if (holder.yielding_bytes > 0 && holder.bytes > holder.cut) yielders.insert(node);
  if (holder.victim_used != kNever && holder.bytes > holder.cut) by_victim.emplace(holder.victim_used, node);
  if (holder.awaited) {
    ++awaited;
  } else {
    bytes += holder.bytes;
    kept += holder.kept;
    cut += holder.cut;
  }
}

Quotas::Holder Quotas::Account::Remove(NodeId node) {
  const auto found = holders.extract(node);
  if (!found) return {};
  const Holder& holder = found.mapped();
  total -= holder.bytes;
  yielders.erase(node);
  by_victim.erase({holder.victim_used, node});
  if (holder.awaited) {
    --awaited;
  } else {
    bytes -= holder.bytes;
    kept -= holder.kept;
    cut -= holder.cut;
  }
  return holder;
}

void Quotas::StopCounting(NodeId node) {
  for (auto& [mark, account] : accounts_) account.Remove(node);
}

void Quotas::TakeUse(const NodeInfo& node, const wire::QuotaUses::Use& use, uint64_t census) {
  const auto found = accounts_.find(use.mark());
  if (found == accounts_.end()) return;
  Account& account = found->second;
  const Holder before = account.Remove(node.id);
  if (!node.stays()) return;  // Its replicas are being copied, and would count twice.
  Holder holder{use.bytes(), use.gone(), use.victim_bytes(), use.yielding_bytes()};
  const uint64_t left = use.gone() - std::min(use.gone(), before.gone);
  holder.kept = std::min(use.bytes(), before.kept - std::min(before.kept, left));
  holder.awaited = before.awaited && census < account.census;
  if (use.victim_yields()) {
    holder.victim_used = kLongAgo;
  } else if (use.has_victim()) {
    holder.victim_used = loop_.Now() - std::chrono::microseconds(std::min<uint64_t>(
                                           use.victim_unused_us(), std::chrono::years(10) / 1us));
  }
  account.Add(node.id, holder);
  const auto by_puts = static_cast<int64_t>(account.by_puts + use.growth());
  account.by_puts = std::min<uint64_t>(std::max<int64_t>(by_puts, 0),
                                       account.total - std::min(account.total, account.quota));
  if (use.waived_bytes() > 0) account.waiver_reported = disks_mattered_ = loop_.Now();
  // Copies may then have taken the room that these puts would have had.
  if (loop_.Now() < std::max(account.waiver_reported, disk_reported_) + kLease) account.by_puts = 0;
  Enforce(use.mark(), account);
}

void Quotas::EnforceAll() {
  for (auto& [mark, account] : accounts_) {
    account.censuses = 0;
    Enforce(mark, account);
  }
}

void Quotas::Enforce(uint64_t mark, Account& account) {
  if (!membership_.confirmed() || InDoubt()) return;
  Trim(mark, account);
  const uint64_t allowed = account.quota + account.cut;
  if (account.bytes <= allowed) return;
  const Time now = loop_.Now();
  if (!timer_->pending()) timer_->Set(now + kPeriod, [this] { EnforceAll(); });
  if (account.kept > allowed || (account.awaited > 0 && now < account.census_began + kPatience)) return;
  if (account.censuses >= kCensusesPerPeriod && account.bytes - allowed <= account.quota / kSlackOneIn)
    return;
  ++account.censuses;
  BeginCensus(mark, account);
}

void Quotas::BeginCensus(uint64_t mark, Account& account) {
  account.census = ++last_census_;
  account.census_began = loop_.Now();
  wire::Message question;  // An order to evict nothing.
  question.set_id(account.census);
  question.mutable_trim()->set_mark(mark);
  for (auto next = account.holders.begin(); next != account.holders.end();) {
    auto& [node, holder] = *next++;
    if (holder.awaited) {
      account.Remove(node);  // Until it reports, or it would hold up every census.
      continue;
    }
    holder.awaited = true;
    holder.kept = holder.bytes;
    roster_[node].channel->Send(question);
  }
  account.awaited = account.holders.size();
  account.bytes = account.kept = account.cut = 0;
}

void Quotas::Trim(uint64_t mark, Account& account) {
  while (account.kept > account.quota + account.cut) {
    const uint64_t over = account.kept - account.quota;
    const bool to_yield = over > account.by_puts && !account.yielders.empty();
    if (!to_yield && account.by_victim.empty()) return;
    const bool any_goes_first = !account.by_victim.empty() && account.by_victim.begin()->first == kLongAgo;
    const NodeId node =
        to_yield && !any_goes_first ? *account.yielders.begin() : account.by_victim.begin()->second;
    if (const Time ordered = account.holders.at(node).ordered; ordered != kNever) {
      if (loop_.Now() < ordered + kPatience) return;
      account.Remove(node);  // Until it reports. Younger replicas would otherwise go in the place of its own.
      continue;
    }
    Order(mark, account, node, over - std::max(account.cut, to_yield ? account.by_puts : 0), to_yield);
  }
}

// An order says how much is to have left in all. So one that is repeated for a stale report does no harm, and
// none evicts more because a put has landed since the report.
void Quotas::Order(uint64_t mark, Account& account, NodeId node, uint64_t excess, bool to_yield) {
  const Time now = loop_.Now();
  const bool for_puts = account.kept - account.quota <= account.by_puts;
  Holder holder = account.Remove(node);
  const uint64_t first = to_yield && holder.yielding_bytes > 0 ? holder.yielding_bytes : holder.victim_bytes;
  const uint64_t wanted = std::min(excess, holder.bytes / kTrimOneIn);
  holder.cut = std::min(holder.bytes, std::max({wanted, first, uint64_t{1}}));
  const bool yields = to_yield || holder.victim_used == kLongAgo;
  if (!yields) {  // As if its replicas' ages were spread evenly.
    holder.victim_used += FromSeconds(Seconds(now - holder.victim_used) * static_cast<double>(holder.cut) /
                                      static_cast<double>(holder.bytes));
  }
  holder.ordered = now;
  account.Add(node, holder);

  wire::Message order;
  order.mutable_trim()->set_mark(mark);
  order.mutable_trim()->set_only_yielding(yields);
  order.mutable_trim()->set_for_puts(for_puts);
  // A surplus victim can be larger than all that counts there.
  order.mutable_trim()->set_gone(holder.gone + std::max(holder.cut, first));
  roster_[node].channel->Send(order);
}

}  // namespace rangewell::meta
