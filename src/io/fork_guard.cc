#include "io/fork_guard.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <link.h>
#include <openssl/crypto.h>
#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cstdlib>
#include <ctime>
#include <map>
#include <mutex>
#include <vector>

#include "base/check.h"

namespace rangewell::io {
namespace {

// Only a thread that is stuck, say in a callback that waits for the thread that forks, takes this long.
constexpr time_t kLongestWaitSeconds = 2;

// Guards read them, and a fork or the exit writes them. Busy loops would starve a writer of
// std::shared_mutex.
constexpr pthread_rwlock_t kUnlocked = PTHREAD_RWLOCK_WRITER_NONRECURSIVE_INITIALIZER_NP;
// They close in this order.
std::array<pthread_rwlock_t, 2> gates = {kUnlocked, kUnlocked};
thread_local size_t own_gate = 0;
thread_local int guards = 0;
thread_local std::array<bool, 2> closed_gates = {};
std::atomic<bool> frozen = false;
thread_local bool exiting = false;

// It is never destroyed, since threads use it during the exit.
struct Private {
  std::vector<bool> descriptors;  // By number.
  std::map<std::byte*, size_t> ranges;
};
std::mutex private_mutex;
Private* private_to_process = nullptr;

// The gates also close while this thread has a guard, so a callback may fork or exit.
void CloseGates() {
  if (guards++ > 0) pthread_rwlock_unlock(&gates[own_gate]);
  timespec deadline{};
  clock_gettime(CLOCK_REALTIME, &deadline);
  deadline.tv_sec += kLongestWaitSeconds;
  for (size_t i = 0; i < gates.size(); ++i)
    closed_gates[i] = pthread_rwlock_timedwrlock(&gates[i], &deadline) == 0;
}

void BeforeFork() {
  if (!frozen) CloseGates();
  private_mutex.lock();
}

void AfterFork() {
  private_mutex.unlock();
  if (frozen) return;
  for (size_t i = 0; i < gates.size(); ++i) {
    if (closed_gates[i]) pthread_rwlock_unlock(&gates[i]);
  }
  if (--guards > 0) pthread_rwlock_rdlock(&gates[own_gate]);
}

void AfterForkInChild() {
  const int null = open("/dev/null", O_RDWR | O_CLOEXEC);
  for (int descriptor = 0; descriptor < std::ssize(private_to_process->descriptors); ++descriptor) {
    if (private_to_process->descriptors[descriptor] && dup3(null, descriptor, O_CLOEXEC) < 0)
      close(descriptor);
  }
  close(null);
  for (const auto& [address, bytes] : private_to_process->ranges)
    mmap(address, bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED_NOREPLACE, -1, 0);
  *private_to_process = {};
  gates = {kUnlocked, kUnlocked};  // They count waiters that do not exist here.
  closed_gates = {};
  AfterFork();
}

[[gnu::constructor(101)]] void Install() {
  private_to_process = new Private;
  RW_CHECK(pthread_atfork(BeforeFork, AfterFork, AfterForkInChild) == 0);
#if OPENSSL_VERSION_MAJOR < 4
  // OpenSSL cleans up in an exit handler, unless this is its first use. It keeps a pointer into this library,
  // which must therefore never be unloaded.
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  OPENSSL_atexit(FreezeForExit);
  Dl_info unused{};
  link_map* library = nullptr;
  if (dladdr1(&frozen, &unused, reinterpret_cast<void**>(&library), RTLD_DL_LINKMAP) != 0 &&
      *library->l_name != '\0')
    dlopen(library->l_name, RTLD_LAZY | RTLD_NOLOAD | RTLD_NODELETE);
#endif
}

// This runs after every exit handler, whenever the library was loaded. So those can still use a client.
[[gnu::destructor(101)]] void Uninstall() { FreezeForExit(); }

}  // namespace

ForkGuard::ForkGuard() {
  if (guards++ == 0) pthread_rwlock_rdlock(&gates[own_gate]);
}

ForkGuard::~ForkGuard() {
  if (--guards == 0) pthread_rwlock_unlock(&gates[own_gate]);
}

void StopLastForForks() { own_gate = 1; }

void FreeOpenSslThreadState() {
  const ForkGuard guard;
  OPENSSL_thread_stop();
}

void FreezeForExit() {
  exiting = true;
  if (!frozen.exchange(true)) CloseGates();
}

bool FrozenForExit() { return frozen; }

bool FrozenByThisThread() { return exiting; }

void HideFromChildren(int descriptor) {
  const std::lock_guard lock(private_mutex);
  std::vector<bool>& hidden = private_to_process->descriptors;
  if (descriptor >= std::ssize(hidden)) hidden.resize(descriptor + 1);
  hidden[descriptor] = true;
}

void StopHidingFromChildren(int descriptor) {
  const std::lock_guard lock(private_mutex);
  std::vector<bool>& hidden = private_to_process->descriptors;
  if (descriptor < std::ssize(hidden)) hidden[descriptor] = false;
}

void ReserveInChildren(Buffer range) {
  const std::lock_guard lock(private_mutex);
  private_to_process->ranges[range.data()] = range.size();
}

void StopReservingInChildren(Buffer range) {
  const std::lock_guard lock(private_mutex);
  private_to_process->ranges.erase(range.data());
}

}  // namespace rangewell::io
