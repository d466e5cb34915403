// How a Store keeps what clients have pinned, and fetches what they will want. See journal/pins.md.
//
// A pinned replica is taken out of the eviction policy, so nothing that makes room ever comes upon it, and it
// is no spare. Its pin is a time on this node's clock, which each copy of it is given.
#include "node/store_disk.h"

namespace rangewell::node {
namespace {

// The shares of a node that one namespace may pin, that all may, and that is left to puts whatever copies
// bring.
constexpr uint64_t kOneNamespaceOneIn = 4;
constexpr uint64_t kAllNamespacesOneIn = 2;
constexpr uint64_t kLeftToPutsOneIn = 4;

}  // namespace

Keeping Store::KeepingOf(const Replica& replica, Keeping::Outcome outcome) const {
  const Time now = hooks_.now();
  return {outcome, replica.memory != nullptr, std::max(client_pins_.Until(replica), now) - now};
}

Keeping Store::Locate(const Version& version) {
  std::lock_guard lock(mutex_);
  const Replica* replica = FindPublished(version);
  return replica != nullptr ? KeepingOf(*replica, Keeping::kDone) : Keeping();
}

Keeping Store::Prefetch(const Version& version) {
  std::lock_guard lock(mutex_);
  Replica* replica = FindPublished(version);
  if (replica == nullptr) return {};
  replica->last_used = hooks_.now();
  ReturnToPolicy(*replica);
  if (InPolicy(*replica)) policy_->Touch(*replica, replica->last_used);
  return KeepingOf(*replica, replica->memory != nullptr ? Keeping::kDone : disk_->Fetch(*replica));
}

// Its share of the pages or of the allowance, whichever is larger, in bytes of the node's memory.
uint64_t Store::CostOfPin(const Replica& replica) const {
  const uint64_t overhead =
      std::max<uint64_t>(replica.overhead, storage::Allowance::OverheadOf(replica.key(), 0));
  return std::max(arena_->PagesFor(replica.size) * arena_->page_size(),
                  overhead * (1 + capacity() / storage::Allowance::BaseFor(capacity())));
}

Keeping Store::PinFor(const Version& version, Duration span, std::optional<uint64_t> budget) {
  std::lock_guard lock(mutex_);
  EndClientPins();
  Replica* replica = FindPublished(version);
  if (replica == nullptr) return {};
  const bool was_pinned = replica->client_pinned;
  if (span == 0s) {
    EndClientPin(*replica);
    return KeepingOf(*replica, Keeping::kDone);
  }
  const uint64_t cost = CostOfPin(*replica);
  if (budget && !was_pinned &&
      (client_pins_.BytesOf(replica->mark()) + replica->size > *budget ||
       client_pins_.CostTo(replica->mark()) + cost > capacity() / kOneNamespaceOneIn ||
       client_pins_.cost() + cost > capacity() / kAllNamespacesOneIn))
    return KeepingOf(*replica, Keeping::kOverBudget);

  const Keeping::Outcome outcome = replica->memory != nullptr ? Keeping::kDone : disk_->Fetch(*replica);
  // One that is on its way is pinned already, so that it stays once it has come.
  if (outcome != Keeping::kNoRoom || !budget) {
    AddClientPin(*replica, hooks_.now() + span);
  } else {
    EndClientPin(*replica);
  }
  Keeping keeping = KeepingOf(*replica, outcome);
  keeping.was_pinned = was_pinned;
  return keeping;
}

void Store::AddClientPin(Replica& replica, Time until) {
  if (until <= hooks_.now()) return;
  LeavePolicy(replica);
  if (replica.outgoing) disk_->tier().Recall(replica);
  client_pins_.Add(replica, until, CostOfPin(replica));
}

void Store::EndClientPin(Replica& replica) {
  if (!replica.client_pinned) return;
  client_pins_.Remove(replica);
  if (InPolicy(replica)) EnterPolicy(replica, hooks_.now());
}

// Those whose time has come, and any that would keep a put of so many pages out.
void Store::EndClientPins(size_t pages_wanted) {
  const uint64_t wanted = std::max((pages_wanted + arena_->pages_blocked_by_one()) * arena_->page_size(),
                                   capacity() / kLeftToPutsOneIn);
  for (size_t left = kReplicasPerLock; left > 0 && client_pins_.cost() > 0; --left) {
    std::optional<Version> next = client_pins_.NextEnded(hooks_.now());
    if (!next && pages_wanted > 0 && client_pins_.cost() + wanted > capacity()) {
      next = client_pins_.OfLargest();
      ++stats_.broken_pins;
    }
    if (!next) return;
    EndClientPin(*FindPublished(*next));
  }
}

}  // namespace rangewell::node
