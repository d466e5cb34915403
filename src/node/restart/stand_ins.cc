#include "node/restart/stand_ins.h"

#include <algorithm>

#include "wire/pool_map.h"

namespace rangewell::node {
namespace {

constexpr size_t kMaxNotes = 8;

bool HasChanged(const kept::Shard& shard) { return shard.mark().floor().epoch() > 0; }

// With its --pool, since the allegiance forgets a server that has stopped.
std::vector<std::string> ServersOf(const kept::Control& node) {
  std::vector<std::string> servers(node.metas().begin(), node.metas().end());
  for (const kept::Allegiance::Ledger& ledger : node.allegiance().ledgers())
    servers.push_back(ledger.server());
  return servers;
}

bool StandsIn(const kept::Control& now, const kept::StandIn& note) {
  return !wire::IsOrdered(now.allegiance()) &&
         std::ranges::find_first_of(note.servers(), ServersOf(now)) != note.servers().end();
}

}  // namespace

bool HasChangedShard(const kept::Control& now, int shard, int of_shards) {
  return now.shards_size() == of_shards ? HasChanged(now.shards(shard))
                                        : std::ranges::any_of(now.shards(), HasChanged);
}

kept::StandIn& StandIns::NoteOn(uint64_t pool_id, int shards) {
  const auto found = std::ranges::find_if(notes_, [&](const kept::StandIn& note) {
    return note.pool_id() == pool_id && note.changed_size() == shards;
  });
  if (found != notes_.end()) return *found;
  if (notes_.size() == kMaxNotes) notes_.erase(notes_.begin());
  kept::StandIn& note = notes_.emplace_back();
  note.set_pool_id(pool_id);
  note.mutable_changed()->Resize(shards, false);
  return note;
}

kept::StandIn& StandIns::NoteServersOf(const kept::Control& label) {
  kept::StandIn& own = NoteOn(label.allegiance().pool_id(), label.shards_size());
  for (const std::string& server : ServersOf(label)) {
    if (std::ranges::count(own.servers(), server) == 0) own.add_servers(server);
  }
  return own;
}

void StandIns::Read(const kept::Control& label) {
  for (const kept::StandIn& stored : label.stand_ins()) {
    kept::StandIn& note = NoteOn(stored.pool_id(), stored.changed_size());
    if (note.servers().empty()) *note.mutable_servers() = stored.servers();
    for (int i = 0; i < note.changed_size(); ++i) note.set_changed(i, note.changed(i) || stored.changed(i));
  }
  if (label.allegiance().pool_id() == 0) return;
  kept::StandIn& own = NoteServersOf(label);
  for (int i = 0; i < own.changed_size(); ++i)
    own.set_changed(i, own.changed(i) || label.shards(i).changed_elsewhere());
}

void StandIns::Note(kept::Control& now) {
  // An empty node may go over to another pool as it runs.
  if (!now.allegiance().ledgers().empty())
    NoteOn(now.allegiance().pool_id(), now.shards_size()).clear_servers();
  NoteServersOf(now);
  for (kept::StandIn& note : notes_) {
    if (note.pool_id() == now.allegiance().pool_id()) continue;
    if (StandsIn(now, note)) {
      for (int i = 0; i < note.changed_size(); ++i)
        note.set_changed(i, note.changed(i) || HasChangedShard(now, i, note.changed_size()));
    }
    *now.add_stand_ins() = note;
  }
}

bool StandIns::HandOver(kept::Control& joined) {
  const auto note = std::ranges::find(notes_, joined.allegiance().pool_id(), &kept::StandIn::pool_id);
  if (note == notes_.end()) return false;
  bool any = false;
  for (int i = 0; i < std::min(note->changed_size(), joined.shards_size()); ++i) {
    if (note->changed(i)) joined.mutable_shards(i)->set_changed_elsewhere(true);
    any |= note->changed(i);
  }
  notes_.erase(note);
  return any;
}

}  // namespace rangewell::node
