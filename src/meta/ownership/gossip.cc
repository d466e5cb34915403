#include "meta/ownership/gossip.h"

#include <algorithm>
#include <iterator>

namespace rangewell::meta {
namespace {

// So that a renewal in a pool that starts all at once is no burden to the ledger.
constexpr int kMostNamesInARenewal = 256;

}  // namespace

// A view that is no longer live had no members, or its renewal is stale. The latest then errs towards heard.
Hearing::Hearing(const wire::MemberRenewal& renewal, const ViewLog* log) : renewal_(renewal) {
  if (log == nullptr || renewal.view() == 0) return;
  const View* view = log->FindView(renewal.view());
  base_ = (view != nullptr ? *view : log->latest()).voters;
}

bool Hearing::Hears(RunHash run) const {
  return std::ranges::binary_search(renewal_.heard(), run) ||
         (std::ranges::binary_search(base_, run) && !std::ranges::binary_search(renewal_.silent(), run));
}

RunHashes Hearing::Beyond(const Hearing& other) const {
  RunHashes runs(renewal_.heard().begin(), renewal_.heard().end());
  runs.insert(runs.end(), other.renewal_.silent().begin(), other.renewal_.silent().end());
  if (base_.data() != other.base_.data())
    std::ranges::set_difference(base_, other.base_, std::back_inserter(runs));
  std::erase_if(runs, [&](RunHash run) { return !Hears(run) || other.Hears(run); });
  std::ranges::sort(runs);
  runs.erase(std::ranges::unique(runs).begin(), runs.end());
  return runs;
}

bool Hearing::IsBetterInSome(const Hearing& other) const {
  const auto well = [&](RunHash run) {
    return Hears(run) && !std::ranges::binary_search(renewal_.weak(), run);
  };
  return std::ranges::any_of(Beyond(other), well) || std::ranges::any_of(other.renewal_.weak(), well);
}

void DescribeHearing(Roster& roster, const ViewLog* log, const wire::MemberRenewal* keeper,
                     wire::MemberRenewal& renewal) {
  renewal.set_found(roster.found());
  const RunHashes heard = roster.Heard();
  const View none;
  const View& view = log != nullptr ? log->latest() : none;
  renewal.set_has(log != nullptr ? log->number() : 0);
  renewal.set_view(view.number);
  const auto list_difference = [](const RunHashes& all, const RunHashes& some, auto* field) {
    RunHashes rest;
    std::ranges::set_difference(all, some, std::back_inserter(rest));
    field->Add(rest.begin(), rest.end());
  };
  list_difference(view.voters, heard, renewal.mutable_silent());
  list_difference(heard, view.voters, renewal.mutable_heard());
  for (const NodeInfo& node : roster.nodes()) {
    if (node.up() && node.loses_large_packets()) renewal.add_weak(node.name_hash);
    if (roster.IsOverdue(node) && std::ranges::binary_search(heard, node.name_hash))
      renewal.add_overdue(node.name_hash);
  }
  std::ranges::sort(*renewal.mutable_overdue());
  std::ranges::sort(*renewal.mutable_weak());
  if (keeper == nullptr || log == nullptr) return;
  const Hearing keepers(*keeper, log);
  for (const RunHash run : renewal.heard()) {
    if (renewal.names_size() < kMostNamesInARenewal && log->Find(run) == nullptr && !keepers.Hears(run))
      *renewal.add_names() = roster.FindRun(run)->Name();
  }
}

Lead Lead::After(Duration elapsed, const Hearing& own, const Hearing& theirs) const {
  // A node that starts or stops is heard by one server a moment longer than by another.
  constexpr Duration kMoment = kLongestRedialPause + kHeartbeatInterval;
  Lead lead;
  if (!theirs.IsBetterInSome(own)) return lead;
  if (own.IsBetterInSome(theirs)) lead.missing_for_ = missing_for_ + elapsed;
  if (lead.missing_for_ < kMoment) lead.length_ = length_ + (lead.missing_for_ > 0s ? 0s : elapsed);
  return lead;
}

}  // namespace rangewell::meta
