#include "meta/ownership/polls.h"

#include <algorithm>
#include <utility>

#include "wire/fields.h"

namespace rangewell::meta {

void Polls::Adopt(uint32_t shard, const wire::View& view, uint64_t self) {
  if (shard >= kMaxShards || generation_ < least_generation_) return;
  if (shard >= views_.size()) views_.resize(shard + 1);
  Known& known = views_[shard];
  const auto order = [](const wire::Position& id) { return std::tuple(id.epoch(), id.term(), id.index()); };
  if (order(view.id()) <= order(known.id)) return;
  const bool named = std::ranges::count(view.servers(), self, &wire::View::Server::id) > 0;
  known = {view.id(), named && view.outage_limit_s() > 0 ? wire::TagOf(view) : 0,
           view.size() - MembersToClose(view) + 1};
}

void Polls::FollowGeneration(const wire::Generation& generation) {
  if (std::exchange(generation_, generation.number()) == generation.number()) return;
  views_.clear();
  shards_.clear();
}

void Polls::StopBefore(uint32_t number) {
  least_generation_ = std::max(least_generation_, number);
  if (generation_ >= least_generation_) return;
  views_.clear();
  shards_.clear();
}

void Polls::NoteOverdue() {
  if (!timer_->pending())
    timer_->Set(std::max(loop_.Now(), began_ + kHeartbeatInterval), [this] { Begin(); });
}

void Polls::Begin() {
  began_ = loop_.Now();
  number_ = loop_.Random();
  shards_.clear();
  voters_.clear();
  if (std::ranges::none_of(views_, &Known::tag)) return;
  for (const Known& view : views_) shards_.push_back({view.tag, view.votes_needed});

  wire::Message poll;
  poll.mutable_poll()->set_number(number_);
  for (NodeInfo& node : roster_.nodes()) {
    if (!node.up()) continue;
    voters_[node.id] = {node.stream, node.heartbeat.clock_ns()};
    node.channel->Send(poll);
  }
}

void Polls::TakeVote(NodeId node, const wire::Vote& vote) {
  const auto voter = voters_.find(node);
  if (vote.number() != number_ || voter == voters_.end() || std::exchange(voter->second.voted, true)) return;
  std::vector<uint32_t> passed;
  for (uint32_t shard = 0; shard < std::min<size_t>(shards_.size(), vote.views_size()); ++shard) {
    Tally& tally = shards_[shard];
    if (tally.tag == 0 || tally.votes_needed == 0 || vote.views(static_cast<int>(shard)) != tally.tag)
      continue;
    if (--tally.votes_needed == 0 && views_[shard].tag == tally.tag) passed.push_back(shard);
  }
  if (!passed.empty()) Renew(passed);
}

// A lease counts from before the poll, since the view may have been closed straight after the first vote.
void Polls::Renew(const std::vector<uint32_t>& shards) {
  wire::Message message;
  wire::Renewal& renewal = *message.mutable_renewal();
  for (uint32_t shard : shards) {
    renewal.add_shards(shard);
    renewal.add_views(shards_[shard].tag);
  }
  for (const auto& [id, voter] : voters_) {
    NodeInfo& node = roster_[id];
    if (!node.up() || node.stream != voter.stream || !node.heartbeat.lease_overdue()) continue;
    renewal.set_node_clock_ns(voter.clock_ns);
    node.channel->Send(message);
    ++renewals_;
  }
}

}  // namespace rangewell::meta
