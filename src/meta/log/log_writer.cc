#include "meta/log/log_writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "meta/log/ledger_keys.h"

namespace rangewell::meta {
namespace {

// A group that is sent again doubles the work of a ledger that was only slow, so the timeout follows its
// pace.
constexpr Duration kMinWriteTimeout = 1s;
constexpr Duration kMaxWriteTimeout = 4s;
constexpr Duration kRetryAfter = 50ms;
constexpr Duration kStalledAfter = 2 * kMaxWriteTimeout;
// Renewals queue in the ledger behind every member's group.
constexpr size_t kMaxBytesPerGroup = 128 * kKiB;

}  // namespace

void LogWriter::StartOver() {
  member_ = membership_.id();
  queue_.clear();
  group_size_ = 0;
  timer_->Cancel();
  lifetime_.Renew();
}

bool LogWriter::stalled() const { return group_size_ > 0 && loop_.Now() - group_started_ > kStalledAfter; }

void LogWriter::Write(ledger::Cell cell) { Enqueue({std::move(cell), nullptr}); }

void LogWriter::WhenWritten(io::Callback landed) { Enqueue({std::nullopt, std::move(landed)}); }

void LogWriter::Enqueue(Queued write) {
  queue_.push_back(std::move(write));
  if (queue_.size() == 1) ScheduleGroup();
}

void LogWriter::ScheduleGroup() {
  if (!queue_.empty()) timer_->Set(loop_.Now(), [this] { StartGroup(); });
}

Duration LogWriter::Timeout() const {
  return std::clamp(4 * usual_wait_, kMinWriteTimeout, kMaxWriteTimeout);
}

void LogWriter::StartGroup() {
  group_started_ = loop_.Now();
  std::set<std::string_view> keys;
  for (size_t bytes = 0; group_size_ < queue_.size(); ++group_size_) {
    const std::optional<ledger::Cell>& cell = queue_[group_size_].cell;
    if (!cell) continue;
    // The count takes a cell too.
    if (bytes >= kMaxBytesPerGroup || keys.size() + 1 == ledger::kMaxCells || !keys.insert(cell->key).second)
      break;
    bytes += cell->key.size() + (cell->value ? cell->value->size() : 0);
  }
  keys.empty() ? Finish(group_size_) : SendGroup();
}

void LogWriter::SendGroup() {
  const uint64_t count = membership_.groups_landed();
  ledger::Transaction group{.guards = {{keys::WriteCount(member_), keys::Count(count)},
                                       {keys::Membership(member_), keys::kPresent}},
                            .writes = {{keys::WriteCount(member_), keys::Count(count + 1)}}};
  for (size_t i = 0; i < group_size_; ++i) {
    if (const auto& cell = queue_[i].cell) group.writes.push_back(*cell);
  }
  ledger_.Apply(std::move(group), Timeout(), lifetime_.Guard([this](ledger::Commit commit) {
    if (commit.outcome == ledger::Outcome::kCommitted) return GroupLanded();
    if (commit.outcome == ledger::Outcome::kRefused) return FindOut();
    if (!commit.too_large || group_size_ == 1) return Retry();
    // Should a larger copy land after all, the writes that are now left out are simply made again.
    group_size_ /= 2;
    SendGroup();
  }));
}

void LogWriter::Retry() {
  if (stalled() && loop_.Now() - complained_ > kStalledAfter) {
    complained_ = loop_.Now();
    spdlog::error(
        "the ledger has taken no entry of this server's logs for {:.0f} s, so puts and removes fail. Check "
        "its "
        "health, and its limits on the size of a transaction.",
        Seconds(loop_.Now() - group_started_));
  }
  timer_->Set(loop_.Now() + kRetryAfter, [this] { SendGroup(); });
}

// Either an earlier copy of the group landed, or this member has been expelled, or the ledger has lost an
// earlier group.
void LogWriter::FindOut() {
  auto answered = [this](std::optional<ledger::Page> page) {
    if (!page) return timer_->Set(loop_.Now() + kRetryAfter, [this] { FindOut(); });
    const bool landed =
        !page->cells.empty() && page->cells.front().value == keys::Count(membership_.groups_landed() + 1);
    if (landed) return GroupLanded();
    timer_->Set(loop_.Now() + Timeout(), [this] { SendGroup(); });  // The right ledger may come back.
    membership_.Refused(page->revision);
  };
  ledger_.Read(keys::Only(keys::WriteCount(member_)), Timeout(), lifetime_.Guard(answered));
}

void LogWriter::GroupLanded() {
  membership_.NoteGroupLanded();
  usual_wait_ += (std::min(loop_.Now() - group_started_, Timeout()) - usual_wait_) / 4;
  Finish(group_size_);
}

void LogWriter::Finish(size_t count) {
  std::vector<io::Callback> callbacks;
  for (; count > 0; --count, queue_.pop_front()) {
    if (queue_.front().landed) callbacks.push_back(std::move(queue_.front().landed));
  }
  group_size_ = 0;
  ScheduleGroup();
  for (const io::Callback& landed : callbacks) landed();
}

}  // namespace rangewell::meta
