#include "storage/memory/allowance.h"

#include <malloc.h>
#include <unistd.h>

#include <fstream>

namespace rangewell::storage {
namespace {

// Its places in the index's trees, the allocator's headers, and a ReadHistory.
constexpr size_t kBytesBesideRecord = 112;
// What a replica with a long key takes. Large attributes earn no loan, since the pages would be others' loss.
constexpr size_t kMaxOverheadPerSmallReplica = 2 * kKiB;

// A loan is taken before it is needed, so that repairs never find the allowance full meanwhile.
size_t WithMargin(size_t overhead) { return overhead + overhead / 16; }

}  // namespace

size_t TrimHeap() {
  malloc_trim(0);
  size_t mapped = 0, resident = 0, shared = 0;
  std::ifstream("/proc/self/statm") >> mapped >> resident >> shared;
  return (resident - shared) * static_cast<size_t>(getpagesize());
}

Allowance::Allowance(std::shared_ptr<Arena> arena)
    : arena_(std::move(arena)),
      base_(BaseFor(arena_->page_count() * arena_->page_size())),
      entitlement_(base_ / arena_->page_count()) {}

void Allowance::FollowArena(size_t kept_free) {
  const size_t needed = used_ + kept_free + 1, loan = limit() - base_;
  base_ = std::max(BaseFor(arena_->page_count() * arena_->page_size()),
                   std::min(base_, needed - std::min(needed, loan)));
}

size_t Allowance::excess() const {
  return base_ - std::min(base_, BaseFor(arena_->page_count() * arena_->page_size()));
}

void Allowance::TurnLoanIntoExcess() {
  base_ += arena_->lent_bytes();
  arena_->ReclaimSlab();
  base_ -= arena_->lent_bytes();
}

size_t Allowance::OverheadOf(std::string_view key, size_t tables) {
  return sizeof(Replica) + key.size() + kBytesBesideRecord + tables;
}

size_t Allowance::AnnouncedPages(uint64_t mark) const {
  const auto own = unpublished_.find(mark);
  return own != unpublished_.end() ? own->second.pages : 0;
}

void Allowance::Begin(const Replica& replica) {
  Unpublished& own = unpublished_[replica.mark()];
  ++own.replicas;
  own.pages += arena_->PagesFor(replica.size);
  ++unpublished_count_;
  ++replicas_;
}

// This memory cannot be evicted, so no namespace may have all of it.
bool Allowance::Raise(Replica& replica, size_t tables) {
  const size_t overhead = OverheadOf(replica.key(), tables);
  const size_t growth = overhead - std::min<size_t>(overhead, replica.overhead);
  size_t& own = unpublished_.at(replica.mark()).overhead;
  if (own + unpublished_overhead_ + 2 * growth > limit() || overhead > UINT32_MAX) return false;
  replica.overhead += growth;
  used_ += growth;
  unpublished_overhead_ += growth;
  own += growth;
  if (overhead > kMaxOverheadPerSmallReplica && arena_->lent_bytes() > 0) large_since_measured_ += growth;
  return true;
}

void Allowance::EndUnpublished(const Replica& replica) {
  const auto own = unpublished_.find(replica.mark());
  own->second.pages -= arena_->PagesFor(replica.size);
  own->second.overhead -= replica.overhead;
  unpublished_overhead_ -= replica.overhead;
  if (--own->second.replicas == 0) unpublished_.erase(own);
  --unpublished_count_;
}

void Allowance::Publish(Replica& replica, size_t tables) {
  EndUnpublished(replica);
  used_ -= replica.overhead;
  --replicas_;
  Readmit(replica, tables);
}

void Allowance::Readmit(Replica& replica, size_t tables) {
  ++replicas_;
  used_ += replica.overhead = static_cast<uint32_t>(OverheadOf(replica.key(), tables));
  CountShare(replica, 1);
}

void Allowance::End(const Replica& replica) {
  replica.published() ? CountShare(replica, -1) : EndUnpublished(replica);
  used_ -= replica.overhead;
  --replicas_;
}

void Allowance::CountShare(const Replica& replica, int sign) {
  const auto share = shares_.try_emplace(replica.mark()).first;
  auto& [replicas, excess] = share->second;
  by_excess_.erase({excess, replica.mark()});
  replicas += sign;
  if (replicas == 0) return void(shares_.erase(share));
  const size_t entitlement = replica.pages * entitlement_;
  excess += sign * (int64_t{replica.overhead} - static_cast<int64_t>(entitlement));
  by_excess_.emplace(excess, replica.mark());
}

bool Allowance::EarnsLoans() const { return used_ <= base_ / 2 + replicas_ * kMaxOverheadPerSmallReplica; }

size_t Allowance::BorrowableBytes(size_t reserve) const {
  return EarnsLoans() ? arena_->LendableBytes(reserve) : 0;
}

io::Descriptor Allowance::Borrow(size_t reserve) {
  return WithMargin(used_) >= limit() && BorrowableBytes(reserve) > 0 ? arena_->LendSlab() : io::Descriptor();
}

void Allowance::BorrowForAdopted() {
  while (WithMargin(used_) >= limit() && arena_->LendableBytes(0) > 0) arena_->LendSlab();
}

bool Allowance::CanRepay(size_t resident, size_t more) const {
  const size_t wanted = WithMargin(WithMargin(used_ + more));  // Or it would borrow again.
  return arena_->lent_bytes() > 0 &&
         std::max(resident, wanted) + arena_->longest_slab() * arena_->page_size() < granted();
}

void Allowance::Measured(size_t resident, size_t more) {
  large_since_measured_ = 0;
  holes_ = resident > granted() ? resident - std::min(resident, used_ + more) : 0;
}

}  // namespace rangewell::storage
