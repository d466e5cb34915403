#include "call.h"

#include <sys/eventfd.h>
#include <unistd.h>

#include <utility>

namespace rangewell::python {
namespace {

// The bytes that calls which were given up are still reading into. The GIL guards it, so it is never
// destroyed.
auto& Orphans() {
  static auto* const orphans = new std::vector<std::pair<std::weak_ptr<Mailbox>, nb::object>>;
  return *orphans;
}

}  // namespace

Bell::Bell() : fd_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  if (fd_ >= 0) return;
  PyErr_SetFromErrno(PyExc_OSError);
  throw nb::python_error();
}

Bell::~Bell() { close(fd_); }

void Bell::Ring(uint64_t ticket) {
  const std::lock_guard lock(mutex_);
  if (tickets_.empty()) eventfd_write(fd_, 1);
  tickets_.push_back(ticket);
}

std::vector<uint64_t> Bell::Take() {
  const std::lock_guard lock(mutex_);
  eventfd_t rings = 0;
  eventfd_read(fd_, &rings);
  return std::exchange(tickets_, {});
}

void Mailbox::Progress(size_t object, uint64_t bytes) {
  std::unique_lock lock(mutex_);
  const bool announced = has_news();
  progress_[object] = bytes;
  if (!announced) Announce(std::move(lock));
}

void Mailbox::Finish(Outcome outcome) {
  std::unique_lock lock(mutex_);
  outcome_ = std::move(outcome);
  Announce(std::move(lock));
}

void Mailbox::FinishIfDropped() {
  std::unique_lock lock(mutex_);
  if (outcome_) return;
  outcome_ = [] { return nb::handle(PyExc_MemoryError)(); };
  Announce(std::move(lock));
}

void Mailbox::Announce(std::unique_lock<std::mutex> lock) {
  if (bell_) bell_->Ring(ticket_);
  lock.unlock();
  changed_.notify_all();
}

void Mailbox::AwaitEnd() {
  if (const std::lock_guard lock(mutex_); outcome_) return;
  WithoutGil([this] {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return outcome_ != nullptr; });
  });
}

Call::~Call() {
  if (!mailbox_) return;
  if (birthplace_.forked()) {
    Abandon(std::move(mailbox_));
    return;
  }
  if (!loans_.empty()) mailbox_->AwaitEnd();
  std::erase_if(Orphans(), [](const auto& orphan) { return orphan.first.expired(); });
  if (result_.is_valid() && !done()) Orphans().emplace_back(mailbox_, std::move(result_));
}

std::shared_ptr<Mailbox> Call::Start() {
  mailbox_ = std::make_shared<Mailbox>();
  return {mailbox_.get(), [mailbox = mailbox_](Mailbox*) { mailbox->FinishIfDropped(); }};
}

std::unique_lock<std::mutex> Call::Lock() const {
  birthplace_.RaiseIfForked();
  return std::unique_lock(mailbox_->mutex_);
}

bool Call::done() const {
  const auto lock = Lock();
  return mailbox_->outcome_ != nullptr;
}

void Call::Wait() {
  birthplace_.RaiseIfForked();
  while (interruptible_ && !done()) {
    WithoutGil([&box = *mailbox_] {
      std::unique_lock lock(box.mutex_);
      box.changed_.wait_for(lock, std::chrono::milliseconds(50), [&] { return box.outcome_ != nullptr; });
    });
    if (PyErr_CheckSignals() != 0) throw nb::python_error();
  }
  mailbox_->AwaitEnd();
}

bool Call::WaitForNews() {
  if (done()) return true;
  WithoutGil([&box = *mailbox_] {
    std::unique_lock lock(box.mutex_);
    box.changed_.wait(lock, [&] { return box.has_news(); });
  });
  return done();
}

void Call::RingOnNews(std::shared_ptr<Bell> bell, uint64_t ticket) {
  auto lock = Lock();
  mailbox_->bell_ = std::move(bell);
  mailbox_->ticket_ = ticket;
  if (mailbox_->has_news()) mailbox_->Announce(std::move(lock));
}

std::vector<std::pair<size_t, uint64_t>> Call::TakeProgress() {
  const auto lock = Lock();
  const auto progress = std::exchange(mailbox_->progress_, {});
  return {progress.begin(), progress.end()};
}

nb::object Call::result() {
  Wait();
  nb::object value = mailbox_->outcome_();
  if (PyExceptionInstance_Check(value.ptr())) {
    // Without throwing, which takes longer than making a call: a flood of failures would be reported late.
    PyErr_SetObject(value.type().ptr(), value.ptr());
    return {};
  }
  return value.is_none() ? result_ : value;
}

}  // namespace rangewell::python
