// How a Store brings a replica back from a drive, for reads, a prefetch or a pin.
#include "node/store/disk.h"
#include "node/store/quota_account.h"
#include "node/store/room_maker.h"
#include "node/store/spare_offers.h"

namespace rangewell::node {
namespace {

using storage::DiskCopy;
using storage::DiskRef;
constexpr auto kForCopy = storage::DiskTier::Saving::kForCopy;

constexpr size_t kLargestPromotionOneIn = 16;
constexpr size_t kLargestFetchOneIn = 4;
constexpr size_t kMaxFetches = 1024;  // That wait, and that have ended in each way.
constexpr Duration kFetchCountsFor =
    1s;  // After its end, or its last question. A client asks again well within that.
// As ReadHistory counts them. That takes three reads within about a second, or more over several.
constexpr double kPromoteFromReads = 2.5;

}  // namespace

void Store::Disk::ConsiderPromoting(const Replica& replica, const DiskRef& copy) {
  Promotions& promotions = promotions_.at(&copy->log);
  if (promotions.busy || replica.size > store_.capacity() / kLargestPromotionOneIn) return;
  if (replica.reads()->recent(Now()) < kPromoteFromReads) return;
  // Without a lease its disk may yet be disowned.
  if (!store_.leases_.Cover(replica.key_hash(), Now())) return;
  promotions.busy = true;
  copy->log.Post([this, copy] { BeginPromotion(copy); });
}

Keeping::Outcome Store::Disk::Fetch(const Replica& replica) {
  if (replica.size > store_.capacity() / kLargestFetchOneIn) return Keeping::kNoRoom;
  if (const auto failed = failed_fetches_.extract(replica.version);
      failed && Now() < failed.mapped() + kFetchCountsFor)
    return Keeping::kNoRoom;
  Promotions& promotions = promotions_.at(&tier_.Open(replica)->log);
  auto& asked = promotions.asked;
  if (const auto waiting = std::ranges::find(asked, replica.version, &std::pair<Version, Time>::first);
      waiting != asked.end()) {
    waiting->second = Now();
  } else if (asked.size() < kMaxFetches) {
    asked.emplace_back(replica.version, Now());
  }
  FetchNext(promotions);
  return Keeping::kOnItsWay;
}

Keeping::Outcome Store::Disk::Prefetch(const Replica& replica) {
  const auto came = unclaimed_fetches_.extract(replica.version);
  if (replica.memory != nullptr) return Keeping::kDone;
  return came && Now() < came.mapped() + kFetchCountsFor ? Keeping::kNoRoom : Fetch(replica);
}

void Store::Disk::NoteEnd(std::map<Version, Time>& fetches, const Version& version) const {
  if (fetches.size() == kMaxFetches) fetches.clear();
  fetches[version] = Now();
}

void Store::Disk::FetchNext(Promotions& promotions) {
  for (; !promotions.busy && !promotions.asked.empty(); promotions.asked.pop_front()) {
    const auto [version, asked_at] = promotions.asked.front();
    const Replica* replica = store_.FindPublished(version);
    if (replica == nullptr || replica->memory != nullptr || !store_.leases_.Cover(replica->key_hash(), Now()))
      continue;
    const DiskRef copy = tier_.Open(*replica);
    const bool abandoned = !replica->client_pinned && Now() >= asked_at + kFetchCountsFor;
    if (abandoned || &promotions_.at(&copy->log) != &promotions) continue;
    promotions.busy = true;
    copy->log.Post([this, copy] { BeginPromotion(copy); });
  }
}

bool Store::Disk::CouldDemoteFor(const DiskCopy& copy, size_t page_count) const {
  std::lock_guard lock(store_.mutex_);
  size_t pages = store_.arena_->free_pages() + store_.spares().leaving_pages() +
                 (tier_.outgoing() - tier_.declined()).pages + RoomForCopies().pages_to_come;
  int passed = 0;
  store_.back_in_memory_.Oldest(MarkOf(copy.version), [&](const Replica& replica) {
    ++passed;
    return (pages += replica.pages) < page_count;
  });
  return pages >= page_count || passed >= storage::AgeOrder::kMaxPassedOver;
}

// Unless it is pinned, it takes only free memory and that of replicas which have been saved, so it evicts
// nothing. Unlike a copy, it cannot wait for saves or keepers. It is then on its way, and the client's next
// question begins it again.
Keeping::Outcome Store::Disk::TakePagesToPromote(const DiskCopy& copy, PageRuns& pages) {
  RoomMaker& room_maker = store_.room_maker();
  const auto making_room = room_maker.TakeTurn();
  const size_t page_count = store_.arena_->PagesFor(copy.manifest->size());
  const bool pinned = store_.Locate(copy.version).pinned_for > 0s;
  Awaited awaited;
  const auto demote_one = [&](bool for_pages) {
    ObjectRef demoted;  // Freed after the lock is released.
    std::lock_guard lock(store_.mutex_);
    Replica* saved =
        pinned || !for_pages || tier_.saved().pages > PagesKeptForPuts() / 2 ? NextSaved() : nullptr;
    awaited.saves = saved == nullptr && (tier_.MoreWillBeSaved() || SaveNextForCopies());
    // If the drives are full, one that was promoted earlier makes way.
    if (saved == nullptr && !awaited.saves) saved = OldestBackInMemory(MarkOf(copy.version));
    if (saved != nullptr) demoted = store_.quotas().Yield(*saved);
    return saved != nullptr;
  };
  const auto give_up = [&](bool for_pages) {
    return demote_one(for_pages) ||
           (pinned && !awaited.saves && room_maker.GiveUpForPin(copy.version, for_pages, awaited));
  };
  const auto could_succeed = [&] {
    return room_maker.WouldFitBeside(RoomMaker::Beside::kPinsAndViews, copy.name_space, page_count) &&
           (pinned || CouldDemoteFor(copy, page_count));
  };
  const auto has_allowance = [&] {
    std::lock_guard lock(store_.mutex_);
    return room_maker.WithinAllowance();
  };
  const auto failure = [&] {
    return awaited.saves || awaited.keepers ? Keeping::kOnItsWay : Keeping::kNoRoom;
  };

  SaveAhead({copy.version}, page_count, kForCopy);
  if (page_count > store_.arena_->free_pages() && !could_succeed()) return Keeping::kNoRoom;
  while (!room_maker.WillHaveRoomFor(page_count) || !has_allowance()) {
    if (!give_up(/*for_pages=*/!room_maker.WillHaveRoomFor(page_count))) return failure();
  }
  // Pages that are free by then lie in other namespaces' slabs.
  const auto give_up_more = [&] {
    SaveAhead({copy.version}, page_count + store_.arena_->free_pages(), kForCopy);
    return give_up(/*for_pages=*/true);
  };
  awaited.may_await_keepers = true;
  return room_maker.Allocate(copy.name_space, page_count, pages, could_succeed, give_up_more, awaited)
             ? Keeping::kDone
             : failure();
}

void Store::Disk::BeginPromotion(const DiskRef& copy) {
  Promotions& promotions = promotions_.at(&copy->log);
  PageRuns pages;
  if (const Keeping::Outcome outcome = TakePagesToPromote(*copy, pages); outcome != Keeping::kDone) {
    std::lock_guard lock(store_.mutex_);
    if (outcome == Keeping::kNoRoom) NoteEnd(failed_fetches_, copy->version);
    promotions.busy = false;
    return FetchNext(promotions);
  }
  const uint64_t size = copy->manifest->size();
  promotions.current = std::make_unique<Promotion>();
  promotions.current->copy = copy;
  promotions.current->object = std::make_shared<StoredObject>(store_.arena_, pages, size, copy->name_space);
  promotions.current->read.emplace(copy, std::vector<Extent>{{0, size}});
  ContinuePromotion(promotions);
}

void Store::Disk::ContinuePromotion(Promotions& promotions) {
  auto& [copy, object, read, part] = *promotions.current;
  const Parts& parts = object->parts();
  for (; part < parts.count() && read->ready(); ++part) {
    const std::byte* next = read->Next().bytes.data();
    object->ForEachBuffer(parts.Begin(part), parts.End(part), [&](Buffer room) {
      std::copy_n(std::exchange(next, next + room.size()), room.size(), room.data());
    });
    object->Mark(part);
  }
  if (part == parts.count() || read->failed()) return EndPromotion(promotions, part == parts.count());
  read->Release();
  read->WhenReady([this, &promotions, &log = copy->log] {
    log.Post([this, &promotions] { ContinuePromotion(promotions); });
  });
}

void Store::Disk::EndPromotion(Promotions& promotions, bool filled) {
  const DiskRef copy = filled ? promotions.current->copy : nullptr;
  const ObjectRef object = filled ? promotions.current->object : nullptr;
  promotions.current.reset();
  if (filled) object->set_manifest(copy->manifest);
  std::lock_guard lock(store_.mutex_);
  promotions.busy = false;
  Replica* replica = filled && copy->ManifestIntact() ? tier_.Find(*copy) : nullptr;
  if (replica != nullptr) {
    ++store_.stats_.promotions;
    NoteEnd(unclaimed_fetches_, replica->version);
    ReturnToMemory(*replica, object, Now());
  }
  FetchNext(promotions);
}

void Store::Disk::ReturnToMemory(Replica& replica, const ObjectRef& object, Time now) {
  store_.memory_.Admit(replica, object);
  store_.allowance_.Readmit(replica, store_.memory_.Settle(replica));
  store_.EnterMemory(replica, now);
  NoteSharing(replica);
  store_.quotas().LetYield(replica);
}

}  // namespace rangewell::node
