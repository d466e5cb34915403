// How a Store makes room. There is one way, MakeRoom: it checks that the room can be had, and then moves
// pages together and gives things up until the allocation succeeds. Its callers differ in what they may give
// up.
//
//   A relay     Idle relays. So may all the others.
//   A fetch     The memory of replicas that a drive has.
//   A copy      That too, and old spares.
//   A pin       As a fetch, and then any replica that nobody has pinned.
//   A shrink    Any replica that nobody has pinned, and that no other node or drive has had room for.
//   A put       Any replica, though it waits for a drive to save it. At last pins, and others' transfers.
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
  // Offers spares and begins saves until a copy would fit once they had gone. If it never would, no spare
  // goes. Says whether there are answers or saves to wait for.
  bool OfferForRepair(const Version& repaired, std::string_view name_space, uint64_t bytes);

  // These are for the store and its other parts, and take its lock themselves.
  // Whether a write of that size may begin. If not, transfers are cut off so that its next attempt may.
  bool Admit(const Arrival& arrival, std::string_view name_space, size_t page_count);
  // Gives the pages that `object` lacks for its first `bytes`. False if there is no room, or none yet.
  bool TakePages(const Arrival& arrival, const StoredObject& object, uint64_t bytes, PageRuns& pages,
                 Awaited& awaited);
  bool TakeForRelay(std::string_view name_space, size_t page_count, PageRuns& pages);
  // For a pinned replica that is on a drive. It is awaited if a spare has been offered.
  bool GiveUpForPin(const Version& pinned, bool for_pages, Awaited& awaited);
  // No write takes pages while this is held.
  [[nodiscard]] std::lock_guard<std::mutex> TakeTurn() { return std::lock_guard(room_mutex_); }
  bool WillHaveRoomFor(size_t page_count) const;
  using Beside = storage::MemoryTier::Beside;
  bool WouldFitBeside(Beside beside, std::string_view name_space, size_t page_count) const;

  enum class Lacking { kPages, kAllowance };
  using InTheWay = storage::MemoryTier::InTheWay;
  struct Claim {
    absl::FunctionRef<bool()> take;
    absl::FunctionRef<std::vector<Arena::Occupancy>()> slabs_to_empty;  // Any of them would help.
    absl::FunctionRef<bool()> could_succeed;
    absl::FunctionRef<bool()> give_up;  // False if nothing is left, or not yet.
  };
  // False if there is no room, or none until what is then `awaited` has come, or the reads `in_the_way` end.
  bool MakeRoom(const Claim& claim, const Awaited& awaited, InTheWay* in_the_way = nullptr);
  // The same, for a claim to pages.
  bool Allocate(std::string_view name_space, size_t page_count, PageRuns& pages,
                absl::FunctionRef<bool()> could_succeed, absl::FunctionRef<bool()> give_up, Awaited& awaited,
                InTheWay* in_the_way = nullptr);
  void MoveFromUnderReaders(const InTheWay& in_the_way);  // In its turn. Their reads go on.

  // They call these with that lock held.
  storage::EvictionPolicy::Choice ChooseVictim(std::optional<uint64_t> mark, const Arrival& arrival,
                                               Kind kind = Kind::kAny);
  bool WithinAllowance(size_t extra = 0);
  uint64_t preemptions() const { return preemptions_; }
  uint64_t moved_bytes() const { return moved_bytes_; }

 private:
  // These take the store's lock themselves. See room_maker.cc,
  bool CouldFit(size_t page_count) const;
  bool PutCouldSucceed(std::string_view name_space, size_t page_count) const;
  bool TakeForPut(const Arrival& arrival, const StoredObject& object, size_t page_count, PageRuns& pages,
                  Awaited& awaited, InTheWay* in_the_way = nullptr);
  bool RestoreReserve(const Arrival& arrival, size_t page_count, Awaited& awaited);
  bool GiveUpForPut(const Arrival& arrival, const StoredObject& object, size_t page_count, Awaited& awaited);
  bool RoomIsComing() const;
  bool MakeAllowance(const Arrival& arrival, Awaited& awaited);
  bool GiveUpOne(const Arrival& arrival, Lacking lacking, Awaited& awaited, bool may_offer = true);
  void SettleLoans();
  // room_maker_copies.cc,
  bool TakeForCopy(const Arrival& arrival, const StoredObject& object, uint64_t bytes, PageRuns& pages,
                   Awaited& awaited);
  bool DemoteForCopy(const Arrival& arrival);
  size_t PagesWithinReachOfCopy(std::string_view name_space, bool once_shed) const;
  void NoteOutOfReach(std::string_view name_space, size_t page_count);
  // room_maker_preemption.cc,
  void Preempt(const Arrival& arrival, size_t page_count);
  void EvictInUse(const Arrival& arrival, size_t page_count);
  // and room_maker_compaction.cc.
  bool Compact(std::span<const Arena::Occupancy> candidates);
  std::optional<InTheWay> FindReadsInTheWay(std::span<const Arena::Occupancy> candidates);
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
  Time next_trim_ = kLongAgo;  // The store's lock guards this and the rest.
  uint64_t preemptions_ = 0;
  uint64_t moved_bytes_ = 0;
  size_t out_of_reach_ = 0;  // The pages that counted as room for a copy, but lay in others' slabs.
  Time out_of_reach_until_ = kLongAgo;
};

}  // namespace rangewell::node
