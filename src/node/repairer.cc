#include "node/repairer.h"

#include "wire/fields.h"

namespace rangewell::node {
namespace {

constexpr size_t kMaxJobs = 4096;
constexpr Duration kPatience = 1s;
// If this node vanishes, the source keeps its replica pinned for this long. A slower copy takes more fetches.
constexpr Duration kLongestFetch = 10s;
constexpr int kRestPerWork = 3;
constexpr Duration kLongestRest = 1s;

}  // namespace

Repairer::Repairer(transfer::ConnectionPool& connections, Store& store)
    : connections_(connections), loop_(connections.loop()), store_(store), rest_(loop_.NewTimer()) {}

void Repairer::Add(Job job) {
  if (jobs_.size() >= kMaxJobs || job.sources.empty()) return job.done(false);
  jobs_.push_back(std::move(job));
  if (!copy_ && !rest_->pending()) StartNext();
}

void Repairer::Cancel(const std::function<bool(const Job&)>& matches) {
  if (copy_ && matches(jobs_.front())) Finish(false);
  for (auto job = jobs_.begin(); job != jobs_.end();) {
    if (!matches(*job)) {
      ++job;
      continue;
    }
    job->done(false);
    job = jobs_.erase(job);
  }
}

void Repairer::StartNext() {
  if (jobs_.empty()) return;
  const Job& job = jobs_.front();
  started_ = loop_.Now();
  copy_ = std::make_unique<Copy>();
  copy_->search = std::make_unique<transfer::ManifestSearch>(
      connections_, job.version, job.digest, job.sources, kPatience,
      [this](Manifest::Ptr manifest) { Allocate(std::move(manifest)); });
}

void Repairer::Allocate(Manifest::Ptr manifest) {
  const Job& job = jobs_.front();
  if (store_.Publish(job.key, job.version, job.digest)) return Finish(true);  // It was here all along.
  if (manifest) copy_->object = store_.Begin(job.key, job.version, manifest->size());
  if (!copy_->object || !store_.Grow(job.version, *copy_->object, manifest->size())) return Finish(false);
  copy_->manifest = std::move(manifest);
  uint64_t offset = 0;
  copy_->object->ForEachBuffer(0, copy_->object->size(), [&](Buffer page) {
    copy_->missing.push_back({offset, page.size(), page.data()});
    offset += page.size();
  });
  FetchFromNextSource();
}

void Repairer::FetchFromNextSource() {
  const Job& job = jobs_.front();
  if (copy_->missing.empty()) {
    return Finish(store_.Seal(job.version, *copy_->object, copy_->manifest) &&
                  store_.Publish(job.key, job.version, job.digest));
  }
  if (copy_->next_source == job.sources.size()) return Finish(false);
  copy_->fetch = std::make_unique<transfer::Fetch>(
      connections_,
      transfer::FetchRequest{.node = job.sources[copy_->next_source++],
                             .version = job.version,
                             .manifest = copy_->manifest,
                             .pieces = copy_->missing,
                             .deadline = loop_.Now() + kLongestFetch,
                             .patience = kPatience,
                             .background = true,
                             .on_verified = [this](uint64_t offset) { MarkUpTo(offset); }},
      [this](const transfer::FetchResult& result) { Fetched(result); });
}

void Repairer::Fetched(const transfer::FetchResult& result) {
  copy_->fetch.reset();
  copy_->gave_way = result.header && result.header->windowed();
  if (result.outcome == transfer::FetchResult::kBroken && result.verified_to > 0) --copy_->next_source;
  MarkUpTo(result.verified_to);
  transfer::DropBefore(result.verified_to, copy_->missing);
  if (result.outcome != transfer::FetchResult::kCorrupt) return FetchFromNextSource();
  const Job& job = jobs_.front();
  copy_->recheck =
      std::make_unique<transfer::Inquiry>(connections_, job.sources[copy_->next_source - 1],
                                          wire::RecheckMessage(job.version, result.failed_part), kPatience,
                                          [this](wire::Verdict*) { FetchFromNextSource(); });
}

void Repairer::MarkUpTo(uint64_t offset) {
  const Parts& parts = copy_->object->parts();
  while (copy_->marked_parts < parts.count() && parts.End(copy_->marked_parts) <= offset) {
    copy_->object->Mark(copy_->marked_parts++);
  }
}

void Repairer::Finish(bool published) {
  Job job = std::move(jobs_.front());
  jobs_.pop_front();
  if (copy_->object) store_.Withdraw(job.version, copy_->object);
  bool needs_rest = published && !job.for_drain && !copy_->gave_way;
  copy_.reset();
  Time now = loop_.Now();
  Duration rest = needs_rest ? std::min(kRestPerWork * (now - started_), kLongestRest) : 0s;
  rest_->Set(now + rest, [this] { StartNext(); });
  job.done(published);
}

}  // namespace rangewell::node
