#include "client/lane.h"

namespace rangewell::client {
namespace {

constexpr size_t kMaxIdleConnections = 768;
constexpr int kMaxLoad = 16384;

}  // namespace

void Operation::Destroy() {
  std::unique_ptr<Operation> self;  // Goes after the lock is released.
  std::lock_guard lock(lane_->mutex_);
  self = std::move(lane_->operations_.extract(id_).mapped());
  --lane_->load_;
}

Lane::Lane(io::Loop& loop, access::CredentialsPtr credentials, transfer::LocalNodes* local_nodes)
    : connections_(loop, std::move(credentials), kMaxIdleConnections, local_nodes) {}

void Lane::Launch(std::unique_ptr<Operation> operation) {
  Operation& launched = *operation;
  launched.lane_ = this;
  launched.id_ = ++last_id_;
  bool room = ++load_ <= kMaxLoad;
  {
    std::lock_guard lock(mutex_);
    operations_.emplace(launched.id_, std::move(operation));
  }
  if (room) return loop().Post([&launched] { launched.Start(); });
  loop().Post([&launched] { launched.End({Code::kBusy, "this client has too many calls in flight"}); });
}

uint64_t Lane::StartFetch(transfer::FetchRequest request, io::Loop& home,
                          std::function<void(transfer::FetchResult)> done) {
  const uint64_t id = ++last_id_;
  ++load_;
  auto finished = [this, id, &home, done = std::move(done)](transfer::FetchResult result) {
    fetches_.erase(id);
    --load_;
    home.Post([done, result = std::move(result)] { done(result); });
  };
  loop().Post([this, id, request = std::move(request), finished = std::move(finished)]() mutable {
    fetches_[id] = std::make_unique<transfer::Fetch>(connections_, std::move(request), std::move(finished));
  });
  return id;
}

void Lane::CancelFetch(uint64_t id) {
  loop().Post([this, id] {
    if (auto found = fetches_.find(id); found != fetches_.end()) found->second->Cancel();
  });
}

void Lane::EndOperations() {
  while (!operations_.empty())
    operations_.begin()->second->End({Code::kUnavailable, "the client was closed"});
}

}  // namespace rangewell::client
