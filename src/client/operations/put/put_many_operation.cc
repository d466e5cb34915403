#include "client/operations/put/put_many_operation.h"

#include "base/limits.h"
#include "client/operations/put/put_operation.h"

namespace rangewell::client {
namespace {

// A running put holds memory at its nodes that can't be evicted, and a connection to each, which small puts
// share. So 64 puts run at once, or fewer if they are over a MiB each, or up to 1,024 if they are small.
constexpr uint64_t kMaxWindow = 64 * kMiB;

uint64_t WeightOf(const PutManyOperation::Item& item) {
  const uint64_t bytes = item.size + item.object.attributes.size();
  return std::max(item.size, std::clamp<uint64_t>(bytes * (kMiB / kMaxSmallObjectBytes), 64 * kKiB, kMiB));
}

// Many calls at once must not fill a thread between them, or it would refuse their puts.
constexpr size_t kMaxRunningOnCrowdedThread = 64;

}  // namespace

PutManyOperation::PutManyOperation(Context& context, Batch batch, std::span<const uint64_t> sizes,
                                   PutManyOptions options, AsOf as_of, CallPtr<Outcomes> call)
    : context_(context),
      batch_(std::move(batch)),
      options_(options),
      as_of_(as_of),
      call_(std::move(call)),
      timed_out_(ChangeTimedOut()) {
  items_.reserve(sizes.size());
  for (size_t i = 0; i < sizes.size(); ++i) items_.push_back({batch_.objects[i], sizes[i]});
  for (const Item& item : items_) window_ = std::min(kMaxWindow, window_ + WeightOf(item));
}

void PutManyOperation::StartMore() {
  while (!call_->revoked()) {
    const size_t index = refused_.empty() ? next_ : *refused_.begin();
    if (index == items_.size() || !HasRoomFor(items_[index])) break;
    if (refused_.erase(index) == 0) ++next_;
    StartPut(index);
  }
  if (running_keys_.empty()) Finish();
}

bool PutManyOperation::HasRoomFor(const Item& item) const {
  if (running_keys_.empty()) return true;
  if (running_keys_.size() >= kMaxRunningOnCrowdedThread && io_thread().crowded()) return false;
  // A repeated key waits, so that the first of them wins.
  return running_weight_ + WeightOf(item) <= window_ && !running_keys_.contains(item.object.key);
}

void PutManyOperation::StartPut(size_t index) {
  const auto& [object, size] = items_[index];
  // The winner may have been evicted, removed or expired by now.
  if (won_keys_.contains(object.key))
    return call_->Update([&](Outcomes& outcomes) { outcomes[index] = false; });
  running_keys_.insert(object.key);
  running_weight_ += WeightOf(items_[index]);
  call_->Update([&](Outcomes& outcomes) { outcomes[index] = timed_out_; });
  auto ended = lifetime_.Guard(
      [this, index, window = window_](Result<bool> outcome) { PutEnded(index, window, std::move(outcome)); });
  const auto put = NewCall<Result<bool>>(
      call_->deadline(), timed_out_, [&home = loop(), ended = std::move(ended)](Result<bool> outcome) {
        home.Post([ended, outcome = std::move(outcome)]() mutable { ended(std::move(outcome)); });
      });
  PutOptions options{.timeout = options_.timeout,
                     .replicas = options_.replicas,
                     .attributes = object.attributes,
                     .ttl = options_.ttl};
  context_.IoThreadForPut(IsSmallObject(size, object.attributes))
      .Launch(std::make_unique<PutOperation>(context_, object.key, object.data, size, std::move(options),
                                             as_of_, put,
                                             /*data_access=*/call_, std::nullopt),
              put);
}

// A put that is busy has changed nothing. The call's other puts may have had the room that it lacked, so it
// is tried again beside fewer. Once one is refused alone, the pool itself is busy, and refusals are final.
void PutManyOperation::PutEnded(size_t index, uint64_t window, Result<bool> outcome) {
  const uint64_t weight = WeightOf(items_[index]);
  if (outcome.status().code() == Code::kBusy && !pool_is_busy_) {
    pool_is_busy_ = window <= weight;
    if (!pool_is_busy_) refused_.insert(index);
    window_ = pool_is_busy_ ? kMaxWindow : std::min(window_, window / 4);
  }
  if (outcome.ok()) won_keys_.insert(items_[index].object.key);
  call_->Update([&](Outcomes& outcomes) { outcomes[index] = std::move(outcome); });
  running_keys_.erase(items_[index].object.key);
  running_weight_ -= weight;
  StartMore();
}

void PutManyOperation::End(Status status) {
  Fail(*call_, status);
  Finish();
}

}  // namespace rangewell::client
