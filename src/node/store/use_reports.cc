#include "node/store/use_reports.h"

#include "node/store/disk.h"

namespace rangewell::node {
namespace {

constexpr size_t kMaxUsedReported = 4;
// Uses are exchanged at least this often while the node turns over once. A report and its delivery then take
// less time than a spare stays young.
constexpr size_t kReportsPerTurnover = 32;
constexpr Duration kFreshFor = 2s;
constexpr Duration kAskForUsesEvery = 100ms;

}  // namespace

// Hits are counted as they are reported to the owners, so that a read has nothing more to do.
void Store::UseReports::CountHits(std::string_view key, const Version& version, uint32_t hits) {
  hits_ += hits;
  if (hits > 0) namespaces_.CountHits(key, version, hits);
}

std::vector<Usage> Store::UseReports::TakeUsage() { return TakeUsage(/*all=*/true); }

std::vector<Usage> Store::UseReports::TakeFrequentUsage() { return TakeUsage(/*all=*/false); }

std::vector<Usage> Store::UseReports::TakeUsage(bool all) {
  std::vector<Usage> usage;
  for (const auto& [relay, reads] : relays_.TakeReads())
    usage.push_back({relay->options().key, relay->options().version, reads});
  std::unique_lock lock(mutex_);
  for (const Usage& relay : usage) CountHits(relay.key, relay.version, relay.reads);
  if (all) pages_since_report_ = 0;
  report_due_ = false;
  const auto often_read = std::exchange(often_read_, {});
  const std::vector<Version> versions =
      all ? std::exchange(unreported_, {}) : std::vector(often_read.begin(), often_read.end());
  for (size_t i = 0; i < versions.size(); ++i) {
    if (i % kReplicasPerLock == kReplicasPerLock - 1) lock.unlock(), lock.lock();
    Replica* replica = store_.FindPublished(versions[i]);
    if (replica == nullptr || !replica->HasUnreportedUse()) continue;
    if (disk_) disk_->tier().NoteUse(*replica);  // A read in memory leaves that until now.
    CountHits(replica->key(), versions[i], replica->unreported_reads);
    usage.push_back({std::string(replica->key()), versions[i], std::exchange(replica->unreported_reads, 0),
                     replica->replica_set, replica->TakeUnreportedBytes(), often_read.contains(versions[i])});
  }
  memory_hits_ = std::max(memory_hits_, hits_ - std::min(hits_, store_.stats_.disk_hits));
  return usage;
}

std::vector<HeavyHitters::Count> Store::UseReports::TakeMostUsed() {
  std::lock_guard lock(mutex_);
  return most_used_.Take(kMaxUsedReported);
}

void Store::UseReports::NoteTurnover(const Replica& published) {
  pages_since_report_ += std::max(published.pages, 1U);
  if (pages_since_report_ > arena_->page_count() / kReportsPerTurnover) {
    pages_since_report_ = 0;
    hooks_.on_turnover();
  }
}

// Older replicas may only seem to be read, for want of news. The next put should know.
void Store::UseReports::AskForUsesIfFresh(const Replica* victim) {
  const Time now = hooks_.now();
  if (victim == nullptr || now >= victim->last_used + kFreshFor || now < uses_asked_at_ + kAskForUsesEvery)
    return;
  uses_asked_at_ = now;
  hooks_.on_turnover();
}

}  // namespace rangewell::node
