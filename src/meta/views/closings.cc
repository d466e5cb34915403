#include "meta/views/closings.h"

#include <iterator>
#include <utility>

#include "wire/pool_map.h"

namespace rangewell::meta {
namespace {

constexpr Duration kLogProgressEvery = 1min;

// One that runs again at its address has read the log to its end, and polls no older view.
bool MayStillPoll(const wire::StoredView::Server& server, const wire::PoolMap& map) {
  return !server.shut_out() && std::ranges::count(map.stopped(), server.id()) == 0 &&
         std::ranges::count(map.members(), server.address(), &wire::Member::address) == 0;
}

// Further deaths must not open a view again, nor a restart of every server begin the count again.
void NoteProgress(const View& view, const wire::PoolMap& map, bool closed, Duration waited,
                  wire::ViewDelta& news) {
  wire::ViewDelta::Progress progress;
  for (const wire::StoredView::Server& server : view.servers) {
    if (closed && !server.shut_out() && wire::FindMember(map, server.id()) == nullptr)
      progress.add_shut_out(server.id());
  }
  if (waited >= view.waited + kLogProgressEvery) progress.set_waited_s(waited / 1s);
  if (progress.ByteSizeLong() == 0) return;
  progress.set_view(view.number);
  *news.add_progress() = std::move(progress);
}

}  // namespace

void Closings::Follow(const ViewLog& log, const wire::PoolMap& map, const Watches& watches) {
  if (std::exchange(generation_, log.generation().id()) != generation_) closings_.clear();
  std::erase_if(closings_, [&](const auto& closing) { return log.FindView(closing.first) == nullptr; });
  news_.Clear();
  awaited_servers_.clear();
  leavers_may_serve_ = false;
  const std::vector<View>& views = log.views();
  RunHashes later = views.size() > 1 ? log.latest().members : RunHashes();
  for (size_t i = views.size() - 1; i-- > 0;) {
    Superseded old{views[i], views[i + 1].number, {}};
    std::ranges::set_difference(old.view.members, later, std::back_inserter(old.leavers));
    if (HasRunOut(old, log, map, watches)) {
      news_.add_retired(old.view.number);
    } else {
      const auto added = later.insert(later.end(), old.leavers.begin(), old.leavers.end());
      std::ranges::inplace_merge(later, added);
    }
  }
}

bool Closings::HasRunOut(const Superseded& old, const ViewLog& log, const wire::PoolMap& map,
                         const Watches& watches) {
  const Time now = loop_.Now();
  const View& view = old.view;
  Closing& closing = closings_.try_emplace(view.number, Closing{now - view.waited}).first->second;
  if (view.members.empty()) return true;
  if (view.servers.empty()) return now >= closing.superseded + kLeaseWait;

  std::vector<const wire::StoredView::Server*> unheard;
  bool leases_over = true;
  for (const wire::StoredView::Server& server : view.servers) {
    if (wire::FindMember(map, server.id()) == nullptr) {
      const auto [quiet, is_news] = closing.quiet.try_emplace(server.id(), Quiet{now});
      if (is_news) closing.closed = kNever;
      if (!quiet->second.has_read_next) unheard.push_back(&server);
      leases_over &= now >= quiet->second.since + kLeaseWait;
      continue;
    }
    const Watch* watch = watches.Find(server.id());
    const bool has_read_next = watch != nullptr && watch->renewal.has() >= old.next;
    if (has_read_next) closing.quiet.try_emplace(server.id(), Quiet{now, true});
    leases_over &= has_read_next && std::ranges::none_of(watch->renewal.leased(), [&](RunHash run) {
                     return std::ranges::binary_search(old.leavers, run);
                   });
  }
  if (unheard.empty()) return leases_over;

  std::erase_if(unheard, [&](const auto* server) { return !MayStillPoll(*server, map); });
  if (unheard.empty() || now >= closing.superseded + WithClockMargin(view.outage_limit) ||
      VotersHaveMovedOn(old, log))
    closing.closed = std::min(closing.closed, now);
  const bool closed = closing.closed != kNever;
  const bool renewals_over = closed && now >= closing.closed + kRenewalWait;
  if (renewals_over && leases_over) return true;

  NoteProgress(view, map, closed, now - closing.superseded, news_);
  leavers_may_serve_ |= !renewals_over && !old.leavers.empty();
  if (!closed && !old.leavers.empty() && now >= closing.superseded + kLeaseWait) {
    for (const wire::StoredView::Server* server : unheard) awaited_servers_.insert(server->address());
  }
  return false;
}

// Another run at a voter's address proves nothing, since it may be a clone.
bool Closings::VotersHaveMovedOn(const Superseded& old, const ViewLog& log) const {
  const auto votes_no_more = [&](RunHash voter) {
    const ViewLog::Run* run = log.Find(voter);
    const NodeInfo* node = roster_.FindRun(voter);
    if (run == nullptr || run->ended() || run->forgotten) return true;
    return node != nullptr && node->heartbeat.mark().index() >= old.next && log.Has(node->heartbeat.mark());
  };
  return std::cmp_greater_equal(std::ranges::count_if(old.view.voters, votes_no_more),
                                old.view.VotersToClose());
}

}  // namespace rangewell::meta
