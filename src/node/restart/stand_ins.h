// What a pool's own ledger cannot know: that its keys were changed while it was away.
//
// A pool that no operator ordered *stands in* for another if it has a meta server at one of that pool's
// addresses, as when a ledger is mounted late. Its clients are then the other's. A node that has had a label
// of the other pool notes, on all its drives, which shards change meanwhile. Back in that pool it tells their
// owners, who have every older disk held. journal/stand-ins.md has the reasons.
#pragma once

#include <vector>

#include "node/restart/kept.pb.h"

namespace rangewell::node {

// Whether the node's pool has ever changed a key that may be in that shard of a pool with so many.
bool HasChangedShard(const kept::Control& now, int shard, int of_shards);

class StandIns {
 public:
  void Read(const kept::Control& label);
  // `now` is the node's own state. Adds its pool's changes to the notes, and then the notes to it.
  void Note(kept::Control& now);
  // Marks the shards whose owners must be told, and says whether there are any. They then have the only note.
  bool HandOver(kept::Control& joined);

 private:
  kept::StandIn& NoteOn(uint64_t pool_id, int shards);
  kept::StandIn& NoteServersOf(const kept::Control& label);

  std::vector<kept::StandIn> notes_;  // The latest last.
};

}  // namespace rangewell::node
