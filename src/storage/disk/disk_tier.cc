#include "storage/disk/disk_tier.h"

#include <algorithm>
#include <ranges>

namespace rangewell::storage {
namespace {

// Its entry and DiskCopy, its places in the index, and the allocator's headers.
constexpr size_t kBytesBesideRecord = 512;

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

}  // namespace

DiskTier::DiskTier(const DiskOptions& options, uint64_t log_id, DiskLog::Owner& owner) {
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

bool DiskTier::IsNearItsEnd(const DiskCopy& copy, uint64_t one_in) {
  return copy.log.SegmentsLeftFor(copy) <= 1 + copy.log.geometry().segment_count / one_in;
}

void DiskTier::Unqueue(Entry& entry) {
  entry.in_queue.unlink();
  if (size_t* pages = std::exchange(entry.counted_in, nullptr)) *pages -= entry.replica->pages;
}

void DiskTier::Requeue(Entry& entry, Queue& queue) {
  Unqueue(entry);
  if (!entry.replica->outgoing) return;
  queue.push_back(entry);
  entry.counted_in = &queue == &waiting_ ? &waiting_pages_ : &queue == &saved_ ? &saved_pages_ : nullptr;
  if (entry.counted_in != nullptr) *entry.counted_in += entry.replica->pages;
  if (&queue != &waiting_) return;
  for (const OnDrive& drive : drives_) drive.log->Wake();
}

void DiskTier::Admit(Replica& replica) {
  Entry& entry = entries_[replica.version];
  entry.replica = &replica;
  replica.outgoing = true;
  outgoing_pages_ += replica.pages;
  // It has been used since it was saved, and deserves more time than that copy has left.
  if (entry.saved() && IsWithin(*entry.copy, replica.size)) DropCopy(entry);  // It is too late to move it.
  NoteUse(replica);
  Requeue(entry, entry.saved() ? saved_ : entry.copy ? saving_ : waiting_);
}

void DiskTier::Recall(Replica& replica) {
  if (!replica.outgoing) return;
  Entry& entry = entries_.at(replica.version);
  replica.outgoing = false;
  outgoing_pages_ -= replica.pages;
  Unqueue(entry);
  EraseIfIdle(entry);
}

void DiskTier::EraseIfIdle(Entry& entry) {
  if (!entry.copy && !entry.replica->outgoing) entries_.erase(entry.replica->version);
}

DiskPin DiskTier::Open(const Replica& replica) const {
  const auto found = entries_.find(replica.version);
  return found != entries_.end() && found->second.saved() ? found->second.copy : nullptr;
}

void DiskTier::DropCopy(Entry& entry) {
  if (entry.saved()) {
    entry.on_drive.unlink();
    OnDrive& drive = DriveOf(entry.copy->log);
    --drive.count;
    drive.live.Remove(entry.copy->id);
    drive.used.erase({entry.copy->fragments.front().sequence, entry.copy->version});
    --copies_;
    bytes_ -= entry.replica->size;
    heap_bytes_ -= HeapBytesOf(*entry.replica, *entry.copy);
  }
  entry.copy.reset();
}

void DiskTier::Erase(Replica& replica) {
  Recall(replica);
  EraseCopy(replica);
}

void DiskTier::EraseCopy(Replica& replica) {
  const auto found = entries_.find(replica.version);
  if (found == entries_.end()) return;
  DropCopy(found->second);
  Requeue(found->second, waiting_);
  EraseIfIdle(found->second);
}

// Drives should fill and wear evenly. So one that is ahead leaves the work to the others, until they let a
// backlog grow.
Replica* DiskTier::NextFor(const DiskLog& log) const {
  if (waiting_.empty()) return nullptr;
  Replica* next = waiting_.front().replica;
  const bool ahead = std::ranges::any_of(drives_, [&](const OnDrive& other) {
    return other.log->segments_of_this_run() < log.segments_of_this_run() && !other.log->resting();
  });
  return ahead && waiting_pages_ - next->pages < outgoing_pages_ / 4 ? nullptr : next;
}

void DiskTier::Decline(Replica& replica) { Requeue(entries_.at(replica.version), declined_); }

DiskLog::Job DiskTier::BeginSaving(Replica& replica, const StoredObject& object, DiskLog& log) {
  Entry& entry = entries_.at(replica.version);
  entry.copy = std::make_shared<DiskCopy>(
      DiskCopy{log, replica.version, object.name_space(), object.manifest(), object.manifest_checksum()});
  Requeue(entry, saving_);
  OnDrive& drive = DriveOf(log);
  drive.moved_ahead -= std::min(drive.moved_ahead, replica.size);
  return {entry.copy, replica.ToHolding()};
}

Replica* DiskTier::Find(const DiskCopy& copy) const {
  const auto found = entries_.find(copy.version);
  return found != entries_.end() && found->second.copy.get() == &copy ? found->second.replica : nullptr;
}

void DiskTier::Saved(Replica& replica) {
  Entry& entry = entries_.at(replica.version);
  OnDrive& drive = DriveOf(entry.copy->log);
  drive.entries.push_back(entry);
  ++drive.count;
  drive.live.Add(entry.copy->id);
  ++copies_;
  bytes_ += replica.size;
  heap_bytes_ += HeapBytesOf(replica, *entry.copy);
  Requeue(entry, saved_);
}

void DiskTier::Adopt(Replica& replica, std::shared_ptr<DiskCopy> copy) {
  Entry& entry = entries_[replica.version];
  if (entry.copy) return;
  entry.replica = &replica;
  entry.copy = std::move(copy);
  Saved(replica);
}

void DiskTier::NoteUse(const Replica& replica) {
  const DiskPin copy = Open(replica);
  if (!copy) return;
  OnDrive& drive = DriveOf(copy->log);
  drive.largest_used = std::max(drive.used.empty() ? 0 : drive.largest_used, replica.size);
  drive.used.emplace(copy->fragments.front().sequence, replica.version);
}

// A move overwrites other copies early, so only a save sets moves off. A drive that cannot keep up gives them
// half of its time.
Replica* DiskTier::NextToMove(const DiskLog& log, const Replica* next_to_save) {
  OnDrive& drive = DriveOf(log);
  if (!std::exchange(drive.moving, false) && next_to_save == nullptr) return nullptr;
  if (next_to_save == nullptr) drive.moved_ahead = 0;
  // The largest must still have room for its own move after the save, and the moves of those before it.
  const uint64_t lead = 2 * drive.largest_used + (next_to_save != nullptr ? next_to_save->size : 0) +
                        log.geometry().segment_blocks * kBlockBytes;
  if (drive.used.empty() || drive.moved_ahead > 2 * lead) return nullptr;
  const Entry& oldest = entries_.at(drive.used.begin()->second);
  if (!IsWithin(*oldest.copy, lead)) return nullptr;
  drive.used.erase(drive.used.begin());
  drive.moving = true;
  return oldest.replica;
}

DiskLog::Job DiskTier::BeginMoving(const Replica& replica) {
  DiskPin from = Open(replica);
  DriveOf(from->log).moved_ahead += replica.size;
  auto copy = std::make_shared<DiskCopy>(*from);
  copy->fragments.clear();
  return {std::move(copy), replica.ToHolding(), std::move(from)};
}

void DiskTier::Moved(Replica& replica, std::shared_ptr<DiskCopy> copy) {
  DropCopy(entries_.at(replica.version));
  Adopt(replica, std::move(copy));
}

// A little is left for what fills blocks up, and for moves.
uint64_t DiskTier::FreeBytes(uint64_t page_size) const {
  uint64_t bytes = 0;
  for (const OnDrive& drive : drives_) {
    if (drive.log->resting()) continue;
    const Geometry& geometry = drive.log->geometry();
    const uint64_t left = drive.entries.empty() ? geometry.segment_count
                                                : drive.log->SegmentsLeftFor(*drive.entries.front().copy);
    bytes += (left - std::min(left, 2 + geometry.segment_count / 32)) * geometry.segment_blocks * kBlockBytes;
  }
  return bytes - std::min(bytes, 2 * (outgoing_pages_ - saved_pages_) * page_size);
}

// Of those that wait, the last is the least likely to be saved in time.
Replica* DiskTier::NextToLeave(Among among, absl::FunctionRef<bool(const Replica&)> must_stay) const {
  const auto first_in = [&](const auto& begin, const auto& end) {
    const auto found =
        std::find_if(begin, end, [&](const Entry& entry) { return !must_stay(*entry.replica); });
    return found != end ? found->replica : nullptr;
  };
  if (among == Among::kSaving) return first_in(saving_.begin(), saving_.end());
  Replica* saved = first_in(saved_.begin(), saved_.end());
  if (among == Among::kSaved) return saved;
  Replica* declined = first_in(declined_.begin(), declined_.end());
  if (declined != nullptr && (saved == nullptr || declined->last_used < saved->last_used)) return declined;
  return saved != nullptr ? saved : first_in(waiting_.rbegin(), waiting_.rend());
}

Replica* DiskTier::OldestOn(const DiskLog* log) const {
  const OnDrive& drive = *std::ranges::max_element(
      drives_, {}, [&](const OnDrive& each) { return std::pair(each.log.get() == log, each.count); });
  return drive.entries.empty() ? nullptr : drive.entries.front().replica;
}

}  // namespace rangewell::storage
