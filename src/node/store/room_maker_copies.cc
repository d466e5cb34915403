// How a Store makes room for a copy, and how much it tells its owners that it has.
#include "node/store/disk.h"
#include "node/store/resizer.h"
#include "node/store/room_maker.h"
#include "node/store/spare_offers.h"

namespace rangewell::node {
namespace {

constexpr auto kForCopy = storage::DiskTier::Saving::kForCopy;
// Room that one namespace's copy could not reach may suit another's, so it is soon reported again.
constexpr Duration kOutOfReachFor = 5s;
// While spares are being offered, it looks this often for each slab's worth whether they are enough.
constexpr size_t kLooksPerSlab = 8;
// A copy runs on the thread that sends heartbeats. After so many offers it awaits their answers.
constexpr size_t kMostOffersAtOnce = 65'536;

size_t Beyond(size_t amount, size_t kept) { return amount - std::min(amount, kept); }

}  // namespace

Room Store::RoomMaker::room() {
  SettleLoans();
  // Otherwise nodes that shrink side by side would hand each other the room that they had just made.
  if (const std::optional<size_t> free = store_.resizer().FreePagesAtNewSize())
    return {*free * arena_->page_size(), *free * arena_->page_size()};
  std::lock_guard lock(mutex_);
  // The next put would evict to get the relays' reserve back.
  const size_t reserve = index_.size() > allowance_.unpublished() ? relays_.reserve() : 0;
  const Disk::ForCopies saved = disk_ ? disk_->RoomForCopies() : Disk::ForCopies();
  const size_t unused =
      WithinAllowance(saved.overhead) ? arena_->free_pages() + relays_.pages() + saved.pages : reserve;
  const size_t spares = policy_->PagesOfOldSpares() + store_.spares().leaving_pages();
  if (out_of_reach_ > 0 && hooks_.now() >= out_of_reach_until_) out_of_reach_ = 0;
  // No other node's shrink should drop objects for a drive's hiccup.
  const size_t to_come = saved.pages_to_come + (disk_ ? disk_->PagesForCopiesOnceRested() : 0);
  const size_t all = Beyond(unused + spares + to_come, reserve + out_of_reach_);
  return {std::min(Beyond(unused, reserve), all) * arena_->page_size(), all * arena_->page_size()};
}

size_t Store::RoomMaker::PagesWithinReachOfCopy(std::string_view name_space, bool once_shed) const {
  std::lock_guard lock(mutex_);
  if (arena_->pages_blocked_by_one() == 1)
    return arena_->free_pages() + (once_shed ? store_.spares().leaving_pages() : 0);
  const std::vector<Arena::Staying> viewed = memory_.Staying(Beside::kViews);
  std::vector<size_t> leaving(viewed.size());
  if (once_shed) {
    store_.spares().VisitLeaving([&](const Replica& spare) {
      for (const PageRun& run : storage::MemoryTier::RunsOf(spare))
        leaving[arena_->SlabOf(run.first)] += run.count;
    });
  }
  return arena_->PagesWithinReach(name_space, [&](size_t slab, size_t used) {
    return Arena::Staying{used - leaving[slab], viewed[slab].fixed};
  });
}

// Or its owner would order the same copy for ever.
void Store::RoomMaker::NoteOutOfReach(std::string_view name_space, size_t page_count) {
  const size_t reachable =
      std::min(PagesWithinReachOfCopy(name_space, /*once_shed=*/true), Beyond(page_count, 1));
  const size_t reported = room().with_spares / arena_->page_size();
  std::lock_guard lock(mutex_);
  out_of_reach_ += Beyond(reported, arena_->InWholeBlocks(reachable));
  out_of_reach_until_ = hooks_.now() + kOutOfReachFor;
}

// An offer costs nothing until its keeper answers, on this thread. So the offers themselves are the check.
bool Store::RoomMaker::OfferForRepair(const Version& repaired, std::string_view name_space, uint64_t bytes) {
  const Room before = room();
  if (before.with_spares < bytes) return false;
  const size_t page_count = arena_->PagesFor(bytes);
  const size_t lacking = (Beyond(bytes, before.free) + arena_->page_size() - 1) / arena_->page_size();
  const size_t within_reach = PagesWithinReachOfCopy(name_space, /*once_shed=*/false);
  if (lacking == 0 && within_reach >= page_count) return false;

  SpareOffers& spares = store_.spares();
  spares.BeginOffersForRepair(repaired);
  const Arrival arrival{repaired, Arrival::kRepair};
  const size_t stranded = Beyond(arena_->free_pages(), within_reach);
  const bool saving = disk_ && disk_->SaveAhead(arrival, page_count + stranded, kForCopy);
  std::unique_lock lock(mutex_);
  const Disk::ForCopies saved = disk_ ? disk_->RoomForCopies() : Disk::ForCopies();
  lock.unlock();
  // If nothing is lacking, the copy has had what it could of these already.
  const size_t takeable = lacking > 0 ? relays_.pages() + saved.pages : 0;
  size_t leaving = 0, offers = 0;
  for (size_t wanted = lacking;; wanted = leaving + 1 + arena_->pages_blocked_by_one() / kLooksPerSlab) {
    const bool offered = spares.OfferOldSparesUntil(arrival, [&] {
      leaving = spares.leaving_pages();
      return leaving >= wanted || ++offers >= kMostOffersAtOnce;
    });
    const bool fits =
        leaving >= lacking && takeable + PagesWithinReachOfCopy(name_space, /*once_shed=*/true) >= page_count;
    if (fits || offers >= kMostOffersAtOnce) return true;
    if (!offered) break;
  }
  if (leaving < lacking ? saving : saved.pages + saved.pages_to_come > 0) return true;
  spares.EndOffersForRepair();
  if (leaving >= lacking) NoteOutOfReach(name_space, page_count);
  return false;
}

bool Store::RoomMaker::DemoteForCopy(const Arrival& arrival) {
  ObjectRef demoted;  // Freed after the lock is released.
  std::lock_guard lock(mutex_);
  Replica* saved = disk_ ? disk_->NextSaved() : nullptr;
  if (saved != nullptr) demoted = store_.Evict(*saved, arrival);
  return saved != nullptr;
}

bool Store::RoomMaker::TakeForCopy(const Arrival& arrival, const StoredObject& object, uint64_t bytes,
                                   PageRuns& pages, Awaited& awaited) {
  const std::string_view name_space = object.name_space();
  const size_t page_count = arena_->PagesFor(bytes) - object.page_count();
  // Its owner compares bytes with the room, so what fills up its last block may come from the relays'
  // reserve.
  const uint64_t needed = std::max<uint64_t>(bytes, 1);
  const auto await_more = [&] {
    awaited.keepers = awaited.may_await_keepers && OfferForRepair(arrival.version, name_space, needed);
    return false;
  };
  std::lock_guard making_room(room_mutex_);
  awaited.keepers = awaited.saves = false;
  if (room().free < needed) return await_more();
  if (disk_) disk_->SaveAhead(arrival, page_count, kForCopy);
  return MakeAllowance(arrival, awaited) && RestoreReserve(arrival, page_count, awaited) &&
         Allocate(
             name_space, page_count, pages,
             [&] {
               const bool fits = WouldFitBeside(Beside::kPinsAndViews, name_space, page_count);
               if (!fits) NoteOutOfReach(name_space, page_count);
               return fits;
             },
             [&] { return DemoteForCopy(arrival) || await_more(); }, awaited);
}

}  // namespace rangewell::node
