// How far each node has come in following one owner of one shard, and what it is to be told next.
//
// A node is attached, reports its mark, and once it has a stay sends its inventory. It is then synced, which
// makes the shard current. One at which the shard is current already has missed nothing, and serves
// meanwhile.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "meta/log/shard_log.h"
#include "meta/log/tombstones.h"

namespace rangewell::meta {

struct Attachment {
  enum State : uint8_t { kDetached, kAsked, kReported, kListing, kSynced };

  State state = kDetached;  // Only Attachments changes it.
  // These eight are as it reported them.
  bool empty = false;
  uint64_t emptied_in = 0;
  bool has_prepared = false;
  Stamp synced;
  bool from_disk = false;
  std::optional<Stamp> memory_synced = {};
  std::optional<Stamp> label = Stamp();  // Until it has said, its disks may be of any age.
  bool current = false;

  uint32_t serial = 0;  // No other attachment at this server has the same.
  Time asked;
  bool awaits_log = false;     // The draft, as it was when it reported, does not count yet.
  uint64_t orders_before = 0;  // Those that the node had been sent when it was asked for its inventory.
  bool sync_sent = false;
  // These are indexes in the log.
  uint64_t mark_sent = 0;
  uint64_t mark_held = 0;
  bool on_trial = false;
  bool behind = false;  // Its inventory has had replicas that only a receipt could keep.

  // These last for the epoch.
  bool has_reported = false;
  Time listed = kNever;         // When its last inventory ended.
  uint64_t listed_in = 0;       // The stay in which it was last asked for one,
  uint64_t synced_in = 0;       // and that in which one last ended.
  int broken_off = 0;           // Earlier attachments in a row that ended while it might hold any key.
  bool disks_are_back = false;  // It has left only its disks, and its successor has listed them.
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
  void Move(NodeId node, Attachment::State state);
  uint64_t changes() const { return changes_; }  // Of states.
  // Whether its stream keeps breaking before its inventory ends. While it lists it holds up every key, so it
  // must first get through a trial inventory, whose items are ignored.
  bool IsStuck(NodeId node) const;
  bool IsOfThisEpoch(uint32_t serial) const { return serial >= first_serial_; }
  // Whether every node that is up has come at least so far.
  bool AllAre(Attachment::State state) const;
  size_t CountFrom(Attachment::State state) const;  // Which is not kDetached.

  // Called only while the owner is confirmed. It asks for no inventory unless the shard is `open`. Says
  // whether the node has yet to be synced.
  bool FillHeartbeat(const NodeInfo& node, bool open, wire::MetaHeartbeat& heartbeat);
  // Has a heartbeat sent to each node in that state.
  void Prompt(Attachment::State state) const;

  // Asks up to `more` nodes that have not been asked to take the mark of the entry that has landed. Says
  // whether `needed` of them have it, or all if they are fewer, and a member too if one is in touch.
  bool GatherWitnesses(size_t needed, size_t more);
  bool HasWitness() const;  // Of the entry that has landed.

 private:
  void AddMark(Attachment& attachment, wire::ShardNews& news);
  void AskForInventory(NodeId node, Attachment& attachment, wire::ShardNews& news) const;
  bool MayList(const Attachment& attachment) const;
  bool GatherMember();

  Services& services_;
  ShardLog& log_;
  const Tombstones& tombstones_;
  const uint32_t first_serial_;
  std::vector<Attachment> by_node_;
  std::array<size_t, Attachment::kSynced + 1> counts_{};  // By state, but for the first.
  uint64_t changes_ = 0;
  size_t next_witness_ = 0;
  std::string history_;  // As in the mark of the first entry.
};

}  // namespace rangewell::meta
