#include "node/store/room_maker.h"

#include "node/store/disk.h"
#include "node/store/pinning.h"
#include "node/store/quota_account.h"
#include "node/store/resizer.h"
#include "node/store/spare_offers.h"
#include "node/store/use_reports.h"
#include "storage/eviction/fair_share.h"

namespace rangewell::node {
namespace {

using Among = storage::DiskTier::Among;
using enum storage::DiskTier::Saving;

// Puts go on into this share of the memory, and of the allowance, while keepers are being asked about spares.
constexpr size_t kReserveOneIn = 128;
// Trimming the heap holds up the threads that allocate, so it gets only this share of the time.
constexpr int kTrimmingOneIn = 500;
constexpr Duration kMinBetweenTrims = 2s;
constexpr int kAttemptsToCompact = 3;  // A read may open an object in mid-move.
constexpr size_t kMaxNamespacesSearched = 8;
constexpr Duration kPlacesLastFor = 1s;  // In the order of age, for replicas that are read again and again.

// A put makes room for a few more of its size, so that the questions to keepers and the reports to owners
// share their messages.
size_t PagesToFreeAtOnce(const Arena& arena, size_t page_count) {
  constexpr size_t kPuts = 16;
  constexpr size_t kMemoryOneIn = 1024;
  constexpr uint64_t kMostBytes = 4 * kMiB;
  return std::max(page_count, std::min({kPuts * page_count, arena.page_count() / kMemoryOneIn,
                                        arena.PagesFor(kMostBytes)}));
}

}  // namespace

bool Store::RoomMaker::MakeRoom(const Claim& claim, const Awaited& awaited, InTheWay* in_the_way) {
  bool checked = false;
  for (int attempts = 0; !claim.take();) {
    if (awaited.keepers || awaited.saves) return false;
    if (Compact(claim.slabs_to_empty())) continue;
    if (!std::exchange(checked, true) && !claim.could_succeed()) return false;
    std::optional<InTheWay> reads = FindReadsInTheWay(claim.slabs_to_empty());
    if ((reads && ++attempts < kAttemptsToCompact) || relays_.Shed()) continue;
    if (reads && in_the_way != nullptr) *in_the_way = std::move(*reads);
    if (reads || !claim.give_up()) return false;
  }
  return true;
}

bool Store::RoomMaker::Allocate(std::string_view name_space, size_t page_count, PageRuns& pages,
                                absl::FunctionRef<bool()> could_succeed, absl::FunctionRef<bool()> give_up,
                                Awaited& awaited, InTheWay* in_the_way) {
  bool thawing = false;
  const auto take = [&] {
    // First, since their answers may come at any moment.
    awaited.keepers = awaited.may_await_keepers && arena_->free_pages() < page_count && RoomIsComing();
    if (awaited.keepers) return false;
    const bool frozen = arena_->frozen_slabs() > 0;
    if (arena_->Allocate(name_space, page_count, pages)) return true;
    thawing = frozen && arena_->free_pages() >= page_count;  // The room is there, and will soon be writable.
    awaited.keepers = thawing && awaited.may_await_keepers;
    return false;
  };
  return MakeRoom({.take = take,
                   .slabs_to_empty = [&] { return arena_->SlabsToVacate(name_space); },
                   .could_succeed = could_succeed,
                   .give_up = [&] { return !thawing && give_up(); }},
                  awaited, in_the_way);
}

bool Store::RoomMaker::RoomIsComing() const {
  std::lock_guard lock(mutex_);
  return store_.spares().leaving_overhead() > 0;
}

// What is lent comes back once the replicas that may go have gone.
bool Store::RoomMaker::WouldFitBeside(Beside beside, std::string_view name_space, size_t page_count) const {
  std::lock_guard lock(mutex_);
  const std::vector<Arena::Staying> staying = memory_.Staying(beside);
  const size_t pages =
      arena_->PagesWithinReach(name_space, [&](size_t slab, size_t) { return staying[slab]; });
  return pages + arena_->lent_bytes() / arena_->page_size() >= page_count;
}

// It takes no turn, since readers wait for it.
bool Store::RoomMaker::TakeForRelay(std::string_view name_space, size_t page_count, PageRuns& pages) {
  Awaited nothing;
  return Allocate(
      name_space, page_count, pages,
      [&] { return WouldFitBeside(Beside::kPinsAndViews, name_space, page_count); }, [] { return false; },
      nothing);
}

// Pins give way only to a put that could not fit beside them even without the views.
bool Store::RoomMaker::PutCouldSucceed(std::string_view name_space, size_t page_count) const {
  const auto fits = [&](Beside beside) { return WouldFitBeside(beside, name_space, page_count); };
  return fits(Beside::kPinsAndViews) || (fits(Beside::kViews) && !fits(Beside::kPins));
}

bool Store::RoomMaker::Admit(const Arrival& arrival, std::string_view name_space, size_t page_count) {
  SettleLoans();
  if (arrival.cause == Arrival::kPut) {
    const std::optional<size_t> room = store_.resizer().FreePagesAtNewSize();
    if (room && *room < std::max<size_t>(page_count, 1)) return false;
    // Views may have come since, so a smaller one is looked at once it has failed to allocate.
    if (page_count > arena_->free_pages() && CouldFit(page_count) && !PutCouldSucceed(name_space, page_count))
      return false;
  }
  if (CouldFit(page_count)) return true;
  Preempt(arrival, page_count);
  if (CouldFit(page_count)) return true;
  EvictInUse(arrival, page_count);
  return false;
}

bool Store::RoomMaker::TakePages(const Arrival& arrival, const StoredObject& object, uint64_t bytes,
                                 PageRuns& pages, Awaited& awaited) {
  if (arrival.cause == Arrival::kRepair) return TakeForCopy(arrival, object, bytes, pages, awaited);
  const size_t page_count = arena_->PagesFor(bytes) - object.page_count();
  if (TakeForPut(arrival, object, page_count, pages, awaited)) return true;
  if (awaited.keepers || awaited.saves) return false;
  const size_t pages_to_come = arena_->PagesFor(object.size()) - object.page_count();
  Preempt(arrival, pages_to_come);
  InTheWay in_the_way;
  if (TakeForPut(arrival, object, page_count, pages, awaited, &in_the_way)) return true;
  if (awaited.keepers || awaited.saves) return false;
  EvictInUse(arrival, pages_to_come);
  ClearTheWay(in_the_way, awaited);
  return false;
}

bool Store::RoomMaker::CouldFit(size_t page_count) const {
  if (arena_->free_pages() >= page_count) return true;
  std::lock_guard lock(mutex_);
  return arena_->free_pages() + relays_.pages() + store_.published_pages_ >= page_count;
}

bool Store::RoomMaker::TakeForPut(const Arrival& arrival, const StoredObject& object, size_t page_count,
                                  PageRuns& pages, Awaited& awaited, InTheWay* in_the_way) {
  std::lock_guard making_room(room_mutex_);
  awaited.keepers = awaited.saves = false;
  if (!CouldFit(page_count)) return false;
  if (std::lock_guard lock(mutex_); store_.pinning().cost() > 0) store_.pinning().EndPinsForPuts();
  if (disk_) disk_->SaveAhead(arrival, page_count, kForPut);
  return MakeAllowance(arrival, awaited) && RestoreReserve(arrival, page_count, awaited) &&
         Allocate(
             object.name_space(), page_count, pages,
             [&] { return PutCouldSucceed(object.name_space(), arena_->PagesFor(object.size())); },
             [&] { return GiveUpForPut(arrival, object, page_count, awaited); }, awaited, in_the_way);
}

// The reserve is kept if it can be, but is no reason to refuse an object. False only if room is awaited.
bool Store::RoomMaker::RestoreReserve(const Arrival& arrival, size_t page_count, Awaited& awaited) {
  const bool short_of_room = arrival.cause == Arrival::kPut && !WillHaveRoomFor(page_count);
  while (!WillHaveRoomFor(short_of_room ? PagesToFreeAtOnce(*arena_, page_count) : page_count)) {
    if (relays_.pages() > relays_.reserve()) {
      if (relays_.Shed()) continue;
      // Their pages come back once their readers have been cut off.
      if (relays_.GiveWay()) hooks_.on_preempted();
      if (arena_->free_pages() >= page_count) break;
      awaited.keepers = awaited.may_await_keepers;
      if (awaited.keepers) return false;
    }
    if (!GiveUpOne(arrival, Lacking::kPages, awaited)) break;
  }
  return true;
}

// A pin ends for the pages that this put has come to, and never because other puts under way have the rest.
bool Store::RoomMaker::GiveUpForPut(const Arrival& arrival, const StoredObject& object, size_t page_count,
                                    Awaited& awaited) {
  awaited.keepers = awaited.may_await_keepers && RoomIsComing();
  if (awaited.keepers) {
    // It can take a slab's worth of free pages to empty one. Spare by spare, that would be as many trips.
    const size_t wanted = page_count + arena_->pages_blocked_by_one();
    store_.spares().OfferOldSparesUntil(
        arrival, [&] { return arena_->free_pages() + store_.spares().leaving_pages() >= wanted; });
    return false;
  }
  if (GiveUpOne(arrival, Lacking::kPages, awaited, awaited.may_await_keepers)) return true;
  if (awaited.saves || store_.resizer().IsShrinking()) return false;
  const size_t lent = arena_->lent_bytes();
  SettleLoans();
  if (arena_->lent_bytes() < lent) return true;
  if (WouldFitBeside(Beside::kPinsAndViews, object.name_space(), object.page_count() + page_count))
    return false;
  std::lock_guard lock(mutex_);
  return store_.pinning().BreakOne();
}

// No victim is saved, since that could overwrite the next pinned replica before its turn had come.
bool Store::RoomMaker::GiveUpForPin(const Version& pinned, bool for_pages, Awaited& awaited) {
  if (!GiveUpOne({pinned}, for_pages ? Lacking::kPages : Lacking::kAllowance, awaited)) return false;
  awaited.keepers = RoomIsComing();
  return !awaited.keepers;
}

// What the relays leave of their reserve serves as the puts' too.
bool Store::RoomMaker::WillHaveRoomFor(size_t page_count) const {
  std::lock_guard lock(mutex_);
  const size_t for_relays = relays_.reserve() - std::min(relays_.pages(), relays_.reserve());
  const size_t for_puts = store_.spares().bytes() > 0 ? arena_->page_count() / kReserveOneIn : 0;
  return arena_->free_pages() + store_.spares().leaving_pages() >=
         page_count + std::max(for_relays, for_puts);
}

bool Store::RoomMaker::WithinAllowance(size_t extra) {
  const auto used = [&] { return allowance_.used() + memory_.lingering_overhead(); };
  if (used() >= allowance_.limit()) memory_.SweepLingering();
  return used() < allowance_.limit() + extra;
}

bool Store::RoomMaker::MakeAllowance(const Arrival& arrival, Awaited& awaited) {
  std::unique_lock lock(mutex_);
  const auto give_up_one = [&](bool may_offer) {
    lock.unlock();
    const bool given_up = GiveUpOne(arrival, Lacking::kAllowance, awaited, may_offer);
    lock.lock();
    return given_up;
  };
  while (!WithinAllowance(store_.spares().leaving_overhead())) {
    if (!give_up_one(/*may_offer=*/true)) return false;
  }
  while (!WithinAllowance(allowance_.limit() / kReserveOneIn)) {
    awaited.keepers = awaited.may_await_keepers;
    if (awaited.keepers || !give_up_one(/*may_offer=*/false)) return false;
  }
  return true;
}

storage::EvictionPolicy::Choice Store::RoomMaker::ChooseVictim(std::optional<uint64_t> mark,
                                                               const Arrival& arrival, Kind kind) {
  const auto must_stay = std::bind_front(&Store::MustStay, &store_);
  const storage::EvictionPolicy::Search search{.must_stay = must_stay,
                                               .now = hooks_.now(),
                                               .mark = mark,
                                               .kind = kind,
                                               .heard_until = store_.uses().heard_until()};
  const auto choice =
      mark ? policy_->ChooseVictim(search)
           : storage::ChooseFairly(*policy_, namespaces_, memory_, index_.Find(arrival.version), search);
  store_.uses().AskForUsesIfFresh(choice.replica);
  return choice;
}

// Offers a spare, or else evicts, or at least gets nearer to one of them. False also if a save is awaited.
bool Store::RoomMaker::GiveUpOne(const Arrival& arrival, Lacking lacking, Awaited& awaited, bool may_offer) {
  if (arrival.cause == Arrival::kRepair) return DemoteForCopy(arrival);
  if (store_.resizer().IsShrinking()) return false;
  ObjectRef victim;  // Freed after the lock is released.
  std::lock_guard lock(mutex_);
  const auto must_stay = std::bind_front(&Store::MustStay, &store_);
  const auto take = [&](Replica* replica) {
    if (replica == nullptr) return false;
    awaited.saves = disk_ && hooks_.now() < awaited.may_await_saves_until && disk_->AwaitSave(*replica);
    if (!awaited.saves) victim = store_.Evict(*replica, arrival);
    return true;
  };
  const auto take_outgoing = [&](Among among) {
    return disk_ && take(disk_->tier().NextToLeave(among, must_stay));
  };
  // Reads may have taken back all that was saved ahead. Their copies still serve until more has been.
  const auto take_recalled = [&](uint64_t mark) {
    Replica* replica = disk_->OldestBackInMemory(mark);
    if (replica != nullptr) victim = store_.quotas().Yield(*replica);
    return replica != nullptr || store_.back_in_memory_.Refresh(mark, hooks_.now() - kPlacesLastFor);
  };
  const auto give_up = [&](std::optional<uint64_t> mark) {
    if (may_offer && store_.spares().OfferOldSpare(arrival, mark) != SpareOffers::Step::kNone) return true;
    if (!mark && disk_ &&
        (take_outgoing(Among::kSavedOrDeclined) ||
         std::ranges::any_of(namespaces_.LargestFirst() | std::views::take(kMaxNamespacesSearched),
                             take_recalled) ||
         take_outgoing(Among::kAllButSaving)))
      return true;
    if (mark && disk_ && take(disk_->tier().OldestOutgoing(*mark, must_stay))) return true;
    const auto [replica, unfinished] = ChooseVictim(mark, arrival);
    if (replica == nullptr) return unfinished;
    return (may_offer && store_.spares().Offer(*replica, arrival)) || take(replica);
  };
  const bool found = lacking == Lacking::kPages
                         ? give_up(std::nullopt)
                         : std::ranges::any_of(allowance_.FurthestOverFirst(), give_up) ||
                               take_outgoing(Among::kAllButSaving);
  return (found || take_outgoing(Among::kSaving)) && !awaited.saves;
}

// A few survivors can keep much of the heap resident, so only a measurement shows what may be given back,
// and what is left.
void Store::RoomMaker::SettleLoans() {
  io::Descriptor borrowed;  // Closing it frees a slab, so it waits until the lock is released.
  std::unique_lock lock(mutex_);
  borrowed = allowance_.Borrow(relays_.reserve());
  const bool urgent = allowance_.MustMeasure() && next_trim_ != kNever;
  if (!urgent && !allowance_.counts_holes() && !allowance_.CanRepay(0, memory_.lingering_overhead())) return;
  const Time began = hooks_.now();
  if (!urgent && began < next_trim_) return;
  next_trim_ = kNever;
  lock.unlock();
  const size_t resident = hooks_.trim_heap();
  const size_t heap =
      resident - std::min(resident, arena_->PrivateBytes() + storage::BlockBuffer::PooledBytes());
  lock.lock();
  next_trim_ = began + std::max<Duration>(kMinBetweenTrims, (hooks_.now() - began) * kTrimmingOneIn);
  allowance_.Measured(heap, memory_.lingering_overhead());
  while (allowance_.CanRepay(heap, memory_.lingering_overhead())) arena_->ReclaimSlab();
}

}  // namespace rangewell::node
