#include "storage/disk/disk_tier.h"

#include <algorithm>
#include <ranges>

#include "base/drive_limits.h"

namespace rangewell::storage {
namespace {

// Its entry and DiskCopy, its places in the indexes, and the allocator's headers.
constexpr size_t kBytesBesideRecord = 608;
constexpr Duration kUnsoundFor = 1min;
// A drive's trouble is over once it has worked for this long. It has as long to recover after its first rest.
constexpr Duration kRecoversIn = 5s;

DiskTier::Amount AmountOf(const Replica& replica) { return {1, replica.pages, replica.overhead}; }

// No less than HeapBytesOf will come to, since the overhead has the record and the manifest.
size_t HeapBytesFor(const DiskTier::Amount& amount) {
  return amount.overhead + amount.count * kBytesBesideRecord;
}

size_t HeapBytesOf(const Replica& replica, const DiskCopy& copy) {
  return sizeof(Replica) + replica.key().size() + copy.manifest->bytes().size() +
         copy.fragments.size() * sizeof(Fragment) + kBytesBesideRecord;
}

// Whether writing that much more could overwrite it.
bool IsWithin(const DiskCopy& copy, uint64_t bytes) {
  const uint64_t with_overhead = bytes + bytes / 64;
  return copy.log.SegmentsLeftFor(copy) <=
         1 + with_overhead / (copy.log.geometry().segment_blocks * kBlockBytes);
}

// At most. Each segment that it lies in keeps room for its manifest.
uint64_t BytesOnDrive(const Replica& replica, const Geometry& geometry) {
  const bool long_manifest = replica.overhead > geometry.segment_blocks * kBlockBytes / 16 / kSummaryPlaces;
  return replica.size + (long_manifest ? replica.size : replica.size / 8);
}

}  // namespace

DiskTier::DiskTier(const DiskOptions& options, uint64_t log_id, size_t heap_limit, DiskLog::Owner& owner)
    : heap_limit_(heap_limit) {
  for (const auto& drive : options.drives)
    drives_.push_back({std::make_unique<DiskLog>(drive, log_id++, options.writes_per_day, owner, counters_)});
}

void DiskTier::Stop() {
  for (const OnDrive& drive : drives_) drive.log->Stop();
}

uint64_t DiskTier::capacity() const {
  uint64_t bytes = 0;
  for (const OnDrive& drive : drives_) bytes += drive.log->geometry().bytes();
  return bytes;
}

DiskTier::OnDrive& DiskTier::DriveOf(const DiskLog& log) {
  return *std::ranges::find(drives_, &log, [](const OnDrive& drive) { return drive.log.get(); });
}

std::vector<DiskLog*> DiskTier::logs() const {
  std::vector<DiskLog*> logs;
  logs.reserve(drives_.size());
  for (const OnDrive& drive : drives_) logs.push_back(drive.log.get());
  return logs;
}

LiveSet DiskTier::LiveOn(const DiskLog& log) {
  LiveSet& live = DriveOf(log).live;
  live.Trim();
  return live;
}

const Ranks& DiskTier::UsedOn(const DiskLog& log) { return DriveOf(log).retention.WantedIds(); }

bool DiskTier::IsNearItsEnd(const DiskCopy& copy, uint64_t one_in) {
  return copy.log.SegmentsLeftFor(copy) <= 1 + copy.log.geometry().segment_count / one_in;
}

bool DiskTier::IsSound(const DiskLog& log, Time now) {
  return log.works() && now >= DriveOf(log).unreadable_at + kUnsoundFor;
}

void DiskTier::Unqueue(Entry& entry) {
  entry.in_queue.unlink();
  if (Queue* queue = std::exchange(entry.queue, nullptr))
    queue->amount = queue->amount - AmountOf(*entry.replica);
}

void DiskTier::Requeue(Entry& entry, Queue& queue) {
  Unqueue(entry);
  if (!entry.replica->outgoing) return;
  queue.entries.push_back(entry);
  queue.amount = queue.amount + AmountOf(*entry.replica);
  entry.queue = &queue;
}

void DiskTier::Await(Entry& entry) {
  Requeue(entry, entry.saving == Saving::kForPut ? waiting_ : awaiting_room_);
  if (entry.replica->outgoing) Wake();
}

void DiskTier::Wake(const DiskLog* but) const {
  for (const OnDrive& drive : drives_) {
    if (drive.log.get() != but) drive.log->Wake();
  }
}

void DiskTier::Admit(Replica& replica, Saving saving) {
  Entry& entry = entries_[replica.version];
  entry.replica = &replica;
  if (!entry.copy || entry.saved()) entry.saving = saving;
  replica.outgoing = true;
  entry.displaced = false;
  NoteCharge(replica);
  // It has been used since it was saved, and deserves more time than that copy has left.
  if (saving == Saving::kForPut && IsTooLateToMove(replica)) DropCopy(entry);
  NoteUse(replica);
  entry.copy ? Requeue(entry, entry.saved() ? saved_ : saving_) : Await(entry);
}

bool DiskTier::IsTooLateToMove(const Replica& replica) const {
  const DiskRef copy = Open(replica);
  return copy && IsWithin(*copy, replica.size);
}

void DiskTier::NoteCharge(Replica& replica) {
  replica.exempt() ? outgoing_.Remove(replica) : outgoing_.Add(replica);
}

bool DiskTier::StopAwaitingRoom() {
  if (awaiting_room_.entries.empty()) return false;
  Entry& entry = awaiting_room_.entries.front();
  entry.saving = Saving::kForPut;
  Await(entry);
  return true;
}

bool DiskTier::IsSavingForCopy(const Version& version) const {
  const auto found = entries_.find(version);
  return found != entries_.end() && found->second.heap_reserved > 0 &&
         found->second.saving == Saving::kForCopy;
}

void DiskTier::Recall(Replica& replica) {
  if (!replica.outgoing) return;
  Entry& entry = entries_.at(replica.version);
  replica.outgoing = false;
  outgoing_.Remove(replica);
  Unqueue(entry);
  EraseIfIdle(entry);
}

void DiskTier::EraseIfIdle(Entry& entry) {
  if (!entry.copy && !entry.replica->outgoing) entries_.erase(entry.replica->version);
}

DiskRef DiskTier::Open(const Replica& replica) const {
  const auto found = entries_.find(replica.version);
  return found != entries_.end() && found->second.saved() ? found->second.copy : nullptr;
}

void DiskTier::CountShare(OnDrive& drive, Entry& entry, bool saved) const {
  const Replica& replica = *entry.replica;
  const uint64_t entitlement = replica.size / std::max<uint64_t>(capacity() / heap_limit_, 1);
  const auto excess = static_cast<int64_t>(HeapBytesOf(replica, *entry.copy) - entitlement);
  Share& share = drive.shares[replica.mark()];
  drive.by_excess.erase({share.excess, replica.mark()});
  saved ? share.entries.push_back(entry) : entry.in_share.unlink();
  if (share.entries.empty()) return void(drive.shares.erase(replica.mark()));
  drive.by_excess.emplace(share.excess += saved ? excess : -excess, replica.mark());
}

void DiskTier::DropCopy(Entry& entry) {
  if (entry.saved()) {
    OnDrive& drive = DriveOf(entry.copy->log);
    drive.retention.Remove(entry.on_drive);
    --drive.count;
    CountShare(drive, entry, false);
    drive.live.Remove(entry.copy->id);
    --copies_;
    bytes_ -= entry.replica->size;
    heap_bytes_ -= HeapBytesOf(*entry.replica, *entry.copy);
  }
  heap_being_saved_ -= std::exchange(entry.heap_reserved, 0);
  shared_heap_bytes_ -= std::exchange(entry.heap_shared, 0);
  entry.copy.reset();
}

void DiskTier::NoteShared(const Replica& replica, bool shared) {
  Entry& entry = entries_.at(replica.version);
  const size_t bytes =
      shared ? sizeof(Replica) + replica.key().size() + entry.copy->manifest->bytes().size() : 0;
  shared_heap_bytes_ += bytes - std::exchange(entry.heap_shared, bytes);
}

void DiskTier::Erase(Replica& replica) {
  Recall(replica);
  EraseCopy(replica);
}

void DiskTier::EraseCopy(Replica& replica) {
  const auto found = entries_.find(replica.version);
  if (found == entries_.end()) return;
  DropCopy(found->second);
  Await(found->second);
  EraseIfIdle(found->second);
}

void DiskTier::DisplaceCopy(Replica& replica) {
  EraseCopy(replica);
  if (replica.outgoing && std::exchange(entries_.at(replica.version).displaced, true)) Decline(replica);
}

// Free room is used before anything is overwritten, and drives should otherwise fill and wear evenly. So one
// leaves the work to a better one, until that lets a backlog grow.
Replica* DiskTier::NextFor(const DiskLog& log) {
  const OnDrive& own = DriveOf(log);
  if (!waiting_.entries.empty()) {
    Replica* next = waiting_.entries.front().replica;
    const auto rank = [&](const OnDrive& drive) {
      return std::tuple(drive.log->resting(), drive.log->spent(), !HasRoom(drive, *next),
                        drive.log->lagging(), drive.log->segments_of_this_run());
    };
    const bool best =
        std::ranges::none_of(drives_, [&](const OnDrive& other) { return rank(other) < rank(own); });
    if (best || waiting_.amount.pages - next->pages >= outgoing().pages / 4) return next;
  }
  if (awaiting_room_.entries.empty() || log.spent()) return nullptr;
  Replica* next = awaiting_room_.entries.front().replica;
  const bool has_heap = heap_bytes_ + heap_being_saved_ + HeapBytesFor(AmountOf(*next)) <= heap_limit_;
  return has_heap && HasRoom(own, *next) ? next : nullptr;
}

DiskTier::Amount DiskTier::held_up() const {
  const bool lags = std::ranges::any_of(drives_, [](const OnDrive& drive) { return drive.log->lagging(); });
  return lags ? saving_.amount : Amount{};
}

void DiskTier::Decline(Replica& replica) { Requeue(entries_.at(replica.version), declined_); }

DiskLog::Job DiskTier::BeginSaving(Replica& replica, const StoredObject& object, DiskLog& log) {
  Entry& entry = entries_.at(replica.version);
  entry.copy = std::make_shared<DiskCopy>(
      DiskCopy{log, replica.version, object.name_space(), object.manifest(), object.manifest_checksum()});
  Requeue(entry, saving_);
  heap_being_saved_ += entry.heap_reserved = HeapBytesFor(AmountOf(replica));
  if (waiting_.amount.count + awaiting_room_.amount.count > 0) Wake(&log);  // The next may suit another.
  DriveOf(log).retention.BeginSaving();
  return {entry.copy, replica.ToHolding()};
}

Replica* DiskTier::Find(const DiskCopy& copy) const {
  const auto found = entries_.find(copy.version);
  return found != entries_.end() && found->second.copy.get() == &copy ? found->second.replica : nullptr;
}

void DiskTier::Saved(Replica& replica) { List(entries_.at(replica.version), {replica.last_used}); }

void DiskTier::List(Entry& entry, Retention::Use use) {
  Replica& replica = *entry.replica;
  OnDrive& drive = DriveOf(entry.copy->log);
  heap_being_saved_ -= std::exchange(entry.heap_reserved, 0);
  drive.retention.Add(entry.on_drive, replica, *entry.copy, use);
  ++drive.count;
  CountShare(drive, entry, true);
  drive.live.Add(entry.copy->id);
  ++copies_;
  bytes_ += replica.size;
  heap_bytes_ += HeapBytesOf(replica, *entry.copy);
  Requeue(entry, saved_);
}

void DiskTier::Adopt(Replica& replica, std::shared_ptr<DiskCopy> copy, int rank) {
  Entry& entry = entries_[replica.version];
  if (entry.copy) return;
  entry.replica = &replica;
  entry.copy = std::move(copy);
  List(entry, DriveOf(entry.copy->log).retention.UseOfRank(rank));
}

void DiskTier::NoteUse(const Replica& replica) {
  const DiskRef copy = Open(replica);
  if (!copy) return;
  OnDrive& drive = DriveOf(copy->log);
  drive.retention.NoteUse(entries_.at(replica.version).on_drive);
  auto& share = drive.shares.at(replica.mark()).entries;
  share.splice(share.end(), share, share.iterator_to(entries_.at(replica.version)));
}

bool DiskTier::Expect(const DiskLog& log, const Replica& next_to_save, Time now) {
  return DriveOf(log).retention.Expect(BytesOnDrive(next_to_save, log.geometry()), log.segments_begun(), now);
}

Replica* DiskTier::NextToMove(const DiskLog& log) {
  return DriveOf(log).retention.NextToMove(log.segments_begun());
}

uint64_t DiskTier::NextSegment(const DiskLog& log, uint64_t from) {
  return DriveOf(log).retention.NextSegment(from);
}

DiskLog::Job DiskTier::BeginMoving(const Replica& replica) {
  DiskRef from = Open(replica);
  DriveOf(from->log).retention.BeginMoving(entries_.at(replica.version).on_drive);
  auto copy = std::make_shared<DiskCopy>(*from);
  copy->fragments.clear();
  return {std::move(copy), replica.ToHolding(), std::move(from)};
}

void DiskTier::Moved(Replica& replica, std::shared_ptr<DiskCopy> copy) {
  Entry& entry = entries_.at(replica.version);
  const Retention::Use use = DriveOf(copy->log).retention.UseOfMoved(entry.on_drive);
  DropCopy(entry);
  entry.copy = std::move(copy);
  List(entry, use);
}

void DiskTier::NotMoved(const Replica& replica, bool try_again) {
  Entry& entry = entries_.at(replica.version);
  DriveOf(entry.copy->log).retention.EndMoving(entry.on_drive, try_again);
}

// Enough is left that no save sets moves off, and that a later one still has room for them.
uint64_t DiskTier::FreeBytesOn(const OnDrive& drive) const {
  const Geometry& geometry = drive.log->geometry();
  const Replica* first = drive.retention.FirstFrom(drive.log->segments_begun());
  const uint64_t left = first == nullptr ? geometry.segment_count : drive.log->SegmentsLeftFor(*Open(*first));
  const uint64_t kept = std::max(Retention::kSegmentsAhead, 2 + geometry.segment_count / 32);
  const uint64_t bytes = (left - std::min(left, kept)) * geometry.segment_blocks * kBlockBytes;
  return bytes - std::min(bytes, drive.retention.lead() * 17 / 16);
}

bool DiskTier::HasRoom(const OnDrive& drive, const Replica& replica) const {
  return FreeBytesOn(drive) > BytesOnDrive(replica, drive.log->geometry());
}

bool DiskTier::MoreWillBeSaved() const {
  const auto works = [](const OnDrive& drive) { return drive.log->works(); };
  if ((waiting_.amount.count > 0 && std::ranges::any_of(drives_, works)) ||
      std::ranges::any_of(saving_.entries, [](const Entry& entry) { return entry.copy->log.works(); }))
    return true;
  if (awaiting_room_.entries.empty()) return false;
  const Replica& next = *awaiting_room_.entries.front().replica;
  return heap_bytes_ + HeapBytesFor(AmountOf(next)) <= heap_limit_ &&
         std::ranges::any_of(drives_, [&](const OnDrive& drive) {
           return works(drive) && !drive.log->spent() && HasRoom(drive, next);
         });
}

// What fills blocks up can make an object take twice its size, or a little more.
uint64_t DiskTier::FreeBytes(uint64_t page_size) const {
  if (heap_bytes_ + HeapBytesFor(unsaved()) + heap_limit_ / 1024 > heap_limit_) return 0;
  uint64_t bytes = 0;
  for (const OnDrive& drive : drives_)
    bytes += drive.log->resting() || drive.log->spent() ? 0 : FreeBytesOn(drive);
  return bytes - std::min(bytes, 2 * unsaved().pages * page_size);
}

uint64_t DiskTier::FreeBytesOnceRested(Time now) {
  uint64_t bytes = 0;
  for (OnDrive& drive : drives_) {
    if (drive.log->works()) continue;
    if (now >= std::exchange(drive.trouble_seen, now) + kRecoversIn) drive.trouble_began = now;
    if (now < drive.trouble_began + kDriveRestsFor + kRecoversIn && !drive.log->away() && !drive.log->spent())
      bytes += FreeBytesOn(drive);
  }
  return bytes;
}

Replica* DiskTier::OldestOutgoing(uint64_t mark, absl::FunctionRef<bool(const Replica&)> must_stay) const {
  // One that may yet be saved goes last.
  Replica* settled = outgoing_.Oldest(mark, [&](const Replica& replica) {
    const Queue* queue = entries_.at(replica.version).queue;
    return (queue != &saved_ && queue != &declined_) || must_stay(replica);
  });
  return settled != nullptr ? settled : outgoing_.Oldest(mark, must_stay);
}

// Of those that wait, the last is the least likely to be saved in time.
Replica* DiskTier::NextToLeave(Among among, absl::FunctionRef<bool(const Replica&)> must_stay) const {
  const auto first_in = [&](const auto& entries) {
    const auto found =
        std::ranges::find_if(entries, [&](const Entry& entry) { return !must_stay(*entry.replica); });
    return found != entries.end() ? found->replica : nullptr;
  };
  if (among == Among::kSaving) return first_in(saving_.entries);
  Replica* saved = first_in(saved_.entries);
  if (among == Among::kSaved) return saved;
  Replica* declined = first_in(declined_.entries);
  if (declined != nullptr && (saved == nullptr || declined->last_used < saved->last_used)) return declined;
  if (saved != nullptr || among == Among::kSavedOrDeclined) return saved;
  Replica* waiting = first_in(awaiting_room_.entries);
  return waiting != nullptr ? waiting : first_in(std::views::reverse(waiting_.entries));
}

Replica* DiskTier::OldestOn(const DiskLog* log) const {
  const OnDrive& drive = *std::ranges::find(drives_, log, [](const OnDrive& each) { return each.log.get(); });
  const uint64_t next = log->segments_begun();
  Replica* in_last = drive.retention.FirstFrom(next + log->geometry().segment_count - 1);
  return in_last != nullptr && !log->StillHas(*Open(*in_last)) ? in_last : drive.retention.FirstFrom(next);
}

Replica& DiskTier::NextToLoseItsRecord() const {
  const OnDrive& drive = *std::ranges::max_element(drives_, {}, &OnDrive::count);
  return *drive.shares.at(drive.by_excess.rbegin()->second).entries.front().replica;
}

}  // namespace rangewell::storage
