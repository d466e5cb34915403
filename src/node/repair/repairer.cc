#include "node/repair/repairer.h"

#include "base/limits.h"
#include "node/store/resizer.h"
#include "node/store/spare_offers.h"
#include "wire/fields.h"

namespace rangewell::node {
namespace {

constexpr size_t kMaxJobs = 4096;
constexpr Duration kIdleLimit = 1s;
// A drive may take 5 s for a read, and a copy tries its other sources first.
constexpr Duration kAwaitDriveFor = 7s;
// Nothing tells it that a drive has saved enough, or that an offered spare has gone in another way.
constexpr Duration kLookForRoomEvery = 2ms;
constexpr Duration kAwaitRoomFor = 2s;
constexpr Duration kHandBackEvery = 500ms;
constexpr Duration kSourceIsSlowFor = 10min;

}  // namespace

Repairer::Repairer(transfer::ConnectionPool& connections, transfer::Dispatcher& dispatcher, Store& store)
    : connections_(connections),
      dispatcher_(dispatcher),
      store_(store),
      next_timer_(connections.loop().NewTimer()),
      hand_back_timer_(connections.loop().NewTimer()) {}

void Repairer::Add(Job job) {
  if (jobs_.size() >= kMaxJobs || job.sources.empty()) return job.done(wire::MISS);
  job.added = connections_.loop().Now();
  jobs_.push_back(std::move(job));
  if (!hand_back_timer_->pending()) HandBackOverdue();
  if (!copy_ && !next_timer_->pending()) StartNext();
}

// A copy from a slow drive may take minutes, so it gives way to the jobs that have other sources. But not if
// those had lately given way themselves, or two slow drives would take turns and no copy would end.
bool Repairer::HoldsUpOthers() const {
  const Time since = connections_.loop().Now() - kAwaitDriveFor;
  const auto is_slow = [&](const std::string& source) {
    const auto found = gave_way_at_.find(source);
    return found != gave_way_at_.end() && copy_->began < found->second + kSourceIsSlowFor;
  };
  return copy_ && copy_->download && copy_->began <= since && copy_->download->KeptWaiting(since) &&
         std::ranges::any_of(jobs_, [&](const Job& job) {
           return !job.vacate && !std::ranges::is_permutation(job.sources, jobs_.front().sources) &&
                  !std::ranges::all_of(job.sources, is_slow);
         });
}

// If this node is the slow one, another will make them sooner, and those behind the overdue one too.
void Repairer::HandBackOverdue() {
  const Time now = connections_.loop().Now();
  if (HoldsUpOthers()) {
    std::erase_if(gave_way_at_, [&](const auto& each) { return now >= each.second + kSourceIsSlowFor; });
    for (const std::string& source : jobs_.front().sources) gave_way_at_[source] = now;
    GiveUpOnSources();
  }
  bool overdue = false;
  for (auto job = jobs_.begin() + (copy_ ? 1 : 0); job != jobs_.end();) {
    overdue |= !job->vacate && now >= job->added + kRepairPatience;
    if (!overdue || job->vacate) {
      ++job;
      continue;
    }
    job->done(wire::BUSY);
    job = jobs_.erase(job);
  }
  if (!jobs_.empty()) hand_back_timer_->Set(now + kHandBackEvery, [this] { HandBackOverdue(); });
}

void Repairer::Cancel(const std::function<bool(const Job&)>& matches, wire::Answer outcome) {
  if (copy_ && matches(jobs_.front())) Finish(outcome);
  for (auto job = jobs_.begin(); job != jobs_.end();) {
    if (!matches(*job)) {
      ++job;
      continue;
    }
    job->done(outcome);
    job = jobs_.erase(job);
  }
}

void Repairer::StartNext() {
  if (jobs_.empty()) return;
  const Job& job = jobs_.front();
  copy_ = std::make_unique<Copy>();
  copy_->began = connections_.loop().Now();
  if (job.vacate) return Vacate();
  copy_->search = std::make_unique<transfer::ManifestSearch>(
      connections_, job.version, job.digest, job.sources, kIdleLimit,
      [this](Manifest::Ptr manifest) { Allocate(std::move(manifest)); });
}

void Repairer::Vacate() {
  const Job& job = jobs_.front();
  copy_->roll_call.emplace(connections_, job.version, job.digest, job.sources, [this](bool all_present) {
    if (!all_present) return GiveUpOnSources();
    if (copy_->roll_call->all_in_doubt()) return Finish(wire::BUSY);
    if (jobs_.front().evicts)
      return Finish(store_.resizer().GiveUp(jobs_.front().version) ? wire::OK : wire::BUSY);
    // Its owner then has the others pin theirs.
    if (store_.Locate(jobs_.front().version).pinned_for > copy_->roll_call->pinned_for())
      return Finish(wire::QUEUED);
    store_.Drop(jobs_.front().key, jobs_.front().version);  // Cancel may have moved `job`.
    Finish(wire::OK);
  });
}

void Repairer::Allocate(Manifest::Ptr manifest) {
  const Job& job = jobs_.front();
  if (store_.Publish(job.key, job.version, job.digest, job.replica_set, job.origin))
    return Finish(wire::OK);  // It was here all along.
  if (!manifest) return copy_->search->all_lack_it() ? Finish(wire::MISS) : GiveUpOnSources();
  copy_->manifest = std::move(manifest);
  copy_->found = connections_.loop().Now();
  copy_->object = store_.Begin(job.key, job.version, copy_->manifest->size(), Arrival::kRepair);
  copy_->object ? MakeRoom() : Finish(wire::MISS);
}

void Repairer::MakeRoom() {
  const Time now = connections_.loop().Now();
  Store::Awaited awaited{.may_await_keepers = now < copy_->found + kAwaitRoomFor};
  if (store_.Grow(jobs_.front().version, *copy_->object, copy_->object->size(), Arrival::kRepair, &awaited)) {
    copy_->awaits_room.reset();
    return Fill();
  }
  if (!awaited.keepers) return Finish(wire::MISS);
  if (!copy_->awaits_room) copy_->awaits_room = connections_.loop().NewTimer();
  copy_->awaits_room->Set(now + kLookForRoomEvery, [this] { MakeRoom(); });
}

void Repairer::OffersEnded() {
  if (copy_ && copy_->awaits_room) MakeRoom();
}

void Repairer::Fill() {
  const Job& job = jobs_.front();
  uint64_t offset = 0;
  copy_->object->ForEachBuffer(0, copy_->object->size(), [&](Buffer page) {
    copy_->pieces.push_back({offset, page.size(), page.data()});
    offset += page.size();
  });
  if (offset == 0) return OnEnd(transfer::Download::Ending::kComplete);
  copy_->download.emplace(
      connections_, dispatcher_,
      transfer::Download::Options{
          .version = job.version,
          .manifest = copy_->manifest,
          .job = {.pieces = copy_->pieces, .bytes = offset, .kind = transfer::JobKind::kRepair},
          .idle_limit = kIdleLimit,
          .idle_limit_if_filling = kAwaitDriveFor,
          .copy = true,
          .report_progress = true},
      static_cast<Observer&>(*this));
  std::vector<transfer::Provider> sources;
  for (const std::string& address : job.sources)
    sources.push_back({.address = address, .rank = static_cast<int>(sources.size())});
  copy_->download->SetSources(sources, /*insist=*/false);
}

void Repairer::OnEnd(transfer::Download::Ending ending) {
  const Job& job = jobs_.front();
  Age age = copy_->search->age();
  age.unused_for += connections_.loop().Now() - copy_->found;
  if (ending != transfer::Download::Ending::kComplete) return Finish(wire::UNAVAILABLE);
  const bool published = store_.Seal(job.version, *copy_->object, copy_->manifest) &&
                         store_.Publish(job.key, job.version, job.digest, job.replica_set, job.origin, age);
  Finish(published ? wire::OK : wire::MISS);
}

void Repairer::OnVerified(uint64_t offset) {
  const Parts& parts = copy_->object->parts();
  while (copy_->marked_parts < parts.count() && parts.End(copy_->marked_parts) <= offset) {
    copy_->object->Mark(copy_->marked_parts++);
  }
}

// Otherwise each job that needs a silent node would wait for it in turn, and hold up those that do not.
void Repairer::GiveUpOnSources() {
  if (connections_.loop().Now() < copy_->began + kIdleLimit) return Finish(wire::UNAVAILABLE);
  Cancel([sources = jobs_.front().sources](const Job& job) { return job.sources == sources; },
         wire::UNAVAILABLE);
}

void Repairer::Finish(wire::Answer outcome) {
  Job job = std::move(jobs_.front());
  jobs_.pop_front();
  if (copy_->object) store_.Withdraw(job.version, copy_->object);
  store_.spares().EndOffersForRepair();
  copy_.reset();
  next_timer_->Set(connections_.loop().Now(), [this] { StartNext(); });
  job.done(outcome);
}

}  // namespace rangewell::node
