#include "client/runtime/refusals.h"

#include <absl/cleanup/cleanup.h>

#include <deque>
#include <utility>

namespace rangewell::client {
namespace {

constexpr size_t kMaxNested = 1 << 20;

struct Queue {
  const Refusals* owner;
  std::deque<std::function<void()>> work;
};
thread_local Queue* running = nullptr;  // A pointer, since an exiting thread has destroyed its objects.

}  // namespace

void Refusals::Run(std::function<void()> work) {
  if (running != nullptr && running->owner == this) {
    if (++nested_ <= kMaxNested) running->work.push_back(std::move(work));
    return;
  }
  Queue queue{this, {std::move(work)}};
  const absl::Cleanup restore = [outer = std::exchange(running, &queue)] { running = outer; };
  for (; !queue.work.empty(); queue.work.pop_front()) queue.work.front()();
}

}  // namespace rangewell::client
