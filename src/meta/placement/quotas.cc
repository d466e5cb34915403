#include "meta/placement/quotas.h"

#include "base/ids.h"
#include "base/values.h"
#include "wire/fields.h"

namespace rangewell::meta {
namespace {

// What the nodes have not yet reported is less than this share of a quota.
constexpr uint64_t kUnreportedOneIn = 64;
// Only the age of a node's first victim is known, so it gives up at most this share before it is asked again.
constexpr uint64_t kTrimOneIn = 8;
// The others wait so long for a node that may have older replicas than theirs.
constexpr Duration kPatience = 100ms;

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
  if (membership_.ledger_lost()) return wire::ResponseMessage(wire::NO_LEDGER);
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
  wire::Message answer = wire::ResponseMessage(wire::OK);
  answer.mutable_response()->set_quota(quota);
  answer.mutable_response()->set_quotas_revision(settings.quotas_revision());
  return answer;
}

bool Quotas::FollowMap() {
  std::map<uint64_t, Account> before = std::exchange(accounts_, {});
  bool changed = false;
  for (const auto& quota : membership_.map().settings().quotas()) {
    if (!Enforces(quota.name_space())) continue;
    const uint64_t mark = MarkOfNamespace(quota.name_space());
    accounts_.insert(before.extract(mark));
    changed |= std::exchange(accounts_[mark].quota, quota.bytes()) != quota.bytes();
  }
  return changed;
}

void Quotas::FillHeartbeat(wire::MetaHeartbeat& heartbeat) const {
  if (accounts_.empty() || !membership_.confirmed()) return;
  for (const auto& [mark, account] : accounts_) {
    wire::MetaHeartbeat::QuotaWatch& watch = *heartbeat.add_quotas();
    watch.set_mark(mark);
    watch.set_step(1 + account.quota / kUnreportedOneIn / roster_.count_up());
  }
}

void Quotas::Account::Forget(NodeId node) {
  const auto holder = holders.extract(node);
  if (!holder) return;
  bytes -= holder.mapped().bytes;
  by_victim.erase({holder.mapped().victim_used, node});
}

void Quotas::StopCounting(NodeId node) {
  for (auto& [mark, account] : accounts_) account.Forget(node);
}

void Quotas::TakeUse(const NodeInfo& node, const wire::QuotaUses::Use& use) {
  const auto found = accounts_.find(use.mark());
  if (found == accounts_.end()) return;
  Account& account = found->second;
  account.Forget(node.id);
  if (!node.stays()) return;  // Its replicas are being copied, and would count twice.
  Holder& holder = account.holders[node.id] = {use.bytes(), use.gone(), use.victim_bytes()};
  account.bytes += use.bytes();
  if (use.has_victim() && use.bytes() > 0) {
    holder.victim_used = loop_.Now() - std::chrono::microseconds(std::min<uint64_t>(
                                           use.victim_unused_us(), std::chrono::years(10) / 1us));
    account.by_victim.emplace(holder.victim_used, node.id);
  }
  if (membership_.confirmed()) Enforce(use.mark(), account);
}

// An order says how much is to have left in all. So one that is repeated for a stale report does no harm, and
// none evicts more because a put has landed since the report.
void Quotas::Enforce(uint64_t mark, Account& account) {
  const Time now = loop_.Now();
  while (account.bytes > account.quota && !account.by_victim.empty()) {
    const NodeId node = account.by_victim.begin()->second;
    Holder& holder = account.holders.at(node);
    if (holder.ordered != kNever) {
      if (now < holder.ordered + kPatience) return;
      account.Forget(node);  // Until it reports. Younger replicas would otherwise go in the place of its own.
      continue;
    }
    account.by_victim.erase(account.by_victim.begin());

    const uint64_t wanted = std::min(account.bytes - account.quota, holder.bytes / kTrimOneIn);
    const uint64_t cut = std::min(holder.bytes, std::max({wanted, holder.victim_bytes, uint64_t{1}}));
    // As if its replicas' ages were spread evenly.
    holder.victim_used += FromSeconds(Seconds(now - holder.victim_used) * static_cast<double>(cut) /
                                      static_cast<double>(holder.bytes));
    holder.ordered = now;
    holder.bytes -= cut;
    account.bytes -= cut;
    if (holder.bytes > 0) account.by_victim.emplace(holder.victim_used, node);

    wire::Message order;
    order.mutable_trim()->set_mark(mark);
    // A surplus victim can be larger than all that counts there.
    order.mutable_trim()->set_gone(holder.gone += std::max(cut, holder.victim_bytes));
    roster_[node].channel->Send(order);
  }
}

}  // namespace rangewell::meta
