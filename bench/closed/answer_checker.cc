#include "closed/answer_checker.h"

#include <pthread.h>

#include <ctime>

#include "closed/machine.h"
#include "common/clock.h"
#include "common/contents.h"

namespace rangewell::bench {
namespace {

// Checkers poll, because waking one would cost the reader's thread time.
constexpr double kPollSeconds = 100e-6;
constexpr uint64_t kPageBytes = 4096;

}  // namespace

uint64_t AnswerChecker::SlotBytes(Range delivered) {
  return (delivered.length * delivered.count + kPageBytes - 1) / kPageBytes * kPageBytes;
}

AnswerChecker::AnswerChecker(Buffer memory, Range delivered, uint64_t nonce, const std::vector<int>& cores)
    : delivered_(delivered), nonce_(nonce) {
  for (size_t i = memory.size() / SlotBytes(delivered); i-- > 0;) {
    free_.push_back({memory.subspan(i * SlotBytes(delivered), delivered.length * delivered.count)});
  }
  for (const int core : cores) {
    threads_.emplace_back([this, core](const std::stop_token& stop) {
      RunOn({core});
      pthread_setname_np(pthread_self(), "checker");
      while (!stop.stop_requested()) {
        if (!CheckOne()) SleepFor(kPollSeconds);
      }
    });
  }
}

void AnswerChecker::Borrow(std::function<void(Slot)> use) {
  std::unique_lock lock(mutex_);
  if (free_.empty()) return borrowers_.push_back(std::move(use));
  const Slot slot = free_.back();
  free_.pop_back();
  ++lent_;
  lock.unlock();
  use(slot);
}

void AnswerChecker::Return(Slot slot, Sample* sample) {
  const std::lock_guard lock(mutex_);
  answers_.push_back({slot, sample});
  queued_ = answers_.size();
}

bool AnswerChecker::CheckOne() {
  if (queued_ == 0) return false;
  std::unique_lock lock(mutex_);
  if (answers_.empty()) return false;
  const auto [slot, sample] = answers_.front();
  answers_.pop_front();
  queued_ = answers_.size();
  lock.unlock();
  if (sample->verdict == Verdict::kHit &&
      !Contents(nonce_, slot.object).Matches({&delivered_, 1}, slot.buffer)) {
    sample->verdict = Verdict::kWrong;
  }
  Free(slot);
  return true;
}

void AnswerChecker::Free(Slot slot) {
  std::unique_lock lock(mutex_);
  if (borrowers_.empty()) {
    free_.push_back(slot);
    --lent_;
    return;
  }
  const auto use = std::move(borrowers_.front());
  borrowers_.pop_front();
  lock.unlock();
  use(slot);
}

void AnswerChecker::AwaitIdle() {
  while (lent_ > 0) SleepFor(kPollSeconds);
}

double AnswerChecker::CpuSeconds() {
  double total = 0;
  for (std::jthread& thread : threads_) {
    clockid_t clock;
    timespec time{};
    if (pthread_getcpuclockid(thread.native_handle(), &clock) == 0) clock_gettime(clock, &time);
    total += time.tv_sec + time.tv_nsec * 1e-9;
  }
  return total;
}

}  // namespace rangewell::bench
