#include "check/outages.h"

#include <algorithm>
#include <map>
#include <set>

namespace rangewell::bench {
namespace {

// A holder is given up after a lease (10 s) of silence. That silence starts at its last heartbeat, and ends
// only once it has connected again.
constexpr double kRejoin = 4;
constexpr double kLongSilence = 10 - 1 - kRejoin;
// A node whose stream has closed gets 6 s before its replicas are rebuilt, and may need over 5 of them to
// dial again.
constexpr double kSilenceBeforeRepair = 0.75;
constexpr double kReporting = 2;  // A heartbeat to the owner, and as long again to its standby.
// A node that is away can still be listed as a holder for about this long.
constexpr double kStaleListing = 15;
constexpr double kDying = 0.1;  // A kill is timed before it takes effect.
// TCP all but stops at this percentage of lost packets, so such a node is as good as cut off.
constexpr double kSilencingLoss = 50;

}  // namespace

Outages::Outages(const Record& record) : evicting_(record.evicting) {
  struct State {
    bool paused = false, suspended = false, cut = false, lossy = false;
    std::optional<size_t> silence, death;  // In outages_.
    std::optional<size_t> sickness;        // In sicknesses_.
  };
  std::map<Target, State> states;
  const auto track = [this](std::optional<size_t>& open, bool away, const Fault& fault, bool killed) {
    // A fault in the set-up has no time, so it is given the whole of the set-up.
    if (!away && open) outages_[*std::exchange(open, {})].span.to = std::max(fault.t, 0.0);
    if (!away || open) return;
    open = outages_.size();
    outages_.push_back({fault.target, {fault.t, kForever}, killed});
  };
  for (const Fault& fault : record.workload.faults) {
    State& state = states[fault.target];
    const Action action = fault.action;
    const bool restarts =
        action == Action::kRestart || action == Action::kRestore || action == Action::kReplace;
    if (action == Action::kKill || action == Action::kStop || restarts)
      track(state.death, true, fault, true), state.paused = state.suspended = false;
    if (restarts) track(state.death, false, fault, true);
    if (action == Action::kPause || action == Action::kResume) state.paused = action == Action::kPause;
    // A node that restarts with its memory has only been silent.
    if (action == Action::kSuspend || action == Action::kReturn) state.suspended = action == Action::kSuspend;
    if (action == Action::kCut || action == Action::kHeal) state.cut = action == Action::kCut;
    if (action == Action::kLose || action == Action::kHeal) state.lossy = fault.amount >= kSilencingLoss;
    track(state.silence, state.paused || state.suspended || state.cut || state.lossy, fault, false);
    if (action == Action::kHeal && state.sickness)
      sicknesses_[*std::exchange(state.sickness, {})].to = std::max(fault.t, 0.0);
    if (fault.is_sickness() && !state.sickness) {
      state.sickness = sicknesses_.size();
      sicknesses_.push_back({fault.t, kForever});
    }
  }
  if (const auto& confinement = record.workload.confinement)
    sicknesses_.push_back({confinement->from, confinement->to});
}

bool Outages::MayHaveLost(const Question& question) const {
  const auto& [span, replicas, silent_since, needs_silence, stat, evicted] = question;
  std::set<uint32_t> gone, disturbed;
  bool silence = false;
  for (const Outage& outage : outages_) {
    if (outage.target.role != Role::kNode) continue;
    const Interval away = {outage.span.from, outage.span.to + kRejoin};
    if (!away.Overlaps(
            {stat != nullptr ? std::max(span.from, stat->start - kStaleListing) : span.from, span.to}))
      continue;
    disturbed.insert(outage.target.index);
    const bool killed =
        outage.killed && (away.from == kSetUp ? span.from < 0 : away.from + kDying >= span.from);
    const bool silent = IsLongSilence(outage, span.to, silent_since);
    if (killed || silent) gone.insert(outage.target.index);
    silence |= silent;
  }
  if (needs_silence && !silence) return false;
  if (evicted) return !gone.empty();
  // A holder that was never disturbed has kept its replica. Any other may have been replaced by a repair.
  for (size_t i = 0; stat != nullptr && i < stat->holder_count; ++i) {
    if (!disturbed.contains(stat->holders[i])) return false;
  }
  return gone.size() >= replicas;
}

bool Outages::IsLongSilence(const Outage& outage, double now, double silent_since) {
  const double length = std::min(outage.span.to, now) - outage.span.from;
  return !outage.killed && length >= kLongSilence && outage.span.to + kRejoin >= silent_since;
}

double Outages::KilledAfter(uint32_t node, double t) const {
  for (const Outage& outage : outages_) {
    if (outage.target != Target{Role::kNode, node} || !outage.killed) continue;
    if (outage.span.from == kSetUp ? t < 0 : outage.span.from + kDying >= t)
      return std::max(outage.span.from, t);
  }
  return kForever;
}

bool Outages::LongSilent(uint32_t node, Interval span, double silent_since) const {
  return std::ranges::any_of(outages_, [&](const Outage& outage) {
    return outage.target == Target{Role::kNode, node} && outage.span.to + kRejoin >= span.from &&
           IsLongSilence(outage, span.to, silent_since);
  });
}

std::vector<Interval> Outages::SilencesOf(uint32_t node) const {
  std::vector<Interval> silences;
  for (const auto& [target, span, killed] : outages_) {
    if (target == Target{Role::kNode, node} && !killed && span.to - span.from >= kSilenceBeforeRepair)
      silences.push_back({span.from, span.to + kRejoin});
  }
  return silences;
}

double Outages::HeardBy(uint32_t node, double t) const {
  double heard = t + kReporting;
  for (const Outage& outage : outages_) {
    const bool in_the_way = outage.target.role != Role::kNode || outage.target.index == node;
    if (in_the_way && outage.span.Overlaps({t, heard}))
      heard = std::max(heard, outage.span.to + kRejoin + kReporting);
  }
  return heard;
}

bool Outages::AnyDuring(Interval span) const {
  return std::ranges::any_of(outages_, [&](const Outage& outage) { return outage.span.Overlaps(span); }) ||
         std::ranges::any_of(sicknesses_, [&](Interval sickness) { return sickness.Overlaps(span); });
}

bool Outages::EvictingDuring(Interval span) const {
  return std::ranges::any_of(evicting_, [&](Interval spell) { return spell.Overlaps(span); });
}

}  // namespace rangewell::bench
