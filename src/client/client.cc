// The public Client: an Engine, the threads that run it, and blocking forms of its calls.
#include "rangewell/client.h"

#include <semaphore.h>
#include <unistd.h>

#include <algorithm>
#include <future>
#include <mutex>
#include <thread>

#include "access/key_sources.h"
#include "base/limits.h"
#include "base/pool_address.h"
#include "base/text.h"
#include "base/values.h"
#include "client/dated_puts.h"
#include "client/engine.h"
#include "client/runtime/refusals.h"
#include "io/cancellation.h"
#include "io/fork_guard.h"
#include "io/host_limits.h"
#include "io/loop_threads.h"

namespace rangewell {
namespace {

using Deadline = std::chrono::steady_clock::time_point;

constexpr int kMaxThreads = 256;
constexpr Duration kConnectPause = 20ms;
// An attempt to connect gets this long past its deadline to say why it failed.
constexpr Duration kStuckAfter = 25ms;

int DefaultThreads() { return std::clamp(io::UsableCores() / 2, 1, 16); }

Result<bool> SwitchFromEnvironment(const std::string& variable, bool if_unset) {
  const std::string text = FromEnvironment(variable);
  Result<bool> value = text.empty() ? if_unset : ParseSwitch(text);
  if (!value.ok()) return Status(Code::kInvalid, variable + ": " + value.status().message());
  return value;
}

access::KeySources KeySourcesOf(const ClientOptions& options, bool insecure) {
  access::KeySources sources{.token = {options.token, Unwrapped(options.token_file)},
                             .tls = {Unwrapped(options.tls_ca_file)},
                             .only_user = insecure ? std::nullopt : std::optional(geteuid())};
  if (sources.token.empty())
    sources.token = {FromEnvironment("RANGEWELL_TOKEN"), FromEnvironment("RANGEWELL_TOKEN_FILE")};
  if (sources.tls.empty()) sources.tls.authority = FromEnvironment("RANGEWELL_TLS_CA");
  return sources;
}

Status CannotStart(const std::exception& error) {
  return {Code::kUnavailable, std::string("cannot start the client's threads (") + error.what() +
                                  "): raise the limits on open files (ulimit -n) and threads"};
}

// Starts an asynchronous call by giving `start` its callback, and returns the result.
template <typename T, typename Start>
T Await(Start start) {
  pthread_testcancel();
  const io::CancellationDeferred deferred;  // The call writes to this stack, and to the caller's buffers.
  sem_t ready;  // Not a mutex, for which the thread that ends calls might have to wait.
  sem_init(&ready, 0, 0);
  std::optional<T> result;
  start([&](T value) {
    result = std::move(value);
    sem_post(&ready);
  });
  while (sem_wait(&ready) != 0) {
  }
  sem_destroy(&ready);
  return std::move(*result);
}

// What to say of an attempt to connect that does not end in time. It may outlive the wait for it.
class LatestObstacle {
 public:
  explicit LatestObstacle(std::string_view address) : address_(address) {}

  void NoteDialing() {
    Set({Code::kUnavailable, "no pool answers in time at " + address_ + ". Check the address"});
  }
  void Set(Status status) {
    const std::lock_guard lock(mutex_);
    status_ = std::move(status);
  }
  Status Get() {
    const std::lock_guard lock(mutex_);
    return status_;
  }

 private:
  const std::string address_;
  std::mutex mutex_;
  Status status_{Code::kUnavailable,
                 "connecting to " + address_ +
                     " is stuck, on a token or certificate file or on a lock. If this process was forked "
                     "while another thread was using OpenSSL, spawn it instead"};
};

}  // namespace

struct Client::Impl {
  Impl(int thread_count, PoolAddress address, std::string name_space, access::KeyWatcher watcher,
       bool shared_memory)
      : keys(std::move(watcher)),
        threads(thread_count, "client"),
        timer(1, "timer"),
        engine(threads.loops(), *timer.loops().front(), std::move(address.servers), std::move(name_space),
               keys.credentials(), shared_memory, address.pool_id) {
    const auto on_exit = [this] { CloseForExit(); };
    threads.Start(nullptr, on_exit);
    timer.Start(
        [] {
          io::StopLastForForks();
          io::AskForShortTimeSlices();
        },
        on_exit);
  }
  ~Impl() { Stop(); }

