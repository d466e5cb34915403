#include "meta/ownership/checkpoints.h"

#include "base/ids.h"

namespace rangewell::meta {
namespace {

constexpr Duration kCheckpointEvery = 15s;
// In all shards together, at about 30 bytes each. There are so many only while a node with disks is away.
constexpr size_t kMaxNotes = size_t{8} << 20;

}  // namespace

// Of a node that has never dialed this server, nothing is known.
bool Checkpoints::MayHaveDisks(const NodeInfo& node) const {
  return node.stream == 0 || node.heartbeat.has_disks() || attachments_[node.id].from_disk;
}

// No node with disks has had a lease since the last checkpoint ended, so no label from then on is from before
// now. It must not vouch for the nodes that were struck off meanwhile, since changes have left them nothing.
bool Checkpoints::Admit(const NodeInfo& node) {
  if (!MayHaveDisks(node)) return false;
  next_look_ = kLongAgo;
  if (!log_.draft().head.has_checkpoint())
    wire::SetStamp(log_.Amend().head.mutable_checkpoint(), std::max(At(ended_at_), places_.strangers_left()));
  return true;
}

// One that is away does until it leaves the roster, or another has had its address.
bool Checkpoints::Counts(const NodeInfo& node) const {
  if (!MayHaveDisks(node)) return false;
  const bool replaced = node.succeeded() && !services_.roster.HeardOfLate(node);
  return node.up() || (places_.PlaceOf(node.id) != Places::kStranger && !replaced);
}

// Nothing if the pool has no disks.
std::optional<Stamp> Checkpoints::OldestLabel() const {
  if (drives_.hold_checkpoint()) return Stamp();
  std::optional<Stamp> oldest;
  for (const NodeInfo& node : services_.roster.nodes()) {
    if (!Counts(node)) continue;
    const Attachment& attachment = attachments_[node.id];
    // It may have brought other drives than those whose label it last reported.
    if (attachment.state == Attachment::kDetached) return Stamp();
    if (!oldest) oldest = At(services_.loop.Now());
    if (attachment.label) oldest = std::min(*oldest, *attachment.label);
    // The index does not yet have all that it brought.
    if (attachment.from_disk && attachment.state == Attachment::kListing)
      oldest = std::min(*oldest, attachment.synced);
  }
  return oldest;
}

void Checkpoints::Advance() {
  const Time now = services_.loop.Now();
  if (!log_.draft().head.has_checkpoint() || now < next_look_) return;
  next_look_ = now + kHeartbeatInterval;
  drives_.Update();
  // Nodes that nobody can name may have disks. Every change leaves them a tombstone, so no note is needed.
  if (places_.WelcomesNameless()) return DropNotes();
  if (now < next_checkpoint_) return;
  const Stamp believed = log_.draft().oldest_label();
  const std::optional<Stamp> oldest = OldestLabel();
  if (!oldest) {
    log_.Amend().head.clear_checkpoint();
    ended_at_ = now + 1ns;
  } else {
    const bool spares_tombstones =
        believed < At(noted_since_) ? *oldest >= At(noted_since_) : !notes_.empty();
    if (*oldest <= believed || !spares_tombstones) return;
    wire::SetStamp(log_.Amend().head.mutable_checkpoint(), *oldest);
  }
  next_checkpoint_ = now + kCheckpointEvery;
  log_.WhenCounted(lifetime_.Guard([this] { ForgetOldNotes(); }));
}

// A later owner may find the log in any of these states.
std::optional<Stamp> Checkpoints::OldestBelieved() const {
  for (const LogState* log : {&log_.counted(), &log_.landed(), &log_.draft()}) {
    if (log->head.has_checkpoint()) return log->oldest_label();
  }
  return std::nullopt;
}

void Checkpoints::ForgetOldNotes() {
  const std::optional<Stamp> believed = OldestBelieved();
  absl::erase_if(notes_, [&](const auto& note) { return !believed || At(note.second) < *believed; });
  notes_.rehash(0);
}

void Checkpoints::NoteDrop(std::string_view key) {
  if (!OldestBelieved()) return;
  notes_[StableHash(key)] = services_.loop.Now();
  if (notes_.size() > kMaxNotes / services_.membership.map().shards_size()) DropNotes();
}

void Checkpoints::DropNotes() {
  notes_ = {};
  noted_since_ = services_.loop.Now() + 1ns;
}

bool Checkpoints::MayBeOnADisk(std::string_view key, bool indexed) const {
  const std::optional<Stamp> believed = OldestBelieved();
  return believed && (indexed || *believed < At(noted_since_) || notes_.contains(StableHash(key)));
}

}  // namespace rangewell::meta
