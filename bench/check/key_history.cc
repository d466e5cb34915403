#include "check/key_history.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <ranges>

#include "common/contents.h"

namespace rangewell::bench {
namespace {

// Allows for rounding, and for setting the clock of another machine's replica log against the workload's.
constexpr double kLogError = 0.001;
constexpr double kLease = 10;

// These answers promise that nothing was changed.
bool Refused(const Outcome& outcome) {
  return outcome.code == Code::kBusy || outcome.code == Code::kInvalid || outcome.code == Code::kDenied;
}

// Fewer than eight bytes in a row may by chance be the same in two puts.
bool TellsPutsApart(std::span<const Range> ranges) {
  return std::ranges::any_of(ranges, [](const Range& range) { return range.length >= 8 && range.count > 0; });
}

}  // namespace

KeyHistory::KeyHistory(const Record& record, const Outages& outages, const ReplicaHistory* replicas,
                       double clock_skew, std::vector<OpId> calls)
    : record_(record),
      outages_(outages),
      replicas_(replicas),
      clock_skew_(clock_skew),
      calls_(std::move(calls)) {
  std::ranges::sort(calls_, {}, [this](OpId id) { return Start(id); });
  for (const OpId id : calls_) {
    const Outcome& result = outcome(id);
    if (Refused(result)) continue;
    if (op(id).kind == Kind::kRemove) removes_.push_back(id);
    if (op(id).kind == Kind::kStat && result.holder_count > 0) stats_.push_back(id);
    if (op(id).kind != Kind::kPut || (result.ok() && !result.changed)) continue;
    version_of_put_[id] = versions_.size();
    versions_.push_back({id, result.ok() ? End(id) : kForever, Start(id)});
  }
  for (const OpId id : calls_) {
    const auto found = version_of_put_.find(outcome(id).source);
    if (found == version_of_put_.end() || !TellsPutsApart(record.workload.RangesOf(op(id)))) continue;
    Version& version = versions_[found->second];
    version.exists_by = std::min(version.exists_by, End(id));
    version.exists_after = std::max(version.exists_after, Start(id));
  }
  for (const Version& version : versions_) {
    if (outcome(version.put).ok()) acknowledged_.push_back(&version);
  }
  std::ranges::sort(acknowledged_, {}, [this](const Version* version) { return End(version->put); });
  for (const Version* version : acknowledged_) {
    if (successive_.empty() || !CameAndWentBefore(*version, *successive_.back()))
      successive_.push_back(version);
  }
  FindRetirements();
}

// A put's answer can be so late that its object has been evicted, and another put has stored the key and been
// answered, in the meantime. This says whether the logs prove that of `slow`, which ended after `other`.
// Clients are not told which version a put made, so it must hold for every version that could be `slow`'s.
bool KeyHistory::CameAndWentBefore(const Version& slow, const Version& other) const {
  if (replicas_ == nullptr || slow.exists_after > End(other.put)) return false;
  const std::vector<const bench::Replicas*> successors = ReplicasOf(other);
  if (successors.size() != 1) return false;
  const double replaced = FirstPublished(*successors.front());
  std::vector<const bench::Replicas*> candidates = ReplicasOf(slow);
  std::erase(candidates, successors.front());

  const auto went_first = [&](const bench::Replicas* replicas) {
    return FirstPublished(*replicas) < replaced && GoneBy(slow, *replicas, replaced);
  };
  const auto made_by_another = [&](const bench::Replicas* replicas) { return MadeByAnother(slow, replicas); };
  return std::ranges::all_of(candidates, went_first) && !std::ranges::all_of(candidates, made_by_another);
}

// Whether `replicas` are the only ones that another acknowledged put can have made.
bool KeyHistory::MadeByAnother(const Version& version, const bench::Replicas* replicas) const {
  const double published = FirstPublished(*replicas);
  return std::ranges::any_of(acknowledged_, [&](const Version* other) {
    return other != &version && Start(other->put) - kLogError <= published &&
           published <= End(other->put) + kLogError && ReplicasOf(*other) == std::vector{replicas};
  });
}

// A record without samples of that time cannot say.
bool KeyHistory::MayHaveRelayed(double t) const {
  auto near = record_.pool_samples |
              std::views::filter([&](const PoolSample& sample) { return std::abs(sample.t - t) <= kLease; });
  return near.empty() ||
         std::ranges::any_of(near, [](const PoolSample& sample) { return sample.relaying > 0; });
}

// Whether evictions and faults account for all of `replicas`, taken as those of `version`, by the time `t`.
bool KeyHistory::GoneBy(const Version& version, const bench::Replicas& replicas, double t) const {
  const Outages::Question question = {.span = {Start(version.put), t},
                                      .replicas = Replicas(version.put),
                                      .silent_since = Start(version.put),
                                      .evicted = CountEvictions(replicas, t) > 0};
  return MayHaveLost(question) && replicas_->AccountsFor(replicas, question);
}

void KeyHistory::FindRetirements() {
  // Whatever had come to exist before `after` is gone by `by`.
  struct Sweep {
    double after, by;
    OpId call;
  };
  std::vector<Sweep> sweeps;
  for (const OpId id : removes_) {
    if (outcome(id).ok()) sweeps.push_back({Start(id), End(id), id});
  }
  for (const Version& version : versions_)
    sweeps.push_back({version.exists_after, version.exists_by, version.put});
  std::ranges::sort(sweeps, {}, &Sweep::by);
  for (Version& version : versions_) {
    const auto first = std::find_if(
        std::ranges::lower_bound(sweeps, Start(version.put), {}, &Sweep::by), sweeps.end(),
        [&](const Sweep& sweep) { return sweep.after > version.exists_by && sweep.call != version.put; });
    if (first != sweeps.end()) version.retired_by = first->by;
  }
}

void KeyHistory::JudgeCalls(Judgement& judgement) const {
  if (replicas_ != nullptr) JudgeReplicas(judgement);
  for (const OpId id : calls_) {
    const Outcome& result = outcome(id);
    const Kind kind = op(id).kind;
    Verdict& verdict = judgement.verdicts[id];
    if (result.code == Code::kMiss) {
      verdict = JudgeAbsence(id, judgement) ? Verdict::kMiss : Verdict::kFailure;
    } else if (result.ok() && kind == Kind::kRead) {
      verdict = JudgeHit(id, judgement);
    } else if (result.ok() && kind != Kind::kStat && result.changed == (kind == Kind::kPut)) {
      JudgeAbsence(id, judgement);  // A put that stored, or a remove that found nothing.
    } else if (result.ok()) {
      JudgePresence(id, judgement);
      if (kind == Kind::kStat) JudgeHolders(id, judgement);
    }
    if (IsSettled(id) && op(id).starts_call()) {
      judgement.Expect(result.ok() || result.code == Code::kMiss, Promise::kRecovers, id,
                       "failed though all faults were long over");
    }
  }
}

Verdict KeyHistory::JudgeHit(OpId read, Judgement& judgement) const {
  const OpId source = outcome(read).source;
  const Version* version = Find(source);
  if ((version == nullptr || !MayReturn(*version, read)) && HasTwinThatMayReturn(read)) return Verdict::kHit;
  const bool right =
      judgement.Expect(version != nullptr && Start(source) <= End(read), Promise::kRightBytes, read,
                       source == kNoOp ? "got bytes that no put of its key wrote"
                                       : "got the bytes of a put that was refused or had not begun") &&
      judgement.Expect(MayReturn(*version, read), Promise::kNotRetired, read,
                       "got a version that had been removed or replaced");
  if (!right) return Verdict::kWrong;
  if (outcome(source).ok() && !MayBeGone(*version, read, false)) {
    judgement.Expect(true, Promise::kKept, read, "");
    judgement.survivors_read += IsSettled(read) && outages_.AnyDuring({End(source), Start(read)});
  }
  return Verdict::kHit;
}

// The call found no object. Returns whether that is fair.
bool KeyHistory::JudgeAbsence(OpId call, Judgement& judgement) const {
  // Of two puts that both stored, the later to end is blamed, unless the logs prove that it came first.
  const bool put = op(call).kind == Kind::kPut;
  const bool came_last = put && std::ranges::count(successive_, call, &Version::put) > 0;
  const OpId named = outcome(call).named;
  if (named != kNoOp && !(outcome(named).ok() && End(named) < Start(call))) return true;
  const Version* version =
      named != kNoOp ? Find(named) : LastAcknowledged(came_last ? End(call) : Start(call));
  if (version == nullptr) return true;
  const bool read_later = !put && version->exists_after > End(call);
  const bool fair = MayBeGone(*version, call, read_later);
  if (op(call).objects != 1) return fair;  // Another object of the same read may be the absent one.
  return judgement.Expect(fair, Promise::kKept, call,
                          put          ? "stored an object over one that had to be there still"
                          : read_later ? "missed an object that a later read found"
                                       : "missed an object that no remove, eviction or fault can have taken");
}

// The call found an object, without saying which.
void KeyHistory::JudgePresence(OpId call, Judgement& judgement) const {
  const auto begun =
      std::ranges::partition_point(versions_, [&](auto& v) { return Start(v.put) <= End(call); });
  const bool possible = std::any_of(std::make_reverse_iterator(begun), versions_.rend(),
                                    [&](const Version& version) { return MayReturn(version, call); });
  judgement.Expect(possible, Promise::kNotRetired, call, "found an object where none could be");
}

void KeyHistory::JudgeHolders(OpId stat, Judgement& judgement) const {
  constexpr double kCalm = 15;
  const Version* version = LastAcknowledged(Start(stat));
  if (version == nullptr || outcome(stat).holder_count == 0 || MayBeRemoved(*version, stat)) return;
  const Interval life = {Start(version->put), End(stat)};
  if (!IsSettled(stat) && outages_.AnyDuring({life.from - kCalm, life.to})) return;
  size_t evicted = 0;
  if (replicas_ == nullptr) {
    if (outages_.EvictingDuring(life)) return;
  } else {
    // The stat may describe a newer version, whose put was not yet acknowledged.
    for (const bench::Replicas* replicas :
         replicas_->PublishedDuring({life.from - kLogError, life.to + kLogError}))
      evicted = std::max(evicted, CountEvictions(*replicas, life.to + kLogError));
  }
  judgement.Expect(outcome(stat).holder_count + evicted >=
                       std::min<size_t>(Replicas(version->put), outcome(stat).holders.size()),
                   Promise::kReplicated, stat, "found too few replicas");
}

// These hold whether or not any call looked for the object afterwards.
void KeyHistory::JudgeReplicas(Judgement& judgement) const {
  for (const Version* version : acknowledged_) {
    const auto complete = [&](const bench::Replicas* replicas) {
      return CountNodes(*replicas, End(version->put) + kLogError) >= Replicas(version->put);
    };
    judgement.Expect(std::ranges::any_of(ReplicasOf(*version), complete), Promise::kReplicated, version->put,
                     "was acknowledged before enough nodes had logged a replica");
    JudgeSuccession(*version, judgement);
  }
  for (const auto& [replica, lawful] : replicas_->Sheds()) {
    if (replica.held.to > record_.logs_complete_until) continue;
    judgement.Expect(lawful, Promise::kKept, kNoOp,
                     lawful ? ""
                            : fmt::format("node:{} shed the last replica of {} at {:.3f} s", replica.node,
                                          record_.workload.keys[op(calls_.front()).key], replica.held.to));
  }
}

// A version must be gone when the next appears, whenever their puts were answered, and even if the second
// never was.
void KeyHistory::JudgeSuccession(const Version& version, Judgement& judgement) const {
  const auto kept_until_next = [&](const bench::Replicas* replicas) {
    const double published = FirstPublished(*replicas);
    double next = kForever;
    for (const bench::Replicas* later : replicas_->PublishedDuring({published, kForever})) {
      if (later != replicas) next = std::min(next, FirstPublished(*later) + kLogError);
    }
    const auto may_remove = [&](OpId id) { return Start(id) <= next && End(id) >= Start(version.put); };
    return next == kForever || std::ranges::any_of(removes_, may_remove) || GoneBy(version, *replicas, next);
  };
  const std::vector<const bench::Replicas*> candidates = ReplicasOf(version);
  if (candidates.empty()) return;  // That breaks another promise.
  judgement.Expect(std::ranges::any_of(candidates, kept_until_next), Promise::kKept, version.put,
                   "stored an object that was replaced while it had to be there still");
}

std::vector<const Replicas*> KeyHistory::ReplicasOf(const Version& version) const {
  return replicas_->PublishedDuring({Start(version.put) - kLogError, End(version.put) + kLogError});
}

const KeyHistory::Version* KeyHistory::Find(OpId put) const {
  const auto found = version_of_put_.find(put);
  return found == version_of_put_.end() ? nullptr : &versions_[found->second];
}

const KeyHistory::Version* KeyHistory::LastAcknowledged(double before) const {
  const auto after = std::ranges::partition_point(successive_, [&](auto* v) { return End(v->put) < before; });
  return after == successive_.begin() ? nullptr : after[-1];
}

bool KeyHistory::MayReturn(const Version& version, OpId read) const {
  return Start(version.put) <= End(read) && Start(read) <= version.retired_by;
}

// Whether the bytes that a very short read got are also those of a version that it may return.
bool KeyHistory::HasTwinThatMayReturn(OpId read) const {
  const std::span<const Range> ranges = record_.workload.RangesOf(op(read));
  if (outcome(read).source == kNoOp || TellsPutsApart(ranges)) return false;
  std::vector<std::byte> got(op(read).bytes);
  Contents(record_.nonce, outcome(read).source).Fill(ranges, got);
  return std::ranges::any_of(versions_, [&](const Version& version) {
    return MayReturn(version, read) && op(version.put).bytes >= Reach(ranges) &&
           Contents(record_.nonce, version.put).Matches(ranges, got);
  });
}

// A remove names the version that it found, so it cannot hit one whose put began after it had ended.
bool KeyHistory::MayBeRemoved(const Version& version, OpId call) const {
  const auto begun = std::ranges::partition_point(removes_, [&](OpId id) { return Start(id) <= End(call); });
  const double since = std::min(Start(version.put), Start(call));
  return std::any_of(std::make_reverse_iterator(begun), removes_.rend(),
                     [&](OpId id) { return id != call && End(id) >= since; });
}

bool KeyHistory::MayBeGone(const Version& version, OpId call, bool read_later) const {
  if (MayBeRemoved(version, call)) return true;
  const Interval life = {std::min(Start(version.put), Start(call)), End(call)};

  // While its holders were silent, another put may have replaced it.
  const auto begun =
      std::ranges::partition_point(versions_, [&](auto& v) { return Start(v.put) <= End(call); });
  const bool contested = begun[-1].put != version.put;
  const auto stat =
      std::ranges::find_if(stats_ | std::views::reverse, [&](OpId id) { return End(id) < Start(call); });
  const bool has_stat = stat.base() != stats_.begin() && Start(*stat) > End(version.put) && !contested;
  Outages::Question question = {.span = life,
                                .replicas = Replicas(version.put),
                                .silent_since = contested ? life.from : Start(call),
                                .read_later = read_later,
                                .stat = has_stat ? &outcome(*stat) : nullptr};
  if (replicas_ == nullptr) {
    question.evicted = outages_.EvictingDuring(life);
    return MayHaveLost(question);
  }
  Outages::Question in_logs = question;
  in_logs.span.to += kLogError;
  return std::ranges::any_of(ReplicasOf(version), [&](const bench::Replicas* replicas) {
    question.evicted = CountEvictions(*replicas, in_logs.span.to) > 0;
    // A relay outlives a holder that is killed, and serves those whose placements still name it.
    const auto killed = [&](const Replica& replica) {
      return outages_.KilledAfter(replica.node, replica.held.from) <= std::min(replica.held.to, End(call));
    };
    const bool by_relay = version.exists_after <= End(call) + kLease &&
                          std::ranges::any_of(*replicas, killed) && MayHaveRelayed(End(call));
    const auto comes_back = [&](const Replica& replica) {
      return replica.recovered && replica.held.from + kLogError >= Start(call);
    };
    question.read_later = read_later && !by_relay && std::ranges::none_of(*replicas, comes_back);
    return MayHaveLost(question) && replicas_->AccountsFor(*replicas, in_logs) &&
           !MadeByAnother(version, replicas);
  });
}

// What is known without looking at single replicas. An object that was evicted does not come back.
bool KeyHistory::MayHaveLost(const Outages::Question& question) const {
  return (question.evicted && !question.read_later) || outages_.MayHaveLost(question);
}

uint32_t KeyHistory::Replicas(OpId put) const {
  return op(put).replicas != 0 ? op(put).replicas : record_.workload.pool.replicas;
}

}  // namespace rangewell::bench
