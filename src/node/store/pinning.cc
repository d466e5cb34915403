#include "node/store/pinning.h"

#include "node/store/disk.h"
#include "node/store/spare_offers.h"

namespace rangewell::node {
namespace {

// The shares of a node that one namespace may pin, that all may, and that is left to puts whatever copies
// bring.
constexpr uint64_t kOneNamespaceOneIn = 4;
constexpr uint64_t kAllNamespacesOneIn = 2;
constexpr uint64_t kLeftToPutsOneIn = 4;

}  // namespace

// Its share of the pages or of the allowance, whichever is larger, in bytes of the node's memory.
uint64_t Store::Pinning::CostOfPin(const Replica& replica) const {
  const uint64_t overhead =
      std::max<uint64_t>(replica.overhead, storage::Allowance::OverheadOf(replica.key(), 0));
  return std::max(arena_->PagesFor(replica.size) * arena_->page_size(),
                  overhead * (1 + store_.capacity() / storage::Allowance::BaseFor(store_.capacity())));
}

Keeping Store::Pinning::PinFor(const Version& version, Duration span, std::optional<uint64_t> budget,
                               bool shortens) {
  std::lock_guard lock(mutex_);
  EndClientPins();
  Replica* replica = store_.FindPublished(version);
  if (replica == nullptr) return {};
  if (span == 0s) {
    EndClientPin(*replica);
    return store_.KeepingOf(*replica, Keeping::kDone);
  }
  const uint64_t cost = CostOfPin(*replica);
  if (budget && !replica->client_pinned &&
      (client_pins_.BytesOf(replica->mark()) + replica->size > *budget ||
       client_pins_.CostTo(replica->mark()) + cost > store_.capacity() / kOneNamespaceOneIn ||
       client_pins_.cost() + cost > store_.capacity() / kAllNamespacesOneIn))
    return store_.KeepingOf(*replica, Keeping::kOverBudget);

  const Keeping::Outcome outcome = replica->memory != nullptr ? Keeping::kDone : disk_->Fetch(*replica);
  // One that is on its way is pinned already, so that it stays once it has come.
  if (outcome != Keeping::kNoRoom || !budget) {
    if (shortens) EndClientPin(*replica);
    AddClientPin(*replica, hooks_.now() + span);
  } else {
    EndClientPin(*replica);
  }
  return store_.KeepingOf(*replica, outcome);
}

void Store::Pinning::AddClientPin(Replica& replica, Time until) {
  if (until <= hooks_.now()) return;
  if (until < client_pins_.next_end()) hooks_.on_earlier_expiry();
  if (InPolicy(replica)) store_.spares().EndOffer(replica);
  store_.HideFromEviction(replica);
  if (replica.outgoing) disk_->tier().Recall(replica);
  client_pins_.Add(replica, until, CostOfPin(replica));
}

void Store::Pinning::EndClientPin(Replica& replica) {
  if (!replica.client_pinned) return;
  client_pins_.Remove(replica);
  if (!InPolicy(replica)) return;
  store_.policy_->Restore(replica, hooks_.now());
  store_.ShowToEviction(replica);
  store_.spares().EndOffer(replica);
}

Time Store::Pinning::EndExpired() {
  std::lock_guard lock(mutex_);
  EndClientPins();
  return client_pins_.next_end();
}

// Those whose time has come, and any that would keep a put of so many pages out.
void Store::Pinning::EndClientPins(size_t pages_wanted) {
  const uint64_t wanted = std::max((pages_wanted + arena_->pages_blocked_by_one()) * arena_->page_size(),
                                   store_.capacity() / kLeftToPutsOneIn);
  for (size_t left = kReplicasPerLock; left > 0 && client_pins_.cost() > 0; --left) {
    std::optional<Version> next = client_pins_.NextEnded(hooks_.now());
    if (!next && pages_wanted > 0 && client_pins_.cost() + wanted > store_.capacity()) {
      next = client_pins_.OfLargest();
      ++broken_pins_;
    }
    if (!next) return;
    EndClientPin(*store_.FindPublished(*next));
  }
}

}  // namespace rangewell::node
