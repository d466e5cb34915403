#include "ledger/etcd/etcd_space.h"

#include <spdlog/spdlog.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>

#include "ledger/sleep.h"

namespace rangewell::ledger::etcd {
namespace {

namespace asio = boost::asio;
using Clock = std::chrono::steady_clock;

constexpr Duration kWatchInterval = 500ms;
constexpr Duration kWatchTimeout = 1s;
constexpr Duration kReadQuotaEvery = 1min;
constexpr Duration kWaitForCompaction = 10s;  // At one member, before asking the next.
constexpr int kCompactionsToTry = 3;
constexpr Duration kShortestTrial = 20s;
constexpr Duration kGuessQuotaAfter = 10s;
// A member goes on by itself, and applies no write until it has finished. That is never, while a snapshot of
// it has stalled, and the others can serve without it.
constexpr Duration kWaitForDefragmenting = 2s;

const std::string kCompactionMark = "rangewell/compacted";

}  // namespace

SpaceKeeper::SpaceKeeper(asio::io_context& context, Cluster& cluster, const std::vector<Address>& addresses,
                         Duration compaction_period)
    : cluster_(cluster), period_(compaction_period), members_(addresses.begin(), addresses.end()) {
  asio::co_spawn(context, Watch(), asio::detached);
  asio::co_spawn(context, CompactRegularly(), asio::detached);
}

// All members hold the same data, so it stays with one for as long as that answers, and is not crowded alone.
asio::awaitable<void> SpaceKeeper::Watch() {
  const Request status = StatusRequest();
  const Request metrics = MetricsRequest();
  Deadline quota_due = Clock::now();
  for (size_t next = 0;; co_await Sleep(kWatchInterval)) {
    Member& member = members_[next % members_.size()];
    const Exchange size = co_await member.Call(status, Clock::now() + kWatchTimeout);
    if (!size.reply) {
      ++next;
      continue;
    }
    if (Clock::now() >= quota_due) {
      const Exchange quota = co_await member.Call(metrics, Clock::now() + kWatchTimeout);
      if (quota.reply) {
        space_.quota = quota.reply->quota;
        space_.quota_guessed = false;
        quota_due = Clock::now() + kReadQuotaEvery;
      } else if (++next; space_.quota == Space().quota && Clock::now() > quota_due + kGuessQuotaAfter) {
        spdlog::warn(
            "cannot read etcd's quota at {}/metrics. Until it can be, puts are refused as if it were 2 GiB, "
            "and "
            "no record is evicted",
            member.name());
        space_.quota = Space::kDefaultQuota;
        space_.quota_guessed = true;
      }
    }
    space_.used = size.reply->bytes_in_use;
    uint64_t used = space_.used;
    const bool trial_is_over = space_.share_used() >= Space::kCrowded && TrialIsOver();
    if (trial_is_over) used = co_await UsedByMost();
    if (trial_is_over && Space{space_.quota, used}.share_used() < Space::kCrowded) ++next;
    NoteUse(used, trial_is_over);
    if (!size.reply->members_out_of_space.empty()) co_await ClearAlarms(*size.reply);
  }
}

// A member reuses no page while a snapshot of it is being read. That is no reason to evict records.
asio::awaitable<uint64_t> SpaceKeeper::UsedByMost() {
  const Request metrics = MetricsRequest();
  std::vector<Member*> without_snapshots;
  for (Member& member : members_) {
    const Exchange state = co_await member.Call(metrics, Clock::now() + kWatchTimeout);
    if (state.reply && !state.reply->snapshot_open()) without_snapshots.push_back(&member);
  }
  co_await Sleep(kWatchInterval);  // A snapshot that has just ended leaves its pages in use until a commit.
  const Request status = StatusRequest();
  std::vector<uint64_t> sizes;
  for (Member* member : without_snapshots) {
    const Exchange size = co_await member->Call(status, Clock::now() + kWatchTimeout);
    if (size.reply) sizes.push_back(size.reply->bytes_in_use);
  }
  sizes.resize(members_.size());  // The others count as empty.
  std::ranges::sort(sizes);
  co_return sizes[(sizes.size() - 1) / 2];
}

// Time in which etcd was away, and could compact nothing, shows nothing.
bool SpaceKeeper::TrialIsOver() const {
  return compactions_in_trial_ >= kCompactionsToTry && Clock::now() > trial_began_ + kShortestTrial;
}

void SpaceKeeper::NoteUse(uint64_t bytes, bool trial_is_over) {
  least_in_trial_ = std::min(least_in_trial_, bytes);
  const bool crowded = space_.share_used() >= Space::kCrowded;
  if (!crowded || trial_is_over) {
    const bool stays_crowded = Space{space_.quota, least_in_trial_}.share_used() >= Space::kCrowded;
    space_.incompressible = stays_crowded ? least_in_trial_ : 0;
    space_.trial += crowded ? 1 : 0;
    trial_began_ = Clock::now();
    least_in_trial_ = UINT64_MAX;
    compactions_in_trial_ = 0;
  }
  const std::lock_guard lock(mutex_);
  published_ = space_;
}

// A compaction costs etcd a pass over every key, and those that are asked for meanwhile queue up without
// limit. So the servers agree on one revision at a time, which is the value of the mark, and each waits for
// that compaction to end before it begins to count the next period.
asio::awaitable<void> SpaceKeeper::CompactRegularly() {
  const auto call = [&](Request request) {
    return cluster_.Call(std::move(request), Clock::now() + period_);
  };
  const Request read_mark = ScanRequest({kCompactionMark, kCompactionMark + '\0'});
  const Duration step = std::min(period_, kWatchInterval);
  for (;;) {
    const auto seen = co_await call(read_mark);
    if (!seen) {
      co_await Sleep(step);
      continue;
    }
    const Cell mark = seen->page.cells.empty() ? Cell{kCompactionMark} : seen->page.cells.front();
    if (mark.value) co_await Compact(*mark.value);
    ++compactions_in_trial_;
    const Deadline due = Clock::now() + period_;
    do {
      co_await Sleep(step);
    } while (Clock::now() < due && space().share_used() < Space::kCompactFrom);
    const auto latest = co_await call(read_mark);
    if (!latest) continue;
    const Transaction move_mark{.guards = {mark},
                                .writes = {{kCompactionMark, std::to_string(latest->page.revision)}}};
    co_await call(TransactionRequest(move_mark));
  }
}

// A member that has been away applies all that it missed faster than it compacts, and so can outgrow the
// quota although the others never did. Its alarm then stops all writes, for good unless someone shrinks its
// file.
asio::awaitable<void> SpaceKeeper::ClearAlarms(Reply status) {
  spdlog::warn("an etcd member ran out of space: compacting, defragmenting and clearing its alarm");
  co_await Compact(std::to_string(status.page.revision));
  const Request ask = StatusRequest();
  const Request defragment = DefragmentRequest();
  for (Member& member : members_) {
    const Exchange own = co_await member.Call(ask, Clock::now() + kWatchTimeout);
    if (own.reply && Space{space_.quota, own.reply->file_bytes}.share_used() > Space::kNearlyFull)
      co_await member.Call(defragment, Clock::now() + kWaitForDefragmenting);
  }
  for (const std::string& id : status.members_out_of_space) {
    const Request disarm = DisarmRequest(id);
    for (Member& member : members_) co_await member.Call(disarm, Clock::now() + kWatchTimeout);
  }
}

// If another server has asked for it already, etcd says so once that compaction has ended.
asio::awaitable<void> SpaceKeeper::Compact(std::string revision) {
  const Request request = CompactionRequest(revision);
  for (size_t next = 0;; ++next) {
    const Exchange exchange =
        co_await members_[next % members_.size()].Call(request, Clock::now() + kWaitForCompaction);
    if (exchange.reply || exchange.error.find("required revision") != std::string::npos) co_return;
    co_await Sleep(kWatchInterval);
  }
}

}  // namespace rangewell::ledger::etcd
