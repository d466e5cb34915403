#include "meta/index/feed.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "wire/fields.h"

namespace rangewell::meta {
namespace {

constexpr Duration kHoldFor = 250ms;
// Puts wait this long for a standby that has stalled. Doing without it then costs an entry in each log, and
// has the holders tell every server of each put, which is the last thing that a busy pool needs.
constexpr Duration kPatience = 500ms;
constexpr int kChangesPerAnswer = 2048;
// A copy of a shard takes only the room that changes leave, so a put waits for no more than one such step.
constexpr int kCopiedPerAnswer = 256;
// Passes over the entries pause at this, so a put has about one answer's worth ahead of it.
constexpr size_t kBacklog = kChangesPerAnswer / 2;
constexpr size_t kMaxQueuedChanges = size_t{1} << 22;

void DescribeEntry(const Entry& entry, const io::Loop& loop, wire::Changes::Change& message) {
  wire::SetVersion(message.mutable_version(), entry.version);
  message.set_digest(entry.digest.str());
  message.set_expires_ms(entry.origin.expires_ms);
  if (entry.pinned_until != kLongAgo)
    message.set_pinned_ms(wire::ToPinMillis(std::max<Duration>(entry.pinned_until - loop.Now(), 0s)));
  message.set_pin_was_ended(entry.pin_was_ended);
  if (entry.unfinished && entry.phase == Entry::kLive) {
    wire::SetOrigin(message.mutable_unfinished(), entry.origin);
    message.set_size(entry.size);
  }
  for (const Copy& copy : entry.copies) {
    if (copy.state == Copy::kGone) continue;
    message.add_nodes(copy.node);
    message.mutable_states()->push_back(static_cast<char>(copy.state));
  }
}

}  // namespace

void Feed::Offer(uint32_t shard, std::shared_ptr<const Index> index, uint64_t term) {
  if (offered_[shard].index != index) Withdraw(shard);
  offered_[shard] = {std::move(index), term};
  for (auto& [stream, subscriber] : subscribers_) {
    const auto found = subscriber.shards.find(shard);
    if (found == subscriber.shards.end()) continue;
    found->second.progress = std::min(found->second.progress, Progress::kCopied);
    found->second.waited_for = false;
  }
  AnswerNow();  // A standby that asked for the shard too early then asks again.
}

void Feed::Withdraw(uint32_t shard) {
  offered_.erase(shard);
  for (auto& [stream, subscriber] : subscribers_) subscriber.shards.erase(shard);
}

void Feed::Sync(uint64_t stream, const wire::Sync& sync, std::function<void(wire::Message)> respond) {
  Subscriber& subscriber = subscribers_[stream];
  if (!subscriber.hold_timer) {
    subscriber.hold_timer = loop_.NewTimer();
    subscriber.patience_timer = loop_.NewTimer();
  }
  subscriber.member = sync.member();
  subscriber.nodes = sync.nodes();
  Subscribe(subscriber, sync);
  Acknowledged(subscriber);

  const bool copying = std::ranges::any_of(
      subscriber.shards, [](const auto& shard) { return shard.second.progress < Progress::kSent; });
  subscriber.respond = std::move(respond);
  AnswerBy(subscriber, loop_.Now() + (copying || subscriber.sent < subscriber.urgent ? 0s : kHoldFor));
}

void Feed::Subscribe(Subscriber& subscriber, const wire::Sync& sync) {
  for (auto next = subscriber.shards.begin(); next != subscriber.shards.end();) {
    const uint32_t shard = next++->first;
    if (!std::ranges::binary_search(sync.following(), shard)) Unsubscribe(subscriber, shard);
  }
  for (uint32_t shard : sync.shards()) {
    if (offered_.contains(shard) && subscriber.shards.try_emplace(shard).second)
      subscriber.restarted.push_back(shard);
  }
}

void Feed::Unsubscribe(Subscriber& subscriber, uint32_t shard) {
  subscriber.shards.erase(shard);
  on_change_(shard);
}

void Feed::StreamClosed(uint64_t stream) {
  const auto closed = subscribers_.extract(stream);
  if (!closed) return;
  for (const auto& [shard, subscription] : closed.mapped().shards) on_change_(shard);
}

void Feed::Acknowledged(Subscriber& subscriber) {
  subscriber.acknowledged = subscriber.sent;
  const bool awaited = !subscriber.awaited.empty();
  while (!subscriber.awaited.empty() && subscriber.awaited.front().first <= subscriber.acknowledged)
    subscriber.awaited.pop_front();
  std::vector<io::Callback> released;
  for (auto& [shard, subscription] : subscriber.shards) {
    if (subscription.progress == Progress::kSent) {
      subscription.progress = Progress::kMirrored;
      on_change_(shard);
    }
    if (!awaited || !subscription.waited_for) continue;
    auto& waiting = offered_.at(shard).waiting;
    for (; !waiting.empty() && waiting.front().first <= subscriber.acknowledged; waiting.pop_front())
      released.push_back(std::move(waiting.front().second));
  }
  BePatient(subscriber);
  for (const io::Callback& done : released) done();
}

void Feed::BePatient(Subscriber& subscriber) {
  if (subscriber.awaited.empty()) return subscriber.patience_timer->Cancel();
  subscriber.patience_timer->Set(subscriber.awaited.front().second, [this, &subscriber] {
    for (const auto& [shard, subscription] : subscriber.shards) on_change_(shard);
  });
}

void Feed::Hurry(Subscriber& subscriber) {
  subscriber.urgent = subscriber.queued();
  if (!subscriber.queue.empty()) AnswerBy(subscriber, loop_.Now());
}

void Feed::AnswerBy(Subscriber& subscriber, Time when) {
  if (subscriber.respond) subscriber.hold_timer->Set(when, [this, &subscriber] { Answer(subscriber); });
}

void Feed::AnswerNow() {
  for (auto& [stream, subscriber] : subscribers_) AnswerBy(subscriber, loop_.Now());
}

void Feed::Answer(Subscriber& subscriber) {
  wire::Message message;
  wire::Changes& changes = *message.mutable_changes();
  for (uint32_t shard : std::exchange(subscriber.restarted, {})) changes.add_restarted(shard);
  NameNodes(subscriber, changes);

  for (; !subscriber.queue.empty() && changes.changes_size() < kChangesPerAnswer; ++subscriber.sent) {
    if (subscriber.shards.contains(subscriber.queue.front().shard))
      Describe(subscriber.queue.front(), *changes.add_changes());
    subscriber.queue.pop_front();
  }
  subscriber.urgent = subscriber.queued();
  if (subscriber.queue.empty()) ContinueCopies(subscriber, changes);
  std::exchange(subscriber.respond, nullptr)(std::move(message));
}

void Feed::NameNodes(Subscriber& subscriber, wire::Changes& changes) const {
  if (std::exchange(subscriber.enrolments, roster_.enrolments()) == roster_.enrolments()) return;
  for (NodeId id = 0; id < roster_.id_limit(); ++id) {  // A standby takes no number that follows a gap.
    const NodeInfo& node = roster_[id];
    if (node.id < subscriber.named.size() && subscriber.named[node.id] == node.name_hash) continue;
    subscriber.named.resize(std::max<size_t>(subscriber.named.size(), node.id + 1));
    subscriber.named[node.id] = node.name_hash;
    changes.add_numbers(node.id);
    *changes.add_nodes() = node.Name();
  }
}

// The queue is empty, so these override whatever it said of the nodes for an earlier copy.
void Feed::ContinueCopies(Subscriber& subscriber, wire::Changes& changes) {
  const int full = changes.changes_size() + kCopiedPerAnswer;
  for (auto& [shard, subscription] : subscriber.shards) {
    if (subscription.progress == Progress::kCopying && changes.changes_size() < full) {
      const Index& index = *offered_.at(shard).index;
      const auto add = [&, of = shard](const Entry& entry) {
        wire::Changes::Change& change = *changes.add_changes();
        change.set_shard(of);
        change.set_key(entry.key);
        DescribeEntry(entry, loop_, change);
      };
      subscription.copied_to = index.ForSome(subscription.copied_to, full - changes.changes_size(), add);
      if (subscription.copied_to) continue;
      for (NodeId node = 0; node < roster_.id_limit(); ++node)
        Describe({.shard = shard, .node = node, .known = index.Knows(node)}, *changes.add_changes());
      subscription.progress = Progress::kCopied;
    }
    if (subscription.progress != Progress::kCopied) continue;
    subscription.progress = Progress::kSent;
    changes.add_whole(shard);
    changes.add_terms(offered_.at(shard).term);
  }
}

void Feed::Describe(const Change& change, wire::Changes::Change& message) const {
  message.set_shard(change.shard);
  if (change.key.empty()) {
    message.set_node(change.node);
    return message.set_known(change.known);
  }
  message.set_key(change.key);
  if (const Entry* entry = offered_.at(change.shard).index->Find(change.key))
    DescribeEntry(*entry, loop_, message);
}

void Feed::Changed(uint32_t shard, const std::string& key, bool urgent) { Queue({shard, key}, urgent); }

void Feed::NoteKnown(uint32_t shard, NodeId node, bool known) {
  Queue({.shard = shard, .node = node, .known = known}, /*urgent=*/true);
}

void Feed::MarkNamed(std::vector<bool>& nodes) const {
  for (const auto& [stream, subscriber] : subscribers_) {
    for (const Change& change : subscriber.queue) {
      if (change.key.empty()) nodes[change.node] = true;
    }
  }
}

void Feed::Queue(const Change& change, bool urgent) {
  for (auto& [stream, subscriber] : subscribers_) {
    if (!subscriber.shards.contains(change.shard)) continue;
    if (subscriber.queue.size() >= kMaxQueuedChanges) {
      Unsubscribe(subscriber, change.shard);  // It gets the whole shard again when it catches up.
      continue;
    }
    // A key is described as it is when it is sent.
    const bool queued =
        !change.key.empty() && !subscriber.queue.empty() && subscriber.queue.back().key == change.key;
    if (!queued) subscriber.queue.push_back(change);
    if (urgent || subscriber.queue.size() >= kChangesPerAnswer) Hurry(subscriber);
  }
}

bool Feed::WaitFor(uint32_t shard, uint64_t member) {
  for (auto& [stream, subscriber] : std::views::reverse(subscribers_)) {
    if (subscriber.member != member) continue;
    const auto found = subscriber.shards.find(shard);
    if (subscriber.IsLagging(loop_.Now()) || subscriber.queue.size() > kChangesPerAnswer ||
        found == subscriber.shards.end() || found->second.progress != Progress::kMirrored)
      return false;
    found->second.waited_for = true;
    offered_.at(shard).standby = stream;
    return true;
  }
  return false;
}

void Feed::StopWaiting(uint32_t shard) {
  Offered& offered = offered_.at(shard);
  for (auto& [stream, subscriber] : subscribers_) {
    if (const auto found = subscriber.shards.find(shard); found != subscriber.shards.end())
      found->second.waited_for = false;
  }
  offered.standby = 0;
  for (const auto& [change, done] : std::exchange(offered.waiting, {})) done();
}

bool Feed::KeepsUp(uint32_t shard) const {
  const auto standby = subscribers_.find(offered_.at(shard).standby);
  if (standby == subscribers_.end() || standby->second.IsLagging(loop_.Now())) return false;
  const auto subscription = standby->second.shards.find(shard);
  return subscription != standby->second.shards.end() && subscription->second.waited_for;
}

bool Feed::IsInTheWay(uint32_t shard) const {
  const auto copies_afresh = [&](const auto& stream) {
    const auto subscription = stream.second.shards.find(shard);
    return subscription != stream.second.shards.end() && !subscription->second.waited_for;
  };
  return !KeepsUp(shard) &&
         (!offered_.at(shard).waiting.empty() || std::ranges::any_of(subscribers_, copies_afresh));
}

void Feed::WhenMirrored(uint32_t shard, io::Callback done) {
  Offered& offered = offered_.at(shard);
  if (offered.standby == 0) {
    // One that is not waited for may still be asked by readers.
    for (auto& [stream, subscriber] : subscribers_) {
      if (subscriber.shards.contains(shard)) Hurry(subscriber);
    }
    return done();
  }
  const bool keeps_up = KeepsUp(shard);
  if (!keeps_up) on_change_(shard);
  const auto standby = subscribers_.find(offered.standby);
  if (standby == subscribers_.end()) return void(offered.waiting.emplace_back(UINT64_MAX, std::move(done)));

  Subscriber& subscriber = standby->second;
  if (subscriber.acknowledged == subscriber.queued() && keeps_up) return done();
  offered.waiting.emplace_back(subscriber.queued(), std::move(done));
  subscriber.awaited.emplace_back(subscriber.queued(), loop_.Now() + kPatience);
  if (subscriber.awaited.size() == 1) BePatient(subscriber);
  Hurry(subscriber);
}

bool Feed::IsBacklogged(uint32_t shard) const {
  const auto standby = subscribers_.find(offered_.at(shard).standby);
  return standby != subscribers_.end() && standby->second.queue.size() >= kBacklog;
}

size_t Feed::NodesOf(uint64_t member) const {
  for (const auto& [stream, subscriber] : std::views::reverse(subscribers_)) {
    if (subscriber.member == member) return subscriber.nodes;
  }
  return 0;
}

}  // namespace rangewell::meta
