#include "io/loop_threads.h"

#include <pthread.h>
#include <semaphore.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "io/epoll_loop.h"
#include "io/fork_guard.h"

namespace rangewell::io {
namespace {

// exit() destroys the calling thread's objects before anything else.
struct ExitWatch {
  ~ExitWatch() {
    if (on_exit) on_exit();
  }
  std::function<void()> on_exit;
};

}  // namespace

LoopThreads::LoopThreads(int count, std::string name) : name_(std::move(name)) {
  for (int i = 0; i < count; ++i) loops_.push_back(std::make_unique<EpollLoop>());
}

LoopThreads::~LoopThreads() { Stop(); }

std::vector<Loop*> LoopThreads::loops() const {
  std::vector<Loop*> loops;
  for (const auto& loop : loops_) loops.push_back(loop.get());
  return loops;
}

void LoopThreads::Start(void (*prepare)(), const std::function<void()>& on_exit) {
  constexpr size_t kMaxThreadName = 15;
  for (const auto& loop : loops_) {
    // A thread that is starting may hold the allocator's locks, and cannot yet hold a ForkGuard. So it is
    // waited for, under the caller's.
    sem_t started;
    sem_init(&started, 0, 0);
    std::string name = ("rw-" + name_ + "-" + std::to_string(threads_.size())).substr(0, kMaxThreadName);
    threads_.emplace_back([&loop = *loop, name, prepare, &on_exit, &started] {
      thread_local ExitWatch watch{on_exit};
      pthread_setname_np(pthread_self(), name.c_str());
      if (prepare != nullptr) prepare();
      sem_post(&started);
      loop.Run();
      watch.on_exit = nullptr;
      FreeOpenSslThreadState();
    });
    while (sem_wait(&started) != 0) {
    }
    sem_destroy(&started);
  }
}

void LoopThreads::Stop() {
  for (auto& loop : loops_) loop->Stop();
  for (auto& thread : threads_)
    thread.get_id() == std::this_thread::get_id() ? thread.detach() : thread.join();
  threads_.clear();
}

void AskForShortTimeSlices() {
  if (prctl(PR_GET_SECCOMP) > 0) return;  // A filter may kill whoever asks, as systemd's do.
  struct {                                // The kernel's sched_attr, whose header clashes with libc's.
    uint32_t size, policy;
    uint64_t flags;
    int32_t nice;
    uint32_t priority;
    uint64_t runtime_ns, deadline, period;
  } attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0 ||
      attributes.policy != SCHED_OTHER)
    return;
  attributes.runtime_ns = 100'000;  // The least that it allows.
  attributes.flags |= 1;            // SCHED_FLAG_RESET_ON_FORK, for what a caller's callback starts.
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace rangewell::io
