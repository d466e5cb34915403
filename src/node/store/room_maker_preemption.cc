// How a Store takes memory from transfers under way, when a put can get no other.
#include "node/store/pinning.h"
#include "node/store/resizer.h"
#include "node/store/room_maker.h"
#include "storage/eviction/fair_share.h"
#include "storage/eviction/preemption.h"

namespace rangewell::node {

// Sealed replicas give their memory up at once. The rest do when their connections have been closed, which is
// in time for the writer's next attempt. A published replica stays: it can then be moved, or evicted in its
// turn.
void Store::RoomMaker::Preempt(const Arrival& arrival, size_t page_count) {
  if (arrival.cause == Arrival::kRepair) return;
  std::vector<ObjectRef> objects;  // Freed after the lock is released.
  std::lock_guard lock(mutex_);
  if (std::max(page_count, allowance_.AnnouncedPages(MarkOf(arrival.version))) > arena_->page_count() / 2)
    return;
  std::vector<storage::PagesInUse> transfers;
  for (const auto& lingering : memory_.lingering()) {
    if (ObjectRef object = lingering.object.lock(); object && object->preemptions() == 0) {
      transfers.push_back({lingering.version, lingering.pages});
      objects.push_back(std::move(object));
    }
  }
  for (Replica* replica : memory_.InUse()) {
    if (replica->overhead == 0) continue;  // It is only a header so far.
    transfers.push_back({replica->version, replica->pages});
    objects.push_back(memory_.Open(*replica));
  }
  // Even an empty object counts, since its attributes take memory.
  for (storage::PagesInUse& transfer : transfers)
    transfer.pages = std::max(transfer.pages, arena_->pages_blocked_by_one());
  const std::vector<size_t> chosen = storage::ChooseToPreempt(transfers, {arrival.version, page_count});
  for (size_t i : chosen) {
    objects[i]->Preempt();
    ++preemptions_;
    Replica* listed = store_.FindFilledBy(transfers[i].version, objects[i].get());
    if (listed != nullptr && listed->stage < Stage::kPrepared) store_.Unlist(*listed);
  }
  if (!chosen.empty()) hooks_.on_preempted();
}

// Overlapping reads keep an object in use for as long as they go on, and must not keep puts out. So readers
// lose what has gone already, then relays, and then the least read replicas. The memory comes in time for the
// writer's next attempt.
void Store::RoomMaker::EvictInUse(const Arrival& arrival, size_t page_count) {
  if (arrival.cause == Arrival::kRepair || store_.resizer().IsShrinking()) return;
  std::vector<ObjectRef> objects;  // Freed after the lock is released.
  std::unique_lock lock(mutex_);
  const Time now = hooks_.now();
  // As they will be.
  size_t pages = arena_->free_pages(), overhead = allowance_.used() + memory_.lingering_overhead();
  const auto enough = [&] { return pages >= page_count && overhead < allowance_.limit(); };
  if (enough()) return;

  // What is not in use goes first, and in the usual way, as the writer's bytes arrive.
  pages += store_.published_pages_, overhead = memory_.lingering_overhead();
  std::multimap<double, Version> by_reads;
  for (const Replica* replica : memory_.InUse()) {
    overhead += replica->overhead;
    if (!replica->published() || replica->client_pinned) continue;
    pages -= replica->pages;
    if (replica->reads() != nullptr) by_reads.emplace(replica->reads()->recent(now), replica->version);
  }
  pages -= std::min<size_t>(pages, store_.pinning().cost() / arena_->page_size());
  for (auto& lingering : memory_.lingering()) {
    const ObjectRef& object = objects.emplace_back(lingering.object.lock());
    if (!object) overhead -= lingering.overhead;
    if (!object || object->viewed()) continue;
    if (lingering.preempted_at == kNever) object->Preempt();
    lingering.preempted_at = std::min(lingering.preempted_at, now);
    if (now >= lingering.preempted_at + kLongestRequest) continue;
    pages += lingering.pages, overhead -= lingering.overhead;
  }
  if (pages < page_count) {
    lock.unlock();
    pages += relays_.LoseAll();
    lock.lock();
  }
  std::vector<Replica*> victims;
  for (const auto& [reads, version] : by_reads) {
    if (enough()) break;
    Replica* replica = store_.FindPublished(version);
    if (replica == nullptr || replica->memory == nullptr || replica->client_pinned ||
        storage::PutsGiveWayTo(*replica, namespaces_, memory_, index_.Find(arrival.version)) ||
        objects.emplace_back(memory_.Open(*replica))->viewed())
      continue;
    victims.push_back(replica);
    pages += replica->pages, overhead -= std::min<size_t>(overhead, replica->overhead);
  }
  if (!enough()) victims.clear();  // The put would be refused all the same.
  for (Replica* victim : victims) store_.Evict(*victim, arrival)->Preempt();
  hooks_.on_preempted();  // Also for the readers of relays that have been given up.
}

}  // namespace rangewell::node
