#include "client/engine.h"

#include <fmt/format.h>

#include "base/ids.h"
#include "base/read_trace.h"
#include "base/values.h"
#include "client/lookup/touch.h"
#include "client/operations/describe_operation.h"
#include "client/operations/drain_operation.h"
#include "client/operations/forget_operation.h"
#include "client/operations/namespace_operations.h"
#include "client/operations/object_calls.h"
#include "client/operations/put/put_many_operation.h"
#include "client/operations/put/put_operation.h"
#include "client/operations/quota_operation.h"
#include "client/operations/read_operation.h"
#include "client/operations/remove_operation.h"
#include "client/operations/resize_operation.h"
#include "client/operations/stat_operation.h"
#include "client/operations/view_operation.h"
#include "wire/absent_nodes.h"
#include "wire/resize.h"

namespace rangewell::client {
namespace {

Status Overloaded(std::string_view calls = "calls") {
  return {Code::kBusy, fmt::format("this client has more {} in flight than it can finish in time", calls)};
}

// Launches the operation that `make` returns, or else ends the call as busy.
template <typename T, typename Make>
void Launch(Context& context, const CallPtr<T>& call, IoThread& io_thread, Make make) {
  if (io_thread.full()) {
    Fail(*call, Overloaded());
    return context.calls.Reject(call);
  }
  context.calls.Add(call);
  io_thread.Launch(make(), call);
}

// The same for a change, whose call `stop` ends. `make` is given that call.
template <typename T, typename Make>
void LaunchChange(Context& context, Time deadline, std::type_identity_t<T> timed_out,
                  const std::stop_token& stop, Engine::Done<T> done, Make make) {
  const auto on_stop = std::make_shared<std::optional<std::stop_callback<io::Callback>>>();
  const auto call = NewCall<T>(deadline, std::move(timed_out),
                               [on_stop, done = std::move(done)](T answer) { done(std::move(answer)); });
  Launch(context, call, *context.io_threads.front(), [&] { return make(call); });
  on_stop->emplace(stop, [begun = std::weak_ptr(call), stops = context.stops] {
    const std::shared_ptr<StopGate> gate = stops;  // Ending the call destroys this callback.
    if (const auto running = begun.lock()) gate->Admit([&] { running->Revoke(); });
  });
}

// So that adding it to a time cannot overflow.
Duration Bounded(Duration timeout) { return std::clamp<Duration>(timeout, 0s, 24h); }

Status CheckTtl(std::optional<Duration> ttl) {
  if (!ttl || (*ttl > 0s && *ttl <= kMaxTtl)) return {};
  return {Code::kInvalid,
          fmt::format("a ttl is above 0 and at most {} days: leave it out for an object that never expires",
                      kMaxTtl.count())};
}

// Returns the object's size. It drops empty buffers, since a run of them would be stepped over in one turn of
// a loop.
Result<uint64_t> CheckObject(std::vector<ConstBuffer>& data, const std::string& attributes) {
  if (data.size() > kMaxBuffersPerCall)
    return Status(Code::kInvalid, fmt::format("a put has at most {} buffers: join some", kMaxBuffersPerCall));
  std::erase_if(data, [](ConstBuffer buffer) { return buffer.empty(); });
  uint64_t size = 0;
  for (ConstBuffer buffer : data) size += buffer.size();
  if (size > kMaxObjectBytes || attributes.size() > kMaxAttributeBytes) {
    return Status(Code::kInvalid, fmt::format("an object has at most {} GiB, and {} KiB of attributes",
                                              kMaxObjectBytes / kGiB, kMaxAttributeBytes / kKiB));
  }
  return size;
}

// Qualifies their keys, and returns their sizes.
Result<std::vector<uint64_t>> CheckObjects(const std::string& name_space, std::vector<ObjectPut>& objects) {
  if (objects.size() > kMaxKeysPerCall)
    return Status(Code::kInvalid, fmt::format("a call has at most {} keys: split it", kMaxKeysPerCall));
  std::vector<uint64_t> sizes;
  sizes.reserve(objects.size());
  for (ObjectPut& object : objects) {
    Result<std::string> qualified = QualifiedKey(name_space, object.key);
    const Result<uint64_t> size =
        qualified.ok() ? CheckObject(object.data, object.attributes) : qualified.status();
    if (!size.ok()) return MalformedObject(sizes.size(), size.status());
    object.key = std::move(*qualified);
    sizes.push_back(*size);
  }
  return sizes;
}

}  // namespace

Engine::Engine(const std::vector<io::Loop*>& loops, io::Loop& timer_loop, std::vector<std::string> metas,
               std::string name_space, const access::CredentialsPtr& credentials, bool shared_memory,
               uint64_t pool_id)
    : name_space_(std::move(name_space)),
      context_(std::make_unique<Context>(loops, timer_loop, PoolAddress{pool_id, std::move(metas)},
                                         credentials, shared_memory)) {}

Engine::~Engine() { EndCalls(); }

void Engine::IgnoreStops() { context_->stops->Close(); }

void Engine::TimeOutCalls() { context_->calls.EndAll(); }

void Engine::EndCalls() {
  for (auto& io_thread : context_->io_threads) io_thread->DropFetches();
  for (auto& io_thread : context_->io_threads) io_thread->EndOperations();
  context_->calls.EndAll();
  if (context_->local_nodes) context_->local_nodes->RetireAll();
  context_->views.LoopsStopped();
}

Time Engine::Now() const { return context_->meta_loop().Now(); }

Counters Engine::counters() const {
  Counters counters = context_->tallies.Snapshot();
  if (context_->local_nodes) {
    counters.shared_bytes_received = context_->local_nodes->bytes_received;
    counters.shared_bytes_sent = context_->local_nodes->bytes_sent;
  }
  return counters;
}

template <typename T>
void Engine::Reject(std::type_identity_t<T> answer, Done<T> done) {
  context_->calls.Reject(NewCall<T>(kLongAgo, std::move(answer), std::move(done)));
}

void Engine::Reach(Duration timeout, Done<Status> done) {
  context_->meta_loop().Post([&router = context_->router, timeout, done = std::move(done)] {
    router.Reach(Bounded(timeout), [&router, done](const Status& reached) {
      done(reached.ok() ? router.CheckOnePoolIsMeant() : reached);
    });
  });
}

void Engine::PutAsync(std::string_view key, std::vector<ConstBuffer> data, PutOptions options,
                      Done<Result<bool>> done, AsOf as_of) {
  Time began = Now();
  Result<std::string> qualified = QualifiedKey(name_space_, key);
  if (!qualified.ok()) return Reject(qualified.status(), std::move(done));
  const Result<uint64_t> size = CheckObject(data, options.attributes);
  if (!size.ok()) return Reject(size.status(), std::move(done));
  if (Status ttl = CheckTtl(options.ttl); !ttl.ok()) return Reject(std::move(ttl), std::move(done));
  options.timeout = Bounded(options.timeout);
  IoThread& io_thread = context_->IoThreadForPut(IsSmallObject(*size, options.attributes));
  const auto ticket =
      io_thread.full() ? std::nullopt : context_->admission.AdmitPut(*size, options.timeout, began);
  if (!ticket) return Reject(Overloaded(), std::move(done));
  const auto call = NewCall<Result<bool>>(began + options.timeout, ChangeTimedOut(), std::move(done));
  call->Guard(options.on_progress);
  context_->calls.Add(call);
  io_thread.Launch(
      std::make_unique<PutOperation>(*context_, std::move(*qualified), std::move(data), *size,
                                     std::move(options), as_of, call, /*data_access=*/call, ticket),
      call);
}

void Engine::PutManyAsync(std::vector<ObjectPut> objects, PutManyOptions options,
                          Done<std::vector<Result<bool>>> done, AsOf as_of) {
  const Time began = Now();
  const size_t count = objects.size();
  Batch batch(std::move(objects));
  const auto sizes = CheckObjects(name_space_, batch.objects);
  using Outcomes = PutManyOperation::Outcomes;
  if (!sizes.ok()) return Reject(Outcomes(count, sizes.status()), std::move(done));
  if (!context_->admission.AdmitBatch(began)) return Reject(Outcomes(count, Overloaded()), std::move(done));
  if (const Status ttl = CheckTtl(options.ttl); !ttl.ok())
    return Reject(Outcomes(count, ttl), std::move(done));
  options.timeout = Bounded(options.timeout);
  const Status too_late(Code::kTimeout, "the call's time ran out before this put began");
  const auto call = NewCall<Outcomes>(began + options.timeout, Outcomes(count, too_late), std::move(done));
  Launch(*context_, call, *context_->io_threads.front(), [&] {
    return std::make_unique<PutManyOperation>(*context_, std::move(batch), *sizes, options, as_of, call);
  });
}

void Engine::ReadAsync(const std::vector<ObjectRead>& objects, ReadOptions options, Done<Status> done) {
  if (Status refusal = TryReadAsync(objects, std::move(options), done); !refusal.ok())
    Reject(std::move(refusal), std::move(done));
}

Status Engine::TryReadAsync(const std::vector<ObjectRead>& objects, ReadOptions options, Done<Status>& done) {
  Time began = Now();
  options.timeout = Bounded(options.timeout);
  // On the caller's thread, where it holds up no other call.
  Cutoff cutoff([this, deadline = began + options.timeout] { return Now() >= deadline; });
  auto plans = PlanRead(name_space_, objects, cutoff);
  if (plans.status().code() == Code::kTimeout) CountRead(context_->tallies, plans.status());
  if (!plans.ok()) return plans.status();
  uint64_t bytes = 0;
  for (const ObjectPlan& object : *plans) bytes += object.plan.fetched_bytes();
  IoThread& io_thread = context_->IdlestIoThread();
  // Of a chain of objects, the last is the likeliest to be new.
  const bool placed = plans->empty() || context_->resolver.cache().Peek(plans->back().key) != nullptr;
  const bool behind_others = !placed && context_->resolver.ServersOverloaded(began);
  const auto ticket = io_thread.full()
                          ? std::nullopt
                          : context_->admission.Admit(bytes, options.timeout, began, placed, behind_others);
  if (!ticket) {
    Status refusal = Overloaded("reads");
    CountRead(context_->tallies, refusal);
    return refusal;
  }
  const auto call = MakeRecycled<ReadCall>(began + options.timeout, context_->tallies, std::move(done));
  TraceRead(call.get(), ReadPhase::kThread);
  call->Guard(options.on_progress);
  context_->calls.Add(call);
  io_thread.Launch(
      std::make_unique<ReadOperation>(*context_, std::move(*plans), std::move(options), *ticket, call), call);
  return {};
}

void Engine::OpenViewAsync(std::string_view key, const std::vector<Range>& ranges, ViewOptions options,
                           Done<Result<View>> done) {
  const Time began = Now();
  Result<std::string> qualified = QualifiedKey(name_space_, key);
  if (!qualified.ok()) return Reject(qualified.status(), std::move(done));
  Result<std::vector<Extent>> extents = PlanView(ranges);
  if (!extents.ok()) return Reject(extents.status(), std::move(done));
  options.timeout = Bounded(options.timeout);
  const auto call = NewCall<Result<View>>(
      began + options.timeout, Status(Code::kTimeout, "the view was not opened in time"), std::move(done));
  Launch(*context_, call, context_->IdlestIoThread(), [&] {
    return std::make_unique<ViewOperation>(*context_, std::move(*qualified), std::move(*extents), options,
                                           began, call);
  });
}

void Engine::StatAsync(std::vector<std::string> keys, StatOptions options,
                       Done<std::vector<Result<ObjectInfo>>> done) {
  const Time began = Now();
  using Results = StatOperation::Results;
  if (keys.size() > kMaxKeysPerCall) {
    const Status why(Code::kInvalid, fmt::format("a stat has at most {} keys: split it", kMaxKeysPerCall));
    return Reject(Results(keys.size(), why), std::move(done));
  }
  options.timeout = Bounded(options.timeout);
  Results results(keys.size(), Status(Code::kTimeout, "no meta server answered in time"));
  if (options.timeout == 0s) {
    StatOperation::AnswerFromCache(*context_, name_space_, keys, options, began, results);
    return Reject(std::move(results), std::move(done));
  }
  const auto call = NewCall<Results>(began + options.timeout, std::move(results), std::move(done));
  Launch(*context_, call, *context_->io_threads.front(), [&] {
    return std::make_unique<StatOperation>(*context_, name_space_, std::move(keys), options, began, call);
  });
}

void Engine::RemoveAsync(std::string_view key, Duration timeout, Done<Result<bool>> done,
                         const std::stop_token& stop) {
  Result<std::string> qualified = QualifiedKey(name_space_, key);
  if (!qualified.ok()) return Reject(qualified.status(), std::move(done));
  LaunchChange(*context_, Now() + Bounded(timeout), ChangeTimedOut(), stop, std::move(done),
               [&](const auto& call) {
                 return std::make_unique<RemoveOperation>(*context_, std::move(*qualified), call);
               });
}

void Engine::ListAsync(const ListOptions& options, Done<Result<ListPage>> done) {
  Result<wire::List> request = ListOperation::FirstRequest(name_space_, options);
  if (!request.ok()) return Reject(request.status(), std::move(done));
  const auto call =
      NewCall<Result<ListPage>>(Now() + Bounded(options.timeout),
                                Status(Code::kTimeout, "no meta server answered in time"), std::move(done));
  Launch(*context_, call, *context_->io_threads.front(),
         [&] { return std::make_unique<ListOperation>(*context_, std::move(*request), call); });
}

void Engine::ClearAsync(ClearOptions options, Done<Result<uint64_t>> done, const std::stop_token& stop) {
  Clear("", std::move(options), std::move(done), stop);
}

void Engine::ClearPrefixAsync(std::string_view prefix, ClearOptions options, Done<Result<uint64_t>> done,
                              const std::stop_token& stop) {
  if (Status valid = CheckClearedPrefix(prefix); !valid.ok())
    return Reject(std::move(valid), std::move(done));
  Clear(prefix, std::move(options), std::move(done), stop);
}

void Engine::Clear(std::string_view prefix, ClearOptions options, Done<Result<uint64_t>> done,
                   const std::stop_token& stop) {
  LaunchChange(*context_, Now() + Bounded(options.timeout), ClearOperation::TimedOut(), stop, std::move(done),
               [&](const auto& call) {
                 call->Guard(options.on_progress);
                 return std::make_unique<ClearOperation>(*context_, fmt::format("{}/{}", name_space_, prefix),
                                                         std::move(options), call);
               });
}

template <typename T>
void Engine::CallAboutObjects(const wire::ObjectCall& request, std::vector<std::string> keys,
                              Duration timeout, Done<std::vector<Result<T>>> done,
                              const std::stop_token& stop) {
  const Time began = Now();
  const auto all = [count = keys.size()](const Status& status) {
    return std::vector<Result<T>>(count, status);
  };
  if (keys.empty() || keys.size() > kMaxKeysPerCall) {
    return Reject(all({Code::kInvalid, fmt::format("a call has at most {} keys: split it", kMaxKeysPerCall)}),
                  std::move(done));
  }
  for (std::string& key : keys) {
    Result<std::string> qualified = QualifiedKey(name_space_, key);
    if (!qualified.ok()) return Reject(all(qualified.status()), std::move(done));
    key = std::move(*qualified);
  }
  LaunchChange(*context_, began + Bounded(timeout), all({Code::kTimeout, "no meta server answered in time"}),
               stop, std::move(done), [&](const auto& call) {
                 return std::make_unique<ObjectCallsOperation<T>>(*context_, request, std::move(keys), call);
               });
}

void Engine::ExplainAsync(std::vector<std::string> keys, Duration timeout,
                          Done<std::vector<Result<Explanation>>> done, const std::stop_token& stop) {
  CallAboutObjects<Explanation>({}, std::move(keys), timeout, std::move(done), stop);
}

void Engine::PinAsync(std::vector<std::string> keys, Duration duration, Duration timeout,
                      Done<std::vector<Result<bool>>> done, const std::stop_token& stop) {
  if (duration < 0s || duration > kMaxPin) {
    const Status why(Code::kInvalid, fmt::format("a pin lasts for 0 seconds to {} days", kMaxPin.count()));
    return Reject(std::vector<Result<bool>>(keys.size(), why), std::move(done));
  }
  wire::ObjectCall request;
  request.set_kind(wire::ObjectCall::PIN);
  request.set_pin_ms(wire::ToPinMillis(duration));
  CallAboutObjects<bool>(request, std::move(keys), timeout, std::move(done), stop);
}

void Engine::PrefetchAsync(std::vector<std::string> keys, Duration timeout,
                           Done<std::vector<Result<bool>>> done, const std::stop_token& stop) {
  wire::ObjectCall request;
  request.set_kind(wire::ObjectCall::PREFETCH);
  CallAboutObjects<bool>(request, std::move(keys), timeout, std::move(done), stop);
}

Status Engine::Touch(const std::vector<std::string>& chain) {
  if (chain.size() > kMaxKeysPerTouch)
    return {Code::kInvalid,
            fmt::format("a touch has at most {} keys: give the first ones", kMaxKeysPerTouch)};
  std::vector<std::string> keys;
  for (const std::string& key : chain) {
    Result<std::string> qualified = QualifiedKey(name_space_, key);
    if (!qualified.ok()) return qualified.status();
    keys.push_back(std::move(*qualified));
  }
  context_->touches.Send(context_->meta_loop(), context_->router, std::move(keys));
  return {};
}

void Engine::DrainAsync(std::string_view node, bool cancel, DrainOptions options, Done<Status> done,
                        const std::stop_token& stop) {
  const Result<HostAndPort> address = ParseAddress(node);
  if (!address.ok()) return Reject(address.status(), std::move(done));
  Status timed_out(Code::kTimeout, fmt::format("{} has not confirmed the order. Ask again", node));
  LaunchChange(*context_, Now() + Bounded(options.timeout), std::move(timed_out), stop, std::move(done),
               [&](const auto& call) {
                 call->Guard(options.on_progress);
                 return std::make_unique<DrainOperation>(*context_, address->ToString(), cancel,
                                                         std::move(options), call);
               });
}

void Engine::ResizeAsync(std::string_view node, uint64_t memory, Duration timeout,
                         Done<Result<ResizeReport>> done, const std::stop_token& stop) {
  const Result<HostAndPort> address = ParseAddress(node);
  if (!address.ok()) return Reject(address.status(), std::move(done));
  if (memory < wire::kMinResize) {
    return Reject(Status(Code::kInvalid, fmt::format("a node has at least {} bytes. To empty one, drain it",
                                                     wire::kMinResize)),
                  std::move(done));
  }
  LaunchChange(*context_, Now() + Bounded(timeout), Status(Code::kTimeout, "no meta server answered in time"),
               stop, std::move(done), [&](const auto& call) {
                 return std::make_unique<ResizeOperation>(*context_, address->ToString(), memory, call);
               });
}

void Engine::ForgetAsync(std::string_view process, ForgetOptions options, Done<Result<bool>> done) {
  const Result<HostAndPort> address = ParseAddress(process);
  const bool group = process == wire::kAbsentNodes;
  if (!group && !address.ok()) return Reject(address.status(), std::move(done));
  const auto call = NewCall<Result<bool>>(
      Now() + Bounded(options.timeout),
      Status(Code::kTimeout, "not every meta server has answered. Ask again"), std::move(done));
  Launch(*context_, call, *context_->io_threads.front(), [&] {
    return std::make_unique<ForgetOperation>(*context_, group ? std::string(process) : address->ToString(),
                                             options.dry_run, call);
  });
}

void Engine::CallAboutQuota(std::string_view name_space, bool set, std::optional<uint64_t> bytes,
                            Duration timeout, Done<Result<std::optional<uint64_t>>> done,
                            const std::stop_token& stop) {
  if (const Status valid = CheckQuota(name_space, bytes); !valid.ok()) return Reject(valid, std::move(done));
  wire::QuotaCall wanted;
  wanted.set_name_space(std::string(name_space));
  wanted.set_set(set);
  wanted.set_bytes(bytes.value_or(0));
  const auto quota = std::make_shared<uint64_t>();
  Done<Result<bool>> tell = [quota, done = std::move(done)](const Result<bool>& outcome) {
    if (!outcome.ok()) return done(outcome.status());
    done(*quota != 0 ? std::optional(*quota) : std::nullopt);
  };
  LaunchChange(
      *context_, Now() + Bounded(timeout), ChangeTimedOut(), stop, std::move(tell),
      [&](const auto& call) { return std::make_unique<QuotaOperation>(*context_, wanted, quota, call); });
}

void Engine::SetQuotaAsync(std::string_view name_space, std::optional<uint64_t> bytes, Duration timeout,
                           Done<Status> done, const std::stop_token& stop) {
  CallAboutQuota(
      name_space, /*set=*/true, bytes, timeout,
      [done = std::move(done)](const auto& quota) { done(quota.status()); }, stop);
}

void Engine::QuotaAsync(std::string_view name_space, Duration timeout,
                        Done<Result<std::optional<uint64_t>>> done) {
  CallAboutQuota(name_space, /*set=*/false, std::nullopt, timeout, std::move(done));
}

void Engine::DescribeAsync(Duration timeout, Done<Result<PoolStatus>> done) {
  DescribeOperation::Launch(*context_, Bounded(timeout), [done = std::move(done)](Result<Described> pool) {
    pool.ok() ? done(std::move(pool->status)) : done(pool.status());
  });
}

void Engine::PlanAsync(std::optional<std::string> name_space, Duration timeout,
                       Done<Result<CapacityPlan>> done) {
  if (Status valid = name_space ? CheckNamespace(*name_space) : Status(); !valid.ok()) return done(valid);
  DescribeOperation::Launch(
      *context_, Bounded(timeout),
      [name = name_space.value_or(""), done = std::move(done)](const Result<Described>& pool) {
        done(pool.ok() ? PlanOf(*pool, name) : pool.status());
      });
}

}  // namespace rangewell::client
