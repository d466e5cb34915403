#include "node/restart/earlier_formats.h"

#include <algorithm>

#include "wire/fields.h"

namespace rangewell::node {
namespace {

void Lower(wire::StampId& stamp, const wire::StampId& to) {
  if (wire::StampOf(to) < wire::StampOf(stamp)) stamp = to;
}

// Says whether it was held.
bool ReadEarlierFormat(kept::Shard& shard) {
  const bool held = shard.has_hold() || shard.has_hidden_last_lease() || shard.changed_elsewhere();
  if (shard.has_hidden_last_lease()) shard.set_allocated_last_lease(shard.release_hidden_last_lease());
  if (shard.has_hold() && !shard.hold().ousted()) Lower(*shard.mutable_synced(), shard.hold().synced());
  if (shard.hold().has_label()) Lower(*shard.mutable_last_lease(), shard.hold().label());
  // It may have had a floor and views, which no server takes.
  wire::Mark mark;
  if (shard.mark().has_position()) *mark.mutable_position() = shard.mark().position();
  const wire::Mark& past = shard.has_past() ? shard.past() : shard.mark();
  mark.set_history(past.history());
  *mark.mutable_gaps() = past.gaps();
  if (shard.has_mark() || shard.has_past()) *shard.mutable_mark() = std::move(mark);
  shard.clear_hold();
  shard.clear_changed_elsewhere();
  shard.clear_past();
  return held;
}

}  // namespace

void ReadEarlierFormat(kept::Control& control) {
  for (kept::Shard& shard : *control.mutable_shards()) {
    if (ReadEarlierFormat(shard)) control.set_doubted(true);
  }
  for (const kept::StandIn& note : control.stand_ins()) {
    if (note.pool_id() == control.pool().id() && std::ranges::count(note.changed(), true) > 0)
      control.set_doubted(true);
  }
  control.clear_stand_ins();
}

}  // namespace rangewell::node
