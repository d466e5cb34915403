#include "meta/feed.h"

#include <algorithm>
#include <ranges>

namespace rangewell::meta {
namespace {

constexpr Duration kHoldFor = 250ms;
constexpr Duration kPatience = 50ms;
constexpr int kChangesPerAnswer = 2048;
constexpr size_t kMaxQueuedChanges = size_t{1} << 22;

}  // namespace

void Feed::Sync(uint64_t stream, const wire::Sync& sync, std::function<void(wire::Message)> respond) {
  Subscriber& subscriber = subscribers_[stream];
  if (!subscriber.hold_timer) {
    subscriber.hold_timer = loop_.NewTimer();
    subscriber.patience_timer = loop_.NewTimer();
  }
  subscriber.acknowledged = subscriber.sent;
  for (auto& [shard, progress] : subscriber.shards) {
    if (progress == Progress::kVouchedFor) progress = Progress::kMirrored;
  }
  subscriber.member = sync.member();
  subscriber.nodes = sync.nodes();
  subscriber.lagging = false;
  Release(subscriber, subscriber.acknowledged);
  Subscribe(subscriber, sync);
  subscriber.respond = std::move(respond);
  AnswerBy(subscriber,
           loop_.Now() + (subscriber.behind || subscriber.sent < subscriber.urgent ? 0s : kHoldFor));
}

void Feed::Subscribe(Subscriber& subscriber, const wire::Sync& sync) {
  std::erase_if(subscriber.shards,
                [&](const auto& shard) { return std::ranges::count(sync.shards(), shard.first) == 0; });
  // Only an answer that empties the queue vouches for the copies so far, so no more are begun until one has.
  if (subscriber.behind) return;
  const size_t queued_before = subscriber.queue.size();
  for (uint32_t shard : sync.shards()) {
    // The rest wait for a later call. Listing millions of keys at once would hold up this server's beats.
    if (subscriber.queue.size() >= queued_before + kChangesPerAnswer) return;
    if (subscriber.shards.contains(shard)) continue;
    auto keys = source_.keys(shard);
    if (!keys) continue;
    keys->emplace_back();  // So that even an empty shard is answered at once.
    for (std::string& key : *keys) subscriber.queue.emplace_back(shard, std::move(key));
    subscriber.urgent = subscriber.queued();
    subscriber.shards[shard] = Progress::kCopying;
    subscriber.restarted.push_back(shard);
  }
}

void Feed::Hurry(Subscriber& subscriber) {
  subscriber.urgent = subscriber.queued();
  if (!subscriber.queue.empty()) AnswerBy(subscriber, loop_.Now());
}

void Feed::AnswerBy(Subscriber& subscriber, Time when) {
  if (subscriber.respond) subscriber.hold_timer->Set(when, [this, &subscriber] { Answer(subscriber); });
}

void Feed::Answer(Subscriber& subscriber) {
  wire::Message message;
  wire::Changes& changes = *message.mutable_changes();
  for (uint32_t shard : std::exchange(subscriber.restarted, {})) changes.add_restarted(shard);
  for (; !subscriber.queue.empty() && changes.changes_size() < kChangesPerAnswer; ++subscriber.sent) {
    const auto& [shard, key] = subscriber.queue.front();
    if (!key.empty() && subscriber.shards.contains(shard))
      source_.describe(shard, key, *changes.add_changes());
    subscriber.queue.pop_front();
  }
  // This is a lease on everything in these shards, which is why a copy stays named for a whole lease after
  // it is taken off the list, whether or not anyone looked it up.
  subscriber.behind = !subscriber.queue.empty();
  if (!subscriber.behind && source_.confirmed()) {
    for (auto& [shard, progress] : subscriber.shards) {
      changes.add_current(shard);
      progress = std::max(progress, Progress::kVouchedFor);
    }
  }
  std::exchange(subscriber.respond, nullptr)(std::move(message));
}

void Feed::Changed(uint32_t shard, const std::string& key, bool urgent) {
  for (auto& [stream, subscriber] : subscribers_) {
    if (!subscriber.shards.contains(shard)) continue;
    if (subscriber.queue.size() >= kMaxQueuedChanges) {
      subscriber.shards.erase(shard);  // It gets the whole shard again when it catches up.
      continue;
    }
    subscriber.queue.emplace_back(shard, key);
    if (urgent || subscriber.queue.size() >= kChangesPerAnswer) Hurry(subscriber);
  }
}

void Feed::WhenMirrored(uint32_t shard, io::Callback done) {
  auto newest_first = std::views::reverse(subscribers_);
  auto found = std::ranges::find_if(newest_first, [&](const auto& entry) {
    return entry.second.shards.contains(shard) && !entry.second.lagging;
  });
  if (found == newest_first.end() || found->second.acknowledged == found->second.queued()) return done();
  Subscriber& subscriber = found->second;
  Hurry(subscriber);
  subscriber.waiting.emplace_back(subscriber.queued(), std::move(done));
  if (!subscriber.patience_timer->pending()) Release(subscriber, 0);
}

// Also gives the standby kPatience, from now, for those that are left.
void Feed::Release(Subscriber& subscriber, uint64_t up_to) {
  for (; !subscriber.waiting.empty() && subscriber.waiting.front().first <= up_to;
       subscriber.waiting.pop_front()) {
    subscriber.waiting.front().second();
  }
  if (subscriber.waiting.empty()) return subscriber.patience_timer->Cancel();
  subscriber.patience_timer->Set(loop_.Now() + kPatience, [this, &subscriber] {
    subscriber.lagging = true;
    Release(subscriber, UINT64_MAX);
  });
}

void Feed::AnswerNow() {
  for (auto& [stream, subscriber] : subscribers_) AnswerBy(subscriber, loop_.Now());
}

bool Feed::ReadyToInherit(uint32_t shard, uint64_t member, size_t nodes) const {
  return std::ranges::any_of(subscribers_, [&](const auto& entry) {
    auto found = entry.second.shards.find(shard);
    return entry.second.member == member && entry.second.nodes >= nodes &&
           found != entry.second.shards.end() && found->second == Progress::kMirrored;
  });
}

void Feed::StreamClosed(uint64_t stream) {
  if (auto subscriber = subscribers_.extract(stream)) Release(subscriber.mapped(), UINT64_MAX);
}

void Feed::ShardEnded(uint32_t shard) {
  for (auto& [stream, subscriber] : subscribers_) subscriber.shards.erase(shard);
}

}  // namespace rangewell::meta