  // The timer goes last, so that calls still end on time while a stuck thread is waited for.
  void Stop() {
    threads.Stop();
    timer.Stop();
  }

  // Only the first stops the threads.
  enum class Closer { kNobody, kDestructor, kExit };
  bool BeginClosing(Closer by) {
    Closer nobody = Closer::kNobody;
    return !abandoned() && closer.compare_exchange_strong(nobody, by);
  }

  // A callback has called exit(), so this thread of the client's will run the exit handlers, and nothing
  // more. No call may wait for it. The operations are left as they are, since one is on its stack.
  void CloseForExit() {
    if (!BeginClosing(Closer::kExit)) return;
    closed = true;
    Stop();
    engine.IgnoreStops();
    refusals.Run([this] { engine.TimeOutCalls(); });
  }

  static Result<std::shared_ptr<Impl>> Start(PoolAddress address, const ClientOptions& options);
  Status Reach(Deadline deadline, LatestObstacle& obstacle);

  // In a forked child, during the exit, or under a callback that exits, some of its threads will never end.
  // It is then never destroyed.
  bool abandoned() const { return process != getpid() || io::FrozenForExit() || closer == Closer::kExit; }

  Status CheckRunning() const {
    if (process != getpid())
      return {Code::kUnavailable, "this client was made before a fork: connect again in the child"};
    if (io::FrozenByThisThread())
      return {Code::kUnavailable, "the process is exiting, and the client's threads have been stopped"};
    return closed ? Status(Code::kUnavailable, "the client was closed") : Status();
  }

  // Ends a call that no thread would run. `keys` is for those that have a result for each.
  template <typename T>
  bool Refuses(Done<T>& done, size_t keys = 0) {
    const Status status = CheckRunning();
    if (status.ok()) return false;
    refusals.Run([=, done = std::move(done)] {
      if constexpr (std::ranges::range<T>) {
        done(T(keys, status));
      } else {
        done(status);
      }
    });
    return true;
  }

