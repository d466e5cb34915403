#include "node/relay_shelf.h"

#include "base/ids.h"

namespace rangewell::node {
namespace {

constexpr size_t kMostOfMemory = 4;  // A quarter, however much is free.

}  // namespace

std::shared_ptr<Relay> RelayShelf::Open(Relay::Terms terms, Time now, Time displace_idle_since) {
  do {
    std::lock_guard lock(mutex_);
    auto found = relays_.find(terms.version);
    if (found != relays_.end()) {
      // A writer chooses its versions, and may have given this one to another object as well.
      const Relay::Terms& held = found->second.relay->terms();
      const bool same = held.key == terms.key && held.manifest->bytes() == terms.manifest->bytes();
      return same ? found->second.relay : nullptr;
    }
    if (relays_.size() < kMaxRelays) {
      terms.attributes_charge = {attributes_, MarkOf(terms.version)};
      if (!terms.attributes_charge.Grow(terms.manifest->attributes().size())) return nullptr;
      auto relay = std::make_shared<Relay>(*this, std::move(terms));
      relays_[relay->terms().version] = {relay, now};
      return relay;
    }
  } while (Shed(displace_idle_since));
  return nullptr;
}

void RelayShelf::NoteUse(const Version& version, Time now) {
  std::lock_guard lock(mutex_);
  auto found = relays_.find(version);
  if (found == relays_.end()) return;
  found->second.last_used = now;
  ++found->second.reads;
}

std::vector<std::pair<std::shared_ptr<Relay>, uint32_t>> RelayShelf::TakeReads() {
  std::lock_guard lock(mutex_);
  std::vector<std::pair<std::shared_ptr<Relay>, uint32_t>> reads;
  for (auto& [version, shelved] : relays_) {
    if (shelved.reads > 0) reads.emplace_back(shelved.relay, std::exchange(shelved.reads, 0));
  }
  return reads;
}

std::shared_ptr<Relay> RelayShelf::Peek(const Version& version) {
  std::lock_guard lock(mutex_);
  auto found = relays_.find(version);
  return found != relays_.end() ? found->second.relay : nullptr;
}

std::vector<std::shared_ptr<Relay>> RelayShelf::List() {
  std::lock_guard lock(mutex_);
  std::vector<std::shared_ptr<Relay>> relays;
  for (const auto& [version, shelved] : relays_) relays.push_back(shelved.relay);
  return relays;
}

std::shared_ptr<Relay> RelayShelf::Take(const Version& version, const Relay* only) {
  std::lock_guard lock(mutex_);
  auto found = relays_.find(version);
  if (found == relays_.end() || (only != nullptr && found->second.relay.get() != only)) return nullptr;
  if (only != nullptr) hooks_.lost(*only);
  return std::move(relays_.extract(found).mapped().relay);
}

void RelayShelf::Drop(const Version& version) {
  if (auto relay = Take(version, nullptr)) relay->End();
}

void RelayShelf::Lose(const Relay& lost) {
  if (auto relay = Take(lost.terms().version, &lost)) relay->End();
}

size_t RelayShelf::LoseAll() {
  const std::vector<std::shared_ptr<Relay>> relays = List();
  for (const auto& relay : relays) Lose(*relay);
  return relays.empty() ? 0 : pages();
}

bool RelayShelf::Shed(Time idle_since) {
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

bool RelayShelf::MakeRoomToStay(size_t count, Time idle_since) {
  // On a node that is nearly full, the next put would take back whatever is beyond the reserve.
  while (pages_ + count > reserve() && arena_->free_pages() < count + 2 * reserve()) {
    if (count > reserve() || !Shed(idle_since)) return false;
  }
  return true;
}

std::vector<std::shared_ptr<Excerpt>> RelayShelf::Allocate(const Relay::Terms& terms,
                                                           std::span<const std::span<const Extent>> batches,
                                                           Time displace_idle_since) {
  size_t count = 0;
  for (std::span<const Extent> batch : batches) count += arena_->PagesFor(BytesIn(batch));
  if (displace_idle_since != kNever && !MakeRoomToStay(count, displace_idle_since)) return {};
  std::vector<PageNumber> pages;
  if (!TakePages(NamespaceOf(terms.key), count, pages)) return {};
  const auto release = [this](Excerpt* excerpt) {
    pages_ -= excerpt->page_count();
    delete excerpt;
  };
  std::vector<std::shared_ptr<Excerpt>> excerpts;
  std::span<const PageNumber> left = pages;
  for (std::span<const Extent> batch : batches) {
    const std::span<const PageNumber> own = left.first(arena_->PagesFor(BytesIn(batch)));
    excerpts.emplace_back(new Excerpt(arena_, {own.begin(), own.end()}, terms.manifest, batch), release);
    left = left.subspan(own.size());
  }
  return excerpts;
}

bool RelayShelf::TakePages(std::string_view name_space, size_t count, std::vector<PageNumber>& pages) {
  size_t most = arena_->page_count() / kMostOfMemory;
  if (count > std::min(most, pages_ + arena_->free_pages())) return false;
  while (pages_ + count > most || !arena_->Allocate(name_space, count, pages)) {
    if (pages_ + count <= most && hooks_.compact(name_space)) continue;
    if (!Shed()) return false;
  }
  pages_ += count;
  return true;
}

}  // namespace rangewell::node
