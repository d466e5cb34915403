#include "client/operations/put_many_operation.h"

#include "base/limits.h"
#include "client/operations/put_operation.h"

namespace rangewell::client {
namespace {

// A running put holds a connection to each of its nodes, and memory there that can't be evicted. These limits
// let a call of any length pass through a small pool.
constexpr size_t kMaxRunningPuts = 64;
constexpr uint64_t kMaxRunningBytes = 64 * kMiB;

}  // namespace

PutManyOperation::PutManyOperation(Context& context, std::vector<Item> items, PutManyOptions options,
                                   CallPtr<Outcomes> call)
    : context_(context), items_(std::move(items)), options_(options), call_(std::move(call)) {}

void PutManyOperation::StartMore() {
  while (!call_->revoked() && next_ < items_.size() && HasRoomFor(items_[next_])) StartPut(next_++);
  if (running_keys_.empty()) Finish();
}

bool PutManyOperation::HasRoomFor(const Item& item) const {
  // A repeated key waits, so that the first of them wins.
  if (running_keys_.contains(item.object.key) || running_keys_.size() == kMaxRunningPuts) return false;
  return running_keys_.empty() || running_bytes_ + item.size <= kMaxRunningBytes;
}

void PutManyOperation::StartPut(size_t index) {
  auto& [object, size] = items_[index];
  running_keys_.insert(object.key);
  running_bytes_ += size;
  auto ended = lifetime_.Guard([this, index](Result<bool> outcome) { PutEnded(index, std::move(outcome)); });
  call_->Update([&](Outcomes& outcomes) { outcomes[index] = ChangeTimedOut(); });
  const auto put = NewCall<Result<bool>>(
      call_->deadline(), ChangeTimedOut(), [&home = loop(), ended](Result<bool> outcome) {
        home.Post([ended, outcome = std::move(outcome)]() mutable { ended(std::move(outcome)); });
      });
  PutOptions options{
      .timeout = options_.timeout, .replicas = options_.replicas, .attributes = std::move(object.attributes)};
  context_.IdlestIoThread().Launch(
      std::make_unique<PutOperation>(context_, object.key, std::move(object.data), size, std::move(options),
                                     put, /*data_access=*/call_, std::nullopt),
      put);
}

void PutManyOperation::PutEnded(size_t index, Result<bool> outcome) {
  call_->Update([&](Outcomes& outcomes) { outcomes[index] = std::move(outcome); });
  running_keys_.erase(items_[index].object.key);
  running_bytes_ -= items_[index].size;
  StartMore();
}

void PutManyOperation::End(Status status) {
  Fail(*call_, status);
  Finish();
}

}  // namespace rangewell::client
