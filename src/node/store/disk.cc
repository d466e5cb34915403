#include "node/store/disk.h"

#include "node/store/quota_account.h"
#include "node/store/room_maker.h"
#include "node/store/spare_offers.h"

namespace rangewell::node {
namespace {

using storage::DiskCopy;
using storage::DiskLog;
using storage::DiskRef;
using storage::DiskTier;
using enum DiskTier::Saving;

// This share of memory is saved ahead of need. A put waits only once a burst has outrun the drives by that
// much.
constexpr size_t kOutgoingOneIn = 8;
// Drives that have kept puts waiting for this long in all, and have not caught up meanwhile, are too slow.
constexpr Duration kMostWaitedForSaves = 2s;
constexpr Duration kLongestPauseInAWait = 50ms;
// They have caught up when no more than this share of what is outgoing is still on its way to them.
constexpr size_t kCaughtUpAtOneIn = 4;
// Copies leave this share of memory's allowance to puts.
constexpr size_t kKeptForPutsOneIn = 16;
// Looking for something that a drive will take, copies make no more than this share outgoing in vain.
constexpr size_t kMaxDeclinedOneIn = 4;

}  // namespace

// What this put takes should have been saved for the last one, so there must be as much again for the next.
// Only a put may have a save overwrite another object.
bool Store::Disk::SaveAhead(const Arrival& arrival, size_t page_count, DiskTier::Saving saving) {
  for (size_t steps = 0;; ++steps) {
    std::lock_guard lock(store_.mutex_);
    if (saving == kForPut && steps == 0 && HasCaughtUp()) waited_for_saves_ = {};
    const auto [replica, unfinished] = ChooseToSave(arrival, page_count, saving);
    // A repair runs on the thread that sends heartbeats.
    if ((replica == nullptr && !unfinished) || (saving == kForCopy && steps >= kReplicasPerLock)) {
      // Objects may have left the drives meanwhile, or a drive's rest may be over.
      if ((saving == kForCopy ? tier_.unsaved() : tier_.awaiting_room()).count > 0) tier_.Wake();
      return tier_.unsaved().count > 0;
    }
    if (replica == nullptr) continue;
    if (arrival.cause != Arrival::kRepair && store_.spares().Offer(*replica, arrival)) continue;
    store_.LeavePolicy(*replica);
    tier_.Admit(*replica, saving);
  }
}

// Nothing if enough is outgoing, for the pages and for the allowance alike.
storage::EvictionPolicy::Choice Store::Disk::ChooseToSave(const Arrival& arrival, size_t page_count,
                                                          DiskTier::Saving saving) {
  const DiskTier::Amount coming =
      tier_.outgoing() - (saving == kForPut ? tier_.awaiting_room() + tier_.held_up() : tier_.declined());
  const size_t ahead = PagesAhead();
  // Copies take nothing once the drives are full, so their own lead must have run out by then.
  const size_t lead = saving == kForCopy ? std::min(ahead / 2, FreePagesOnDrives()) : 0;
  const size_t wanted = 2 * page_count + ahead + lead;
  const bool lacks_pages =
      store_.arena_->free_pages() + store_.spares().leaving_pages() + coming.pages < wanted;
  const storage::Allowance& allowance = store_.allowance_;
  const size_t needed = allowance.used() + allowance.limit() / kOutgoingOneIn;
  const size_t there = allowance.limit() + store_.spares().leaving_overhead() + coming.overhead;
  if (!lacks_pages &&
      (needed <= there || needed <= there + allowance.BorrowableBytes(store_.relays_.reserve())))
    return {};
  if (saving == kForCopy && !CanSaveForCopies()) return {};
  if (saving == kForPut && tier_.StopAwaitingRoom()) return {.unfinished = true};
  // A copy has no use for what can only be evicted.
  const Kind kind = saving == kForCopy ? Kind::kSavable : Kind::kAny;
  if (lacks_pages) return store_.room_maker().ChooseVictim({}, arrival, kind);
  for (const uint64_t mark : allowance.FurthestOverFirst()) {
    if (const auto choice = store_.room_maker().ChooseVictim(mark, arrival, kind);
        choice.replica != nullptr || choice.unfinished)
      return choice;
  }
  return {};
}

// One damaged copy leaves a drive unsound for a minute, which is no reason to evict other objects.
bool Store::Disk::CanLeaveMemory(const Replica& replica) {
  const DiskRef copy = tier_.Open(replica);
  return copy && copy->log.works() && !replica.client_pinned &&
         (replica.outgoing || !tier_.IsTooLateToMove(replica));
}

Replica* Store::Disk::NextSaved() {
  return tier_.NextToLeave(DiskTier::Among::kSaved, [this](const Replica& replica) {
    return store_.MustStay(replica) || !CanLeaveMemory(replica);
  });
}

Replica* Store::Disk::OldestBackInMemory(uint64_t mark) {
  return store_.back_in_memory_.Oldest(mark, [&, now = Now()](const Replica& replica) {
    return replica.BeingRead(now) || store_.MustStay(replica) || !CanLeaveMemory(replica);
  });
}

void Store::Disk::SaveIfThereIsRoom(Replica& replica) {
  if (!InPolicy(replica) || tier_.Open(replica) || tier_.FreeBytes(store_.arena_->page_size()) < replica.size)
    return;
  store_.LeavePolicy(replica);
  tier_.Admit(replica, kForCopy);
}

bool Store::Disk::SaveNextForCopies() {
  if (!CanSaveForCopies() || tier_.awaiting_room().count > 0) return false;
  const auto [replica, unfinished] =
      store_.room_maker().ChooseVictim({}, {{}, Arrival::kRepair}, Kind::kSavable);
  if (replica == nullptr) return unfinished;
  store_.LeavePolicy(*replica);
  tier_.Admit(*replica, kForCopy);
  return true;
}

bool Store::Disk::HasCaughtUp() const {
  return (tier_.unsaved() - tier_.awaiting_room()).pages <= tier_.outgoing().pages / kCaughtUpAtOneIn;
}

bool Store::Disk::AwaitSave(Replica& victim) {
  if (tier_.Open(victim) || tier_.IsDeclined(victim) || waited_for_saves_ >= kMostWaitedForSaves ||
      std::ranges::none_of(tier_.logs(), &DiskLog::works))
    return false;
  const Time now = Now();
  if (now < last_wait_ + kLongestPauseInAWait) waited_for_saves_ += now - last_wait_;
  last_wait_ = now;
  if (victim.outgoing) {
    tier_.StopAwaitingRoom();
  } else {
    store_.LeavePolicy(victim);
    tier_.Admit(victim, kForPut);
  }
  return true;
}

// On small drives, more would be overwritten before it had left memory.
size_t Store::Disk::PagesAhead() const {
  return std::min<uint64_t>(store_.arena_->page_count() / kOutgoingOneIn,
                            tier_.capacity() / 2 / store_.arena_->page_size());
}

// Saved ones. Otherwise a drain could keep puts waiting until they evicted. What is ahead counts the relays'
// reserve, which stays free.
size_t Store::Disk::PagesKeptForPuts() const {
  return PagesAhead() - std::min(PagesAhead(), store_.relays_.reserve());
}

size_t Store::Disk::FreePagesOnDrives() const {
  return tier_.FreeBytes(store_.arena_->page_size()) / store_.arena_->page_size();
}

bool Store::Disk::CanSaveForCopies() const {
  return tier_.FreeBytes(store_.arena_->page_size()) > 0 &&
         tier_.declined().pages < store_.arena_->page_count() / kMaxDeclinedOneIn &&
         tier_.declined().overhead < store_.allowance_.limit() / kMaxDeclinedOneIn;
}

size_t Store::Disk::PagesForCopiesOnceRested() {
  const size_t free = tier_.FreeBytesOnceRested(Now()) / store_.arena_->page_size();
  return std::min(free, store_.savable_pages_ - std::min(store_.savable_pages_, PagesKeptForPuts()));
}

Store::Disk::ForCopies Store::Disk::RoomForCopies() const {
  const size_t free = FreePagesOnDrives();
  const auto beyond = [](size_t amount, size_t kept) { return amount - std::min(amount, kept); };
  const auto takeable = [&](size_t pages) { return std::min(free, beyond(pages, PagesKeptForPuts())); };
  const size_t now = takeable(tier_.saved().pages);
  const size_t savable = std::min(store_.savable_pages_, store_.published_pages_ - tier_.declined().pages);
  const size_t later = CanSaveForCopies() ? std::max(now, takeable(savable)) : now;
  return {now, free > 0 ? beyond(tier_.saved().overhead, store_.allowance_.limit() / kKeptForPutsOneIn) : 0,
          later - now};
}

ObjectRef Store::Disk::Demote(Replica& replica) {
  ++store_.stats_.demotions;
  store_.LeavePolicy(replica);
  tier_.NoteShared(replica, false);
  tier_.Recall(replica);
  return store_.LeaveMemory(replica);
}

// If it was saved after the damage, that copy fails its own checks when it is read.
bool Store::Disk::FallBackOnDrive(const Version& version) {
  ObjectRef damaged;  // Freed after the lock is released.
  std::lock_guard lock(store_.mutex_);
  Replica* replica = store_.FindPublished(version);
  const DiskRef copy = replica != nullptr ? tier_.Open(*replica) : nullptr;
  if (!copy || !copy->ManifestIntact()) return false;
  if (replica->memory != nullptr) damaged = Demote(*replica);
  return true;
}

bool Store::Disk::IsSound(const DiskLog& log) {
  std::lock_guard lock(store_.mutex_);
  return tier_.IsSound(log, Now());
}

std::optional<DiskLog::Job> Store::Disk::NextToSave(DiskLog& log) {
  while (!log.resting()) {
    std::lock_guard lock(store_.mutex_);
    Replica* replica = tier_.NextFor(log);
    const ObjectRef object = replica != nullptr ? store_.memory_.Open(*replica) : nullptr;
    if (!object) break;
    if (!log.Accepts(*replica, *object->manifest()) || !tier_.Expect(log, *replica, Now())) {
      tier_.Decline(*replica);
      continue;
    }
    const Replica* wanted = tier_.NextToMove(log);
    if (wanted == nullptr) return tier_.BeginSaving(*replica, *object, log);
    const DiskLog::When when = log.Affords(*tier_.Open(*wanted));
    if (when == DiskLog::When::kNow) return tier_.BeginMoving(*wanted);
    // Smaller saves would take the budget as it came, and overwrite it.
    when == DiskLog::When::kLater ? tier_.Decline(*replica) : tier_.NotMoved(*wanted, /*try_again=*/false);
  }
  return std::nullopt;
}

ObjectRef Store::Disk::OpenToSave(const DiskCopy& copy) {
  std::lock_guard lock(store_.mutex_);
  Replica* replica = tier_.Find(copy);
  return replica != nullptr ? store_.memory_.Open(*replica) : nullptr;
}

void Store::Disk::Saved(const DiskLog::Job& job, bool succeeded) {
  std::lock_guard lock(store_.mutex_);
  succeeded &= !job.copy->log.closed();  // The last label may have been made without it.
  Replica* replica = tier_.Find(job.from ? *job.from : *job.copy);
  if (replica == nullptr) return;
  if (job.from && !succeeded) return tier_.NotMoved(*replica, /*try_again=*/!job.unreadable);
  if (job.from) return tier_.Moved(*replica, job.copy), NoteSharing(*replica);
  if (!succeeded) return tier_.EraseCopy(*replica);
  const Arrival why = WhySaving(replica->version);
  tier_.Saved(*replica);
  NoteSharing(*replica);
  if (replica->charge == Charge::kWaived && replica->outgoing) {
    Demote(*replica);
  } else {
    if (replica->charge == Charge::kWaived) store_.quotas().SetCharge(*replica, Charge::kCopy);
    store_.quotas().LetYield(*replica);
    if (InPolicy(*replica)) store_.back_in_memory_.Add(*replica);
  }
  // A save for a copy began only when there was room for it, which a put's must not take meanwhile.
  KeepToAllowance(why, why.cause == Arrival::kPut ? tier_.heap_being_saved() : 0);
}

Arrival Store::Disk::WhySaving(const Version& version) const {
  return {version, tier_.IsSavingForCopy(version) ? Arrival::kRepair : Arrival::kPut};
}

// One that is packed has a manifest of its own.
void Store::Disk::NoteSharing(const Replica& replica) {
  const StoredObject* object = store_.memory_.ObjectOf(replica);
  tier_.NoteShared(replica, object != nullptr && !storage::PackedObject::SizeFor(*object) &&
                                object->manifest() == tier_.Open(replica)->manifest);
}

// The records and manifests of what is on the drives have an allowance of their own, as large as memory's.
// The share of memory's that is saved ahead is theirs too, as far as it is unused or holds the same records.
void Store::Disk::KeepToAllowance(const Arrival& room_for, size_t reserved) {
  const storage::Allowance& memory = store_.allowance_;
  const size_t unused = memory.limit() - std::min(memory.limit(), memory.used());
  const size_t lent = std::min(tier_.heap_limit() / kOutgoingOneIn, unused + tier_.shared_heap_bytes());
  while (tier_.copies() > 0 && tier_.heap_bytes() + reserved > tier_.heap_limit() + lent)
    LoseCopy(tier_.NextToLoseItsRecord(), room_for);
}

uint64_t Store::Disk::NextSegment(const DiskLog& log, uint64_t from) {
  std::lock_guard lock(store_.mutex_);
  return tier_.NextSegment(log, from);
}

void Store::Disk::SegmentReused(DiskLog& log, const Version& for_version) {
  while (true) {
    std::lock_guard lock(store_.mutex_);
    Replica* oldest = tier_.OldestOn(&log);
    if (oldest == nullptr || log.StillHas(*tier_.Open(*oldest))) return;
    LoseCopy(*oldest, WhySaving(for_version));
  }
}

void Store::Disk::LoseCopy(Replica& replica, const Arrival& room_for) {
  store_.back_in_memory_.Remove(replica);
  tier_.DisplaceCopy(replica);
  if (replica.memory != nullptr) return;
  ++store_.stats_.disk_evictions;
  store_.Evict(replica, room_for);
}

void Store::Disk::Unreadable(const DiskCopy& copy) {
  std::lock_guard lock(store_.mutex_);
  tier_.NoteUnreadable(copy.log, Now());
  Replica* replica = tier_.Find(copy);
  if (replica == nullptr) return;
  store_.back_in_memory_.Remove(*replica);
  if (replica->memory != nullptr) return tier_.EraseCopy(*replica);
  ++store_.stats_.damaged;
  store_.Lose(*replica, ReplicaEvent::kDamaged);
}

}  // namespace rangewell::node
