#include "meta/rests.h"

#include <algorithm>
#include <utility>

#include "wire/rest.h"

namespace rangewell::meta {
namespace {

constexpr size_t kWatchers = 2;
// A watcher's word takes a renewal and a poll to get here.
constexpr Duration kMissedByWatchersFor = kHeartbeatInterval + wire::kHeartbeatSlack + 2 * kRenewalInterval;

}  // namespace

bool Rests::Watcher::Misses(RunHash run) const {
  return hearing && (!hearing->Hears(run) || std::ranges::binary_search(renewal->overdue(), run));
}

std::vector<Rests::Watcher> Rests::Watchers() const {
  const bool informed = loop_.Now() < membership_.watches().last_poll() + Watch::kGap;
  std::vector<Watcher> watchers;
  watchers.reserve(membership_.map().members_size());
  for (const wire::Member& member : membership_.map().members()) {
    Watcher& watcher = watchers.emplace_back(Watcher{member.id()});
    const Watch* watch = membership_.watches().Find(member.id());
    if (!informed || watch == nullptr || !watch->renewal.acts() || watch->unchanged_for >= Watch::kGap)
      continue;
    watcher.renewal = &watch->renewal;
    watcher.hearing.emplace(watch->renewal, membership_.views().latest().get());
  }
  return watchers;
}

uint64_t Rests::LastSentinel() const {
  std::vector<uint64_t> names;
  for (const NodeInfo& node : roster_.nodes()) {
    if (node.up()) names.push_back(node.name_hash);
  }
  if (names.size() <= sentinels_) return UINT64_MAX;
  const auto first_other = names.begin() + static_cast<ptrdiff_t>(sentinels_);
  std::ranges::nth_element(names, first_other);
  return *first_other - 1;
}

void Rests::Review() {
  const Time now = loop_.Now();
  timer_->Set(now + kRenewalInterval * 3 / 2, [this] { Review(); });
  const std::vector<Watcher> watchers = Watchers();
  const size_t count = watchers.size();
  const uint64_t last_sentinel = LastSentinel();
  const bool deaf = now - wire::kHeartbeatSlack >= deaf_since_;
  int overdue_less_punctual = 0;
  for (NodeInfo& node : roster_.nodes()) {
    if (!node.up()) continue;
    const RunHash run = node.name_hash;
    bool vouched = false;
    bool missed = false;
    bool listens = count <= kWatchers || run <= last_sentinel;
    if (!listens) {
      const Watcher& one = watchers[run % count];
      const Watcher& other = watchers[(run % count + 1 + (run >> 32) % (count - 1)) % count];
      listens = one.id == membership_.id() || other.id == membership_.id();
      vouched = one.VouchesFor(run) || other.VouchesFor(run);
      missed = !vouched && (one.Misses(run) || other.Misses(run));
    }
    if (listens) overdue_less_punctual += roster_.IsOverdue(node) ? 1 : -1;

    const Time heard = node.channel->last_heard();
    const bool late = deaf || now > heard + wire::kRestInterval + wire::kHeartbeatSlack;
    node.may_rest = !listens && vouched && !late && grants_.StayOf(node) != 0 && node.answering();
    const Duration missed_for = missed ? kMissedByWatchersFor : late ? kHeartbeatInterval : 0s;
    if (node.may_rest || node.presumed_until <= std::max(heard, now - missed_for)) continue;
    node.missed_for = missed_for;
    heartbeat_soon_(node.id);
  }
  deaf_since_ = overdue_less_punctual > 0 ? std::min(deaf_since_, now) : kNever;
}

// The node's time to answer counts from here, since this server may have been too busy to ask sooner.
void Rests::FillHeartbeat(NodeInfo& node, bool busy, wire::MetaHeartbeat& heartbeat) {
  const Time now = loop_.Now();
  const Duration missed_for = std::exchange(node.missed_for, 0s);
  heartbeat.set_rest(node.may_rest && node.heartbeat.may_rest() && heartbeat.has_grant() && !busy &&
                     (node.rests() || now < node.heartbeat_at + wire::kHeartbeatSlack));
  if (missed_for > 0s) heartbeat.set_wants_answer(true);
  node.presumed_until = heartbeat.rest() ? kNever : std::min(node.presumed_until, now - missed_for);
  node.channel->LimitSilence(heartbeat.rest()
                                 ? wire::kRestingSilenceLimit
                                 : node.LastHeard(now) - node.channel->last_heard() + kSilenceLimit);
}

}  // namespace rangewell::meta
