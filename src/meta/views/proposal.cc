#include "meta/views/proposal.h"

#include <iterator>
#include <ranges>
#include <set>

#include "wire/absent_nodes.h"

namespace rangewell::meta {
namespace {

// Well above the largest pool, all of whose nodes may be away at once, beside the runs that they replaced.
constexpr size_t kAbsentRunsKept = 8192;
constexpr size_t kCrowdedFrom = 512;  // Or half as many as there are members.
constexpr int kMostNamesInAnEntry = 2048;

bool IsAt(const std::string& address, const ViewLog::Run& run) {
  return !run.forgotten && (address == wire::kAbsentNodes ? run.absent() : run.name.address() == address);
}

bool IsMeant(const std::string& address, RunHash hash, const ViewLog::Run& run, const Roster& roster) {
  const NodeInfo* node = roster.FindRun(hash);
  return IsAt(address, run) && (node == nullptr || !roster.HeardOfLate(*node));
}

size_t CountAbsent(const ViewLog& log) { return log.roster().size() - log.MarkFor(kNameless).members(); }

class Proposal {
 public:
  Proposal(const Membership& membership, const Roster& roster)
      : map_(membership.map()),
        log_(*membership.views().latest()),
        watches_(membership.watches()),
        own_(watches_.Find(membership.id())->renewal),
        roster_(roster),
        delta_(membership.closings().news()) {
    for (const auto& [member, watch] : watches_.all()) renewals_.push_back(&watch.renewal);
  }

  void Release();
  void ForgetSucceeded();
  void ForgetCrowded();
  void ForgetByOrder(const std::string& address);
  void ProposeView();
  wire::ViewDelta Finish();

 private:
  void Forget(RunHash run) { forgotten_.insert(run); }
  // Being forgotten counts towards closing a view, so a run that may yet vote in one stays.
  bool MayLapse(RunHash hash, const ViewLog::Run& run) const {
    return run.absent() && !run.forgotten && hash != kNameless &&
           (run.ended() ||
            std::ranges::none_of(log_.views(), [&](const View& view) { return view.HasVoter(hash); }));
  }
  std::set<RunHash> KeptOut() const;
  bool AddName(RunHash run);
  bool ForgottenMayGo() const;

