// Writes the view log, while this server is the *keeper*: see Watches::keeper. Each entry has all that has
// happened since the last, and is guarded by this server's membership and by the log's head.
#pragma once

#include <functional>
#include <optional>

#include "meta/ownership/membership.h"
#include "meta/views/migration.h"

namespace rangewell::meta {

class Keeper {
 public:
  // `has_synced` says whether every shard that this server owns has synced that node.
  Keeper(io::Loop& loop, ledger::Ledger& ledger, Membership& membership, Roster& roster,
         std::function<bool(NodeId)> has_synced)
      : loop_(loop),
        ledger_(ledger),
        membership_(membership),
        roster_(roster),
        has_synced_(std::move(has_synced)) {}

  void Advance();                                     // After each poll of the ledger.
  void Describe(wire::MemberRenewal& renewal) const;  // Its `done_with`, whether or not it is the keeper.
  // An operator has declared whatever ran at that address dead. It is said again until the log shows that.
  void Forget(const std::string& address);
  bool stalled() const;  // As for a LogWriter.

 private:
  bool IsKeeper() const;
  void Write(wire::ViewDelta delta);
  void Commit(std::vector<ledger::Cell> writes, ledger::Cell guard);
  void Migrate();
  // `done` is given the fields for a head, if every part has landed.
  void WriteSnapshot(const ViewLog& log, std::function<void(const wire::ViewLogHead&)> done);
  void WriteParts(std::vector<ledger::Cell> parts, io::Callback done);

  io::Loop& loop_;
  ledger::Ledger& ledger_;
  Membership& membership_;
  Roster& roster_;
  const std::function<bool(NodeId)> has_synced_;

  uint64_t term_ = 0;
  uint64_t last_tried_ = UINT64_MAX;  // The entry's number.
  bool writing_ = false;
  Time written_at_ = kLongAgo;  // When the last write ended.
  Time failing_since_ = kNever;
  Time paced_until_ = kLongAgo;
  std::optional<Migration> migration_;
  bool writing_snapshot_ = false;
  wire::ViewLogHead snapshot_;  // The last that it has written.
  std::string forget_;
  Time forget_until_ = kLongAgo;
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
