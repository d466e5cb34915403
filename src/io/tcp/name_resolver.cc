#include "io/tcp/name_resolver.h"

#include <deque>
#include <mutex>
#include <system_error>
#include <thread>

namespace rangewell::io {
namespace {

constexpr int kMaxThreads = 16;  // So that a few names that hang do not hold up the rest.

}  // namespace

struct NameResolver::Shared {
  std::mutex mutex;
  NameResolver* resolver = nullptr;  // Null once it has stopped.
  std::deque<std::string> asked;
  int threads = 0;
};

NameResolver::NameResolver(Loop& loop) : loop_(loop), shared_(std::make_shared<Shared>()) {
  shared_->resolver = this;
}

void NameResolver::Resolve(const std::string& address, Done done) {
  std::vector<Done>& waiting = waiting_[address];
  waiting.push_back(std::move(done));
  if (waiting.size() > 1) return;
  const std::lock_guard lock(shared_->mutex);
  if (shared_->threads < kMaxThreads) {
    try {
      std::thread(Work, shared_).detach();
      ++shared_->threads;
    } catch (const std::system_error&) {
      return Deliver(address, Status(Code::kUnavailable, "no thread can be started to resolve its name"));
    }
  }
  shared_->asked.push_back(address);
}

void NameResolver::Stop() {
  const std::lock_guard lock(shared_->mutex);
  shared_->resolver = nullptr;
  shared_->asked.clear();
}

void NameResolver::Work(const std::shared_ptr<Shared>& shared) {
  std::unique_lock lock(shared->mutex);
  while (!shared->asked.empty()) {
    const std::string address = std::move(shared->asked.front());
    shared->asked.pop_front();
    lock.unlock();
    Found found = Endpoint::Resolve(address);
    lock.lock();
    if (shared->resolver != nullptr) shared->resolver->Deliver(address, std::move(found));
  }
  --shared->threads;
}

void NameResolver::Deliver(const std::string& address, Found found) {
  loop_.Post([this, address, found = std::move(found)] {
    const auto answered = waiting_.extract(address);
    for (const Done& done : answered.mapped()) done(found);
  });
}

}  // namespace rangewell::io