  const wire::PoolMap& map_;
  const ViewLog& log_;
  const Watches& watches_;
  const wire::MemberRenewal& own_;
  const Roster& roster_;
  std::vector<const wire::MemberRenewal*> renewals_;
  wire::ViewDelta delta_;
  std::map<RunHash, wire::MemberRenewal::Resignation> released_;
  std::set<RunHash> forgotten_;
};

// A node that has given up its stay takes no lease of it, so there is nothing to wait for.
void Proposal::Release() {
  for (const wire::MemberRenewal* renewal : renewals_) {
    for (const wire::MemberRenewal::Resignation& resignation : renewal->given_up()) {
      const ViewLog::Run* run = log_.Find(resignation.run());
      const bool goodbye = resignation.farewell() == wire::GOODBYE;
      if (run == nullptr || (!goodbye && (run->absent() || run->stay != resignation.stay()))) continue;
      wire::MemberRenewal::Resignation& released = released_[resignation.run()];
      released.set_run(resignation.run());
      released.set_farewell(std::max(released.farewell(), resignation.farewell()));
      if (goodbye) Forget(resignation.run());
    }
  }
}

void Proposal::ForgetSucceeded() {
  std::set<uint64_t> owners;
  std::map<RunHash, size_t> votes;
  if (std::ranges::all_of(renewals_, [](const auto* renewal) { return renewal->done_with().empty(); }))
    return;
  for (const wire::PoolMap::Shard& shard : map_.shards()) owners.insert(shard.owner());
  for (const uint64_t owner : owners) {
    const Watch* watch = watches_.Find(owner);
    if (watch == nullptr || watch->renewal.has() != log_.number()) return;
    for (const RunHash run : watch->renewal.done_with()) ++votes[run];
  }
  for (const auto& [hash, count] : votes) {
    const ViewLog::Run* run = log_.Find(hash);
    if (count == owners.size() && run != nullptr && MayLapse(hash, *run)) Forget(hash);
  }
}

// Those that have been forgotten already only wait for the floor. Succeeded runs go next, and of each kind
// the longest absent.
void Proposal::ForgetCrowded() {
  if (CountAbsent(log_) <= kAbsentRunsKept) return;
  size_t kept = CountAbsent(log_);
  std::vector<std::tuple<bool, uint64_t, RunHash>> absent;
  for (const auto& [hash, run] : log_.roster()) {
    const NodeInfo* node = roster_.FindRun(hash);
    if (run.absent() && (run.forgotten || forgotten_.contains(hash))) {
      --kept;
    } else if (MayLapse(hash, run)) {
      absent.emplace_back(node == nullptr || !node->succeeded(), run.absent_since, hash);
    }
  }
  std::ranges::sort(absent);
  for (auto next = absent.begin(); next != absent.end() && kept > kAbsentRunsKept; ++next, --kept)
    Forget(std::get<2>(*next));
}

// The operator answers for the servers that have left the map, but may be wrong about a node that is only
// paused. So the others' leases are waited out.
void Proposal::ForgetByOrder(const std::string& address) {
  const auto may_have_lease = [&](RunHash run) {
    return log_.latest().HasMember(run) || std::ranges::any_of(renewals_, [&](const auto* renewal) {
             return renewal->has() < log_.latest().number || std::ranges::count(renewal->leased(), run) > 0;
           });
  };
  for (const auto& [hash, run] : log_.roster()) {
    if (IsMeant(address, hash, run, roster_) && (run.absent() || !may_have_lease(hash))) {
      Forget(hash);
      delta_.add_given_up(hash);
    }
  }
  for (const View& view : log_.views()) {
    for (const wire::StoredView::Server& server : view.servers) {
      if (server.address() != address || server.shut_out() || wire::FindMember(map_, server.id()) != nullptr)
        continue;
      wire::ViewDelta::Progress& progress = *delta_.add_progress();
      progress.set_view(view.number);
      progress.add_shut_out(server.id());
    }
  }
}

// One stay ends in an earlier entry than the next begins.
std::set<RunHash> Proposal::KeptOut() const {
  std::set<RunHash> out = forgotten_;
  for (const auto& [run, resignation] : released_) out.insert(run);
  for (const wire::MemberRenewal* renewal : renewals_) {
    out.insert(renewal->stuck().begin(), renewal->stuck().end());
    for (const wire::MemberRenewal::Resignation& resignation : renewal->given_up()) {
      if (resignation.farewell() != wire::RESTARTS) out.insert(resignation.run());
    }
  }
  const auto is_retired = [&](const View& view) {
    return std::ranges::count(delta_.retired(), view.number) > 0;
  };
  for (const View& retired : log_.views() | std::views::filter(is_retired)) {
    RunHashes leavers;
    std::ranges::set_difference(retired.members, log_.latest().members, std::back_inserter(leavers));
    for (const RunHash run : leavers) {
      if (std::ranges::none_of(log_.views(),
                               [&](const View& view) { return !is_retired(view) && view.HasMember(run); }))
        out.insert(run);
    }
  }
  return out;
}

bool Proposal::AddName(RunHash run) {
  if (delta_.names_size() == kMostNamesInAnEntry) return false;
  if (const NodeInfo* node = roster_.FindRun(run)) {
    *delta_.add_names() = node->Name();
    return true;
  }
  for (const wire::MemberRenewal* renewal : renewals_) {
    const auto name = std::ranges::find(renewal->names(), run, [](const auto& each) { return HashOf(each); });
    if (name == renewal->names().end()) continue;
    *delta_.add_names() = *name;
    return true;
  }
  return false;
}

void Proposal::ProposeView() {
  const View& last = log_.latest();
  std::vector<Hearing> hearings;
  std::set<RunHash> joining;
  std::set<RunHash> leaving = KeptOut();
  for (const wire::MemberRenewal* renewal : renewals_) {
    hearings.emplace_back(*renewal, &log_);
    // An earlier word may be of a run that has since given up its stay.
    if (renewal->has() != log_.number()) continue;
    for (const RunHash run : renewal->heard()) {
      if (!leaving.contains(run)) joining.insert(run);
    }
  }
  for (const RunHash run : own_.silent()) {
    if (std::ranges::none_of(hearings, [&](const Hearing& hearing) { return hearing.Hears(run); }))
      leaving.insert(run);
  }
  std::erase_if(joining, [&](RunHash run) { return log_.Find(run) == nullptr && !AddName(run); });
  std::erase_if(leaving, [&](RunHash run) { return !last.HasMember(run); });

  View next{.number = log_.number() + 1, .outage_limit = wire::OutageLimitOf(map_)};
  for (const wire::Member& member : map_.members()) {
    wire::StoredView::Server& server = next.servers.emplace_back();
    server.set_id(member.id());
    server.set_address(member.address());
  }
  if (joining.empty() && leaving.empty() && last.members.size() == last.voters.size() &&
      next.outage_limit == last.outage_limit &&
      std::ranges::equal(next.servers, last.servers, {}, &wire::StoredView::Server::id,
                         &wire::StoredView::Server::id))
    return;
  RunHashes staying;
  std::ranges::set_difference(last.members, leaving, std::back_inserter(staying));
  std::ranges::set_union(staying, joining, std::back_inserter(next.voters));
  next.members = next.voters;
  *delta_.mutable_proposed() = Stored(next, last.voters);
}

// The floor rises for their sake alone only if that costs no other node its proof, or they crowd the roster.
bool Proposal::ForgottenMayGo() const {
  if (log_.floor() >= log_.last_absence()) return false;
  bool any = false;
  bool sleepers = log_.views().size() > 1;
  for (const auto& [hash, run] : log_.roster()) {
    const bool forgotten =
        run.forgotten || (forgotten_.contains(hash) && !run.ended() && !released_.contains(hash));
    any |= forgotten;
    sleepers |= !forgotten && !run.ended() && run.absent() && run.absent_since > log_.floor();
  }
  return any && (!sleepers || IsCrowded(log_));
}

wire::ViewDelta Proposal::Finish() {
  for (const auto& [run, resignation] : released_) *delta_.add_released() = resignation;
  delta_.mutable_forgotten()->Assign(forgotten_.begin(), forgotten_.end());
  const bool may_rise = log_.floor() < log_.last_absence() || !delta_.retired().empty() ||
                        !released_.empty() || !forgotten_.empty();
  delta_.set_raises_floor(ForgottenMayGo() ||
                          (may_rise && std::ranges::any_of(renewals_, &wire::MemberRenewal::wants_floor)));
  return std::move(delta_);
}

}  // namespace

wire::ViewDelta ProposeEntry(const Membership& membership, const Roster& roster, const std::string& forget) {
  Proposal proposal(membership, roster);
  proposal.Release();
  if (!forget.empty()) proposal.ForgetByOrder(forget);
  proposal.ForgetSucceeded();
  proposal.ForgetCrowded();
  proposal.ProposeView();
  return proposal.Finish();
}

bool Names(const ViewLog& log, const std::string& address) {
  return std::ranges::any_of(log.roster(), [&](const auto& run) { return IsAt(address, run.second); }) ||
         std::ranges::any_of(log.views(), [&](const View& view) {
           return std::ranges::count(view.servers, address, &wire::StoredView::Server::address) > 0;
         });
}

bool Awaits(const ViewLog& log, const Roster& roster, const std::string& address) {
  const auto is_awaited = [&](const wire::StoredView::Server& server) {
    return server.address() == address && !server.shut_out();
  };
  return std::ranges::any_of(
             log.roster(),
             [&](const auto& run) { return IsMeant(address, run.first, run.second, roster); }) ||
         std::ranges::any_of(log.views(),
                             [&](const View& view) { return std::ranges::any_of(view.servers, is_awaited); });
}

bool IsCrowded(const ViewLog& log) {
  return CountAbsent(log) > std::max(kCrowdedFrom, log.latest().voters.size() / 2);
}

}  // namespace rangewell::meta
