// One server's ownership of one shard, for one epoch: the takeover, and then all that concerns the shard's
// nodes and its log, and not its keys.
//
// The new owner reads the log, attaches every node that has dialed it, and compares their marks with the
// log. If the log has lost anything, it halts the pool. Otherwise it logs its epoch, and opens the shard once
// that entry counts.
#pragma once

#include <map>
#include <optional>

#include "meta/ownership/checkpoints.h"
#include "meta/ownership/places.h"
#include "meta/ownership/standby_choice.h"

namespace rangewell::meta {

class Tenure {
 public:
  // The server is confirmed, and the tenure must end before it is confirmed again after a lapse.
  // `on_moves` is told of the nodes whose places have changed.
  using OnMoves = std::function<void(const Places::Moves&)>;
  Tenure(Services& services, uint32_t shard, uint64_t least_epoch, OnMoves on_moves);

  uint32_t shard() const { return log_.shard(); }
  uint64_t epoch() const { return log_.epoch(); }
  uint64_t term() const { return log_.term(); }
  bool open() const { return phase_ == Phase::kOpen; }
  // Null until the nodes have borne the log out. The index is then empty, unless the log vouches for an
  // earlier one.
  const std::shared_ptr<Index>& index() const { return index_; }

  Attachments& attachments() { return attachments_; }
  Places& places() { return places_; }
  Tombstones& tombstones() { return tombstones_; }
  Checkpoints& checkpoints() { return checkpoints_; }
  ShardLog& log() { return log_; }

  Stamp NextStamp();  // Later than any before.
  bool NamesStandby(uint64_t member) const;

  void FollowViews();
  bool FillHeartbeat(const NodeInfo& node, wire::MetaHeartbeat& heartbeat);  // As in Attachments.
  // False if the tenure must end, and another begin with an epoch above any that the report names.
  [[nodiscard]] bool TakeReport(const NodeInfo& node, const wire::ShardReport& report);
  void EndInventory(NodeId node);
  void EndTrial(NodeId node);  // See Attachments::IsStuck.
  void NodeDown(NodeId node);
  void Detach(NodeId node);
  // Whether it keeps the shard from opening, and has had time to answer.
  bool IsOverdue(NodeId node);

  void AdvanceSoon(Duration delay = 0s);

 private:
  enum class Phase { kReading, kAttaching, kOpening, kOpen };

  void LogRead(LogReader::Found found, uint64_t least_epoch);
  void Advance();
  bool HeardEveryone() const;
  bool IsWholeFor(const Index* index, const LogState& log) const;
  void TakeOver();
  void Admit(const NodeInfo& node, const wire::ShardReport& report);
  void NoteKnown(NodeId node);
  void LetAdmittedList();
  void Trim();
  void GatherWitnesses();

  Services& services_;
  OnMoves on_moves_;
  Phase phase_ = Phase::kReading;
  ShardLog log_;
  Tombstones tombstones_{services_, log_};
  Attachments attachments_{services_, log_, tombstones_};
  Places places_{services_, log_, attachments_};
  StandbyChoice standby_{services_, log_, [this] { AdvanceSoon(); }};
  Checkpoints checkpoints_{services_, log_, attachments_, places_, tombstones_.receipts()};
  std::shared_ptr<Index> index_;

  // These two last until the nodes have borne the log out.
  LogReader::Found found_;
  std::map<NodeId, wire::ShardReport> reports_;

  Time more_witnesses_at_ = kNever;
  std::vector<std::pair<NodeId, uint32_t>> admitted_;  // Attachments, by their serials, that await the log.
  Stamp last_stamp_;
  Time advance_at_ = kNever;
  std::unique_ptr<io::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
