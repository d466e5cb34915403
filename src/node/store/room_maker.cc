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

// With `more` that it is about to get. 0 unless it is a put.
size_t PagesOfPut(storage::Index& index, const Arrival& arrival, size_t more) {
  const Replica* arriving = arrival.cause == Arrival::kPut ? index.Find(arrival.version) : nullptr;
  return arriving != nullptr ? std::max<size_t>(1, arriving->pages + more) : 0;
}

}  // namespace

bool Store::RoomMaker::Admit(const Arrival& arrival, size_t page_count) {
  SettleLoans();
  if (CouldFit(page_count)) return true;
  Preempt(arrival, page_count);
  if (CouldFit(page_count)) return true;
  EvictInUse(arrival, page_count);
  return false;
}

bool Store::RoomMaker::TakePages(const Arrival& arrival, const StoredObject& object, uint64_t bytes,
                                 PageRuns& pages, Awaited& awaited) {
  const size_t page_count = arena_->PagesFor(bytes) - object.page_count();
  if (MakeRoom(arrival, object.name_space(), page_count, pages, awaited)) return true;
  if (awaited.keepers || awaited.saves) return false;
  const size_t pages_to_come = arena_->PagesFor(object.size()) - object.page_count();
  Preempt(arrival, pages_to_come);
  InTheWay in_the_way;
  if (MakeRoom(arrival, object.name_space(), page_count, pages, awaited, &in_the_way)) return true;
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

bool Store::RoomMaker::MakeRoom(const Arrival& arrival, std::string_view name_space, size_t page_count,
                                PageRuns& pages, Awaited& awaited, InTheWay* in_the_way) {
  std::lock_guard making_room(room_mutex_);
  awaited.keepers = awaited.saves = false;
  if (!CouldFit(page_count)) return false;
  if (std::lock_guard lock(mutex_); store_.pinning().cost() > 0)
    store_.pinning().EndClientPins(PagesOfPut(index_, arrival, page_count));
  // Its owner compares bytes with the room, so what fills up its last block may come from the relays'
  // reserve.
  if (arrival.cause == Arrival::kRepair && arena_->PagesFor(room().free) < page_count) return false;
  if (disk_) disk_->SaveAhead(arrival, page_count, arrival.cause == Arrival::kPut ? kForPut : kForCopy);
  if (!MakeAllowance(arrival, awaited)) return false;
  // The reserve is kept if it can be, but is no reason to refuse an object.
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
  return AllocateOrCompact(arrival, name_space, page_count, pages, awaited, in_the_way);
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
  if (arrival.cause == Arrival::kRepair) return disk_ && take(disk_->NextSaved());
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

Room Store::RoomMaker::room() {
  SettleLoans();
  std::lock_guard lock(mutex_);
  // The next put would evict to get the relays' reserve back.
  const size_t reserve = index_.size() > allowance_.unpublished() ? relays_.reserve() : 0;
  const Disk::ForCopies saved = disk_ ? disk_->RoomForCopies() : Disk::ForCopies();
  const size_t unused =
      WithinAllowance(saved.overhead) ? arena_->free_pages() + relays_.pages() + saved.pages : reserve;
  const size_t spares = policy_->PagesOfOldSpares() + store_.spares().leaving_pages();
  const auto bytes_in = [&](size_t pages) {
    return (pages - std::min(pages, reserve)) * arena_->page_size();
  };
  return {bytes_in(unused), bytes_in(unused + spares + saved.pages_to_come)};
}

bool Store::RoomMaker::OfferForRepair(const Version& repaired, uint64_t bytes) {
  const Room before = room();
  if (before.free >= bytes || before.with_spares < bytes) return false;
  store_.spares().BeginOffersForRepair(repaired);
  const Arrival arrival{repaired, Arrival::kRepair};
  const bool saving = disk_ && disk_->SaveAhead(arrival, arena_->PagesFor(bytes), kForCopy);
  return store_.spares().OfferOldSparesUntil(arrival, [&] {
    return before.free + store_.spares().leaving_pages() * arena_->page_size() >= bytes;
  }) || saving;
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
