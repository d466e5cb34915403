#include "io/name_resolver.h"

namespace rangewell::io {

void NameResolver::Resolve(const std::string& address, Done done) {
  std::vector<Done>& waiting = waiting_[address];
  waiting.push_back(std::move(done));
  if (waiting.size() > 1) return;
  const std::lock_guard lock(mutex_);
  asked_.push_back(address);
  changed_.notify_one();
  if (!thread_.joinable()) thread_ = std::thread([this] { Work(); });
}

void NameResolver::Stop() {
  std::unique_lock lock(mutex_);
  stopped_ = true;
  changed_.notify_one();
  lock.unlock();
  if (thread_.joinable()) thread_.join();
}

void NameResolver::Work() {
  std::unique_lock lock(mutex_);
  while (true) {
    changed_.wait(lock, [this] { return stopped_ || !asked_.empty(); });
    if (stopped_) return;
    const std::string address = std::move(asked_.front());
    asked_.erase(asked_.begin());
    lock.unlock();
    loop_.Post([this, address, found = Endpoint::Resolve(address)] {
      const auto answered = waiting_.extract(address);
      for (const Done& done : answered.mapped()) done(found);
    });
    lock.lock();
  }
}

}  // namespace rangewell::io
