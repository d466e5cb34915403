#include "node/store_disk.h"

namespace rangewell::node {
namespace {

using storage::DiskCopy;
using storage::DiskLog;
using storage::DiskPin;
using storage::DiskTier;

// This share of memory is saved ahead of need. A burst of puts loses objects only once it has outrun the
// drives by that much.
constexpr size_t kOutgoingOneIn = 8;
constexpr size_t kLargestPromotionOneIn = 16;
// As ReadHistory counts them. That takes three reads within about a second, or more over several.
constexpr double kPromoteFromReads = 2.5;

}  // namespace

// What this put takes should have been saved for the last one, so there must be as much again for the next.
void Store::Disk::SaveAhead(const Arrival& arrival, size_t page_count) {
  const size_t wanted = 2 * page_count + store_.arena_->page_count() / kOutgoingOneIn;
  while (true) {
    std::lock_guard lock(store_.mutex_);
    if (store_.arena_->free_pages() + store_.spares_.leaving_pages() + tier_.outgoing_pages() >= wanted)
      return;
    const auto [replica, unfinished] = store_.ChooseVictim();
    if (replica == nullptr && !unfinished) return;
    if (replica == nullptr) continue;
    if (arrival.cause == Arrival::kRepair) {
      if (tier_.FreeBytes(store_.arena_->page_size()) < replica->size) return;
    } else if (store_.spares_.Offer(*replica, arrival)) {
      continue;
    }
    store_.LeavePolicy(*replica);
    tier_.Admit(*replica);
  }
}

size_t Store::Disk::PagesForRepairs() const {
  const uint64_t page_size = store_.arena_->page_size();
  return std::min<uint64_t>(tier_.saved_pages(), tier_.FreeBytes(page_size) / page_size);
}

Pin Store::Disk::Demote(Replica& replica) {
  ++store_.stats_.demotions;
  store_.LeavePolicy(replica);
  tier_.Recall(replica);
  return store_.LeaveMemory(replica);
}

std::optional<DiskLog::Job> Store::Disk::NextToSave(DiskLog& log) {
  while (!log.resting()) {
    std::lock_guard lock(store_.mutex_);
    Replica* replica = tier_.NextFor(log);
    const Pin object = replica != nullptr ? store_.memory_.Open(*replica) : nullptr;
    if (object && !log.Accepts(*replica, *object->manifest())) {
      tier_.Decline(*replica);
    } else if (Replica* used = tier_.NextToMove(log, replica)) {
      if (!InPolicy(*used) && log.Accepts(*used, *tier_.Open(*used)->manifest))
        return tier_.BeginMoving(*used);
    } else if (object) {
      return tier_.BeginSaving(*replica, *object, log);
    } else {
      break;
    }
  }
  return std::nullopt;
}

Pin Store::Disk::PinToSave(const DiskCopy& copy) {
  std::lock_guard lock(store_.mutex_);
  Replica* replica = tier_.Find(copy);
  return replica != nullptr ? store_.memory_.Open(*replica) : nullptr;
}

void Store::Disk::Saved(const DiskLog::Job& job, bool succeeded) {
  std::lock_guard lock(store_.mutex_);
  Replica* replica = tier_.Find(job.from ? *job.from : *job.copy);
  if (replica == nullptr || (job.from && !succeeded)) return;
  if (job.from) return tier_.Moved(*replica, job.copy);
  if (!succeeded) return tier_.EraseCopy(*replica);
  tier_.Saved(*replica);
  KeepToAllowance(job.copy->version);
}

// The records and manifests of what is on the drives have an allowance of their own, as large as memory's.
void Store::Disk::KeepToAllowance(Version for_version) {
  while (tier_.heap_bytes() > storage::Allowance::BaseFor(store_.capacity()))
    LoseCopy(*tier_.OldestOn(nullptr), for_version);
}

void Store::Disk::SegmentReused(DiskLog& log, const Version& for_version) {
  while (true) {
    std::lock_guard lock(store_.mutex_);
    Replica* oldest = tier_.OldestOn(&log);
    if (oldest == nullptr || log.StillHas(*tier_.Open(*oldest))) return;
    LoseCopy(*oldest, for_version);
  }
}

void Store::Disk::LoseCopy(Replica& replica, const Version& for_version) {
  tier_.EraseCopy(replica);
  if (replica.memory != nullptr) return;
  ++store_.stats_.disk_evictions;
  store_.Evict(replica, {for_version});
}

void Store::Disk::Unreadable(const DiskCopy& copy) {
  std::lock_guard lock(store_.mutex_);
  Replica* replica = tier_.Find(copy);
  if (replica == nullptr) return;
  if (replica->memory != nullptr) return tier_.EraseCopy(*replica);
  ++store_.stats_.damaged;
  store_.Lose(*replica, ReplicaEvent::kDamaged);
}

void Store::Disk::ConsiderPromoting(const Replica& replica, const DiskPin& copy) {
  if (promoting_ || replica.size > store_.capacity() / kLargestPromotionOneIn) return;
  if (replica.reads()->recent(Now()) < kPromoteFromReads) return;
  // Without a lease its disk may yet be disowned.
  if (!store_.leases_.Cover(replica.key_hash(), Now())) return;
  promoting_ = true;
  copy->log.Post([this, copy] { BeginPromotion(copy); });
}

// It takes only free memory and that of replicas which have been saved, so it evicts nothing.
bool Store::Disk::TakePagesToPromote(const DiskCopy& copy, PageRuns& pages) {
  std::lock_guard making_room(store_.room_mutex_);
  const size_t page_count = store_.arena_->PagesFor(copy.manifest->size());
  SaveAhead({copy.version}, page_count);
  while (!store_.WillHaveRoomFor(page_count)) {
    Pin demoted;  // Freed after the lock is released.
    std::lock_guard lock(store_.mutex_);
    Replica* saved = tier_.NextToLeave(DiskTier::Among::kSaved, std::bind_front(&Store::MustStay, &store_));
    if (saved == nullptr) return false;
    demoted = Demote(*saved);
  }
  return store_.arena_->Allocate(copy.name_space, page_count, pages) ||
         (store_.Compact(copy.name_space) && store_.arena_->Allocate(copy.name_space, page_count, pages));
}

void Store::Disk::BeginPromotion(const DiskPin& copy) {
  PageRuns pages;
  if (!TakePagesToPromote(*copy, pages)) return EndPromotion(false);
  const uint64_t size = copy->manifest->size();
  promotion_ = std::make_unique<Promotion>();
  promotion_->copy = copy;
  promotion_->object = std::make_shared<StoredObject>(store_.arena_, pages, size, copy->name_space);
  promotion_->read.emplace(copy, std::vector<Extent>{{0, size}});
  ContinuePromotion();
}

void Store::Disk::ContinuePromotion() {
  auto& [copy, object, read, part] = *promotion_;
  const Parts& parts = object->parts();
  for (; part < parts.count() && read->ready(); ++part) {
    const std::byte* next = read->Next().bytes.data();
    object->ForEachBuffer(parts.Begin(part), parts.End(part), [&](Buffer room) {
      std::copy_n(std::exchange(next, next + room.size()), room.size(), room.data());
    });
    object->Mark(part);
  }
  if (part == parts.count() || read->failed()) return EndPromotion(part == parts.count());
  read->Release();
  read->WhenReady([this, &log = copy->log] { log.Post([this] { ContinuePromotion(); }); });
}

void Store::Disk::EndPromotion(bool filled) {
  const DiskPin copy = filled ? promotion_->copy : nullptr;
  const Pin object = filled ? promotion_->object : nullptr;
  promotion_.reset();
  if (filled) object->set_manifest(copy->manifest);
  std::lock_guard lock(store_.mutex_);
  promoting_ = false;
  Replica* replica = filled && copy->ManifestIntact() ? tier_.Find(*copy) : nullptr;
  if (replica == nullptr) return;
  ++store_.stats_.promotions;
  store_.memory_.Admit(*replica, object);
  store_.allowance_.Readmit(*replica, store_.memory_.Settle(*replica));
  store_.published_pages_ += replica->pages;
  store_.EnterPolicy(*replica, Now());
}

}  // namespace rangewell::node
