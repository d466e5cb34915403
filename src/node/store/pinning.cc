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
  if (!replica.client_pinned) store_.memory_.CountPin(replica, true);
  client_pins_.Add(replica, until, CostOfPin(replica));
}

void Store::Pinning::Remove(Replica& replica) {
  if (replica.client_pinned) store_.memory_.CountPin(replica, false);
  client_pins_.Remove(replica);
}

void Store::Pinning::EndClientPin(Replica& replica) {
  if (!replica.client_pinned) return;
  Remove(replica);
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

void Store::Pinning::EndClientPins() {
  for (size_t left = kReplicasPerLock; left > 0 && client_pins_.cost() > 0; --left) {
    const std::optional<Version> next = client_pins_.NextEnded(hooks_.now());
    if (!next) return;
    EndClientPin(*store_.FindPublished(*next));
  }
}

void Store::Pinning::EndPinsForPuts() {
  EndClientPins();
  const uint64_t most = store_.capacity() - store_.capacity() / kLeftToPutsOneIn;
  for (size_t left = kReplicasPerLock; left > 0 && client_pins_.cost() > most; --left) BreakOne();
}

bool Store::Pinning::BreakOne() {
  const std::optional<Version> ended = client_pins_.NextEnded(hooks_.now());
  const std::optional<Version> next = ended ? ended : client_pins_.OfLargest();
  if (!next) return false;
  broken_pins_ += ended ? 0 : 1;
  EndClientPin(*store_.FindPublished(*next));
  return true;
}

}  // namespace rangewell::node
