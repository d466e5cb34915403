#include "meta/views/polls.h"

#include <algorithm>
#include <utility>

#include "wire/fields.h"

namespace rangewell::meta {

// A server that has left the map for good tells the keeper by that that it renews no more leases.
bool Polls::MayPoll() const {
  const ViewReader& views = membership_.views();
  const ViewLog* log = views.latest().get();
  return log != nullptr && log->generation().number() >= least_generation_ && !membership_.leaving() &&
         !membership_.halt().forked() && log->latest().Names(membership_.id()) &&
         loop_.Now() < views.current_at() + log->latest().outage_limit;
}

bool Polls::Needs(const NodeInfo& node) const {
  const ViewLog& log = *membership_.views().latest();
  return node.heartbeat.asks_poll() && node.heartbeat.generation().id() == log.generation().id() &&
         log.latest().HasMember(node.name_hash) && log.Find(node.name_hash)->stay == node.heartbeat.stay();
}

void Polls::TakeHeartbeat(const NodeInfo& node) {
  if (!timer_->pending() && MayPoll() && Needs(node))
    timer_->Set(std::max(loop_.Now(), began_ + kHeartbeatInterval), [this] { Begin(); });
}

void Polls::Begin() {
  if (!MayPoll()) return;
  began_ = loop_.Now();
  number_ = loop_.Random();
  log_ = membership_.views().latest();
  votes_needed_ = log_->latest().VotesToPass();
  voters_.assign(roster_.id_limit(), {});
  for (const NodeInfo& node : roster_.nodes()) {
    if (!node.up()) continue;
    voters_[node.id] = {node.stream, node.heartbeat.clock_ns(), node.heartbeat_at};
    questions_.Add(node.id);
  }
}

// A server that has read a later entry has told the keeper that it is done with this one.
Polls::Voter* Polls::VoterFor(const NodeInfo& node) {
  const bool good = log_ == membership_.views().latest() && MayPoll() && node.up() &&
                    node.id < voters_.size() && voters_[node.id].stream == node.stream;
  return good ? &voters_[node.id] : nullptr;
}

void Polls::Ask(const NodeInfo& node) {
  if (VoterFor(node) == nullptr || !log_->latest().HasVoter(node.name_hash)) return;
  wire::Message poll;
  poll.mutable_poll()->set_number(number_);
  poll.mutable_poll()->set_generation(log_->generation().id());
  node.channel->Send(poll);
}

void Polls::TakeVote(const NodeInfo& node, const wire::Vote& vote) {
  Voter* voter = vote.number() == number_ ? VoterFor(node) : nullptr;
  if (voter == nullptr || std::exchange(voter->voted, true) || votes_needed_ == 0) return;
  if (!log_->latest().HasVoter(node.name_hash) || !log_->Has(vote.mark()) || --votes_needed_ > 0) return;
  for (const NodeInfo& each : roster_.nodes()) {
    if (each.up() && each.heartbeat.asks_poll()) answers_.Add(each.id);
  }
}

// A lease counts from before the poll, since the view may have been closed straight after the first vote.
void Polls::Renew(NodeInfo& node) {
  const Voter* voter = votes_needed_ == 0 ? VoterFor(node) : nullptr;
  if (voter == nullptr || !Needs(node)) return;
  const Duration since_read = std::max(voter->heard - membership_.views().current_at(), Duration());
  wire::Message message;
  wire::Renewal& renewal = *message.mutable_renewal();
  renewal.set_generation(log_->generation().id());
  renewal.set_stay(node.heartbeat.stay());
  renewal.set_node_clock_ns(voter->clock_ns);
  renewal.set_lease_us(wire::ToMicros(std::min(kRenewal, log_->latest().outage_limit - since_read)));
  node.leased_until = std::max(node.leased_until, voter->heard + kRenewalWait);
  node.channel->Send(message);
  ++renewals_;
}

}  // namespace rangewell::meta
