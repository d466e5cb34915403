#include "meta/views/view_log.h"

#include <iterator>
#include <utility>

#include "base/ids.h"
#include "wire/generation.h"
#include "wire/pool_mark.h"

namespace rangewell::meta {
namespace {

constexpr size_t kTermsRemembered = 1024;
constexpr size_t kGivenUpRemembered = 4096;  // Any other may stay out needlessly, which destroys nothing.

RunHashes Without(const RunHashes& all, const auto& some) {
  RunHashes rest;
  std::ranges::set_difference(all, some, std::back_inserter(rest));
  return rest;
}

View Parsed(const wire::StoredView& stored, const RunHashes& before) {
  View view{.number = stored.number(),
            .servers = {stored.servers().begin(), stored.servers().end()},
            .outage_limit = std::chrono::seconds(stored.outage_limit_s()),
            .waited = std::chrono::seconds(stored.waited_s())};
  std::ranges::set_union(Without(before, stored.left()), stored.joined(), std::back_inserter(view.voters));
  view.members = Without(view.voters, stored.struck());
  return view;
}

}  // namespace

RunHash HashOf(const std::string& address, uint64_t incarnation) { return StableHash(address) ^ incarnation; }

wire::StoredView Stored(const View& view, const RunHashes& before) {
  const auto assign = [](auto* field, const auto& values) { field->Assign(values.begin(), values.end()); };
  wire::StoredView stored;
  stored.set_number(view.number);
  assign(stored.mutable_joined(), Without(view.voters, before));
  assign(stored.mutable_left(), Without(before, view.voters));
  assign(stored.mutable_struck(), Without(view.voters, view.members));
  assign(stored.mutable_servers(), view.servers);
  stored.set_outage_limit_s(view.outage_limit / 1s);
  stored.set_waited_s(view.waited / 1s);
  return stored;
}

// Nodes of an earlier generation may still have leases.
ViewLog ViewLog::FirstOf(const wire::Generation& generation) {
  ViewLog log;
  log.generation_ = generation;
  wire::Position& first = log.history_.emplace_back();
  first.set_term(generation.id());
  first.set_index(wire::EntriesStartOf(generation) + 1);
  View& view = log.views_.emplace_back(View{.number = first.index()});
  if (generation.waits()) {
    view.voters = view.members = {kNameless};
    log.roster_[kNameless].stay = view.number;
  }
  log.Finish();
  return log;
}

std::optional<ViewLog> ViewLog::Of(const wire::Generation& generation, const wire::ViewSnapshot& snapshot) {
  if (snapshot.history().empty() || snapshot.views().empty()) return std::nullopt;
  ViewLog log;
  log.generation_ = generation;
  log.history_.assign(snapshot.history().begin(), snapshot.history().end());
  log.forgotten_up_to_ = snapshot.forgotten_up_to();
  log.given_up_.assign(snapshot.given_up().begin(), snapshot.given_up().end());
  log.any_lapsed_ = snapshot.any_lapsed();
  log.floor_ = snapshot.floor();
  for (const wire::ViewSnapshot::Run& run : snapshot.runs()) {
    log.roster_[run.has_name() ? HashOf(run.name()) : kNameless] = {
        run.name(),         run.stay(),
        run.absent_since(), run.on_roster_since(),
        run.as_nameless(),  run.has_farewell() ? std::optional(run.farewell()) : std::nullopt,
        run.forgotten(),    run.may_have_lapsed()};
  }
  for (const wire::StoredView& stored : snapshot.views()) {
    log.views_.push_back(Parsed(stored, log.views_.empty() ? RunHashes() : log.latest().voters));
    if (!std::ranges::all_of(log.latest().members, [&](RunHash run) { return log.IsMember(run); }))
      return std::nullopt;
  }
  log.Finish();
  return log;
}

wire::ViewSnapshot ViewLog::Snapshot() const {
  wire::ViewSnapshot snapshot;
  snapshot.mutable_history()->Assign(history_.begin(), history_.end());
  snapshot.set_forgotten_up_to(forgotten_up_to_);
  snapshot.mutable_given_up()->Assign(given_up_.begin(), given_up_.end());
  snapshot.set_any_lapsed(any_lapsed_);
  snapshot.set_floor(floor_);
  for (const auto& [hash, run] : roster_) {
    wire::ViewSnapshot::Run& stored = *snapshot.add_runs();
    if (hash != kNameless) *stored.mutable_name() = run.name;
    stored.set_stay(run.stay);
    stored.set_absent_since(run.absent_since);
    stored.set_on_roster_since(run.on_roster_since);
    stored.set_as_nameless(run.as_nameless);
    stored.set_forgotten(run.forgotten);
    stored.set_may_have_lapsed(run.may_have_lapsed);
    if (run.farewell) stored.set_farewell(*run.farewell);
  }
  for (size_t i = 0; i < views_.size(); ++i)
    *snapshot.add_views() = Stored(views_[i], i > 0 ? views_[i - 1].voters : RunHashes());
  return snapshot;
}

std::optional<ViewLog> ViewLog::After(const wire::ViewDelta& delta) const {
  if (delta.position().index() != number() + 1 || delta.follows() != position().term()) return std::nullopt;
  ViewLog log = *this;
  if (delta.position().term() != position().term()) log.history_.emplace_back();
  log.history_.back() = delta.position();
  if (log.history_.size() > kTermsRemembered) {
    log.forgotten_up_to_ = log.history_.front().index();
    log.history_.erase(log.history_.begin());
  }
  if (!log.NoteProgress(delta) || !log.Retire(delta) || !log.Strike(delta) || !log.Propose(delta))
    return std::nullopt;
  for (const auto& [hash, run] : log.roster_) {
    if (delta.raises_floor()) log.floor_ = std::max(log.floor_, run.absent_since);
  }
  std::erase_if(log.roster_, [&](const auto& each) {
    const Run& run = each.second;
    return run.forgotten && (run.ended() || run.absent_since <= log.floor_);
  });
  log.Finish();
  return log;
}

bool ViewLog::NoteProgress(const wire::ViewDelta& delta) {
  for (const wire::ViewDelta::Progress& progress : delta.progress()) {
    const auto view = std::ranges::find(views_, progress.view(), &View::number);
    if (view == views_.end()) return false;
    view->waited = std::max<Duration>(view->waited, std::chrono::seconds(progress.waited_s()));
    for (wire::StoredView::Server& server : view->servers) {
      if (std::ranges::count(progress.shut_out(), server.id()) > 0) server.set_shut_out(true);
    }
  }
  return true;
}

bool ViewLog::Retire(const wire::ViewDelta& delta) {
  for (const uint64_t retired : delta.retired()) {
    const auto view = std::ranges::find(views_, retired, &View::number);
    if (view >= views_.end() - 1) return false;
    RunHashes leavers = std::move(view->members);
    views_.erase(view);
    for (const View& live : views_) leavers = Without(leavers, live.members);
    for (const RunHash run : leavers) MakeAbsent(roster_.at(run));
  }
  // Nothing waits for replicas that no order could let in.
  if (HasNameless() && !IsMember(kNameless) && roster_.at(kNameless).absent_since == number() &&
      !wire::Inherits(generation_))
    roster_.erase(kNameless);
  return true;
}

void ViewLog::MakeAbsent(Run& run) const {
  if (std::exchange(run.stay, 0) != 0) run.absent_since = number();
}

bool ViewLog::Strike(const wire::ViewDelta& delta) {
  RunHashes struck(delta.forgotten().begin(), delta.forgotten().end());
  for (const wire::MemberRenewal::Resignation& resignation : delta.released()) {
    const auto run = roster_.find(resignation.run());
    if (run == roster_.end()) return false;
    MakeAbsent(run->second);
    run->second.farewell = resignation.farewell();
    struck.push_back(run->first);
  }
  for (const RunHash hash : delta.forgotten()) {
    const auto run = roster_.find(hash);
    if (run == roster_.end()) return false;
    MakeAbsent(run->second);
    run->second.forgotten = true;
    if (run->second.ended()) continue;
    run->second.farewell.reset();
    std::ranges::binary_search(delta.given_up(), hash) ? given_up_.push_back(hash) : void(any_lapsed_ = true);
  }
  if (given_up_.size() > kGivenUpRemembered)
    given_up_.erase(given_up_.begin(), given_up_.end() - kGivenUpRemembered);
  if (struck.empty()) return true;
  std::ranges::sort(struck);
  for (View& view : views_) view.members = Without(view.members, struck);
  return true;
}

bool ViewLog::Propose(const wire::ViewDelta& delta) {
  if (!delta.has_proposed()) return true;
  for (const wire::NodeName& name : delta.names()) {
    roster_.try_emplace(HashOf(name),
                        Run{.name = name,
                            .on_roster_since = number(),
                            .as_nameless = HasNameless(),
                            .may_have_lapsed = std::erase(given_up_, HashOf(name)) == 0 && any_lapsed_});
  }
  views_.push_back(Parsed(delta.proposed(), latest().voters));
  for (const RunHash hash : latest().members) {
    const auto run = roster_.find(hash);
    // One stay ends in an earlier entry than the next begins.
    if (run == roster_.end() || run->second.absent_since == number()) return false;
    if (run->second.absent()) run->second.stay = number();
    run->second.farewell.reset();
    if (std::exchange(run->second.forgotten, false)) std::erase(given_up_, hash);
  }
  return latest().number == number();
}

void ViewLog::Finish() {
  mark_.Clear();
  *mark_.mutable_position() = position();
  const auto earlier = static_cast<ptrdiff_t>(std::min(history_.size() - 1, wire::kTermsInAMark));
  mark_.mutable_history()->Assign(history_.end() - 1 - earlier, history_.end() - 1);
  mark_.set_floor(floor_);
  mark_.set_forgotten_up_to(forgotten_up_to_);
  last_absence_ = 0;
  for (const auto& [hash, run] : roster_) {
    last_absence_ = std::max(last_absence_, run.absent_since);
    if (run.absent()) continue;
    mark_.set_members(mark_.members() + 1);
    mark_.set_members_sum(mark_.members_sum() + hash);
  }
}

bool ViewLog::Has(const wire::Position& entry) const {
  if (entry.index() <= std::max(forgotten_up_to_, wire::EntriesStartOf(generation_))) return true;
  const auto last = std::ranges::lower_bound(history_, entry.index(), {}, &wire::Position::index);
  return last != history_.end() && last->term() == entry.term();
}

const View* ViewLog::FindView(uint64_t number) const {
  const auto view = std::ranges::find(views_, number, &View::number);
  return view != views_.end() ? &*view : nullptr;
}

const ViewLog::Run* ViewLog::Find(RunHash run) const {
  const auto found = roster_.find(run);
  return found != roster_.end() ? &found->second : nullptr;
}

bool ViewLog::IsMember(RunHash run) const {
  const Run* found = Find(run);
  return found != nullptr && !found->absent();
}

wire::PoolMark ViewLog::MarkFor(RunHash run) const {
  wire::PoolMark mark = mark_;
  mark.set_has_this_node(IsMember(run));
  return mark;
}

}  // namespace rangewell::meta
