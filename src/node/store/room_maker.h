// How a Store makes room. A put takes it from relays, spares and at last any replica, but waits for a drive
// to save that first. A repair takes only free memory, and that of old spares and of replicas that a drive
// has.
#pragma once

#include <mutex>

#include "node/store.h"

namespace rangewell::node {

// The bytes that a repair could have. It takes nothing that would make a put evict sooner for the relays'
// sake.
struct Room {
  uint64_t free = 0;
  uint64_t with_spares = 0;  // Once old spares have been shed, and the drives' free room has been used.
};

class Store::RoomMaker {
 public:
  explicit RoomMaker(Store& store) : store_(store) {}

  // A repair may not cost an object its last copy, so it takes only free memory, that of old spares, and that
  // of replicas which a drive has, if others can be saved in their place at no loss.
  Room room();
  bool OfferForRepair(const Version& repaired,
                      uint64_t bytes);  // Says whether there are answers or saves to wait for.

  // These are for the store and its other parts, and take its lock themselves.
  // Whether a write of that size may begin. If not, transfers are cut off so that its next attempt may.
  bool Admit(const Arrival& arrival, size_t page_count);
  // Gives the pages that `object` lacks for its first `bytes`. False if there is no room, or none yet.
  bool TakePages(const Arrival& arrival, const StoredObject& object, uint64_t bytes, PageRuns& pages,
                 Awaited& awaited);
  // No write takes pages while this is held.
  [[nodiscard]] std::lock_guard<std::mutex> TakeTurn() { return std::lock_guard(room_mutex_); }
  bool WillHaveRoomFor(size_t page_count) const;
  bool Compact(std::optional<std::string_view> name_space);

  // They call these with that lock held.
  storage::EvictionPolicy::Choice ChooseVictim(std::optional<uint64_t> mark, const Arrival& arrival,
                                               Kind kind = Kind::kAny);
  bool WithinAllowance(size_t extra = 0);
  uint64_t preemptions() const { return preemptions_; }
  uint64_t moved_bytes() const { return moved_bytes_; }

 private:
  using InTheWay = storage::MemoryTier::InTheWay;
  enum class Lacking { kPages, kAllowance };

  // These take the store's lock themselves. See room_maker.cc,
  bool CouldFit(size_t page_count) const;
  bool MakeRoom(const Arrival& arrival, std::string_view name_space, size_t page_count, PageRuns& pages,
                Awaited& awaited, InTheWay* in_the_way = nullptr);
  bool MakeAllowance(const Arrival& arrival, Awaited& awaited);
  bool GiveUpOne(const Arrival& arrival, Lacking lacking, Awaited& awaited, bool may_offer = true);
  void SettleLoans();
  // room_maker_preemption.cc,
  void Preempt(const Arrival& arrival, size_t page_count);
  void EvictInUse(const Arrival& arrival, size_t page_count);
  // and room_maker_compaction.cc.
  bool AllocateOrCompact(const Arrival& arrival, std::string_view name_space, size_t page_count,
                         PageRuns& pages, Awaited& awaited, InTheWay* in_the_way);
  bool RoomIsComing() const;
  std::optional<InTheWay> FindReadsInTheWay(std::string_view name_space);
  void ClearTheWay(const InTheWay& in_the_way, Awaited& awaited);
  void MoveFromUnderReaders(const Version& version, const ObjectRef& object, size_t slab);

  // The store, and what this uses of it.
  Store& store_;
  const Hooks& hooks_ = store_.hooks_;
  std::mutex& mutex_ = store_.mutex_;
  const std::shared_ptr<Arena>& arena_ = store_.arena_;
  storage::Index& index_ = store_.index_;
  storage::MemoryTier& memory_ = store_.memory_;
  storage::Allowance& allowance_ = store_.allowance_;
  const std::unique_ptr<storage::EvictionPolicy>& policy_ = store_.policy_;
  storage::Namespaces& namespaces_ = store_.namespaces_;
  RelayCache& relays_ = store_.relays_;
  const std::unique_ptr<Disk>& disk_ = store_.disk_;

  // Held while making room, so that one writer does not take what another has just freed. Readers never
  // wait for it: they need only the store's lock, which is released between victims.
  std::mutex room_mutex_;
  Time next_trim_ = kLongAgo;  // The store's lock guards these three.
  uint64_t preemptions_ = 0;
  uint64_t moved_bytes_ = 0;
};

}  // namespace rangewell::node
