#include "meta/log/gaps.h"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "meta/log/past.h"
#include "meta/log/recall.h"
#include "wire/marks.h"

namespace rangewell::meta {
namespace {

constexpr int kMaxGaps = 8;  // The head is written again with every entry.

// An epoch's first entry changes no object.
bool HasChangesOf(const LogState& log, const LogState& other) {
  return std::ranges::all_of(other.head.history(),
                             [&](const wire::Position& last) { return last.index() <= 1 || log.Has(last); });
}

// Of the log and those that the marks tell of, the ones that no other has gone on from.
std::vector<LogState> EndsOf(const LogState& log, std::span<const wire::Mark* const> marks) {
  std::vector<LogState> ends = {log};
  for (const wire::Mark* mark : marks) {
    if (std::ranges::any_of(ends, [&](const LogState& end) { return end.Has(mark->position()); })) continue;
    LogState marked = LogState::Of(*mark);
    std::erase_if(ends, [&](const LogState& end) { return marked.Has(end.position()); });
    ends.push_back(std::move(marked));
  }
  return ends;
}

wire::Gap GapThatNoNodeCloses(uint64_t epoch) {
  wire::Gap gap;
  gap.set_epoch(epoch);
  return gap;
}

void AwaitMembers(const LogState& end, uint64_t epoch, wire::LogHead& head) {
  const auto& views = end.head.views();
  if (!views.empty() && std::ranges::none_of(views, &wire::View::size))  // Any node may have come next.
    *head.add_gaps() = GapThatNoNodeCloses(epoch);
  // A view is known to have counted only if its own epoch, or a later one, has gone on.
  const wire::Position& last = end.position();
  const bool just_logged = !views.empty() && wire::TagOf(*views.rbegin()) == last.term() + last.index();
  int wanted = just_logged || last.index() <= 1 ? 2 : 1;
  for (const wire::View& view : std::views::reverse(views)) {
    if (view.size() == 0) continue;
    wire::Gap& gap = *head.add_gaps();
    gap.set_epoch(epoch);
    gap.set_view(wire::TagOf(view));
    gap.set_members(view.size());
    gap.set_sum_of_runs(view.sum_of_runs());
    if (--wanted == 0) return;
  }
}

// Once the log has been repaired from these ends.
uint64_t LastUnknownEpochOf(const LogState& log, std::span<const LogState> ends) {
  uint64_t forgotten = 0;
  for (const LogState& end : ends) forgotten = std::max(forgotten, end.head.forgotten_epoch());
  return forgotten > log.head.forgotten_epoch() ? forgotten : LastUnknownEpoch(log.head);
}

// Whether `count` of these runs, which are sorted, add up to `sum`. It says no if there are too many ways to
// try.
bool SomeAddUpTo(std::span<const Incarnation> runs, size_t count, uint64_t sum) {
  constexpr size_t kFew = 16;
  if (count > runs.size()) return false;
  if (2 * count > runs.size())
    return SomeAddUpTo(runs, runs.size() - count, std::reduce(runs.begin(), runs.end()) - sum);
  if (count == 0) return sum == 0;
  if (count == 1) return std::ranges::binary_search(runs, sum);
  for (size_t i = 0; i < runs.size() && runs.size() <= (count == 2 ? kFew * kFew : kFew); ++i) {
    if (SomeAddUpTo(runs.subspan(i + 1), count - 1, sum - runs[i])) return true;
  }
  return false;
}

}  // namespace

void OpenGaps(LogState& log, std::span<const wire::Mark* const> marks, uint64_t epoch, bool unchanged,
              const wire::Mark* last) {
  const std::vector<LogState> ends = EndsOf(log, marks);
  const LogState before = log;
  auto& gaps = *log.head.mutable_gaps();
  gaps.Clear();
  for (const LogState& end : ends) {
    for (const wire::Gap& open : end.head.gaps()) (*gaps.Add() = open).clear_has_this_node();
    if (last != nullptr && end.position().term() == last->position().term()) continue;
    const uint64_t overruled = EpochThatOverrules(before, end);
    AwaitMembers(end, overruled > end.position().epoch() ? overruled : epoch, log.head);
  }
  // If two histories have gone on apart, nothing says which of two changes to a key came first.
  const auto has_every_change = [&](const LogState& end) {
    return std::ranges::all_of(ends, [&](const LogState& other) {
      return HasChangesOf(end, other) || (unchanged && log.Has(other.position())) ||
             (end.Has(log.position()) && EpochThatOverrules(before, other) != 0);
    });
  };
  if (std::ranges::none_of(ends, has_every_change)) *gaps.Add() = GapThatNoNodeCloses(epoch);
  // A node that was last synced so long ago may have followed another history.
  const uint64_t unknown = LastUnknownEpochOf(log, ends);
  const auto covers = [&](const wire::Gap& gap) { return gap.members() == 0 && gap.epoch() > unknown; };
  if (unknown > 0 && std::ranges::none_of(gaps, covers)) *gaps.Add() = GapThatNoNodeCloses(unknown + 1);

  std::ranges::stable_sort(gaps, {}, &wire::Gap::epoch);
  if (gaps.size() <= kMaxGaps) return;
  gaps.DeleteSubrange(0, gaps.size() - kMaxGaps);
  gaps[0] = GapThatNoNodeCloses(gaps[0].epoch());  // It stands for the earlier ones too.
}

uint64_t DoubtedBefore(const wire::LogHead& head) {
  return head.gaps().empty() ? 0 : head.gaps().rbegin()->epoch();
}

// Held replicas are in no index, so changes leave tombstones for them only as for nodes that nobody can name.
bool AwaitsOperator(const wire::Hold& hold, const LogState& log) {
  return hold.ousted() || !log.HasUnnamed() || log.head.unnamed_from().epoch() >= hold.before();
}

wire::Hold::Verdict VerdictOn(const wire::Hold& hold, const LogState& log, bool risk_accepted) {
  if (!hold.ousted() && wire::StampOf(hold.synced()) < log.base()) return wire::Hold::DROP;
  if (AwaitsOperator(hold, log)) return risk_accepted ? wire::Hold::RELEASE : wire::Hold::KEEP;
  if (hold.has_label() && (!log.head.has_checkpoint() || wire::StampOf(hold.label()) < log.oldest_label()))
    return wire::Hold::DROP;
  return hold.synced().epoch() < DoubtedBefore(log.head) ? wire::Hold::KEEP : wire::Hold::RELEASE;
}

const NodeList::Members& LatestMembersOf(const LogState& log) {
  for (const wire::View& view : std::views::reverse(log.head.views())) {
    if (view.size() > 0) return log.Nodes(view.members());
  }
  return log.Nodes(0);
}

void Gaps::NoteMark(Incarnation run, const wire::Mark& mark) {
  if (log_.draft().head.gaps().empty()) return;
  heard_.insert(run);
  for (const wire::Gap& gap : log_.draft().head.gaps()) {
    if (wire::ShowsMembership(mark, gap.view())) self_named_[gap.view()].insert(run);
  }
  const auto closed = [&](const wire::Gap& gap) {
    if (gap.members() == 0 || heard_.size() < gap.members()) return false;
    const std::set<Incarnation>& named = self_named_[gap.view()];
    if (named.size() >= gap.members()) return true;
    // A member that never got a mark with its view shows only in the sum.
    std::vector<Incarnation> others;
    std::ranges::set_difference(heard_, named, std::back_inserter(others));
    return SomeAddUpTo(others, gap.members() - named.size(),
                       gap.sum_of_runs() - std::reduce(named.begin(), named.end()));
  };
  if (std::ranges::none_of(log_.draft().head.gaps(), closed)) return;
  auto& gaps = *log_.Amend().head.mutable_gaps();
  gaps.erase(std::ranges::remove_if(gaps, closed).begin(), gaps.end());
}

}  // namespace rangewell::meta
