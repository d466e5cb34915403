#include "meta/record_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "base/ids.h"
#include "meta/cell_checksum.h"
#include "meta/ledger_keys.h"
#include "meta/record_budget.h"
#include "meta/record_sum.h"

namespace rangewell::meta {
namespace {

// One namespace may fill only as much of the queue as is left free, so alone it gets half.
constexpr size_t kMaxQueuedWrites = 32768;
// A group that is sent again doubles the work of a ledger that was only slow, so the timeout follows its
// pace.
constexpr Duration kLeastWriteTimeout = 1s;
constexpr Duration kMostWriteTimeout = 4s;
constexpr Duration kRetryAfter = 50ms;
constexpr Duration kStalledAfter = 2 * kMostWriteTimeout;

// A transaction costs etcd about as much as a hundred records in it. So under concurrent writers a member
// gathers records for as long as the other members' groups take, unless its group is full. A lone writer
// never waits, and neither do the writers of a pool with one or two members. A ledger that is far away or
// overloaded is not given more than this for each group.
constexpr Duration kMostTimePerGroup = 3ms;
constexpr Duration kConcurrencyRememberedFor = 250ms;
constexpr Duration kLeisure = 100ms;
// Puts are refused by then. But a deletion takes room too, until the next compaction.
constexpr Duration kGapWhenNearlyFull = 1s;

// Beats queue in the ledger behind every member's group. So when it is overloaded, groups shrink until they
// land well within the time that a beat has.
constexpr Duration kSlowGroup = 700ms;
constexpr size_t kLeastGroupLimit = 32;

}  // namespace

RecordLog::RecordLog(io::Loop& loop, ledger::Ledger& ledger, uint64_t pool_id, uint64_t member,
                     io::Callback on_expelled, std::function<void(uint64_t)> on_landed)
    : loop_(loop),
      ledger_(ledger),
      pool_id_(pool_id),
      membership_key_(keys::Membership(member)),
      count_key_(keys::WriteCount(member)),
      on_expelled_(std::move(on_expelled)),
      on_landed_(std::move(on_landed)),
      write_timer_(loop.NewTimer()) {}

bool RecordLog::full(const std::string& key) const {
  const auto own = queued_by_namespace_.find(NamespaceOf(key));
  return writes_.size() + (own != queued_by_namespace_.end() ? own->second.writes : 0) >= kMaxQueuedWrites;
}

bool RecordLog::Admits(const std::string& key) {
  return history_.Admits(NamespaceOf(key), ledger_.space(), member_count_, loop_.Now());
}

bool RecordLog::stalled() const { return group_size_ > 0 && loop_.Now() - group_started_ > kStalledAfter; }

void RecordLog::Put(uint32_t shard, const std::string& key, wire::Record record, uint64_t change,
                    io::Callback landed, io::Callback rejected) {
  record.set_pool_id(pool_id_);
  // Twice, for the deletion that it may lead to, whether of itself or of a record that makes room for it.
  const uint64_t with_sum =
      RecordBudget::CostOf(key, record.replica_set_size()) + RecordBudget::CostOf("", 0);
  history_.NoteWrite(NamespaceOf(key), 2 * with_sum, loop_.Now());
  Enqueue(key, {.cell = CheckedCell(keys::Records(shard) + key, record),
                .landed = std::move(landed),
                .sum = IfAny(shard, change),
                .rejected = std::move(rejected)});
}

void RecordLog::Delete(uint32_t shard, const std::string& key, uint64_t change, io::Callback landed) {
  Enqueue(key, {ledger::Cell{keys::Records(shard) + key}, std::move(landed), /*awaited=*/true,
                IfAny(shard, change)});
}

void RecordLog::DeleteAtLeisure(uint32_t shard, const std::string& key, uint64_t change,
                                io::Callback landed) {
  Enqueue(key, {ledger::Cell{keys::Records(shard) + key}, std::move(landed), /*awaited=*/false,
                IfAny(shard, change)});
}

void RecordLog::ChangeSum(uint32_t shard, uint64_t change, io::Callback landed) {
  Enqueue("", {.cell = std::nullopt, .landed = std::move(landed), .sum = SumChange{shard, change}});
}

std::optional<RecordLog::SumChange> RecordLog::IfAny(uint32_t shard, uint64_t change) {
  return change != 0 ? std::optional(SumChange{shard, change}) : std::nullopt;
}

void RecordLog::Set(ledger::Cell cell, io::Callback landed) {
  Enqueue("", {std::move(cell), std::move(landed)});
}

void RecordLog::WhenWritten(io::Callback landed) { Enqueue("", {std::nullopt, std::move(landed)}); }

// Namespaces take turns, so that one's backlog does not delay another's writes.
void RecordLog::Enqueue(std::string_view key, Write write) {
  write.name_space = NamespaceOf(key);
  Queued& own = queued_by_namespace_[write.name_space];
  ++own.writes;
  if (!writes_.empty()) {
    const Write& ahead = write.cell ? writes_[std::max<size_t>(group_size_, 1) - 1] : writes_.back();
    own.last_turn = std::max(own.last_turn, ahead.turn);
  }
  write.turn = ++own.last_turn;
  if (write.awaited && awaited_++ > 0) writers_overlapped_ = loop_.Now();
  const auto place = std::ranges::upper_bound(writes_, write.turn, {}, &Write::turn);
  writes_.insert(place, std::move(write));
  if (group_size_ == 0) ScheduleGroup();
}

RecordLog::Write RecordLog::Dequeue() {
  Write write = std::move(writes_.front());
  writes_.pop_front();
  --group_size_;
  awaited_ -= write.awaited ? 1 : 0;
  if (const auto own = queued_by_namespace_.find(write.name_space); --own->second.writes == 0)
    queued_by_namespace_.erase(own);
  return write;
}

void RecordLog::ScheduleGroup() {
  if (writes_.empty()) return;
  Time now = loop_.Now();
  Duration gap = awaited_ == 0 ? kLeisure : 0s;
  if (awaited_ > 0 && now - writers_overlapped_ < kConcurrencyRememberedFor)
    gap = std::min(usual_wait_, kMostTimePerGroup) * (member_count_ - 1);
  if (writes_.size() >= group_limit_ / 2) gap = 0s;
  if (ledger_.space().share_used() >= ledger::Space::kNearlyFull) gap = kGapWhenNearlyFull;
  write_timer_->Set(std::max(now, group_started_ + gap), [this] { StartGroup(); });
}

Duration RecordLog::Timeout() const {
  return std::clamp(4 * usual_wait_, kLeastWriteTimeout, kMostWriteTimeout);
}

void RecordLog::StartGroup() {
  group_started_ = loop_.Now();
  may_have_landed_ = false;
  std::set<std::string_view> keys;
  std::set<uint32_t> sums;
  for (; group_size_ < writes_.size(); ++group_size_) {
    const Write& write = writes_[group_size_];
    if (write.cell && !keys.insert(write.cell->key).second) break;
    if (write.sum) sums.insert(write.sum->shard);
    if (keys.size() + sums.size() >= group_limit_) break;  // The count takes a cell too.
  }
  SendGroup();
}

std::map<uint32_t, uint64_t> RecordLog::SumsAfterGroup() {
  std::map<uint32_t, uint64_t> sums;
  for (size_t i = 0; i < group_size_; ++i) {
    if (const auto& sum = writes_[i].sum)
      sums.try_emplace(sum->shard, sums_[sum->shard]).first->second ^= sum->change;
  }
  return sums;
}

void RecordLog::SendGroup() {
  ledger::Transaction group{
      .guards = {{count_key_, keys::Count(groups_landed_)}, {membership_key_, keys::kPresent}},
      .writes = {{count_key_, keys::Count(groups_landed_ + 1)}}};
  for (size_t i = 0; i < group_size_; ++i) {
    if (writes_[i].cell) group.writes.push_back(*writes_[i].cell);
  }
  for (const auto& [shard, sum] : SumsAfterGroup()) {
    if (!sums_withheld_[shard]) group.writes.push_back(SumCell(pool_id_, shard, sum));
  }
  ledger_.Apply(std::move(group), Timeout(), lifetime_.Guard([this](ledger::Commit commit) {
    if (commit.outcome == ledger::Outcome::kCommitted) return GroupLanded();
    if (commit.outcome == ledger::Outcome::kRefused) return FindOut();
    if (commit.too_large) return TooLarge();
    may_have_landed_ = true;
    Retry();
  }));
}

void RecordLog::Retry() {
  if (stalled() && loop_.Now() - complained_ > kStalledAfter) {
    complained_ = loop_.Now();
    spdlog::error(
        "the ledger has taken no record for {:.0f} s, so puts and removes fail. Check its health, and its "
        "limits on the size of a transaction.",
        Seconds(loop_.Now() - group_started_));
  }
  write_timer_->Set(loop_.Now() + kRetryAfter, [this] { SendGroup(); });
}

// Halves the group until it lands, or is down to the record at fault. Should a larger copy land after all, it
// has written what the smaller one would, and the writes that were left out are simply made again.
void RecordLog::TooLarge() {
  if (group_size_ > 1) {
    group_size_ /= 2;
    return SendGroup();
  }
  if (may_have_landed_ || !writes_.front().rejected) return Retry();
  const Write write = Dequeue();
  ScheduleGroup();
  write.rejected();
}

// Either an earlier copy of the group landed, or this member has been expelled, or the ledger has lost an
// earlier group. Then the member must stay, with what it knows, until its next poll ends the pool.
void RecordLog::FindOut() {
  ledger_.Read(keys::Only(count_key_), Timeout(), lifetime_.Guard([this](std::optional<ledger::Page> page) {
    if (!page) return write_timer_->Set(loop_.Now() + kRetryAfter, [this] { FindOut(); });
    if (!page->cells.empty() && page->cells.front().value == keys::Count(groups_landed_ + 1)) {
      return GroupLanded();
    }
    if (!page->cells.empty() && keys::CountIsBelow(*page->cells.front().value, groups_landed_))
      return Retry();
    std::exchange(on_expelled_, nullptr)();
  }));
}

void RecordLog::Learn(Duration group_took) {
  usual_wait_ += (std::min(group_took, Timeout()) - usual_wait_) / 4;
  group_limit_ = group_took > kSlowGroup ? group_limit_ * 2 / 3 : group_limit_ + kLeastGroupLimit / 2;
  group_limit_ = std::clamp(group_limit_, kLeastGroupLimit, ledger::kMaxCells);
}

void RecordLog::GroupLanded() {
  ++groups_landed_;
  for (const auto& [shard, sum] : SumsAfterGroup()) sums_[shard] = sum;
  if (on_landed_) on_landed_(groups_landed_);
  Learn(loop_.Now() - group_started_);
  std::vector<io::Callback> callbacks;
  while (group_size_ > 0) callbacks.push_back(Dequeue().landed);
  ScheduleGroup();
  for (const io::Callback& landed : callbacks) landed();
}

}  // namespace rangewell::meta
