#include "client/engine.h"

#include <fmt/format.h>

#include "base/ids.h"
#include "client/describe_operation.h"
#include "client/drain_operation.h"
#include "client/put_many_operation.h"
#include "client/put_operation.h"
#include "client/read_operation.h"
#include "client/remove_operation.h"
#include "client/stat_operation.h"
#include "client/touch.h"
#include "client/view_operation.h"

namespace rangewell::client {
namespace {

// A call with bad input. It too ends on a lane, so that `done` never runs inside the call.
template <typename T>
class Rejection final : public Operation {
 public:
  Rejection(Status why, Client::Done<T> done) : why_(std::move(why)), done_(std::move(done)) {}
  void Start() override { End(why_); }
  void End(Status status) override { Finish(done_, T(std::move(status))); }

 private:
  Status why_;
  Client::Done<T> done_;
};

// So that adding it to a time cannot overflow.
Duration Bounded(Duration timeout) { return std::clamp<Duration>(timeout, 0s, 24h); }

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

Result<std::vector<PutManyOperation::Item>> CheckObjects(const std::string& name_space,
                                                         std::vector<ObjectPut> objects) {
  if (objects.size() > kMaxKeysPerCall)
    return Status(Code::kInvalid, fmt::format("a call has at most {} keys: split it", kMaxKeysPerCall));
  std::vector<PutManyOperation::Item> items;
  items.reserve(objects.size());
  for (ObjectPut& object : objects) {
    Result<std::string> qualified = QualifiedKey(name_space, object.key);
    const Result<uint64_t> size =
        qualified.ok() ? CheckObject(object.data, object.attributes) : qualified.status();
    if (!size.ok())
      return Status(Code::kInvalid, fmt::format("object {}: {}", items.size(), size.status().message()));
    object.key = std::move(*qualified);
    items.push_back({std::move(object), *size});
  }
  return items;
}

}  // namespace

Engine::Engine(const std::vector<io::Loop*>& loops, std::vector<std::string> metas, std::string name_space,
               const access::CredentialsPtr& credentials, bool shared_memory)
    : name_space_(std::move(name_space)),
      context_(std::make_unique<Context>(loops, std::move(metas), credentials, shared_memory)) {}

Engine::~Engine() { EndCalls(); }

void Engine::EndCalls() {
  for (auto& lane : context_->lanes) lane->DropFetches();
  for (auto& lane : context_->lanes) lane->EndOperations();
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
void Engine::Reject(Status why, Done<T> done) {
  context_->lanes.front()->Launch(std::make_unique<Rejection<T>>(std::move(why), std::move(done)));
}

void Engine::Reach(Duration timeout, Done<Status> done) {
  context_->meta_loop().Post(
      [this, timeout, done = std::move(done)] { context_->router.Reach(Bounded(timeout), done); });
}

void Engine::PutAsync(std::string_view key, std::vector<ConstBuffer> data, PutOptions options,
                      Done<Result<bool>> done) {
  Time began = Now();
  Result<std::string> qualified = QualifiedKey(name_space_, key);
  if (!qualified.ok()) return Reject(qualified.status(), std::move(done));
  const Result<uint64_t> size = CheckObject(data, options.attributes);
  if (!size.ok()) return Reject(size.status(), std::move(done));
  options.timeout = Bounded(options.timeout);
  const auto ticket = context_->put_admission.Admit(*size, options.timeout, began);
  if (!ticket)
    return Reject({Code::kBusy, "this client has more puts in flight than it can finish in time"},
                  std::move(done));
  auto finished = [this, ticket = *ticket, done = std::move(done)](Result<bool> outcome) {
    context_->put_admission.Finished(ticket, outcome.status().code() != Code::kTimeout, Now());
    done(std::move(outcome));
  };
  context_->IdlestLane().Launch(std::make_unique<PutOperation>(*context_, std::move(*qualified),
                                                               std::move(data), *size, std::move(options),
                                                               began, std::move(finished)));
}

void Engine::PutManyAsync(std::vector<ObjectPut> objects, PutManyOptions options,
                          Done<std::vector<Result<bool>>> done) {
  const Time began = Now();
  const size_t count = objects.size();
  auto items = CheckObjects(name_space_, std::move(objects));
  if (!items.ok()) {
    return Reject<Status>(items.status(), [count, done = std::move(done)](const Status& why) {
      done(std::vector<Result<bool>>(count, why));
    });
  }
  options.timeout = Bounded(options.timeout);
  context_->lanes.front()->Launch(
      std::make_unique<PutManyOperation>(*context_, std::move(*items), options, began, std::move(done)));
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
  if (plans.status().code() == Code::kTimeout) {
    context_->tallies.Add(&Counters::reads);
    context_->tallies.Add(&Counters::timeouts);
  }
  if (!plans.ok()) return plans.status();
  uint64_t bytes = 0;
  for (const ObjectPlan& object : *plans) bytes += object.plan.fetched_bytes();
  auto ticket = context_->admission.Admit(bytes, options.timeout, began);
  if (!ticket) {
    context_->tallies.Add(&Counters::reads);
    context_->tallies.Add(&Counters::busy);
    return {Code::kBusy, "this client has more reads in flight than it can finish in time"};
  }
  context_->IdlestLane().Launch(std::make_unique<ReadOperation>(
      *context_, std::move(*plans), std::move(options), *ticket, std::move(done)));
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
  context_->IdlestLane().Launch(std::make_unique<ViewOperation>(
      *context_, std::move(*qualified), std::move(*extents), options, began, std::move(done)));
}

void Engine::StatAsync(std::vector<std::string> keys, StatOptions options,
                       Done<std::vector<Result<ObjectInfo>>> done) {
  options.timeout = Bounded(options.timeout);
  context_->lanes.front()->Launch(std::make_unique<StatOperation>(*context_, name_space_, std::move(keys),
                                                                  options, Now(), std::move(done)));
}

void Engine::RemoveAsync(std::string_view key, Duration timeout, Done<Result<bool>> done) {
  Result<std::string> qualified = QualifiedKey(name_space_, key);
  if (!qualified.ok()) return Reject(qualified.status(), std::move(done));
  context_->lanes.front()->Launch(std::make_unique<RemoveOperation>(
      *context_, std::move(*qualified), Now() + Bounded(timeout), std::move(done)));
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
  context_->meta_loop().Post(
      [this, keys = std::move(keys)]() mutable { SendTouches(context_->router, std::move(keys)); });
  return {};
}

void Engine::DrainAsync(std::string_view node, bool cancel, DrainOptions options, Done<Status> done) {
  options.timeout = Bounded(options.timeout);
  context_->lanes.front()->Launch(std::make_unique<DrainOperation>(*context_, std::string(node), cancel,
                                                                   std::move(options), std::move(done)));
}

void Engine::DescribeAsync(Duration timeout, Done<Result<PoolStatus>> done) {
  context_->lanes.front()->Launch(
      std::make_unique<DescribeOperation>(*context_, Bounded(timeout), std::move(done)));
}

}  // namespace rangewell::client
