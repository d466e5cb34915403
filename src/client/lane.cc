#include "client/lane.h"

namespace rangewell::client {
namespace {

constexpr size_t kMaxIdleConnections = 768;
constexpr int kMaxLoad = 16384;
constexpr size_t kMaxInquiries = 64;
constexpr Duration kInquiryTimeout = 1s;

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
  launched.id_ = NewId();
  bool room = ++load_ <= kMaxLoad;
  {
    std::lock_guard lock(mutex_);
    operations_.emplace(launched.id_, std::move(operation));
  }
  if (room) return loop().Post([&launched] { launched.Start(); });
  loop().Post([&launched] { launched.End({Code::kBusy, "this client has too many calls in flight"}); });
}

void Lane::FetchFor(Lane& home, uint64_t id, transfer::FetchRequest request, FetchDone done) {
  if (&home == this) return StartFetch(id, std::move(request), std::move(done));
  ++load_;
  loop().Post([this, &home, id, request = std::move(request), done = std::move(done)] {
    StartFetch(id, request, [this, &home, done](transfer::FetchResult result) {
      --load_;
      home.loop().Post([done, result = std::move(result)] { done(result); });
    });
  });
}

void Lane::StartFetch(uint64_t id, transfer::FetchRequest request, FetchDone done) {
  fetches_[id] = std::make_unique<transfer::Fetch>(
      connections_, std::move(request), [this, id, done = std::move(done)](transfer::FetchResult result) {
        fetches_.erase(id);
        done(std::move(result));
      });
}

void Lane::CancelFetch(uint64_t id) {
  loop().Post([this, id] {
    if (auto found = fetches_.find(id); found != fetches_.end()) found->second->Cancel();
  });
}

void Lane::Tell(const std::string& node, wire::Message message) {
  if (inquiries_.size() >= kMaxInquiries) return;
  uint64_t id = NewId();
  inquiries_[id] =
      std::make_unique<transfer::Inquiry>(connections_, node, std::move(message), kInquiryTimeout,
                                          [this, id](wire::Verdict*) { inquiries_.erase(id); });
}

void Lane::EndOperations() {
  while (!operations_.empty())
    operations_.begin()->second->End({Code::kUnavailable, "the client was closed"});
}

}  // namespace rangewell::client
