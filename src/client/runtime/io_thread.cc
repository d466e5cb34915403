#include "client/runtime/io_thread.h"

namespace rangewell::client {
namespace {

constexpr size_t kMaxIdleConnections = 768;
constexpr int kMaxLoad = 16384;

}  // namespace

void Operation::Finish() {
  const std::shared_ptr<Call> call = call_;
  {
    const std::unique_ptr<Operation> self(this);  // Goes after the lock is released.
    std::lock_guard lock(io_thread_->mutex_);
    io_thread_->operations_.erase(io_thread_->operations_.iterator_to(*this));
    --io_thread_->load_;
  }
  if (call) call->Revoke();
}

void Operation::CheckOrEndAt(Time when) {
  timer_->Set(std::min(when, call_->deadline()), [this] {
    if (loop().Now() < call_->deadline()) return CheckOrEndAt(CheckProgress());
    call_->Revoke();
    Abandon();
  });
}

IoThread::IoThread(io::Loop& loop, access::CredentialsPtr credentials, transfer::Dispatcher& dispatcher,
                   transport::LocalNodes* local_nodes)
    : connections_(loop, std::move(credentials), kMaxIdleConnections, local_nodes),
      small_uploads_(connections_, dispatcher) {}

bool IoThread::full() const { return load_ >= kMaxLoad; }

bool IoThread::crowded() const { return load_ >= kMaxLoad / 4; }

void IoThread::Launch(std::unique_ptr<Operation> operation, std::shared_ptr<Call> call) {
  Operation& launched = *operation.release();
  launched.call_ = std::move(call);
  launched.io_thread_ = this;
  bool room = ++load_ <= kMaxLoad;
  {
    std::lock_guard lock(mutex_);
    operations_.push_back(launched);
  }
  loop().Post([&launched, room] {
    if (!room) return launched.End({Code::kBusy, "this client has too many calls in flight"});
    if (launched.call_) {
      launched.timer_ = launched.loop().NewTimer();
      const Time now = launched.loop().Now();
      launched.CheckOrEndAt(now + std::min(Operation::kFirstCheck, (launched.call_->deadline() - now) / 2));
    }
    launched.Start();
  });
}

uint64_t IoThread::StartFetch(transfer::FetchRequest request, io::Loop& home,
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

void IoThread::CancelFetch(uint64_t id) {
  loop().Post([this, id] {
    if (auto found = fetches_.find(id); found != fetches_.end()) found->second->Cancel();
  });
}

void IoThread::Mention(std::string node, wire::Message message) {
  loop().Post([this, node = std::move(node), message = std::move(message)]() mutable {
    connections_.Mention(node, std::move(message));
  });
}

void IoThread::EndOperations() {
  while (!operations_.empty()) operations_.front().End({Code::kUnavailable, "the client was closed"});
}

}  // namespace rangewell::client
