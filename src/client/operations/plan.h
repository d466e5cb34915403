// Turns the ranges that a caller asks for into what is fetched, and remembers where each byte goes.
#pragma once

#include <memory>
#include <vector>

#include "base/recycling.h"
#include "client/runtime/cutoff.h"
#include "rangewell/status.h"
#include "rangewell/types.h"
#include "transfer/jobs/piece.h"

namespace rangewell::client {

using transfer::Piece;

class Plan {
 public:
  // Refuses ranges that overflow, too many of them, and buffers that are too small. Gives kTimeout if cut
  // off.
  static Result<Plan> Make(const std::vector<Range>& ranges, const std::vector<Buffer>& into, Cutoff& cutoff);

  // What to fetch: sorted and disjoint, so a byte that is asked for twice is fetched once.
  const RecycledVector<Piece>& pieces() const { return reordered_ ? sorted_ : asked_; }
  uint64_t runs() const { return runs_; }  // What counts towards kMaxRangesPerRead.
  uint64_t fetched_bytes() const { return fetched_bytes_; }
  uint64_t delivered_bytes() const { return delivered_bytes_; }

  // The smallest object that has every range, the empty ones too.
  uint64_t end() const { return end_; }

  // Once the pieces have arrived: copies the bytes that were asked for more than once to their other places.
  // It does about `most` bytes at a call, and returns true once all are done.
  bool FillRepeats(uint64_t most);

  // How many leading bytes of the caller's buffers are final, if all the pieces' bytes before `offset` are.
  // `offset` never goes down from one call to the next.
  uint64_t DeliveredBefore(uint64_t offset);

 private:
  // These return false if they were cut off.
  bool Lay(const std::vector<Range>& ranges, const std::vector<Buffer>& into, Cutoff& cutoff);
  bool Reorder(Cutoff& cutoff);

  RecycledVector<Piece> asked_;  // In the caller's order.
  bool reordered_ = false;
  RecycledVector<Piece> sorted_;
  RecycledVector<Piece> repeats_;
  size_t filled_repeats_ = 0;
  uint64_t runs_ = 0;
  uint64_t fetched_bytes_ = 0;
  uint64_t delivered_bytes_ = 0;
  uint64_t end_ = 0;
  size_t whole_pieces_delivered_ = 0;
  uint64_t their_bytes_ = 0;
};

struct ObjectPlan {
  std::string key;  // Qualified.
  Plan plan;
  std::optional<Version> version;
  // If the read names the key more than once, those plans share this: the one version that they may deliver.
  std::shared_ptr<std::optional<Version>> settled = nullptr;
};

using ObjectPlans = RecycledVector<ObjectPlan>;

// Also refuses bad keys, a read that is over the limits as a whole, and buffers that overlap.
Result<ObjectPlans> PlanRead(std::string_view name_space, const std::vector<ObjectRead>& objects,
                             Cutoff& cutoff);

}  // namespace rangewell::client
