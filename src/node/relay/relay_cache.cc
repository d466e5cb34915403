#include "node/relay/relay_cache.h"

#include "base/ids.h"

namespace rangewell::node {
namespace {

constexpr size_t kMaxOfMemory = 4;  // A quarter, however much is free.

}  // namespace

std::shared_ptr<Relay> RelayCache::Open(Relay::Options options, Time now, Time displace_idle_since) {
  do {
    std::lock_guard lock(mutex_);
    auto found = relays_.find(options.version);
    if (found != relays_.end()) {
      // A writer chooses its versions, and may have given this one to another object as well.
      const Relay::Options& held = found->second.relay->options();
      const bool same = held.key == options.key && held.manifest->bytes() == options.manifest->bytes();
      return same ? found->second.relay : nullptr;
    }
    if (relays_.size() < kMaxRelays) {
      options.attributes_charge = {attributes_, MarkOf(options.version)};
      if (!options.attributes_charge.Grow(options.manifest->attributes().size())) return nullptr;
      auto relay = std::make_shared<Relay>(*this, std::move(options));
      relays_[relay->options().version] = {relay, now};
      return relay;
    }
  } while (Shed(displace_idle_since));
  return nullptr;
}

void RelayCache::NoteUse(const Version& version, Time now) {
  std::lock_guard lock(mutex_);
  auto found = relays_.find(version);
  if (found == relays_.end()) return;
  found->second.last_used = now;
  ++found->second.reads;
}

std::vector<std::pair<std::shared_ptr<Relay>, uint32_t>> RelayCache::TakeReads() {
  std::lock_guard lock(mutex_);
  std::vector<std::pair<std::shared_ptr<Relay>, uint32_t>> reads;
  for (auto& [version, cached] : relays_) {
    if (cached.reads > 0) reads.emplace_back(cached.relay, std::exchange(cached.reads, 0));
  }
  return reads;
}

std::shared_ptr<Relay> RelayCache::Peek(const Version& version) {
  std::lock_guard lock(mutex_);
  auto found = relays_.find(version);
  return found != relays_.end() ? found->second.relay : nullptr;
}

std::vector<std::shared_ptr<Relay>> RelayCache::List() {
  std::lock_guard lock(mutex_);
  std::vector<std::shared_ptr<Relay>> relays;
  for (const auto& [version, cached] : relays_) relays.push_back(cached.relay);
  return relays;
}

std::shared_ptr<Relay> RelayCache::Take(const Version& version, const Relay* only) {
  std::lock_guard lock(mutex_);
  auto found = relays_.find(version);
  if (found == relays_.end() || (only != nullptr && found->second.relay.get() != only)) return nullptr;
  if (only != nullptr) hooks_.lost(*only);
  return std::move(relays_.extract(found).mapped().relay);
}

void RelayCache::Drop(const Version& version) {
  if (auto relay = Take(version, nullptr)) relay->End();
}

void RelayCache::Lose(const Relay& lost) {
  if (auto relay = Take(lost.options().version, &lost)) relay->End();
}

size_t RelayCache::LoseAll() {
  const std::vector<std::shared_ptr<Relay>> relays = List();
  for (const auto& relay : relays) Lose(*relay);
  return relays.empty() ? 0 : pages();
}

bool RelayCache::Shed(Time idle_since) {
  std::shared_ptr<Relay>
      shed;  // Freed after the lock is released. Nobody else has it, so nobody waits on it.
  std::lock_guard lock(mutex_);
  auto coldest = relays_.end();
  for (auto it = relays_.begin(); it != relays_.end(); ++it) {
    if (it->second.relay.use_count() > 1 || it->second.last_used >= idle_since) continue;
    idle_since = it->second.last_used;
    coldest = it;
  }
  if (coldest == relays_.end()) return false;
  shed = std::move(relays_.extract(coldest).mapped().relay);
  hooks_.lost(*shed);
  return true;
}

bool RelayCache::GiveWay() {
  std::unique_lock lock(mutex_);
  if (!giving_way_.expired()) return false;
  if (relays_.empty()) return true;
  const std::shared_ptr<Relay> relay = std::ranges::min_element(relays_, {}, [](const auto& each) {
                                         return each.second.last_used;
                                       })->second.relay;
  giving_way_ = relay;
  lock.unlock();
  Lose(*relay);
  Wanted(relay->options().version);  // The puller then finds it gone, and stops filling it.
  return true;
}

bool RelayCache::MakeRoomToStay(size_t count, Time idle_since) {
  // On a node that is nearly full, the next put would take back whatever is beyond the reserve.
  while (pages_ + count > reserve() && arena_->free_pages() < count + 2 * reserve()) {
    if (count > reserve() || !Shed(idle_since)) return false;
  }
  return true;
}

std::vector<std::shared_ptr<PartialCopy>> RelayCache::Allocate(
    const Relay::Options& options, std::span<const std::span<const Extent>> batches,
    Time displace_idle_since) {
  size_t count = 0;
  for (std::span<const Extent> batch : batches) count += arena_->PagesFor(BytesIn(batch));
  if (displace_idle_since != kNever && !MakeRoomToStay(count, displace_idle_since)) return {};
  PageRuns pages;
  if (!TakePages(NamespaceOf(options.key), count, pages)) return {};
  const auto release = [this](PartialCopy* partial_copy) {
    pages_ -= partial_copy->page_count();
    delete partial_copy;
  };
  std::vector<std::shared_ptr<PartialCopy>> partial_copies;
  for (std::span<const Extent> batch : batches) {
    const PageRuns own = SplitOff(pages, arena_->PagesFor(BytesIn(batch)));
    partial_copies.emplace_back(new PartialCopy(arena_, own, options.manifest, batch), release);
  }
  return partial_copies;
}

bool RelayCache::TakePages(std::string_view name_space, size_t count, PageRuns& pages) {
  size_t most = arena_->page_count() / kMaxOfMemory;
  if (count > std::min(most, pages_ + arena_->free_pages())) return false;
  while (pages_ + count > most) {
    if (!Shed()) return false;
  }
  if (!hooks_.allocate(name_space, count, pages)) return false;
  pages_ += count;
  return true;
}

}  // namespace rangewell::node
