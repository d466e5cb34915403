#include "client/operations/read_operation.h"

#include "base/limits.h"
#include "base/read_trace.h"

namespace rangewell::client {
namespace {

// Every object that is under way may take a turn of the loop before another call gets one.
constexpr size_t kMaxObjectsAtOnce = 32;
constexpr size_t kMaxPiecesAtOnce = kMaxExtentsPerRequest;
// Objects that end one by one would otherwise each wait for a lookup of its own, with a message of its own.
constexpr size_t kObjectsPerPrefetch = 128;
// A node that is overloaded or short of processors is seldom silent for this long.
constexpr Duration kStrandedAfter = 500ms;

}  // namespace

void ReadOperation::Start() {
  TraceRead(call_.get(), ReadPhase::kLookup);
  context_.admission.Started(ticket_, loop().Now());
  if (objects_.empty()) return End(Status());
  if (loop().Now() >= call_->deadline()) return End(ReadTimedOut());
  for (const ObjectPlan& object : objects_) bytes_ += object.plan.fetched_bytes();
  StartMore();
}

void ReadOperation::StartMore() {
  std::vector<Resolver::Request> lookups;
  while (started_ < objects_.size() && readers_.size() < kMaxObjectsAtOnce &&
         their_pieces_ < kMaxPiecesAtOnce) {
    size_t index = started_++;
    their_pieces_ += objects_[index].plan.pieces().size();
    auto reader = readers_.emplace(readers_.end());
    ObjectReader::Options options{
        .began = ticket_.issued,
        .deadline = call_->deadline(),
        .accept_expired = options_.accept_expired,
        .fail_fast = options_.fail_fast,
        .call_bytes = bytes_,
        .access = call_.get(),
        .on_stranded = [this] { Withdraw(); },
        .done = [this, reader](const Status& status) { ObjectDone(reader, status); }};
    if (options_.on_progress)
      options.on_progress = [this, index](uint64_t bytes) { options_.on_progress(index, bytes); };
    reader->emplace(context_, io_thread(), std::move(objects_[index]), std::move(options)).Start(lookups);
  }
  if (!lookups.empty()) context_.resolver.Resolve(std::move(lookups));
  if (prefetched_ < started_ + kMaxObjectsAtOnce) PrefetchPlacements();
}

void ReadOperation::PrefetchPlacements() {
  const size_t from = std::max(prefetched_, started_);
  prefetched_ = std::min(from + kObjectsPerPrefetch, objects_.size());
  std::vector<std::string> keys;
  for (size_t index = from; index < prefetched_; ++index) {
    if (!context_.resolver.cache().Peek(objects_[index].key)) keys.push_back(objects_[index].key);
  }
  if (!keys.empty()) context_.resolver.Prefetch(std::move(keys), options_.fail_fast);
}

void ReadOperation::ObjectDone(Readers::iterator reader, const Status& status) {
  their_pieces_ -= (*reader)->plan().pieces().size();
  readers_.erase(reader);
  if (!status.ok()) Fail(status);
  if (status_.ok()) StartMore();
  if (readers_.empty()) End(status_);
}

void ReadOperation::Fail(const Status& why) {
  if (!status_.ok()) return;
  status_ = why;
  for (auto& reader : readers_) reader->Stop(why);
}

// A silent node counts as down only after seconds.
Time ReadOperation::CheckProgress() {
  const Duration patience = std::min(kStrandedAfter, (call_->deadline() - ticket_.issued) / 2);
  Duration longest{};
  for (auto& reader : readers_) {
    const Duration silence = reader->Silence();
    if (silence >= patience) reader->LookForOtherSources();
    longest = std::max(longest, silence);
  }
  if (longest < patience) return loop().Now() + std::max(patience - longest, patience / 4);
  Withdraw();
  return loop().Now() + kStrandedAfter;
}

void ReadOperation::Withdraw() {
  if (!std::exchange(withdrawn_, true)) context_.admission.Withdraw(ticket_, loop().Now());
}

void ReadOperation::End(Status status) {
  const bool served = status.code() != Code::kTimeout && status.code() != Code::kBusy;
  if (!withdrawn_) context_.admission.Finished(ticket_, served, loop().Now());
  Finish(*call_, std::move(status));
}

}  // namespace rangewell::client
