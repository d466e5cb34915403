// Keeps a disk, or any old copy of one, from bringing back a version that has been removed or replaced.
//
// A disk's *label* is the stamp of its node's last lease, and the disk names only what the node held after
// that. The log's *checkpoint* is the oldest label that is believed. So a change needs a tombstone if the
// index has had its key since the checkpoint. The owner keeps a *drop note* of each key that it has had, and
// moves the checkpoint up behind the nodes' labels. That is safe wherever the checkpoint stands, and whoever
// brings the disk. journal/disk-restarts.md has the argument.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "meta/ownership/named_drives.h"
#include "meta/ownership/places.h"

namespace rangewell::meta {

class Checkpoints {
 public:
  Checkpoints(Services& services, ShardLog& log, Attachments& attachments, const Places& places,
              const Receipts& receipts)
      : services_(services), log_(log), attachments_(attachments), places_(places), receipts_(receipts) {}

  bool Admit(const NodeInfo& node);  // Before it is synced. Says whether it may have disks.
  void Advance();                    // Called only while the shard is open and its owner confirmed.
  NamedDrives& drives() { return drives_; }

  void NoteDrop(std::string_view key);  // Its entry is leaving the index.
  // Whether a disk that is believed may name the key. `indexed` says that the index has a version of it.
  bool MayBeOnADisk(std::string_view key, bool indexed) const;

 private:
  bool MayHaveDisks(const NodeInfo& node) const;
  bool Counts(const NodeInfo& node) const;
  std::optional<Stamp> OldestLabel() const;
  std::optional<Stamp> OldestBelieved() const;
  void ForgetOldNotes();
  void DropNotes();
  Stamp At(Time time) const { return StampAt(log_.epoch(), time); }

  Services& services_;
  ShardLog& log_;
  Attachments& attachments_;
  const Places& places_;
  const Receipts& receipts_;
  NamedDrives drives_{services_, log_, places_, receipts_, [this](const NodeInfo& node) {
                        return Counts(node) && (node.up() || places_.IsWelcome(node.id));
                      }};
  absl::flat_hash_map<uint64_t, Time> notes_;  // By the key's hash.
  Time noted_since_ = kLongAgo;  // Within this epoch. Before that, any key may have been dropped.
  Time ended_at_ = kLongAgo;     // When the log last ceased to have a checkpoint.
  Time next_look_ = kLongAgo;
  Time next_checkpoint_ = kLongAgo;
  Lifetime lifetime_;
};

}  // namespace rangewell::meta
