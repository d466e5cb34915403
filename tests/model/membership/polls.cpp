// Leases without the ledger. A poll of a view succeeds if over three quarters of its voters have no later
// mark.
#include "world.hpp"

// Nodes all ask the first server that answers them, so that one poll serves them all.
bool World::AsksForPoll(const Node& node, int slot) const {
  int ends = kNever;
  for (const Node::Shard& own : node.shards)
    if (own.lease.stay && now - own.lease.granted_at > 2) ends = std::min(ends, own.lease.until);
  if (ends == kNever) return false;
  const auto first = std::ranges::find_if(node.answered_at, [&](int at) { return now - at <= 1; });
  return slot == first - node.answered_at.begin() || (ends - now < kRenewal - 2 && On(kAskAllWhenShort));
}

void World::Poll(Server& server) {
  bool asked = false;
  for (int seat = 0; seat < seats; ++seat) {
    const Message& last = server.peers[seat].last;
    asked |= Hears(server, seat) && last.asks_poll && (form != kOneView || !StayOf(server, last.run));
  }
  if (!asked || server.withdrew || !On(kPolls)) return;
  server.poll = {++unique, server.current_at};
  bool any = false;
  for (const Server::Group& group : server.groups) {
    const bool named =
        group.latest && ((group.latest->latest().servers & Bit(server.id)) || !On(kPollIfNamed));
    server.poll.logs.push_back(named ? group.latest : nullptr), any |= named;
  }
  for (int seat = 0; seat < seats && any; ++seat) {
    server.poll.clocks.push_back(server.peers[seat].last.clock);
    if (Hears(server, seat)) ToNode(server, seat, {.kind = Message::kPoll, .poll = server.poll.number});
  }
}

void World::TakeVote(Server& server, int, const Message& in) {
  auto& poll = server.poll;
  if (in.poll != poll.number) return;
  poll.votes[in.run] = in;
  std::vector<Grant> passed;
  for (int group = 0; group < groups; ++group) {
    // A server that has read a later entry has told the keeper that it is done with this one.
    const LogPtr& log = poll.logs[group];
    if (!log || log != server.groups[group].latest) continue;
    const View& view = log->latest();
    const auto succeeds = [&](int shard, int epoch) {
      const int votes = std::ranges::count_if(poll.votes, [&](const auto& each) {
        const auto& [id, vote] = each;
        const int mark = vote.marks[group] ? vote.marks[group]->number : 0;
        return (view.voters & Bit(id)) && (mark <= log->number || !On(kLaterVotesDoNot)) &&
               (mark >= view.number || On(kOlderVotesCount)) &&
               (vote.epochs[shard] <= epoch || !On(kVotesByShard));
      });
      return votes > std::popcount(view.voters) - ToClose(view) - !On(kPollQuorum);
    };
    Grant grant{.group = group};
    const auto is_new = [&](int shard, int epoch) {
      if ((poll.renewed[group] & Bit(shard)) || !succeeds(shard, epoch)) return false;
      return poll.renewed[group] |= Bit(shard), true;
    };
    for (const auto& [shard, epoch] : view.epochs)
      if (IsWithinLimit(server, shard, epoch) && is_new(shard, epoch)) grant.epochs[shard] = epoch;
    if (form == kOneView ? is_new(0, 0) : !grant.epochs.empty()) passed.push_back(grant);
  }

  for (int seat = 0; seat < seats && !passed.empty(); ++seat) {
    const Message& last = server.peers[seat].last;
    Message out{.kind = Message::kRenew};
    for (Grant grant : passed) {
      const ViewLog& log = *poll.logs[grant.group];
      if (!Hears(server, seat) || !last.asks_poll || !(log.latest().members & Bit(last.run))) continue;
      if (form == kOneView && last.stay != log.stay[last.run]) continue;  // No shard could be current.
      // It counts from before the poll, since the view may have been closed straight after the first vote.
      grant.until =
          std::min(poll.clocks[seat] + kRenewal, On(kOutageLimit) ? poll.current_at + outage_limit : kNever);
      grant.stay = log.stay[last.run], grant.on_roster_since = log.CoveredSince(last.run, last.stay);
      int& until = server.groups[grant.group].leased_until[last.run];
      until = std::max(until, now + kRenewal);
      out.grants.push_back(grant);
    }
    if (!out.grants.empty()) ++tallies["renewals by poll"], ToNode(server, seat, std::move(out));
  }
}