  const pid_t process = getpid();
  std::atomic<Closer> closer = Closer::kNobody;
  std::atomic<bool> closed = false;
  client::Refusals refusals;
  access::KeyWatcher keys;
  io::LoopThreads threads;
  io::LoopThreads timer;
  client::Engine engine;
};

Result<std::shared_ptr<Client::Impl>> Client::Impl::Start(PoolAddress address, const ClientOptions& options) {
  const auto destroy = [](Impl* impl) {
    if (impl->abandoned()) return;
    const io::CancellationDeferred deferred;
    impl->Stop();  // Unguarded, since they may be waiting for a fork.
    const io::ForkGuard guard;
    delete impl;
  };
  try {
    // Lets a client without a token use another user's pool on loopback; there is no figure. It is off
    // because any user of the host could pose as a server. Turn it on for an --insecure pool of a user whom
    // you trust. See journal/bugs/open-to-other-users.md.
    const Result<bool> insecure = SwitchFromEnvironment("RANGEWELL_INSECURE", false);
    if (!insecure.ok()) return insecure.status();
    auto keys = access::KeyWatcher::Start(KeySourcesOf(options, *insecure));
    if (!keys.ok()) return keys.status();
    const uint64_t tokens_pool = keys->credentials()->keys()->pool_id();
    if (address.pool_id == 0) address.pool_id = tokens_pool;
    if (tokens_pool != 0 && tokens_pool != address.pool_id) {
      return Status(Code::kInvalid, "the address names the pool " + FormatPoolId(address.pool_id) +
                                        ", but the token is for " + FormatPoolId(tokens_pool));
    }
    const io::ForkGuard guard;
    const int threads = options.threads != 0 ? options.threads : DefaultThreads();
    const Result<bool> shares = SwitchFromEnvironment("RANGEWELL_SHARED_MEMORY", true);
    if (!shares.ok()) return shares.status();
    return std::shared_ptr<Impl>(new Impl(threads, std::move(address), options.name_space, std::move(*keys),
                                          *shares && options.shared_memory),
                                 destroy);
  } catch (const std::exception& error) {
    return CannotStart(error);
  }
}

// A refusal is not final: clients are often started together with the pool, or while it restarts.
Status Client::Impl::Reach(Deadline deadline, LatestObstacle& obstacle) {
  const auto time_left = [&] { return deadline - Deadline::clock::now(); };
  obstacle.NoteDialing();
  for (;;) {
    auto reached = Await<Status>([&](auto done) { engine.Reach(time_left(), done); });
    if (!reached.ok()) obstacle.Set(reached);
    if (reached.code() != Code::kUnavailable || time_left() <= 2 * kConnectPause) return reached;
    std::this_thread::sleep_for(kConnectPause);
  }
}

Client::Client(std::shared_ptr<Impl> impl) : impl_(std::move(impl)) {}

// An open view keeps the rest, since closing its connection would let the node reuse its pages.
Client::~Client() {
  if (!impl_->BeginClosing(Impl::Closer::kDestructor)) return;
  const io::CancellationDeferred deferred;
  impl_->Stop();
  impl_->engine.IgnoreStops();
  const io::ForkGuard guard;
  impl_->closed = true;
  impl_->refusals.Run([this] { impl_->engine.EndCalls(); });
}

Result<std::unique_ptr<Client>> Client::Connect(std::string_view address, const ClientOptions& options) {
  pthread_testcancel();
  const io::CancellationDeferred deferred;
  auto pool = ParsePoolAddress(address);
  if (!pool.ok()) return pool.status();
  if (Status status = CheckNamespace(options.name_space); !status.ok()) return status;
  if (options.threads < 0 || options.threads > kMaxThreads) {
    return Status(Code::kInvalid,
                  "a client has 1 to " + std::to_string(kMaxThreads) + " threads, or 0 to let it choose");
  }
  // On a thread that can be left behind, since it may wait for a file or a lock that has no timeout.
  const Deadline deadline =
      Deadline::clock::now() + std::clamp<Duration>(options.connect_timeout, 0s, kMaxCallTime);
  const auto obstacle = std::make_shared<LatestObstacle>(address);
  std::packaged_task attempt([=, pool = std::move(*pool)]() -> Result<std::unique_ptr<Client>> {
    auto impl = Impl::Start(pool, options);
    io::FreeOpenSslThreadState();
    if (!impl.ok()) return impl.status();
    if (Status reached = (*impl)->Reach(deadline, *obstacle); !reached.ok()) return reached;
    return std::unique_ptr<Client>(new Client(std::move(*impl)));
  });
  auto outcome = attempt.get_future();
  std::thread thread;
  try {
    thread = std::thread(std::move(attempt));
  } catch (const std::system_error& error) {
    return CannotStart(error);
  }
  if (outcome.wait_until(deadline + kStuckAfter) == std::future_status::ready) {
    thread.join();
    return outcome.get();
  }
  outcome = {};  // A client that comes too late is then destroyed by that thread.
  thread.detach();
  return obstacle->Get();
}

Result<bool> Client::Put(std::string_view key, std::vector<ConstBuffer> data, PutOptions options) {
  return Await<Result<bool>>([&](auto done) { PutAsync(key, std::move(data), std::move(options), done); });
}

void Client::PutAsync(std::string_view key, std::vector<ConstBuffer> data, PutOptions options,
                      Done<Result<bool>> done) {
  DatedPuts::PutAsync(*this, key, std::move(data), std::move(options), std::nullopt, std::move(done));
}

void DatedPuts::PutAsync(Client& client, std::string_view key, std::vector<ConstBuffer> data,
                         PutOptions options, client::AsOf as_of, Client::Done<Result<bool>> done) {
  if (client.impl_->Refuses(done)) return;
  client.impl_->engine.PutAsync(key, std::move(data), std::move(options), std::move(done), as_of);
}

std::vector<Result<bool>> Client::PutMany(std::vector<ObjectPut> objects, PutManyOptions options) {
  return Await<std::vector<Result<bool>>>(
      [&](auto done) { PutManyAsync(std::move(objects), options, done); });
}

void Client::PutManyAsync(std::vector<ObjectPut> objects, PutManyOptions options,
                          Done<std::vector<Result<bool>>> done) {
  DatedPuts::PutManyAsync(*this, std::move(objects), options, std::nullopt, std::move(done));
}

void DatedPuts::PutManyAsync(Client& client, std::vector<ObjectPut> objects, PutManyOptions options,
                             client::AsOf as_of, Client::Done<std::vector<Result<bool>>> done) {
  if (client.impl_->Refuses(done, objects.size())) return;
  client.impl_->engine.PutManyAsync(std::move(objects), options, std::move(done), as_of);
}

Status Client::Read(std::string_view key, std::vector<Range> ranges, Buffer into, ReadOptions options) {
  std::vector<ObjectRead> objects;
  objects.push_back({std::string(key), std::move(ranges), {into}});
  return Read(std::move(objects), std::move(options));
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): every call takes its arguments, needed or not.
Status Client::Read(std::vector<ObjectRead> objects, ReadOptions options) {
  return Await<Status>([&](auto done) {
    if (Status refusal = TryReadAsync(objects, std::move(options), done); !refusal.ok())
      done(std::move(refusal));
  });
}

Status Client::TryReadAsync(const std::vector<ObjectRead>& objects, ReadOptions options, Done<Status> done) {
  if (Status status = impl_->CheckRunning(); !status.ok()) return status;
  return impl_->engine.TryReadAsync(objects, std::move(options), done);
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): every call takes its arguments, needed or not.
void Client::ReadAsync(std::vector<ObjectRead> objects, ReadOptions options, Done<Status> done) {
  if (impl_->Refuses(done)) return;
  impl_->engine.ReadAsync(objects, std::move(options), std::move(done));
}

Result<View> Client::OpenView(std::string_view key, const std::vector<Range>& ranges, ViewOptions options) {
  return Await<Result<View>>([&](auto done) { OpenViewAsync(key, ranges, options, done); });
}

void Client::OpenViewAsync(std::string_view key, const std::vector<Range>& ranges, ViewOptions options,
                           Done<Result<View>> done) {
  if (impl_->Refuses(done)) return;
  auto pin_client_too = [impl = impl_, done = std::move(done)](Result<View> view) {
    if (view.ok()) {
      // The client's own pin is released first, and the client when the deleter goes.
      view->pin = {new std::shared_ptr<void>(std::move(view->pin)), [impl](std::shared_ptr<void>* pin) {
                     const io::CancellationDeferred deferred;
                     if (impl->process == getpid()) delete pin;
                   }};
    }
    done(std::move(view));
  };
  impl_->engine.OpenViewAsync(key, ranges, options, std::move(pin_client_too));
}

Result<ObjectInfo> Client::Stat(std::string_view key, StatOptions options) {
  return std::move(StatMany({std::string(key)}, options).front());
}

std::vector<Result<ObjectInfo>> Client::StatMany(std::vector<std::string> keys, StatOptions options) {
  return Await<std::vector<Result<ObjectInfo>>>(
      [&](auto done) { StatAsync(std::move(keys), options, done); });
}

void Client::StatAsync(std::vector<std::string> keys, StatOptions options,
                       Done<std::vector<Result<ObjectInfo>>> done) {
  if (impl_->Refuses(done, keys.size())) return;
  impl_->engine.StatAsync(std::move(keys), options, std::move(done));
}

Result<bool> Client::Remove(std::string_view key, Duration timeout) {
  return Await<Result<bool>>([&](auto done) { RemoveAsync(key, timeout, done); });
}

void Client::RemoveAsync(std::string_view key, Duration timeout, Done<Result<bool>> done) {
  RemoveAsync(key, timeout, {}, std::move(done));
}

void Client::RemoveAsync(std::string_view key, Duration timeout, const std::stop_token& stop,
                         Done<Result<bool>> done) {
  if (impl_->Refuses(done)) return;
  impl_->engine.RemoveAsync(key, timeout, std::move(done), stop);
}

Result<bool> Client::Contains(std::string_view key, StatOptions options) {
  const Status status = Stat(key, options).status();
  return status.ok() || status.code() == Code::kMiss ? Result<bool>(status.ok()) : status;
}

Result<ListPage> Client::List(const ListOptions& options) {
  return Await<Result<ListPage>>([&](auto done) { ListAsync(options, done); });
}

void Client::ListAsync(const ListOptions& options, Done<Result<ListPage>> done) {
  if (impl_->Refuses(done)) return;
  impl_->engine.ListAsync(options, std::move(done));
}

Result<uint64_t> Client::Clear(ClearOptions options) {
  return Await<Result<uint64_t>>([&](auto done) { ClearAsync(std::move(options), done); });
}

void Client::ClearAsync(ClearOptions options, Done<Result<uint64_t>> done) {
  ClearAsync(std::move(options), {}, std::move(done));
}

void Client::ClearAsync(ClearOptions options, const std::stop_token& stop, Done<Result<uint64_t>> done) {
  if (impl_->Refuses(done)) return;
  impl_->engine.ClearAsync(std::move(options), std::move(done), stop);
}

Result<uint64_t> Client::ClearPrefix(std::string_view prefix, ClearOptions options) {
  return Await<Result<uint64_t>>([&](auto done) { ClearPrefixAsync(prefix, std::move(options), {}, done); });
}

void Client::ClearPrefixAsync(std::string_view prefix, ClearOptions options, const std::stop_token& stop,
                              Done<Result<uint64_t>> done) {
  if (impl_->Refuses(done)) return;
  impl_->engine.ClearPrefixAsync(prefix, std::move(options), std::move(done), stop);
}

std::vector<Result<Explanation>> Client::Explain(std::vector<std::string> keys, Duration timeout) {
  return Await<std::vector<Result<Explanation>>>(
      [&](auto done) { ExplainAsync(std::move(keys), timeout, {}, done); });
}

void Client::ExplainAsync(std::vector<std::string> keys, Duration timeout, const std::stop_token& stop,
                          Done<std::vector<Result<Explanation>>> done) {
  if (impl_->Refuses(done, keys.size())) return;
  impl_->engine.ExplainAsync(std::move(keys), timeout, std::move(done), stop);
}

std::vector<Result<bool>> Client::Pin(std::vector<std::string> keys, Duration duration, Duration timeout) {
  return Await<std::vector<Result<bool>>>(
      [&](auto done) { PinAsync(std::move(keys), duration, timeout, {}, done); });
}

void Client::PinAsync(std::vector<std::string> keys, Duration duration, Duration timeout,
                      const std::stop_token& stop, Done<std::vector<Result<bool>>> done) {
  if (impl_->Refuses(done, keys.size())) return;
  impl_->engine.PinAsync(std::move(keys), duration, timeout, std::move(done), stop);
}

std::vector<Result<bool>> Client::Prefetch(std::vector<std::string> keys, Duration timeout) {
  return Await<std::vector<Result<bool>>>(
      [&](auto done) { PrefetchAsync(std::move(keys), timeout, {}, done); });
}

void Client::PrefetchAsync(std::vector<std::string> keys, Duration timeout, const std::stop_token& stop,
                           Done<std::vector<Result<bool>>> done) {
  if (impl_->Refuses(done, keys.size())) return;
  impl_->engine.PrefetchAsync(std::move(keys), timeout, std::move(done), stop);
}

Status Client::Touch(const std::vector<std::string>& chain) {
  if (Status status = impl_->CheckRunning(); !status.ok()) return status;
  return impl_->engine.Touch(chain);
}

Status Client::Drain(std::string_view node, DrainOptions options) {
  return Await<Status>([&](auto done) { DrainAsync(node, std::move(options), done); });
}

void Client::DrainAsync(std::string_view node, DrainOptions options, Done<Status> done) {
  DrainAsync(node, std::move(options), {}, std::move(done));
}

void Client::DrainAsync(std::string_view node, DrainOptions options, const std::stop_token& stop,
                        Done<Status> done) {
  if (impl_->Refuses(done)) return;
  impl_->engine.DrainAsync(node, /*cancel=*/false, std::move(options), std::move(done), stop);
}

Result<ResizeReport> Client::Resize(std::string_view node, uint64_t memory, Duration timeout) {
  return Await<Result<ResizeReport>>([&](auto done) { ResizeAsync(node, memory, timeout, {}, done); });
}

void Client::ResizeAsync(std::string_view node, uint64_t memory, Duration timeout,
                         const std::stop_token& stop, Done<Result<ResizeReport>> done) {
  if (impl_->Refuses(done)) return;
  impl_->engine.ResizeAsync(node, memory, timeout, std::move(done), stop);
}

Result<bool> Client::Forget(std::string_view address, ForgetOptions options) {
  return Await<Result<bool>>([&](auto done) {
    if (Done<Result<bool>> ended = done; !impl_->Refuses(ended))
      impl_->engine.ForgetAsync(address, options, done);
  });
}

Status Client::CancelDrain(std::string_view node, Duration timeout) {
  return Await<Status>([&](auto done) { CancelDrainAsync(node, timeout, done); });
}

void Client::CancelDrainAsync(std::string_view node, Duration timeout, Done<Status> done) {
  CancelDrainAsync(node, timeout, {}, std::move(done));
}

void Client::CancelDrainAsync(std::string_view node, Duration timeout, const std::stop_token& stop,
                              Done<Status> done) {
  if (impl_->Refuses(done)) return;
  impl_->engine.DrainAsync(node, /*cancel=*/true, {timeout}, std::move(done), stop);
}

Status Client::SetQuota(std::string_view name_space, std::optional<uint64_t> bytes, Duration timeout) {
  return Await<Status>([&](auto done) { SetQuotaAsync(name_space, bytes, timeout, done); });
}

void Client::SetQuotaAsync(std::string_view name_space, std::optional<uint64_t> bytes, Duration timeout,
                           Done<Status> done) {
  SetQuotaAsync(name_space, bytes, timeout, {}, std::move(done));
}

void Client::SetQuotaAsync(std::string_view name_space, std::optional<uint64_t> bytes, Duration timeout,
                           const std::stop_token& stop, Done<Status> done) {
  if (impl_->Refuses(done)) return;
  impl_->engine.SetQuotaAsync(name_space, bytes, timeout, std::move(done), stop);
}

Result<std::optional<uint64_t>> Client::Quota(std::string_view name_space, Duration timeout) {
  return Await<Result<std::optional<uint64_t>>>([&](auto done) { QuotaAsync(name_space, timeout, done); });
}

void Client::QuotaAsync(std::string_view name_space, Duration timeout,
                        Done<Result<std::optional<uint64_t>>> done) {
  if (impl_->Refuses(done)) return;
  impl_->engine.QuotaAsync(name_space, timeout, std::move(done));
}

Result<PoolStatus> Client::Describe(Duration timeout) {
  return Await<Result<PoolStatus>>([&](auto done) { DescribeAsync(timeout, done); });
}

void Client::DescribeAsync(Duration timeout, Done<Result<PoolStatus>> done) {
  if (impl_->Refuses(done)) return;
  impl_->engine.DescribeAsync(timeout, std::move(done));
}

Result<CapacityPlan> Client::Plan(std::optional<std::string> name_space, Duration timeout) {
  return Await<Result<CapacityPlan>>([&](Done<Result<CapacityPlan>> done) {
    if (!impl_->Refuses(done)) impl_->engine.PlanAsync(std::move(name_space), timeout, std::move(done));
  });
}

Counters Client::counters() const { return impl_->engine.counters(); }

}  // namespace rangewell
