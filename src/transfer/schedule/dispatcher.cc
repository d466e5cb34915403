#include "transfer/schedule/dispatcher.h"

namespace rangewell::transfer {

Dispatcher::Job::Job(Dispatcher& dispatcher, const JobSpec& spec, io::Loop& loop,
                     std::function<void(Orders)> on_orders)
    : dispatcher_(dispatcher), loop_(loop), on_orders_(std::move(on_orders)), state_(spec, loop.Now()) {
  state_.owner = this;
}

Dispatcher::Job::~Job() {
  const std::lock_guard lock(dispatcher_.mutex_);
  dispatcher_.scheduler_.Cancel(state_, loop_.Now());
  dispatcher_.Deliver(nullptr);
}

Dispatcher::Orders Dispatcher::Job::SetSources(std::span<const Provider> sources) {
  const std::lock_guard lock(dispatcher_.mutex_);
  dispatcher_.scheduler_.SetSources(state_, sources, loop_.Now());
  return dispatcher_.Deliver(this);
}

Dispatcher::Orders Dispatcher::Job::OnReply(uint64_t permit, const Reply& reply) {
  const std::lock_guard lock(dispatcher_.mutex_);
  dispatcher_.scheduler_.OnReply(state_, permit, reply, loop_.Now());
  return dispatcher_.Deliver(this);
}

Decision Dispatcher::Job::OnTick(uint64_t permit, const Progress& progress) {
  const std::lock_guard lock(dispatcher_.mutex_);
  const Decision decision = dispatcher_.scheduler_.OnTick(state_, permit, progress, loop_.Now());
  dispatcher_.Deliver(nullptr);
  return decision;
}

void Dispatcher::Job::Post(Orders orders) {
  if (!for_posted_) for_posted_ = std::make_shared<std::function<void(Orders)>>(on_orders_);
  loop_.Post([of_job = std::weak_ptr(for_posted_), orders = std::move(orders)] {
    if (const auto on_orders = of_job.lock()) (*on_orders)(orders);
  });
}

// It posts while it holds the lock, since that is what keeps the other jobs from being destroyed.
Dispatcher::Orders Dispatcher::Deliver(const Job* caller) {
  Orders own;
  for (Scheduler::Order& order : scheduler_.orders()) {
    Job* job = static_cast<Job*>(order.job->owner);
    Orders other;
    Orders& orders = job == caller ? own : other;
    orders.permits.push_back(std::move(order.permit));
    if (job != caller) job->Post(std::move(other));
  }
  scheduler_.orders().clear();
  if (caller != nullptr) {
    own.complete = caller->state_.complete();
    own.out_of_sources = caller->state_.out_of_sources();
  }
  return own;
}

Duration Dispatcher::LinkTime(uint64_t bytes) {
  const std::lock_guard lock(mutex_);
  return scheduler_.LinkTime(bytes);
}

uint64_t Dispatcher::UploadedIn(Duration time) {
  const std::lock_guard lock(mutex_);
  return scheduler_.UploadedIn(time);
}

Duration Dispatcher::Silence(std::string_view peer, Time now) {
  const std::lock_guard lock(mutex_);
  return scheduler_.peers().Silence(peer, now);
}

std::vector<std::string> Dispatcher::DistrustedPeers(size_t most, Time now) {
  const std::lock_guard lock(mutex_);
  return scheduler_.peers().Distrusted(most, now);
}

}  // namespace rangewell::transfer
