// A shard's log, as its owner adds to it in one epoch.
//
// All that is amended while one entry is on its way becomes the next. An entry has *landed* once the ledger
// has taken it, and *counts* once enough nodes have its mark, so that they would notice its loss.
#pragma once

#include <vector>

#include "meta/log/log_state.h"
#include "meta/services.h"

namespace rangewell::meta {

class ShardLog {
 public:
  ShardLog(Services& services, uint32_t shard, io::Callback on_landed)
      : services_(services),
        shard_(shard),
        on_landed_(std::move(on_landed)),
        timer_(services.loop.NewTimer()) {}

  uint32_t shard() const { return shard_; }
  uint64_t epoch() const { return epoch_; }
  // Tells this epoch from any other with its number, which another owner or ledger may have used.
  uint64_t term() const { return term_; }

  void SetEpoch(uint64_t epoch);
  // Logs the epoch on top of what earlier owners left. `all_present` is as in LogState::BeginEpoch.
  void Begin(LogState inherited, bool all_present, io::Callback counted);

  const LogState& draft() const { return draft_; }
  const LogState& landed() const { return landed_; }
  const LogState& counted() const { return counted_; }
  bool awaits_witnesses() const { return landed_.position().index() > counted_.position().index(); }

  // Gives the draft, for the caller to change at once.
  LogState& Amend();
  void WhenCounted(io::Callback done);  // All that has been amended so far.
  // The same, but not while no node at all is in touch: nothing would show that the ledger had lost it.
  void WhenWitnessed(io::Callback done);
  void DeleteWhenLanded(std::string key);  // A cell to which the draft has ceased to refer.
  void Count(bool witnessed);
  // Changes wait for a witness, and no entry is on its way that a node could witness.
  bool needs_an_entry() const { return !awaiting_witness_.empty() && !amended_ && !appending_; }

 private:
  void Append();

  Services& services_;
  const uint32_t shard_;
  io::Callback on_landed_;
  uint64_t epoch_ = 0;
  uint64_t term_ = 0;
  LogState draft_, landed_, counted_;
  bool amended_ = false;
  bool appending_ = false;
  bool witnessed_ = false;  // Some node has the mark of the entry that counts.
  std::vector<io::Callback> awaiting_draft_, awaiting_entry_, awaiting_witness_;
  std::vector<std::string> obsolete_;
  std::unique_ptr<io::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
