#include "node/store.h"

#include "base/limits.h"

namespace rangewell::node {
namespace {

constexpr size_t kOverheadPerReplica = 768;  // Its places in the containers, and the allocator's headers.
constexpr size_t kMaxUsedReported = 4;
// Puts go on into this share of the memory, and of the allowance, while keepers are being asked about spares.
constexpr size_t kReserveOneIn = 128;
// Uses are exchanged at least this often while the node turns over once. A report and its delivery then take
// less time than a spare stays young.
constexpr size_t kReportsPerTurnover = 32;

}  // namespace

Store::Store(std::shared_ptr<Arena> arena, Hooks hooks)
    : arena_(std::move(arena)),
      hooks_(std::move(hooks)),
      max_overhead_(MaxOverhead(capacity())),
      order_(arena_->page_count()),
      shares_(max_overhead_ / arena_->page_count()),
      relays_(
          arena_,
          {.wanted = hooks_.on_wanted,
           .lost =
               [this](const Relay& relay) {
                 std::lock_guard lock(mutex_);
                 NoteLoss({.key = relay.options().key, .version = relay.options().version, .relay = true});
               },
           .compact = [this](std::string_view name_space) { return Compact(name_space); }}) {}

bool Store::MakeRoom(const Arrival& arrival, std::string_view name_space, size_t page_count, PageRuns& pages,
                     Awaited& awaited, InTheWay* in_the_way) {
  std::lock_guard making_room(room_mutex_);
  awaited.keepers = false;
  if (!CouldFit(page_count)) return false;
  if (arrival.cause == Arrival::kRepair && room().free < page_count * arena_->page_size()) return false;
  if (!MakeAllowance(arrival, awaited)) return false;
  // The reserve is kept if it can be, but is no reason to refuse an object.
  while (!WillHaveRoomFor(page_count)) {
    bool shed = relays_.pages() > relays_.reserve() && relays_.Shed();
    if (!shed && !GiveUpOne(arrival, Lacking::kPages)) break;
  }
  return AllocateOrCompact(arrival, name_space, page_count, pages, awaited, in_the_way);
}

// What the relays leave of their reserve serves as the puts' too.
bool Store::WillHaveRoomFor(size_t page_count) const {
  std::lock_guard lock(mutex_);
  const size_t for_relays = relays_.reserve() - std::min(relays_.pages(), relays_.reserve());
  const size_t for_puts = stats_.spare_bytes > 0 ? arena_->page_count() / kReserveOneIn : 0;
  return arena_->free_pages() + leaving_pages_ >= page_count + std::max(for_relays, for_puts);
}

bool Store::MakeAllowance(const Arrival& arrival, Awaited& awaited) {
  const auto within = [&](const size_t& extra) {
    if (HasAllowance()) return true;
    std::lock_guard lock(mutex_);
    return overhead_ + lingering_overhead_ < max_overhead_ + extra;
  };
  while (!within(leaving_overhead_)) {
    if (!GiveUpOne(arrival, Lacking::kAllowance)) return false;
  }
  while (!within(max_overhead_ / kReserveOneIn)) {
    awaited.keepers = awaited.may_await_keepers;
    if (awaited.keepers || !GiveUpOne(arrival, Lacking::kAllowance, /*may_offer=*/false)) return false;
  }
  return true;
}

bool Store::SparesAreLeaving() const {
  std::lock_guard lock(mutex_);
  return leaving_overhead_ > 0;
}

Pin Store::Begin(const std::string& key, const Version& version, uint64_t size, Arrival::Cause cause) {
  Repay();
  Borrow();
  const size_t page_count = arena_->PagesFor(size);
  if (!CouldFit(page_count)) Preempt({version, cause}, page_count);
  if (!CouldFit(page_count)) {
    EvictInUse({version, cause}, page_count);
    return nullptr;
  }
  auto object = std::make_shared<StoredObject>(arena_, PageRuns(), size, std::string(NamespaceOf(key)));
  std::lock_guard lock(mutex_);
  // Writes that could not all finish would starve each other halfway. But only a writer's own namespace is
  // counted, since the sizes that others have announced may be lies.
  if (const auto own = unpublished_.find(MarkOf(version)); own != unpublished_.end()) {
    if (own->second.pages + page_count > arena_->PagesFor(capacity() - arena_->lent_bytes())) return nullptr;
  }
  if (draining_ ||
      !replicas_.try_emplace(version, Replica{{key, StableHash(key), version}, object, cause}).second)
    return nullptr;
  Unpublished& own = unpublished_[MarkOf(version)];
  ++own.replicas;
  own.pages += page_count;
  ++unpublished_count_;
  return object;
}

bool Store::Grow(const Version& version, StoredObject& object, uint64_t bytes, Arrival::Cause cause,
                 Awaited* awaited) {
  const size_t page_count = arena_->PagesFor(bytes) - object.page_count();
  PageRuns pages;
  Awaited nothing;
  Awaited& wait = awaited != nullptr ? *awaited : nothing;
  if (const Arrival arrival{version, cause};
      !MakeRoom(arrival, object.name_space(), page_count, pages, wait)) {
    if (wait.keepers) return false;
    const size_t pages_to_come = arena_->PagesFor(object.size()) - object.page_count();
    Preempt(arrival, pages_to_come);
    if (InTheWay in_the_way; !MakeRoom(arrival, object.name_space(), page_count, pages, wait, &in_the_way)) {
      if (wait.keepers) return false;
      EvictInUse(arrival, pages_to_come);
      ClearTheWay(in_the_way, wait);
      return false;
    }
  }
  std::lock_guard lock(mutex_);
  object.AddPages(pages);
  auto found = replicas_.find(version);
  if (found == replicas_.end() || found->second.object.get() != &object) return false;
  found->second.pages = object.page_count();
  return SetOverhead(found->second,
                     kOverheadPerReplica + found->second.holding.key.size() + object.Overhead());
}

bool Store::HasAllowance() {
  std::lock_guard lock(mutex_);
  if (overhead_ + lingering_overhead_ >= max_overhead_) SweepLingering();
  return overhead_ + lingering_overhead_ < max_overhead_;
}

void Store::SweepLingering() {
  std::erase_if(lingering_, [](const Lingering& entry) { return entry.object.expired(); });
  lingering_overhead_ = 0;
  for (const Lingering& entry : lingering_) lingering_overhead_ += entry.overhead;
  sweep_lingering_at_ = 2 * lingering_.size();
}

bool Store::CouldFit(size_t page_count) const {
  std::lock_guard lock(mutex_);
  return arena_->free_pages() + relays_.pages() + published_pages_ >= page_count;
}

// Sealed replicas give their memory up at once. The rest do when their connections have been closed, which is
// in time for the writer's next attempt. A published replica stays: it can then be moved, or evicted in its
// turn.
void Store::Preempt(const Arrival& arrival, size_t page_count) {
  if (arrival.cause == Arrival::kRepair) return;
  std::vector<Pin> objects;  // Freed after the lock is released.
  std::lock_guard lock(mutex_);
  const auto own = unpublished_.find(MarkOf(arrival.version));
  if (std::max(page_count, own != unpublished_.end() ? own->second.pages : 0) > arena_->page_count() / 2)
    return;
  std::vector<Hold> holds;
  for (const Lingering& lingering : lingering_) {
    if (Pin object = lingering.object.lock(); object && object->preemptions() == 0) {
      holds.push_back(lingering.hold);
      objects.push_back(std::move(object));
    }
  }
  for (const auto& [version, replica] : replicas_) {
    if (replica.holding.stage == Stage::kPublished && replica.object.use_count() == 1) continue;
    if (replica.overhead == 0) continue;  // It is only a header so far.
    holds.push_back({version, replica.pages});
    objects.push_back(replica.object);
  }
  // Even an empty object counts, since its attributes take memory.
  for (Hold& hold : holds) hold.pages = std::max(hold.pages, arena_->pages_blocked_by_one());
  const std::vector<size_t> chosen = ChooseToPreempt(holds, {arrival.version, page_count});
  for (size_t i : chosen) {
    objects[i]->Preempt();
    ++stats_.preemptions;
    const auto listed = replicas_.find(holds[i].version);
    if (listed != replicas_.end() && listed->second.object == objects[i] &&
        listed->second.holding.stage < Stage::kPrepared)
      Unlist(listed);
  }
  if (!chosen.empty()) hooks_.on_preempted();
}

// Overlapping reads keep an object pinned for as long as they go on, and must not keep puts out. So readers
// lose what has gone already, then relays, and then the least read replicas. The memory comes in time for the
// writer's next attempt.
void Store::EvictInUse(const Arrival& arrival, size_t page_count) {
  if (arrival.cause == Arrival::kRepair) return;
  std::vector<Pin> objects;  // Freed after the lock is released.
  std::unique_lock lock(mutex_);
  const Time now = hooks_.now();
  size_t pages = arena_->free_pages(), overhead = overhead_ + lingering_overhead_;  // As they will be.
  const auto enough = [&] { return pages >= page_count && overhead < max_overhead_; };
  if (enough()) return;
  for (Lingering& lingering : lingering_) {
    const Pin& object = objects.emplace_back(lingering.object.lock());
    if (!object) overhead -= lingering.overhead;
    if (!object || object->viewed()) continue;
    if (lingering.preempted_at == kNever) object->Preempt();
    lingering.preempted_at = std::min(lingering.preempted_at, now);
    if (now >= lingering.preempted_at + kLongestRequest) continue;
    pages += lingering.hold.pages, overhead -= lingering.overhead;
  }
  // What is not pinned goes first, and in the usual way, as the writer's bytes arrive.
  std::set<Version> unpinned;
  for (const auto& [version, replica] : replicas_) {
    if (replica.holding.stage != Stage::kPublished || replica.object.use_count() > 1) continue;
    unpinned.insert(unpinned.end(), version);
    pages += replica.pages, overhead -= replica.overhead;
  }
  if (pages < page_count) {
    lock.unlock();
    pages += relays_.LoseAll();
    lock.lock();
  }
  std::vector<Version> victims;
  for (const Version& version : order_.LeastReadFirst(now)) {
    if (enough()) break;
    const Replica& replica = replicas_.at(version);
    if (unpinned.contains(version) || replica.object->viewed()) continue;
    victims.push_back(version);
    pages += replica.pages, overhead -= std::min(overhead, replica.overhead);
  }
  if (!enough()) victims.clear();  // The put would be refused all the same.
  for (const Version& version : victims) {
    ++stats_.evictions;
    objects.emplace_back(Lose(replicas_.find(version), ReplicaEvent::kEvicted, arrival))->Preempt();
  }
  hooks_.on_preempted();  // Also for the readers of relays that have been given up.
}

// The replica is not published, so this memory cannot be evicted. A namespace may therefore have only as much
// of it as is left to the others.
bool Store::SetOverhead(Replica& replica, size_t overhead) {
  const size_t growth = overhead - replica.overhead;
  size_t& own = unpublished_.at(MarkOf(replica.holding.version)).overhead;
  if (own + unpublished_overhead_ + 2 * growth > max_overhead_) return false;
  replica.overhead = overhead;
  overhead_ += growth;
  unpublished_overhead_ += growth;
  own += growth;
  return true;
}

void Store::EndUnpublished(const Replica& replica) {
  const auto own = unpublished_.find(MarkOf(replica.holding.version));
  own->second.pages -= arena_->PagesFor(replica.object->size());
  own->second.overhead -= replica.overhead;
  unpublished_overhead_ -= replica.overhead;
  if (--own->second.replicas == 0) unpublished_.erase(own);
  --unpublished_count_;
}

// Evicting what is being sent would free nothing.
bool Store::MustStay(const Version& version) const {
  const Replica& replica = replicas_.at(version);
  return replica.object.use_count() > 1 || replica.leaving;
}

// Offers a spare, or else evicts.
bool Store::GiveUpOne(const Arrival& arrival, Lacking lacking, bool may_offer) {
  if (arrival.cause == Arrival::kRepair) return false;
  Pin victim;  // Freed after the lock is released.
  std::lock_guard lock(mutex_);
  const Time now = hooks_.now();
  const auto give_up = [&](EvictionOrder::Group* among) {
    if (may_offer && OfferOldSpare(arrival, among)) return true;
    const auto chosen = order_.ChooseLeastRecent(std::bind_front(&Store::MustStay, this), now, among);
    if (!chosen) return false;
    const auto replica = replicas_.find(*chosen);
    if (may_offer && Offer(replica->second, arrival)) return true;
    ++stats_.evictions;
    eviction_ages_.Add(replica->second.place.age(now).unused_for);
    victim = Lose(replica, ReplicaEvent::kEvicted, arrival);
    return true;
  };
  if (lacking == Lacking::kPages) return give_up(nullptr);
  for (EvictionOrder::Group* name_space : shares_.FurthestOverFirst()) {
    if (give_up(name_space)) return true;
  }
  return false;
}

bool Store::Seal(const Version& version, const StoredObject& object, Manifest::Ptr manifest) {
  std::string digest = manifest->Digest();
  std::lock_guard lock(mutex_);
  auto found = replicas_.find(version);
  if (found == replicas_.end() || found->second.object.get() != &object) return false;
  Replica& replica = found->second;
  if (!SetOverhead(replica, replica.overhead + manifest->bytes().size())) return false;
  replica.holding.digest = std::move(digest);
  replica.holding.size = manifest->size();
  replica.object->set_manifest(std::move(manifest));
  replica.holding.stage = Stage::kSealed;
  if (hooks_.on_sealed) hooks_.on_sealed(replica.holding.key, version, replica.holding.digest);
  return true;
}

Store::Replica* Store::FindComplete(const std::string& key, const Version& version, std::string_view digest) {
  const auto found = replicas_.find(version);
  if (found == replicas_.end()) return nullptr;
  const Holding& holding = found->second.holding;
  return holding.stage != Stage::kFilling && holding.key == key && holding.digest == digest ? &found->second
                                                                                            : nullptr;
}

bool Store::Prepare(const std::string& key, const Version& version, std::string_view digest,
                    const ReplicaSet& replica_set, const Origin& origin) {
  std::lock_guard lock(mutex_);
  Replica* replica = FindComplete(key, version, digest);
  if (replica == nullptr || replica->holding.stage != Stage::kSealed) return false;
  replica->holding.stage = Stage::kPrepared;
  replica->holding.replica_set = replica_set;
  replica->holding.origin = origin;
  return true;
}

bool Store::Confirm(const std::string& key, const Version& version, std::string_view digest,
                    const ReplicaSet& replica_set) {
  std::lock_guard lock(mutex_);
  Replica* replica = FindComplete(key, version, digest);
  if (replica == nullptr || replica->holding.stage != Stage::kPublished) return false;
  replica->holding.replica_set = replica_set;
  return true;
}

bool Store::Publish(const std::string& key, const Version& version, std::string_view digest,
                    const ReplicaSet& replica_set, const Origin& origin, std::optional<Age> of_copy) {
  std::lock_guard lock(mutex_);
  Replica* found = FindComplete(key, version, digest);
  if (found == nullptr) return false;
  Replica& replica = *found;
  replica.holding.replica_set = replica_set;
  replica.holding.origin = origin;
  if (std::exchange(replica.holding.stage, Stage::kPublished) != Stage::kPublished) {
    EndUnpublished(replica);
    for (auto* failures : {&damaged_, &dropped_})
      std::erase_if(*failures, [&](const Holding& failure) { return failure.version == version; });
    order_.Add(replica.place, shares_.Add(MarkOf(version), replica.pages, replica.overhead), version,
               replica.object->page_count(), hooks_.now(), of_copy);
    if (order_.written() - written_at_report_ > arena_->page_count() / kReportsPerTurnover) {
      written_at_report_ = order_.written();
      hooks_.on_turnover();
    }
    published_pages_ += replica.object->page_count();
    stats_.object_bytes += replica.object->size();
    Observe(ReplicaEvent::kPublished, replica, {version, replica.cause});
  }
  return true;
}

Store::Replica* Store::FindPublished(const Version& version) {
  auto found = replicas_.find(version);
  return found != replicas_.end() && found->second.holding.stage == Stage::kPublished ? &found->second
                                                                                      : nullptr;
}

Pin Store::Use(const Version& version, bool first) {
  std::lock_guard lock(mutex_);
  if (first) most_used_.Add(version);  // Even if it is not here, since a relay may have it.
  Replica* replica = FindPublished(version);
  if (replica == nullptr) return nullptr;
  NoteReads(*replica, first ? 1 : 0);
  if (first && replica->unreported_reads++ == 0) unreported_.push_back(version);
  return replica->object;
}

std::vector<Usage> Store::TakeUsage() {
  std::vector<Usage> usage;
  for (const auto& [relay, reads] : relays_.TakeReads())
    usage.push_back({relay->options().key, relay->options().version, reads});
  std::lock_guard lock(mutex_);
  written_at_report_ = order_.written();
  for (const Version& version : std::exchange(unreported_, {})) {
    Replica* replica = FindPublished(version);
    if (replica != nullptr)
      usage.push_back({replica->holding.key, version, std::exchange(replica->unreported_reads, 0)});
  }
  return usage;
}

void Store::NoteUseElsewhere(const Version& version, uint32_t reads, std::optional<uint32_t> followers) {
  std::lock_guard lock(mutex_);
  Replica* replica = FindPublished(version);
  if (replica == nullptr) return;
  if (reads > 0) NoteReads(*replica, reads);
  if (followers) order_.Touch(replica->place, *followers, hooks_.now());
}

void Store::NoteReads(Replica& replica, uint32_t reads) {
  order_.Read(replica.place, reads, hooks_.now());
  replica.offered_for.reset();
}

Pin Store::Peek(const Version& version) {
  std::lock_guard lock(mutex_);
  Replica* replica = FindPublished(version);
  return replica != nullptr ? replica->object : nullptr;
}

Age Store::AgeOf(const Version& version) {
  std::lock_guard lock(mutex_);
  const Replica* replica = FindPublished(version);
  return replica != nullptr ? replica->place.age(hooks_.now()) : Age();
}

void Store::Observe(ReplicaEvent::Kind kind, const Replica& replica, const Arrival& arrival) const {
  if (hooks_.observer) hooks_.observer({kind, replica.holding.key, replica.holding.version, arrival});
}

Pin Store::Unlist(Replicas::iterator found, ReplicaEvent::Kind why, const Arrival& room_for) {
  Replica& replica = found->second;
  const bool made_room = why == ReplicaEvent::kShed || why == ReplicaEvent::kEvicted;
  if (replica.holding.stage != Stage::kFilling && !made_room) {
    std::deque<Holding>& failures = why == ReplicaEvent::kDamaged ? damaged_ : dropped_;
    if (failures.size() == kFailuresRemembered) failures.pop_front();
    failures.push_back(replica.holding);
  }
  if (replica.holding.stage == Stage::kPublished) {
    Observe(why, replica, room_for);
    SetKeeper(replica, nullptr);
    order_.Remove(replica.place);
    shares_.Remove(MarkOf(found->first), replica.pages, replica.overhead);
    published_pages_ -= replica.object->page_count();
    stats_.object_bytes -= replica.object->size();
  } else {
    EndUnpublished(replica);
  }
  if (replica.object.use_count() > 1 && replica.overhead > 0) {
    lingering_.push_back({{found->first, replica.pages}, replica.object, replica.overhead});
    lingering_overhead_ += replica.overhead;
  }
  if (lingering_.size() > sweep_lingering_at_) SweepLingering();
  overhead_ -= replica.overhead;
  Pin object = std::move(replica.object);
  replicas_.erase(found);
  return object;
}

void Store::NoteLoss(Loss loss) {
  if (losses_.empty()) hooks_.on_loss();
  losses_.push_back(std::move(loss));
}

Pin Store::Lose(Replicas::iterator replica, ReplicaEvent::Kind why, const Arrival& room_for) {
  NoteLoss({replica->second.holding.key, replica->first, /*evicted=*/why != ReplicaEvent::kDamaged});
  return Unlist(replica, why, room_for);
}

void Store::Drop(const std::string& key, const Version& version) {
  Pin dropped;  // Freed after the lock is released.
  std::lock_guard lock(mutex_);
  if (auto found = replicas_.find(version); found != replicas_.end() && found->second.holding.key == key)
    dropped = Unlist(found);
}

void Store::Withdraw(const Version& version, const std::weak_ptr<StoredObject>& object) {
  std::lock_guard lock(mutex_);
  auto found = replicas_.find(version);
  if (found != replicas_.end() && found->second.holding.stage < Stage::kPrepared &&
      found->second.object == object.lock()) {
    Unlist(found);
  }
}

bool Store::WithdrawSealed(const Version& version) {
  Pin withdrawn;  // Freed after the lock is released.
  std::lock_guard lock(mutex_);
  auto found = replicas_.find(version);
  if (found == replicas_.end()) {
    const auto dropped = std::ranges::find(dropped_, version, &Holding::version);
    return dropped != dropped_.end() && dropped->stage == Stage::kPrepared;
  }
  if (found->second.holding.stage != Stage::kSealed) return false;
  withdrawn = Unlist(found);
  return true;
}

void Store::ReportDamage(const Version& version) {
  std::lock_guard lock(mutex_);
  if (FindPublished(version) == nullptr) return;
  ++stats_.damaged;
  Lose(replicas_.find(version), ReplicaEvent::kDamaged);
}

void Store::Clear() {
  std::lock_guard lock(mutex_);
  while (!replicas_.empty()) Unlist(replicas_.begin());
  losses_.clear();
  damaged_.clear();
  dropped_.clear();
}

void Store::SetDraining(bool draining) {
  std::lock_guard lock(mutex_);
  if (draining && !draining_) ++drains_begun_;
  draining_ = draining;
}

bool Store::DrainIfEmpty() {
  std::lock_guard lock(mutex_);
  if (!replicas_.empty()) return false;
  if (!draining_.exchange(true)) ++drains_begun_;
  return true;
}

std::vector<HeavyHitters::Count> Store::TakeMostUsed() {
  std::lock_guard lock(mutex_);
  return most_used_.Take(kMaxUsedReported);
}

bool Store::IsUnpublished(const Version& version, const std::weak_ptr<StoredObject>& object) const {
  std::lock_guard lock(mutex_);
  auto found = replicas_.find(version);
  return found != replicas_.end() && found->second.holding.stage != Stage::kPublished &&
         found->second.object == object.lock();
}

std::optional<std::string> Store::KeyOf(const Version& version) const {
  std::lock_guard lock(mutex_);
  auto found = replicas_.find(version);
  return found != replicas_.end() ? std::optional(found->second.holding.key) : std::nullopt;
}

std::vector<Loss> Store::TakeLosses() {
  std::lock_guard lock(mutex_);
  return std::exchange(losses_, {});
}

std::vector<Holding> Store::List() const {
  return ListFrom({}, SIZE_MAX, [](uint64_t) { return true; }).holdings;
}

Store::Stretch Store::ListFrom(const Version& from, size_t most,
                               const std::function<bool(uint64_t)>& wanted) const {
  std::lock_guard lock(mutex_);
  Stretch stretch;
  auto next = replicas_.lower_bound(from);
  for (; next != replicas_.end() && most > 0; ++next, --most) {
    if (!wanted(next->second.holding.key_hash)) continue;
    Holding& holding = stretch.holdings.emplace_back(next->second.holding);
    if (holding.stage == Stage::kPublished) holding.last_used = next->second.place.last_used();
  }
  if (next != replicas_.end()) stretch.next = next->first;
  return stretch;
}

std::deque<Holding> Store::RecentFailures() const {
  std::lock_guard lock(mutex_);
  std::deque<Holding> failures = dropped_;
  failures.insert(failures.end(), damaged_.begin(), damaged_.end());
  return failures;
}

StoreStats Store::stats() const {
  std::lock_guard lock(mutex_);
  StoreStats stats = stats_;
  stats.draining = draining_;
  // With tiny objects it is the allowance that runs out, and placement must see that the node is full.
  const double allowance_used =
      std::min(1.0, static_cast<double>(overhead_) / static_cast<double>(max_overhead_ + BorrowableBytes()));
  stats.used = std::max(capacity() - arena_->free_pages() * arena_->page_size(),
                        static_cast<uint64_t>(allowance_used * static_cast<double>(capacity())));
  stats.relay_bytes = relays_.pages() * arena_->page_size();
  stats.replicas = order_.size();
  stats.unpublished = replicas_.size() - order_.size();
  return stats;
}

}  // namespace rangewell::node
