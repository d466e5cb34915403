// Lets what is on a node's drives outlive its process. journal/disk-restarts.md has the reasons.
//
// Every second or few, each drive gets a *label*, which names its replicas, and has the state of each shard
// as kept memory does. A node that starts from labels alone is a new incarnation. It serves nothing until
// each shard's owner has judged each label, and had it drop what tombstones end. So does a node with kept
// memory, if a drive is not as it left it.
//
// A drive that has not answered for a lease is *held*: its replicas leave the store, and are kept here with
// the label that it would then have been given. When it answers, it is judged as if it had just been put in.
// So is a drive of another generation, until the pool admits it, and one of another pool, for good.
#pragma once

#include "io/loop.h"
#include "node/control/stocks.h"
#include "node/store.h"
#include "storage/disk/format.h"

namespace rangewell::node {

// For the node's first loop. It also watches for drives that have stalled.
class DiskLabels {
 public:
  struct Hooks {
    std::function<kept::Control()> control;  // The node's, now.
    // Is given, for each shard, the state in the oldest label that any replica rests on.
    std::function<void(const kept::Control*)> labelled;
    // Whether every shard's owner has just given it a lease, and so could give it another.
    std::function<bool()> in_touch;
    // Ends the node's leases, and has it attach again with this state of its shards.
    std::function<void(const kept::Control&)> rejoin;
  };
  DiskLabels(io::Loop& loop, Store::Disk& disk, uint64_t pool_id, Hooks hooks);

  // Begins to add what the drives hold to the store. This alone is for any thread.
  void Recover();
  void WhenRecovered(io::Callback done);
  // One of these two follows, and holds the drives of other generations. Labels are written from then on.
  // For a node that has taken over its predecessor's memory, and so is the same incarnation. Gives the state
  // that its shards must have instead, if a drive is not as the predecessor left it.
  std::optional<kept::Control> Resume(const kept::Control& kept);
  // For any other, as it joins. Gives the state that its shards inherit, if any.
  std::optional<kept::Control> Inherit(const kept::Pool& pool, int shard_count);
  void Describe(wire::NodeHeartbeat& heartbeat) const;  // Adds to what it says of the node.

  // The drives of this pool that have replicas, and that the node has not taken in.
  void ListApart(google::protobuf::RepeatedPtrField<wire::Stock>& stocks) const;
  void TakeAdmissions(const wire::MetaHeartbeat& server);  // For those.
  // The node's memory has entered it, and so have the drives that it has taken in.
  void EnterWithMemory(const wire::Generation& generation, Entry entry);

  // Whether the node has so lately started without a drive that what it lacks must not be a miss yet.
  bool AwaitsDrive() const { return loop_.Now() < awaits_until_; }
  // Drops what the drives with an older label have brought of the shard.
  void Judge(uint32_t shard, Stamp oldest_label);
  bool Believes(uint32_t shard, const Version& version) const;  // Whether it is on one of the others.
  // The label that the replica rests on, until its shard has had a lease. One kept by order is never old.
  std::optional<Stamp> LabelOver(uint32_t shard, const Version& version) const;

  // Writes a last label, and says whether every drive has answered. Nothing is saved afterwards.
  void Close(std::function<void(bool)> done);
  uint64_t last_number() const { return last_number_; }  // 0 until it has begun one.

 private:
  struct Found {
    storage::DiskLog* log = nullptr;
    kept::Control control = {};
    size_t replicas = 0;
    bool kept = false;     // As in storage::Scanned.
    bool refused = false;  // In any shard.
  };

  struct Held {
    kept::Control control;
    std::vector<storage::Listing> listings = {};
    bool foreign = false;  // It is of another pool, and nothing of it is listed.
  };
  struct Drive {
    storage::DiskLog* log = nullptr;
    uint64_t id_if_blank = 0;
    // Without their marks, a label of this run that is durable, and one that was begun with that number.
    std::optional<kept::Control> durable = {};
    std::optional<std::pair<uint64_t, kept::Control>> begun = {};
    std::optional<kept::Control> fallback =
        {};  // Durable before that. A scan takes it if the later one rots.
    std::optional<Held> held = {};
  };

  void SetApart(Drive& drive, kept::Control label, std::vector<storage::Listing> listings = {});
  Drive& DriveOf(const storage::DiskLog* log) { return *std::ranges::find(drives_, log, &Drive::log); }
  void Tick();
  void Watch(Drive& drive, Duration still);
  static bool MayBeTakenBack(const Held& held, const kept::Control& node);
  void TakeBack(Drive& drive);
  void CountHeld();
  kept::Control LabelFor(const storage::DiskLog& log, kept::Control control) const;
  void EndRecovery();
  void TakeFound(const kept::Pool& pool, int shard_count);
  void Write();
  void ReportOldest();
  void AwaitLast(std::vector<storage::DiskLog*> awaited, std::function<void(bool)> done, Time until);

  io::Loop& loop_;
  Store::Disk& disk_;
  const uint64_t pool_id_;
  const uint64_t salt_ = loop_.Random();  // In its drives' names as stocks, so that no order covers a copy.
  const Hooks hooks_;
  const std::vector<storage::DiskLog*> logs_;
  std::vector<Drive> drives_;  // One for each.
  const std::unique_ptr<io::Timer> timer_;
  io::Callback on_recovered_;
  size_t scanned_ = 0;
  std::vector<Found> found_;
  // Those of its generation. Where one's control says `from_disk`, its replicas rest on that label.
  std::vector<Found> taken_;
  uint64_t first_number_ = 1;
  uint64_t last_number_ = 0;
  Time next_label_ = kNever;  // Even if nothing is saved.
  Time awaits_until_ = kLongAgo;
  Time next_report_ = kLongAgo;
};

}  // namespace rangewell::node
