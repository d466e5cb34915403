// How far each node has come in following one owner of one shard, and what it is to be told next.
//
// A node is attached, reports its mark, joins a view, sends its inventory, and only then gets a lease. One
// whose lease is still running has missed nothing, so it has that extended as soon as it is in the view.
#pragma once

#include <optional>
#include <vector>

#include "meta/log/shard_log.h"
#include "meta/log/tombstones.h"

namespace rangewell::meta {

struct Attachment {
  enum State : uint8_t {
    kDetached,
    kAsked,
    kToReset,  // Changes have left no tombstones for it, so it must drop the shard before it may join.
    kReported,
    kListing,
    kSynced,
  };

  State state = kDetached;
  // These seven are as it reported them.
  bool empty = false;
  uint64_t emptied_in = 0;
  bool has_prepared = false;
  Stamp synced;
  bool from_disk = false;
  std::optional<Stamp> memory_synced = {};
  std::optional<Stamp> label = Stamp();  // Until it has said, its disks may be of any age.
  bool leased = false;                   // It has said that it has a lease from this attachment.
  // It gave up its leases while it was attached. Having accepted this epoch, and forgotten its view, it can
  // get another only by being attached again.
  bool resigned = false;

  uint32_t serial = 0;  // No other attachment at this server has the same.
  Time asked;
  Time listed = kNever;     // When its last inventory of this epoch ended.
  Time granted = kLongAgo;  // Its latest lease counts from no later than this.
  // These are indexes in the log.
  uint64_t mark_sent = 0;
  uint64_t mark_held = 0;
  uint64_t view_sent = 0;
  uint64_t view_held = 0;
  int broken_off = 0;  // Earlier attachments in a row that ended while it might hold any key.
  bool on_trial = false;
  bool behind = false;  // Its inventory has had replicas that only a receipt could keep.
};

class Attachments {
 public:
  Attachments(Services& services, ShardLog& log, const Tombstones& tombstones)
      : services_(services),
        log_(log),
        tombstones_(tombstones),
        first_serial_(services.last_attachment + 1) {}

  Attachment& operator[](NodeId node);
  const std::vector<Attachment>& all() const { return by_node_; }
  Attachment::State StateOf(NodeId node) const {
    return node < by_node_.size() ? by_node_[node].state : Attachment::kDetached;
  }
  // Whether its stream keeps breaking before its inventory ends. In a view it would hold up every key, so it
  // is left out until it has got through a trial inventory, whose items are ignored.
  bool IsStuck(NodeId node) const;
  bool IsOfThisEpoch(uint32_t serial) const { return serial >= first_serial_; }
  // Whether every node that is up has come at least so far.
  bool AllAre(Attachment::State state) const;
  size_t CountFrom(Attachment::State state) const;

  // Called only while the owner is confirmed. It grants nothing unless the shard is `open`.
  void FillHeartbeat(const NodeInfo& node, bool open, wire::MetaHeartbeat& heartbeat);
  // Has a heartbeat sent to each node in that state.
  void Prompt(Attachment::State state) const;
  void NoteResignation(NodeId node) { (*this)[node].resigned = StateOf(node) >= Attachment::kReported; }

  // Asks up to `more` nodes that have not been asked to take the mark of the entry that has landed. Says
  // whether `needed` of them have it, or all if they are fewer, and a member too if one is in touch.
  bool GatherWitnesses(size_t needed, size_t more);
  bool HasWitness() const;  // Of the entry that has landed.
  void EntryLanded();

 private:
  bool IsMember(const LogState& log, const wire::View& view, const NodeInfo& node) const;
  void AddMark(const NodeInfo& node, Attachment& attachment, wire::Mark& mark) const;
  void AskForInventory(Attachment& attachment, wire::ShardNews& news) const;
  bool MayList(const Attachment& attachment) const;
  bool GatherMember();

  Services& services_;
  ShardLog& log_;
  const Tombstones& tombstones_;
  const uint32_t first_serial_;
  std::vector<Attachment> by_node_;
  size_t next_witness_ = 0;
  std::vector<uint64_t> marked_views_;  // The tags of those in the entry that has landed,
  uint64_t views_changed_at_ = 1;       // and the index since which they have been the same.
  std::string history_;                 // As in the mark of the first entry.
};

}  // namespace rangewell::meta
