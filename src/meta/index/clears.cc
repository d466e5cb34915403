#include "meta/index/clears.h"

#include <utility>

#include "wire/fields.h"

namespace rangewell::meta {
namespace {

constexpr size_t kMaxJobs = 64;
constexpr int kMaxJobsOfANamespace = 4;  // So that one tenant's many prefixes keep no other's waiting.
constexpr size_t kMaxWaiting = 64;       // For each job.
// Lookups wait for a step, and for the nodes' answers to its orders.
constexpr size_t kEntriesPerStep = 256;
constexpr size_t kMaxRetiring = 16;
constexpr Duration kLookAgainAfter = 20ms;
constexpr Duration kAnswerWithin = 400ms;  // A client gives its call a second.
constexpr Duration kAwaitCallerFor = 1s;   // Which is between two calls, and needs the count.

// One that has no stamp is from a mirror, or else is what an aborted put has left.
bool IsOlder(const Entry& entry, Stamp before) {
  return entry.described ? entry.origin.stamp < before : entry.inherited;
}

}  // namespace

void Clears::Clear(const wire::ClearShard& call, const Respond& respond) {
  Tenure& tenure = catalog_.tenure();
  const Stamp now = tenure.NextStamp();
  const Stamp before = std::min(now, wire::StampOf(call.before()));
  // A mirror has no stamps, so its entries can be compared only with one of this epoch.
  if (call.term() != tenure.term() || before.epoch != now.epoch) {
    recent_.Add(call.prefix(), now);
    wire::Message stamped = wire::ResponseMessage(wire::EXISTS);
    stamped.mutable_response()->set_term(tenure.term());
    wire::SetStamp(stamped.mutable_response()->mutable_found_at(), now);
    return respond(std::move(stamped));
  }

  const auto running = jobs_.find(call.prefix());
  // The count may never have reached its caller, which then comes back with a later stamp.
  if (running != jobs_.end() && running->second.stage <= Job::kCounted && running->second.before < before) {
    Job& job = running->second;
    job.before = before;
    job.stage = Job::kCounting;
    job.passed.reset();
    job.to_remove = 0;
    StepSoon(job);
  }
  const bool begins = running == jobs_.end();
  const auto of_this_namespace = [&](const auto& job) {
    return NamespaceOf(job.first) == NamespaceOf(call.prefix());
  };
  if (begins ? jobs_.size() == kMaxJobs ||
                   std::ranges::count_if(jobs_, of_this_namespace) == kMaxJobsOfANamespace
             : running->second.before < before || running->second.waiting.size() == kMaxWaiting)
    return respond(wire::ResponseMessage(wire::RETRY, "other clears are under way"));
  if (auto refusal = catalog_.Refusal({.leased = !begins, .passed_by = begins}))
    return respond(std::move(*refusal));

  if (begins && tenure.tombstones().FullFor(call.prefix())) {
    if (tenure.tombstones().receipts().EndThoseOfTheDead()) {
      return tenure.log().WhenWitnessed([respond] {
        respond(wire::ResponseMessage(wire::RETRY, "the log is making room for its prefix"));
      });
    }
    return respond(wire::ResponseMessage(
        wire::BUSY,
        "the ledger has no room to note more such prefixes for nodes that are away: use prefixes that end at "
        "their first slash, or `rangewell forget` the nodes that are dead"));
  }

  Job& job = jobs_[call.prefix()];
  if (begins) {
    job.prefix = call.prefix();
    job.name = NameOfClear(job.prefix);
    job.before = before;
    job.step_timer = services_.loop.NewTimer();
    job.answer_timer = services_.loop.NewTimer();
    StepSoon(job);
  } else if (job.stage == Job::kCounted) {
    BeginRemoving(job);
  }
  job.waiting.push_back(respond);
  if (job.stage == Job::kDone)
    return Answer(jobs_.extract(running).mapped(), wire::ResponseMessage(wire::OK));
  if (job.answer_timer->pending()) return;
  job.answer_timer->Set(services_.loop.Now() + kAnswerWithin, [this, &job] {
    Answer(job, wire::ResponseMessage(wire::QUEUED,
                                      job.removed > 0 ? "" : "it waits for a node or for the ledger"));
  });
}

bool Clears::MayHaveEnded(std::string_view key, Stamp as_of) const {
  const Stamp began = StampAt(catalog_.tenure().epoch(), catalog_.taken_over());
  return as_of.epoch != began.epoch || as_of < began || recent_.MayCover(key, as_of);
}

void Clears::StepSoon(Job& job, Duration delay) {
  if (std::exchange(job.step_due, true)) return;
  job.step_timer->Set(services_.loop.Now() + delay,
                      [this, &job] { catalog_.InTurn(lifetime_.Guard([this, &job] { Step(job); })); });
}

void Clears::Step(Job& job) {
  job.step_due = false;
  if (!services_.membership.confirmed()) return StepSoon(job, kLookAgainAfter);
  if (job.stage == Job::kCounting) return Count(job);
  for (size_t left = kEntriesPerStep; Entry* entry = catalog_.Next(job.passed); --left) {
    if (job.retiring == kMaxRetiring) return;
    if (left == 0) return StepSoon(job);
    std::string key = entry->key;
    if (key.starts_with(job.prefix) && !Pass(job, *entry)) return StepSoon(job, kLookAgainAfter);
    job.passed = std::move(key);
  }
  if (job.retiring > 0 || job.step_due) return;
  catalog_.UnheardForChange(nullptr).leased ? StepSoon(job, kLookAgainAfter) : Finish(job);
}

void Clears::Count(Job& job) {
  for (size_t left = kEntriesPerStep; const Entry* entry = catalog_.Next(job.passed); --left) {
    if (left == 0) return StepSoon(job);
    job.passed = entry->key;
    const bool ends = entry->key.starts_with(job.prefix) && IsOlder(*entry, job.before);
    job.to_remove += ends && catalog_.IsThereToRemove(*entry) ? 1 : 0;
  }
  job.passed.reset();
  if (job.to_remove == 0) return BeginRemoving(job);
  job.stage = Job::kCounted;
  Answer(job, wire::ResponseMessage(wire::QUEUED));
  job.step_timer->Set(services_.loop.Now() + kAwaitCallerFor, [this, &job] { BeginRemoving(job); });
}

void Clears::BeginRemoving(Job& job) {
  job.stage = Job::kRemoving;
  catalog_.tenure().tombstones().Add(job.name, job.before, /*of_put=*/false, [] {});
  StepSoon(job);
}

// False if the entry must be looked at again.
bool Clears::Pass(Job& job, Entry& entry) {
  const bool older = IsOlder(entry, job.before);
  // A node that was away may be back with an older version than the entry's.
  if (!older) return entry.Count(Copy::kAway) == 0 || !catalog_.UnheardForChange(&entry).leased;
  if (entry.phase < Entry::kLive) return false;

  const bool existed = catalog_.IsThereToRemove(entry);
  ++job.retiring;
  retirements_.Retire(entry, job.name, job.before, [this, &job, existed] {
    job.removed += existed ? 1 : 0;
    if (--job.retiring <= kMaxRetiring / 2) StepSoon(job);
  });
  return true;
}

void Clears::Finish(Job& job) {
  auto answer = lifetime_.Guard([this, prefix = job.prefix] {
    Job& done = jobs_.at(prefix);
    if (!done.waiting.empty()) return Answer(jobs_.extract(prefix).mapped(), wire::ResponseMessage(wire::OK));
    done.stage = Job::kDone;
    done.step_timer->Set(services_.loop.Now() + kAwaitCallerFor, [this, prefix] { jobs_.erase(prefix); });
  });
  catalog_.tenure().tombstones().Add(job.name, job.before, /*of_put=*/false, std::move(answer));
}

// The standby hears first, or else after a takeover it would list what is gone, and count it again.
void Clears::Answer(Job& job, wire::Message answer) {
  for (const Respond& respond : std::exchange(job.waiting, {})) {
    job.to_remove -= std::min(job.to_remove, job.removed);
    answer.mutable_response()->set_to_remove(job.to_remove);
    answer.mutable_response()->set_removed(std::exchange(job.removed, 0));
    services_.feed.WhenMirrored(catalog_.shard(), [respond, answer] { respond(answer); });
  }
}

}  // namespace rangewell::meta
