// The life of a replica in a Store, from its first byte to its end.
#include "node/store.h"

#include "base/check.h"
#include "node/store/disk.h"
#include "node/store/expirer.h"
#include "node/store/pinning.h"
#include "node/store/quota_account.h"
#include "node/store/resizer.h"
#include "node/store/room_maker.h"
#include "node/store/spare_offers.h"
#include "node/store/use_reports.h"
#include "storage/eviction/recency_policy.h"

namespace rangewell::node {
namespace {

// What was being read before it came here counts as that for so long. A copy must first hear of enough reads,
// and a node that has just started has yet to join its pool.
constexpr Duration kCopyHearsOfReadsIn = 4s;
constexpr Duration kReadersReturnIn = 10s;

bool IsFailure(ReplicaEvent::Kind why) { return why == ReplicaEvent::kDamaged || why == ReplicaEvent::kHeld; }

}  // namespace

Store::Store(std::shared_ptr<Arena> arena, Hooks hooks, const storage::MakePolicy& policy)
    : arena_(std::move(arena)),
      hooks_(std::move(hooks)),
      memory_(arena_),
      allowance_(arena_),
      policy_(policy ? policy(arena_->page_count())
                     : std::make_unique<storage::RecencyPolicy>(arena_->page_count())),
      spares_(std::make_unique<SpareOffers>(*this)),
      pinning_(std::make_unique<Pinning>(*this)),
      quotas_(std::make_unique<QuotaAccount>(*this)),
      expirer_(std::make_unique<Expirer>(*this)),
      uses_(std::make_unique<UseReports>(*this)),
      room_maker_(std::make_unique<RoomMaker>(*this)),
      resizer_(std::make_unique<Resizer>(*this)),
      relays_(
          arena_,
          {.wanted = hooks_.on_wanted,
           .lost =
               [this](const Relay& relay) {
                 std::lock_guard lock(mutex_);
                 NoteLoss({.key = relay.options().key, .version = relay.options().version, .relay = true});
               },
           .allocate =
               [this](std::string_view name_space, size_t count, PageRuns& pages) {
                 return room_maker_->TakeForRelay(name_space, count, pages);
               }}) {}

Store::~Store() {
  if (disk_) disk_->tier().Stop();
  index_.ForEach([&](Replica& replica) {
    if (InPolicy(replica)) policy_->Remove(replica);
    if (replica.memory != nullptr) memory_.Erase(replica);
  });
}

void Store::AddDrives(const storage::DiskOptions& options, uint64_t log_id) {
  disk_ = std::make_unique<Disk>(*this, options, log_id);
  quotas_->NoteDisksInPool();
}

void Store::SetIncarnation(Incarnation incarnation) {
  std::lock_guard lock(mutex_);
  namespaces_.set_incarnation(incarnation);
}

ObjectRef Store::Begin(const std::string& key, const Version& version, uint64_t size, Arrival::Cause cause) {
  if (adopting_) return nullptr;
  const size_t page_count = arena_->PagesFor(size);
  if (!room_maker_->Admit({version, cause}, NamespaceOf(key), page_count)) return nullptr;
  auto object = std::make_shared<StoredObject>(arena_, PageRuns(), size, std::string(NamespaceOf(key)));
  Replica::Ptr record = Replica::Make(key, version);
  record->size = size;
  record->cause = cause;
  std::lock_guard lock(mutex_);
  // Writes that could not all finish would starve each other halfway. But only a writer's own namespace is
  // counted, since the sizes that others have announced may be lies.
  if (draining_ || allowance_.AnnouncedPages(MarkOf(version)) + page_count > arena_->page_count())
    return nullptr;
  Replica* replica = index_.Add(std::move(record));
  if (replica == nullptr) return nullptr;
  memory_.Admit(*replica, object);
  allowance_.Begin(*replica);
  return object;
}

bool Store::Grow(const Version& version, StoredObject& object, uint64_t bytes, Arrival::Cause cause,
                 Awaited* awaited) {
  PageRuns pages;
  Awaited nothing;
  if (!room_maker_->TakePages({version, cause}, object, bytes, pages,
                              awaited != nullptr ? *awaited : nothing))
    return false;
  std::lock_guard lock(mutex_);
  Replica* replica = FindFilledBy(version, &object);
  if (replica == nullptr) {
    arena_->Free(pages);
    return false;
  }
  memory_.AddPages(*replica, pages);
  return allowance_.Raise(*replica, object.Overhead());
}

bool Store::Seal(const Version& version, const StoredObject& object, Manifest::Ptr manifest) {
  RW_CHECK(manifest->size() == object.size());
  const std::string digest = manifest->Digest();
  std::lock_guard lock(mutex_);
  Replica* replica = FindFilledBy(version, &object);
  if (replica == nullptr || !allowance_.Raise(*replica, object.Overhead() + manifest->bytes().size()))
    return false;
  replica->set_digest(digest);
  memory_.ObjectOf(*replica)->set_manifest(std::move(manifest));
  replica->stage = Stage::kSealed;
  if (hooks_.on_sealed) hooks_.on_sealed(replica->key(), version, digest);
  return true;
}

// A version can be written again, so a writer's object is what tells its replica from a later one.
Replica* Store::FindFilledBy(const Version& version, const StoredObject* object) const {
  Replica* replica = object != nullptr ? index_.Find(version) : nullptr;
  return replica != nullptr && !replica->published() && memory_.ObjectOf(*replica) == object ? replica
                                                                                             : nullptr;
}

Replica* Store::FindComplete(const std::string& key, const Version& version, std::string_view digest) const {
  Replica* replica = index_.Find(version);
  if (replica == nullptr || replica->stage == Stage::kFilling) return nullptr;
  return replica->key() == key && replica->digest() == digest ? replica : nullptr;
}

Replica* Store::FindPublished(const Version& version) const {
  Replica* replica = index_.Find(version);
  return replica != nullptr && replica->published() ? replica : nullptr;
}

bool Store::Prepare(const std::string& key, const Version& version, std::string_view digest,
                    const ReplicaSet& replica_set, const Origin& origin) {
  std::lock_guard lock(mutex_);
  Replica* replica = FindComplete(key, version, digest);
  if (replica == nullptr || replica->stage != Stage::kSealed) return false;
  replica->stage = Stage::kPrepared;
  replica->replica_set = replica_set;
  replica->set_origin(origin);
  return true;
}

bool Store::Confirm(const std::string& key, const Version& version, std::string_view digest,
                    const ReplicaSet& replica_set) {
  std::lock_guard lock(mutex_);
  Replica* replica = FindComplete(key, version, digest);
  if (replica == nullptr || !replica->published()) return false;
  SetReplicaSet(*replica, replica_set);
  return true;
}

void Store::SetReplicaSet(Replica& replica, const ReplicaSet& replica_set) {
  const bool joins =
      replica.published() && replica.memory != nullptr && namespaces_.ChangeReplicaSet(replica, replica_set);
  replica.replica_set = replica_set;
  if (joins && quotas_->disks_in_pool()) quotas_->SetCharge(replica, Charge::kCopy);
}

bool Store::Publish(const std::string& key, const Version& version, std::string_view digest,
                    const ReplicaSet& replica_set, const Origin& origin, std::optional<Age> copy) {
  std::lock_guard lock(mutex_);
  Replica* found = FindComplete(key, version, digest);
  if (found == nullptr) return false;
  Replica& replica = *found;
  SetReplicaSet(replica, replica_set);
  expirer_->Remove(replica);  // A writer can give the version to a later put.
  replica.set_origin(origin);
  if (replica.published()) {
    expirer_->ExpectExpiry(replica);
    return true;
  }

  const Time now = hooks_.now();
  replica.last_used = now;
  if (copy) {
    replica.last_used -= copy->unused_for;
    replica.NoteFollowers(copy->followers);
    if (copy->being_read) replica.ExpectReads(now + kCopyHearsOfReadsIn);
    if (quotas_->disks_in_pool()) replica.charge = Charge::kCopy;
  }
  MakeReadable(replica, now);
  if (copy) pinning_->AddClientPin(replica, now + copy->pinned_for);
  if (!copy) namespaces_.CountGrowth(replica, /*put=*/true);
  uses_->NoteTurnover(replica);
  Observe(ReplicaEvent::kPublished, replica, {version, replica.cause});
  return true;
}

void Store::MakeReadable(Replica& replica, Time now) {
  replica.stage = Stage::kPublished;
  expirer_->ExpectExpiry(replica);
  allowance_.Publish(replica, memory_.Settle(replica));
  failures_.Forget(replica.version);
  namespaces_.Add(replica);
  EnterMemory(replica, now);
  stats_.object_bytes += replica.size;
}

Store::Opened Store::Open(const Version& version, Purpose purpose, uint64_t long_read, Time deadline,
                          uint64_t bytes) {
  const bool first = purpose == kRead;
  std::lock_guard lock(mutex_);
  Replica* replica = FindPublished(version);
  if (first) uses_->NoteRead(version, replica);
  if (replica == nullptr) return {};
  if (purpose != kNoUse) {
    NoteReads(*replica, first ? 1 : 0, long_read, deadline);
    if (first) replica->NoteReadHere(replica->last_used);
    uses_->Add(*replica, first ? 1 : 0, bytes);
  }
  if (replica->memory != nullptr) return {.in_memory = memory_.Open(*replica)};
  storage::DiskRef copy = disk_->tier().Open(*replica);
  stats_.disk_hits += first ? 1 : 0;
  if (first) disk_->ConsiderPromoting(*replica, copy);
  return {.on_disk = std::move(copy)};
}

void Store::EndLongRead(const Version& version, uint64_t id) {
  std::lock_guard lock(mutex_);
  if (Replica* replica = FindPublished(version)) replica->EndLongRead(id);
}

Age Store::AgeOf(const Version& version) {
  std::lock_guard lock(mutex_);
  const Replica* replica = FindPublished(version);
  if (replica == nullptr) return {};
  Age age = replica->age(hooks_.now());
  age.pinned_for = KeepingOf(*replica, Keeping::kDone).pinned_for;
  return age;
}

Keeping Store::KeepingOf(const Replica& replica, Keeping::Outcome outcome) const {
  const Time now = hooks_.now();
  return {outcome, replica.memory != nullptr, std::max(pinning_->PinnedUntil(replica), now) - now};
}

Keeping Store::Locate(const Version& version) {
  std::lock_guard lock(mutex_);
  const Replica* replica = FindPublished(version);
  return replica != nullptr ? KeepingOf(*replica, Keeping::kDone) : Keeping();
}

Keeping Store::Prefetch(const Version& version) {
  std::lock_guard lock(mutex_);
  Replica* replica = FindPublished(version);
  if (replica == nullptr) return {};
  replica->last_used = hooks_.now();
  ReturnToPolicy(*replica);
  if (InPolicy(*replica)) policy_->Touch(*replica, replica->last_used);
  return KeepingOf(*replica, disk_ ? disk_->Prefetch(*replica) : Keeping::kDone);
}

void Store::NoteUseElsewhere(const Version& version, uint32_t reads, std::optional<uint32_t> followers,
                             Time next_word) {
  std::lock_guard lock(mutex_);
  Replica* replica = FindPublished(version);
  if (replica == nullptr) return;
  if (reads > 0) NoteReads(*replica, reads);
  if (reads > 0 && uses_->IsOftenRead(*replica)) replica->ExpectReads(next_word);
  if (followers) replica->last_used = hooks_.now();
  if (disk_ && (reads > 0 || followers)) disk_->tier().NoteUse(*replica);
  if (!followers) return;
  replica->NoteFollowers(*followers);
  ReturnToPolicy(*replica);
  if (InPolicy(*replica)) policy_->Touch(*replica, replica->last_used);
}

void Store::NoteReads(Replica& replica, uint32_t reads, uint64_t long_read, Time deadline) {
  const Time now = hooks_.now();
  replica.NoteReads(reads, now, long_read, deadline);
  ReturnToPolicy(replica);
  if (InPolicy(replica)) policy_->Read(replica, now);
  spares_->NoteRead(replica);
}

void Store::Observe(ReplicaEvent::Kind kind, const Replica& replica, const Arrival& arrival) const {
  if (hooks_.observer && !surrendered_) hooks_.observer({kind, replica.key(), replica.version, arrival});
}

bool Store::InPolicy(const Replica& replica) {
  return replica.published() && replica.memory != nullptr && !replica.outgoing && !replica.client_pinned;
}

// Evicting what is being sent would free nothing.
bool Store::MustStay(const Replica& replica) const {
  return replica.leaving || memory_.IsReferenced(replica);
}

void Store::EnterPolicy(Replica& replica, Time now) {
  policy_->Add(replica, now);
  ShowToEviction(replica);
}

void Store::ShowToEviction(Replica& replica) {
  if (disk_ && disk_->tier().Open(replica)) back_in_memory_.Add(replica);
  namespaces_.SetEvictable(replica, true);
}

// For one that has just been used.
void Store::ReturnToPolicy(Replica& replica) {
  if (replica.memory == nullptr) disk_->tier().NoteUse(replica);
  if (!replica.outgoing) return;
  disk_->tier().Recall(replica);
  EnterPolicy(replica, replica.last_used);
}

void Store::LeavePolicy(Replica& replica) {
  spares_->Remove(replica);
  HideFromEviction(replica);
}

void Store::HideFromEviction(Replica& replica) {
  if (!InPolicy(replica)) return;
  policy_->Remove(replica);
  back_in_memory_.Remove(replica);
  namespaces_.SetEvictable(replica, false);
}

void Store::EnterMemory(Replica& replica, Time now) {
  published_pages_ += replica.pages;
  if (storage::EvictionPolicy::Is(replica, Kind::kSavable)) savable_pages_ += replica.pages;
  quotas_->Add(replica);
  namespaces_.SetInMemory(replica, true);
  if (InPolicy(replica)) EnterPolicy(replica, now);
}

ObjectRef Store::LeaveMemory(Replica& replica) {
  if (replica.published()) {
    published_pages_ -= replica.pages;
    if (storage::EvictionPolicy::Is(replica, Kind::kSavable)) savable_pages_ -= replica.pages;
    quotas_->Remove(replica);
    namespaces_.CountGrowth(replica, /*put=*/false);
    namespaces_.SetInMemory(replica, false);
    replica.charge = Charge::kFull;
  }
  allowance_.End(replica);
  return memory_.Erase(replica);
}

ObjectRef Store::Evict(Replica& replica, const Arrival& room_for) {
  const Duration age = hooks_.now() - replica.last_used;
  (replica.memory != nullptr ? memory_eviction_ages_ : disk_eviction_ages_).Add(age);
  if (!disk_ || !disk_->tier().Open(replica)) eviction_ages_.Add(age);
  return DemoteOrLose(replica, room_for);
}

// One that a drive has loses only its memory.
ObjectRef Store::DemoteOrLose(Replica& replica, const Arrival& room_for) {
  if (disk_ && disk_->tier().Open(replica)) return disk_->Demote(replica);
  ++stats_.evictions;
  namespaces_.CountEviction(replica);
  return Lose(replica, ReplicaEvent::kEvicted, room_for);
}

ObjectRef Store::Unlist(Replica& replica, ReplicaEvent::Kind why, const Arrival& room_for) {
  const bool made_room = why == ReplicaEvent::kShed || why == ReplicaEvent::kEvicted;
  if (replica.stage != Stage::kFilling && !made_room && why != ReplicaEvent::kExpired)
    failures_.Add(replica.ToHolding(), IsFailure(why) || (draining_ && replica.published()));
  LeavePolicy(replica);
  pinning_->Remove(replica);
  if (replica.published()) {
    Observe(why, replica, room_for);
    expirer_->Remove(replica);
    stats_.object_bytes -= replica.size;
    uses_->CountHits(replica.key(), replica.version, replica.unreported_reads);
  }
  if (disk_) disk_->tier().Erase(replica);
  ObjectRef object = replica.memory != nullptr ? LeaveMemory(replica) : nullptr;
  if (replica.published()) namespaces_.Remove(replica);
  index_.Erase(replica);
  return object;
}

void Store::NoteLoss(Loss loss) {
  if (losses_.empty()) hooks_.on_loss();
  losses_.push_back(std::move(loss));
}

ObjectRef Store::Lose(Replica& replica, ReplicaEvent::Kind why, const Arrival& room_for) {
  NoteLoss({std::string(replica.key()), replica.version, /*evicted=*/!IsFailure(why)});
  return Unlist(replica, why, room_for);
}

std::vector<Loss> Store::TakeLosses() {
  std::lock_guard lock(mutex_);
  return std::exchange(losses_, {});
}

void Store::Drop(const std::string& key, const Version& version) {
  ObjectRef dropped;  // Freed after the lock is released.
  std::lock_guard lock(mutex_);
  if (Replica* replica = index_.Find(version); replica != nullptr && replica->key() == key)
    dropped = Unlist(*replica);
}

void Store::Withdraw(const Version& version, const std::weak_ptr<StoredObject>& object) {
  std::lock_guard lock(mutex_);
  Replica* replica = FindFilledBy(version, object.lock().get());
  if (replica != nullptr && replica->stage < Stage::kPrepared) Unlist(*replica);
}

void Store::Unprepare(const std::string& key, const Version& version) {
  std::lock_guard lock(mutex_);
  Replica* replica = index_.Find(version);
  if (replica != nullptr && replica->key() == key && replica->stage == Stage::kPrepared)
    replica->stage = Stage::kSealed;
}

bool Store::WentUnprepared(const Version& version) {
  std::lock_guard lock(mutex_);
  return failures_.WasDroppedAt(Stage::kSealed, version);
}

bool Store::WithdrawSealed(const Version& version) {
  ObjectRef withdrawn;  // Freed after the lock is released.
  std::lock_guard lock(mutex_);
  Replica* replica = index_.Find(version);
  if (replica == nullptr) return failures_.WasDroppedAt(Stage::kPrepared, version);
  if (replica->stage != Stage::kSealed) return false;
  withdrawn = Unlist(*replica);
  return true;
}

void Store::ReportDamage(const Version& version) {
  std::lock_guard lock(mutex_);
  Replica* replica = FindPublished(version);
  if (replica == nullptr) return;
  ++stats_.damaged;
  Lose(*replica, ReplicaEvent::kDamaged);
}

void Store::Clear() {
  while (true) {
    std::lock_guard lock(mutex_);
    for (size_t left = kReplicasPerLock; left > 0 && index_.size() > 0; --left) Unlist(*index_.any());
    if (index_.size() > 0) continue;
    losses_.clear();
    expirer_->ForgetUnreported();
    failures_ = {};
    return;
  }
}

void Store::Adopt(const Holding& holding, ObjectRef object, uint32_t followers, bool being_read,
                  Time pinned_until) {
  arena_->NoteNamespace(object->name_space());
  std::lock_guard lock(mutex_);
  const auto note_uses = [&](Replica& replica) {
    replica.NoteFollowers(followers);
    if (being_read) replica.ExpectReads(hooks_.now() + kReadersReturnIn);
  };
  if (Replica* on_a_drive = index_.Find(holding.version)) note_uses(*on_a_drive);
  if (disk_ && disk_->AdoptBesideCopy(holding, object))
    return pinning_->AddClientPin(*index_.Find(holding.version), pinned_until);
  Replica* replica = index_.Add(Replica::From(holding));
  if (replica == nullptr) return;
  note_uses(*replica);
  memory_.Admit(*replica, std::move(object));
  allowance_.Begin(*replica);
  MakeReadable(*replica, holding.last_used);
  pinning_->AddClientPin(*replica, pinned_until);
}

void Store::CountEvictedAtStart(const Holding& holding) {
  const Replica::Ptr record = Replica::From(holding);
  std::lock_guard lock(mutex_);
  ++stats_.evictions;
  namespaces_.Add(*record);
  namespaces_.CountEviction(*record);
  namespaces_.Remove(*record);
  Observe(ReplicaEvent::kEvicted, *record, {});
}

void Store::EndAdopting(std::vector<Holding> failures) {
  std::lock_guard lock(mutex_);
  allowance_.BorrowForAdopted();
  // The damaged come last.
  for (size_t left = failures.size(); Holding & failure : failures)
    failures_.Add(std::move(failure), /*damaged=*/left-- <= kFailuresRemembered);
}

void Store::SetDraining(bool draining) {
  std::lock_guard lock(mutex_);
  if (draining && !draining_) ++drains_begun_;
  draining_ = draining;
}

bool Store::DrainIfEmpty() {
  std::lock_guard lock(mutex_);
  if (index_.size() > 0 || (disk_ && std::ranges::any_of(disk_->tier().logs(), &storage::DiskLog::away)))
    return false;
  if (!draining_.exchange(true)) ++drains_begun_;
  return true;
}

}  // namespace rangewell::node
