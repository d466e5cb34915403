#include "meta/ownership/attachments.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "meta/ownership/absences.h"

namespace rangewell::meta {
namespace {

constexpr int kBreaksForgiven = 2;

}  // namespace

Attachment& Attachments::operator[](NodeId node) {
  if (node >= by_node_.size()) by_node_.resize(node + 1);
  return by_node_[node];
}

bool Attachments::IsStuck(NodeId node) const {
  return node < by_node_.size() && by_node_[node].broken_off > kBreaksForgiven;
}

bool Attachments::AllAre(Attachment::State state) const {
  return CountFrom(state) == services_.roster.count_up();
}

size_t Attachments::CountFrom(Attachment::State state) const {
  return std::ranges::count_if(by_node_, [&](const Attachment& each) { return each.state >= state; });
}

void Attachments::Prompt(Attachment::State state) const {
  for (const NodeInfo& node : services_.roster.nodes()) {
    if (node.up() && StateOf(node.id) == state) services_.heartbeat_soon(node.id);
  }
}

bool Attachments::IsMember(const LogState& log, const wire::View& view, const NodeInfo& node) const {
  return std::ranges::binary_search(log.Nodes(view.members()), NodeList::Member{node.id});
}

void Attachments::FillHeartbeat(const NodeInfo& node, bool open, wire::MetaHeartbeat& heartbeat) {
  Attachment& attachment = (*this)[node.id];
  wire::ShardNews* added = nullptr;
  const auto news = [&]() -> wire::ShardNews& {
    if (added == nullptr) (added = heartbeat.add_news())->set_index(log_.shard());
    return *added;
  };

  if (attachment.state == Attachment::kDetached || attachment.state == Attachment::kToReset) {
    news().set_epoch(log_.epoch());
    news().set_term(log_.term());
    news().set_reset(attachment.state == Attachment::kToReset);
    news().set_unordered(news().reset() &&
                         MayHaveLapsed(log_.draft(), node.incarnation(),
                                       attachment.memory_synced.value_or(attachment.synced)));
    attachment = {.state = Attachment::kAsked,
                  .serial = ++services_.last_attachment,
                  .asked = services_.loop.Now(),
                  .listed = attachment.listed,
                  .granted = attachment.granted,
                  .view_held = attachment.view_held,
                  .broken_off = attachment.broken_off};
  }
  if (attachment.state < Attachment::kReported) return;
  if (attachment.mark_sent < log_.landed().position().index())
    AddMark(node, attachment, *news().mutable_mark());

  if (IsStuck(node.id)) {
    if (!std::exchange(attachment.on_trial, true)) AskForInventory(attachment, news());
    return;
  }

  const wire::View* view = log_.CurrentView(log_.counted());
  if (!open || view == nullptr || !IsMember(log_.counted(), *view, node)) return;
  if (std::exchange(attachment.view_sent, view->id().index()) != view->id().index()) {
    news().set_view(view->id().index());
    news().set_outage_limit_s(view->outage_limit_s());
  }
  if (attachment.state == Attachment::kReported && MayList(attachment)) {
    AskForInventory(attachment, news());
    attachment.state = Attachment::kListing;
  }
  attachment.granted = node.heartbeat_at;
  attachment.state == Attachment::kSynced ? heartbeat.add_leased(log_.shard())
                                          : heartbeat.add_extended(log_.shard());
}

void Attachments::AskForInventory(Attachment& attachment, wire::ShardNews& news) const {
  const Stamp base = attachment.from_disk ? log_.draft().oldest_label() : log_.draft().base();
  wire::SetStamp(news.mutable_list_from(), base);
  news.set_takes_receipts(tombstones_.receipts().any());
  if (!attachment.empty && attachment.synced < base) attachment.emptied_in = log_.epoch();
  attachment.synced = std::max(attachment.synced, base);
  if (!attachment.memory_synced) return;
  const Stamp memory_base = log_.draft().base();
  wire::SetStamp(news.mutable_memory_from(), memory_base);
  if (*attachment.memory_synced < memory_base) attachment.emptied_in = log_.epoch();
  // The log keeps the tombstones since then until the inventory has ended.
  attachment.synced = std::clamp(*attachment.memory_synced, memory_base, attachment.synced);
}

bool Attachments::MayList(const Attachment& attachment) const {
  // A sync from before a repair may have been by an owner on another ledger, and says nothing of this floor.
  const LogState& log = log_.draft();
  return tombstones_.loaded() ||
         (attachment.synced >= log.floor() && attachment.synced.epoch >= log.head.trusted_from() &&
          !attachment.has_prepared && !attachment.from_disk);
}

void Attachments::AddMark(const NodeInfo& node, Attachment& attachment, wire::Mark& mark) const {
  const LogState& log = log_.landed();
  *mark.mutable_position() = log.position();
  *mark.mutable_floor() = log.head.floor();
  if (attachment.mark_sent == 0) mark.set_history(history_);
  if (std::exchange(attachment.mark_sent, log.position().index()) >= views_changed_at_) return;
  for (const wire::View& view : log.head.views()) {
    wire::View& marked = *mark.add_views() = view;
    marked.clear_members();
    marked.clear_gone();
    marked.set_has_this_node(IsMember(log, view, node));
  }
}

void Attachments::EntryLanded() {
  if (history_.empty()) history_ = log_.landed().DescribeHistory();
  std::vector<uint64_t> views;
  for (const wire::View& view : log_.landed().head.views()) views.push_back(wire::TagOf(view));
  if (std::exchange(marked_views_, views) != views) views_changed_at_ = log_.landed().position().index();
}

bool Attachments::GatherWitnesses(size_t needed, size_t more) {
  const uint64_t index = log_.landed().position().index();
  size_t reported = 0;
  size_t witnesses = 0;
  for (size_t i = 0, first = next_witness_; i < by_node_.size() && witnesses < needed; ++i) {
    const auto node = static_cast<NodeId>((first + i) % by_node_.size());
    const Attachment& attachment = by_node_[node];
    if (attachment.state < Attachment::kReported) continue;
    ++reported;
    witnesses += attachment.mark_held >= index ? 1 : 0;
    if (more == 0) continue;
    if (attachment.mark_sent < index) {
      --more;
      services_.heartbeat_soon(node);
    } else if (attachment.mark_held < index) {
      next_witness_ = node + 1;  // It is slow, so later entries begin with others.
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
  auto in_touch = log_.counted().LatestMembers() | std::views::filter([&](const NodeList::Member& member) {
                    return StateOf(member.node) >= Attachment::kReported;
                  }) |
                  std::views::transform(&NodeList::Member::node);
  if (in_touch.empty() ||
      std::ranges::any_of(in_touch, [&](NodeId node) { return by_node_[node].mark_held >= index; }))
    return true;
  for (const NodeId node : in_touch) {
    if (by_node_[node].mark_sent < index) services_.heartbeat_soon(node);
  }
  return false;
}

}  // namespace rangewell::meta
