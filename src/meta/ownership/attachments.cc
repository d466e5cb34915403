#include "meta/ownership/attachments.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "meta/log/earlier_formats.h"

namespace rangewell::meta {
namespace {

constexpr int kBreaksForgiven = 2;

}  // namespace

Attachment& Attachments::operator[](NodeId node) {
  if (node >= by_node_.size()) by_node_.resize(node + 1);
  return by_node_[node];
}

void Attachments::Move(NodeId node, Attachment::State state) {
  const Attachment::State before = std::exchange((*this)[node].state, state);
  counts_[before] -= before != Attachment::kDetached ? 1 : 0;
  counts_[state] += state != Attachment::kDetached ? 1 : 0;
  ++changes_;
}

bool Attachments::IsStuck(NodeId node) const {
  return node < by_node_.size() && by_node_[node].broken_off > kBreaksForgiven;
}

bool Attachments::AllAre(Attachment::State state) const {
  return CountFrom(state) == services_.roster.count_up();
}

size_t Attachments::CountFrom(Attachment::State state) const {
  return std::accumulate(counts_.begin() + state, counts_.end(), size_t{0});
}

void Attachments::Prompt(Attachment::State state) const {
  for (const NodeId node : services_.roster.up().ids()) {
    if (StateOf(node) == state) services_.heartbeat_soon(node);
  }
}

bool Attachments::FillHeartbeat(const NodeInfo& node, bool open, wire::MetaHeartbeat& heartbeat) {
  Attachment& attachment = (*this)[node.id];
  wire::ShardNews* added = nullptr;
  const auto news = [&]() -> wire::ShardNews& {
    if (added == nullptr) (added = heartbeat.add_news())->set_index(log_.shard());
    return *added;
  };

  if (attachment.state == Attachment::kDetached) {
    news().set_epoch(log_.epoch());
    news().set_term(log_.term());
    attachment = {.serial = ++services_.last_attachment,
                  .asked = services_.loop.Now(),
                  .has_reported = attachment.has_reported,
                  .listed = attachment.listed,
                  .listed_in = attachment.listed_in,
                  .synced_in = attachment.synced_in,
                  .broken_off = attachment.broken_off};
    Move(node.id, Attachment::kAsked);
  }
  if (attachment.state < Attachment::kReported) return true;
  if (attachment.mark_sent < log_.landed().position().index() &&
      (attachment.mark_sent == 0 || log_.awaits_witnesses() || services_.marked.contains(node.name_hash)))
    AddMark(attachment, news());

  if (IsStuck(node.id)) {
    Attachment unjudged = attachment;  // A node judges nothing in a trial that comes without a grant.
    if (!std::exchange(attachment.on_trial, true)) AskForInventory(node.id, unjudged, news());
    return true;
  }

  const uint64_t stay = heartbeat.grant().stay();
  if (open && stay != 0 && attachment.state == Attachment::kReported && MayList(attachment)) {
    AskForInventory(node.id, attachment, news());
    attachment.listed_in = stay;
    attachment.orders_before = node.orders_sent;
    Move(node.id, Attachment::kListing);
  }
  // A grant of another stay makes the node end the attachment.
  if (attachment.state == Attachment::kSynced && stay == attachment.listed_in &&
      !std::exchange(attachment.sync_sent, true))
    heartbeat.add_synced(log_.shard());
  return !attachment.sync_sent;
}

void Attachments::AskForInventory(NodeId node, Attachment& attachment, wire::ShardNews& news) const {
  const LogState& log = log_.draft();
  const Stamp base = attachment.from_disk ? log.oldest_label() : BaseFor(log, node, attachment.synced);
  wire::SetStamp(news.mutable_list_from(), base);
  news.set_takes_receipts(tombstones_.receipts().any());
  if (!attachment.empty && attachment.synced < base) attachment.emptied_in = log_.epoch();
  attachment.synced = std::max(attachment.synced, base);
  if (!attachment.memory_synced) return;
  const Stamp memory_base = BaseFor(log, node, *attachment.memory_synced);
  wire::SetStamp(news.mutable_memory_from(), memory_base);
  if (*attachment.memory_synced < memory_base) attachment.emptied_in = log_.epoch();
  // The log keeps the tombstones since then until the inventory has ended.
  attachment.synced = std::min(std::max(*attachment.memory_synced, memory_base), attachment.synced);
}

bool Attachments::MayList(const Attachment& attachment) const {
  const bool needs_no_tombstones = attachment.current && !attachment.has_prepared && !attachment.from_disk;
  return !attachment.awaits_log && (tombstones_.loaded() || needs_no_tombstones);
}

// Only the first few are sent for its sake, and answered. See ShardSet::HasMarksFor for the rest.
void Attachments::AddMark(Attachment& attachment, wire::ShardNews& news) {
  const LogState& log = log_.landed();
  if (history_.empty()) history_ = log.DescribeHistory();
  *news.mutable_mark()->mutable_position() = log.position();
  if (attachment.mark_sent == 0) news.mutable_mark()->set_history(history_);
  news.set_witness(log_.awaits_witnesses());
  attachment.mark_sent = log.position().index();
}

bool Attachments::GatherWitnesses(size_t needed, size_t more) {
  const uint64_t index = log_.landed().position().index();
  size_t reported = 0;
  size_t witnesses = 0;
  const std::vector<NodeId>& up = services_.roster.up().ids();
  for (size_t i = 0, first = next_witness_; i < up.size() && witnesses < needed; ++i) {
    const NodeId node = up[(first + i) % up.size()];
    const Attachment& attachment = (*this)[node];
    if (attachment.state < Attachment::kReported) continue;
    ++reported;
    witnesses += attachment.mark_held >= index ? 1 : 0;
    if (more == 0) continue;
    if (attachment.mark_sent < index) {
      --more;
      services_.heartbeat_soon(node);
    } else if (attachment.mark_held < index) {
      next_witness_ = first + i + 1;  // It is slow, so later entries begin with others.
    }
  }
  return witnesses >= std::min(needed, reported) && GatherMember();
}

bool Attachments::HasWitness() const {
  const uint64_t index = log_.landed().position().index();
  return std::ranges::any_of(by_node_, [&](const Attachment& each) { return each.mark_held >= index; });
}

bool Attachments::GatherMember() {
  const uint64_t index = log_.landed().position().index();
  const ViewLog* views = services_.grants.counted();
  std::vector<NodeId> in_touch;
  for (const NodeId node : services_.roster.up().ids()) {
    if (views == nullptr || StateOf(node) < Attachment::kReported ||
        !views->latest().HasMember(services_.roster[node].name_hash))
      continue;
    if (by_node_[node].mark_held >= index) return true;
    in_touch.push_back(node);
  }
  for (const NodeId node : in_touch) {
    if (by_node_[node].mark_sent < index) services_.heartbeat_soon(node);
  }
  return in_touch.empty();
}

}  // namespace rangewell::meta
